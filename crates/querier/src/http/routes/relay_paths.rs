//! Relays' zones, and the extra paths round relays that are down.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use tallyproof_api::relay_paths::{ExtraPaths, RelayZone};
use tallyproof_asking::sweeper::Sweeper;
use tallyproof_ledger::Ledger;
use tallyproof_membership::edits::{Edits, Pending};
use tallyproof_membership::registry::Fleet;
use tallyproof_membership::relay_paths::{ZONE_CHANGE, check_zone, describe, zone_change};
use tallyproof_membership::restore::done_since::note_choice;
use tallyproof_registry::Edit;

use super::extract::{Admin, Body, Path, Reader};
use super::members::unknown;
use super::replies::{catch_up, done_once, pending};
use crate::http::refused::Refused;

/// List the extra paths round relays that are down
///
/// The queriers add and end them by themselves. The audit log has each as `path.add` and `path.end`.
#[utoipa::path(get, path = "/v1/extra-paths", tag = "fleet",
    responses((status = 200, description = "Those of the newest registry.", body = ExtraPaths)))]
pub async fn extra_paths(
    State(ledger): State<Ledger>,
    State(fleet): State<Arc<Fleet>>,
    _: Reader,
) -> Json<ExtraPaths> {
    catch_up(&ledger).await;
    let registry = fleet.current().await;
    let paths = registry.extra_paths.iter().map(|&path| describe(&registry, path));
    Json(ExtraPaths { paths: paths.collect() })
}

/// Set a relay's zone
///
/// Needs the admin role. Paths and top relays are then spread over the zones. Repeat the request
/// until the reply is 204.
#[utoipa::path(put, path = "/v1/relays/{relay}/zone", tag = "enrolment",
    params(("relay" = String, Path)), request_body = RelayZone,
    responses((status = 204, description = "In force."),
        (status = 202, description = "Not in force yet.", body = Object)))]
pub async fn set_zone(
    State(ledger): State<Ledger>,
    State(edits): State<Arc<Edits>>,
    State(sweeper): State<Arc<Sweeper>>,
    Admin(admin): Admin,
    Path(name): Path,
    Body(RelayZone { zone }): Body<RelayZone>,
) -> Result<Response, Refused> {
    let known = edits.look_up("relay", &name).await?;
    let id = known.registry.relay_named(&name).ok_or_else(|| unknown("relay", &name))?;
    if known.registry.zone_of(id) == zone.as_deref() && known.pending.is_none() {
        note_choice((&ledger, &known.registry), &admin.name, ZONE_CHANGE, &name).await?;
        return Ok(done_once(&sweeper, |it| it.zone_of(id) == zone.as_deref()).await);
    }
    check_zone(&known.registry, zone.as_deref())?;
    let (action, subject) = (ZONE_CHANGE.into(), zone_change(&name, zone.as_deref()));
    let edit = Edit::SetZone(id, zone);
    edits.submit(&known, Pending { edit, by: admin.name, action, subject }).await?;
    Ok(pending())
}
