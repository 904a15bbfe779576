//! Stores that are silent or cut off, and an operator's word that one is down.

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use tallyproof_api::outages::{Confirmed, Outages};
use tallyproof_presence::State as Silent;
use utoipa::ToSchema;

use super::extract::{Admin, Body, Reader};
use super::{App, catch_up, stores};
use crate::asking::sweeper;
use crate::fleet::presence;
use crate::{Refusal, tables};

#[derive(Deserialize, ToSchema)]
pub struct Confirmation {
    #[schema(min_items = 1)]
    stores: Vec<String>,
}

/// List the stores that are silent, or have hosts cut off
#[utoipa::path(get, path = "/v1/outages", tag = "fleet", operation_id = "list_outages",
    responses((status = 200, description = "The stores.", body = Outages)))]
pub async fn list(State(service): App, _: Reader) -> Result<Json<Outages>, Refusal> {
    catch_up(&service).await;
    presence::refresh(&service).await?;
    let unheard_stores = sweeper::health(&service).await?.unheard_stores;
    let silences = service.presence.silences();
    let [unheard, cut_off, away] =
        [Silent::Unheard, Silent::CutOff, Silent::Away].map(|it| silences.in_state(it).count());
    Ok(Json(Outages {
        stores: presence::outages(&service, &unheard_stores),
        unheard,
        cut_off,
        away,
        switched_off: service.leases.switched_off().borrow().len(),
        check_in_s: presence::period(&service).0,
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
    State(service): App,
    Admin(admin): Admin,
    Body(Confirmation { stores: names }): Body<Confirmation>,
) -> Result<Json<Confirmed>, Refusal> {
    let registry = service.fleet.registry();
    let stores = names.iter().map(|name| stores::find(&registry, name));
    let stores = stores.collect::<Result<Vec<_>, _>>()?;
    let audit = |hosts| {
        let subject = format!("{} with {hosts} unheard", names.join(" "));
        tables::audited(&admin.name, "store.outage", &subject)
    };
    match presence::confirm_outage(&service, &stores, audit).await? {
        0 => Err(Refusal::conflict(
            "no host there is unheard: each is heard, away or switched off, or still checks in",
        )),
        hosts => Ok(Json(Confirmed { hosts })),
    }
}
