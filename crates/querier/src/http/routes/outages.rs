//! Stores that are silent or cut off, and an operator's word that one is down.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use tallyproof_api::outages::{Confirmed, Outages};
use tallyproof_asking::sweeper::Sweeper;
use tallyproof_membership::leases::Leases;
use tallyproof_membership::presence::Presence;
use tallyproof_membership::registry::Fleet;
use tallyproof_presence::State as Silent;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables as tables;
use tallyproof_tables::once;
use utoipa::ToSchema;

use super::extract::{Admin, Body, Reader};
use super::stores;
use crate::http::refused::Refused;

#[derive(Deserialize, ToSchema)]
pub struct Confirmation {
    #[schema(min_items = 1)]
    stores: Vec<String>,
}

/// Room for the names of all the stores of a large fleet.
pub const MAX_BODY_BYTES: usize = 1 << 20;

/// List the stores that are silent, or have hosts cut off
#[utoipa::path(get, path = "/v1/outages", tag = "fleet", operation_id = "list_outages",
    responses((status = 200, description = "The stores.", body = Outages)))]
pub async fn list(
    State(leases): State<Arc<Leases>>,
    State(presence): State<Arc<Presence>>,
    State(sweeper): State<Arc<Sweeper>>,
    _: Reader,
) -> Result<Json<Outages>, Refused> {
    presence.refresh().await?;
    let health = presence.fill_in(sweeper.health().await?);
    let silences = presence.silences();
    let [unheard, cut_off, away] =
        [Silent::Unheard, Silent::CutOff, Silent::Away].map(|it| silences.in_state(it).count());
    Ok(Json(Outages {
        stores: presence.outages(&health),
        unheard,
        cut_off,
        away,
        switched_off: leases.switched_off().borrow().len(),
        check_in_s: presence.period().0,
    }))
}

/// Confirm that stores are down
///
/// Needs the admin role. The stores' unheard hosts count as away, until each is heard or checks
/// in. Hosts that are cut off stay so. Confirm only what you know by other means, since a relay can
/// silence a store by flooding its uplink.
#[utoipa::path(post, path = "/v1/outages", tag = "fleet", operation_id = "confirm_outage",
    request_body = Confirmation,
    responses((status = 200, description = "Saved, and in the audit log.", body = Confirmed)))]
pub async fn confirm(
    State(fleet): State<Arc<Fleet>>,
    State(presence): State<Arc<Presence>>,
    State(sweeper): State<Arc<Sweeper>>,
    Admin(admin): Admin,
    Body(Confirmation { stores: names }): Body<Confirmation>,
) -> Result<Json<Confirmed>, Refused> {
    let registry = fleet.registry();
    let stores = names.iter().map(|name| stores::find(&registry, name));
    let stores = stores.collect::<Result<Vec<_>, _>>()?;
    once::add_subjects("outages", &names).await?;
    let audit = |hosts| {
        once::will_reply(once::Success::Done, &Confirmed { hosts });
        let subject = format!("{} with {hosts} unheard", names.join(" "));
        tables::audited(&admin.name, "store.outage", &subject)
    };
    match presence.confirm_outage(&stores, || sweeper.last_heard(), audit).await? {
        0 => Err(Refusal::conflict(
            "no host there is unheard: each is heard, away or switched off, or still checks in",
        )
        .into()),
        hosts => Ok(Json(Confirmed { hosts })),
    }
}
