//! Looks up hosts' stores and regions. An answer has only the hosts' names, to keep it small.

use std::collections::HashSet;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use tallyproof_membership::registry::Fleet;
use tallyproof_serving::blocking::run_blocking;
use utoipa::ToSchema;

use super::extract::{Body, Reader};

/// Enough for the longest names in the fullest answer.
pub const MAX_BODY_BYTES: usize = 256 << 10;

#[derive(Deserialize, ToSchema)]
pub struct Hosts {
    #[schema(value_type = Vec<String>)]
    hosts: HashSet<String>,
}

#[derive(Serialize, ToSchema)]
pub struct Places {
    /// In order of region, store and host. Names that were never registered are left out.
    places: Vec<Place>,
}

#[derive(Serialize, ToSchema, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    region: String,
    store: String,
    host: String,
}

/// Look up the store and region of hosts
///
/// Gives each name's latest place, even if the host has since been revoked.
#[utoipa::path(post, path = "/v1/places", tag = "fleet", request_body = Hosts,
    responses((status = 200, description = "The hosts that were found.", body = Places)))]
pub async fn places(
    State(fleet): State<Arc<Fleet>>,
    _: Reader,
    Body(Hosts { mut hosts }): Body<Hosts>,
) -> Json<Places> {
    let registry = fleet.registry();
    // Search on a blocking thread, since a pass over the whole registry would delay other requests.
    let search = move || {
        let agents = registry.agents.iter().rev().filter(|agent| hosts.remove(&agent.host));
        let mut places: Vec<_> = agents
            .map(|agent| Place {
                region: agent.region.clone(),
                store: registry.stores[agent.store.index()].name.clone(),
                host: agent.host.clone(),
            })
            .collect();
        places.sort_unstable();
        Places { places }
    };
    Json(run_blocking(search).await)
}
