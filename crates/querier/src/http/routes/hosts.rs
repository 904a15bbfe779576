//! The list of hosts that an operator reads.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use tallyproof_api::hosts::{HostPage, HostState, ListedHost};
use tallyproof_asking::sweeper::Sweeper;
use tallyproof_membership::builds::Builds;
use tallyproof_membership::leases::Leases;
use tallyproof_membership::presence::Presence;
use tallyproof_membership::presence::hosts::Snapshot;
use tallyproof_membership::registry::Fleet;
use tallyproof_registry::AgentId;
use tallyproof_serving::blocking::run_queued;
use tallyproof_serving::freshness;
use tallyproof_serving::refusal::Refusal;
use utoipa::IntoParams;

use super::extract::{Query, Reader};
use crate::http::refused::Refused;

const MAX_PAGE: usize = 10_000;
/// The most hosts examined for one page, which bounds its time.
const MAX_JUDGED: usize = 1_000_000;
/// The same if each must be looked up in the ledger.
const MAX_VERSIONS_READ: usize = 50_000;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Filter {
    #[param(inline)]
    state: Option<HostState>,
    store: Option<String>,
    /// Only the hosts whose agents have exactly this version, or with `unknown` those that have not said.
    version: Option<String>,
    /// The `next` of the page before.
    #[param(maximum = 4294967295u32)]
    from: Option<u32>,
    /// 1,000 if not given, and at most 10,000.
    limit: Option<usize>,
}

/// List hosts, with their state and when each was last heard
#[utoipa::path(get, path = "/v1/hosts", tag = "fleet", operation_id = "list_hosts", params(Filter),
    responses((status = 200, description = "One page.", body = HostPage)))]
pub async fn list(
    State(fleet): State<Arc<Fleet>>,
    State(leases): State<Arc<Leases>>,
    State(presence): State<Arc<Presence>>,
    State(sweeper): State<Arc<Sweeper>>,
    State(builds): State<Arc<Builds>>,
    _: Reader,
    Query(filter): Query<Filter>,
) -> Result<Json<HostPage>, Refused> {
    leases.refresh().await?;
    let (snapshot, registry) =
        (Snapshot::take(presence.clone(), sweeper.last_sweep()).await?, fleet.registry());
    let find = |name: &String| {
        let store = registry.stores.iter().position(|store| store.name == *name);
        store.ok_or_else(|| Refusal::not_found(format!("no store is named {name:?}")))
    };
    let store = filter.store.as_ref().map(find).transpose()?;
    let limit = filter.limit.unwrap_or(1000).clamp(1, MAX_PAGE);
    let judged = if filter.version.is_some() { MAX_VERSIONS_READ } else { MAX_JUDGED };
    let current = freshness::is_current();
    let page = move || {
        let agents = (0..).map(AgentId).zip(&registry.agents);
        let mut agents = (agents.skip(filter.from.unwrap_or(0) as usize))
            .filter(|(_, agent)| store.is_none_or(|store| agent.store.index() == store));
        let mut hosts = Vec::new();
        for (id, agent) in agents.by_ref().take(judged) {
            if filter.state.is_none_or(|state| state == snapshot.state(id, agent))
                && let version = builds.version_of(id)
                && (filter.version.as_deref())
                    .is_none_or(|it| it == version.as_deref().unwrap_or("unknown"))
            {
                hosts.push(ListedHost {
                    host: agent.host.clone(),
                    store: registry.stores[agent.store.index()].name.clone(),
                    region: agent.region.clone(),
                    version,
                    presence: snapshot.presence(id, agent),
                });
            }
            if hosts.len() == limit {
                break;
            }
        }
        Json(HostPage { hosts, next: agents.next().map(|(id, _)| id.0), current })
    };
    Ok(run_queued(page).await)
}
