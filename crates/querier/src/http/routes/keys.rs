//! The fleet's keys, and rotating them.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use jiff::Timestamp;
use serde::Deserialize;
use tallyproof_api::keys::{KeyState, KeyStatus, RotationBegun};
use tallyproof_ledger::Ledger;
use tallyproof_membership::edits::{self, pending_key};
use tallyproof_membership::outsiders::Outsiders;
use tallyproof_membership::registry::Fleet;
use tallyproof_membership::rotation::{Rotator, SUBJECT};
use tallyproof_membership::rotation_due::leavers;
use tallyproof_registry::{Edit, RotationStep};
use tallyproof_serving::blocking::run_queued;
use tallyproof_tables::{self as tables, PENDING};
use utoipa::ToSchema;

use super::extract::{Admin, Body, Reader};
use crate::http::refused::Refused;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RotationRequest {
    /// Switch when the time for fetching the new keys is up, even if some hosts still lack them.
    #[serde(default)]
    force: bool,
}

/// Describe the fleet's keys, and any rotation that is under way
#[utoipa::path(get, path = "/v1/keys", tag = "fleet", operation_id = "keys",
    responses((status = 200, description = "Public keys and progress.", body = KeyStatus)))]
pub async fn show(
    State(ledger): State<Ledger>,
    State(fleet): State<Arc<Fleet>>,
    State(rotator): State<Arc<Rotator>>,
    State(outsiders): State<Arc<Outsiders>>,
    _: Reader,
) -> Result<Json<KeyStatus>, Refused> {
    // Read the pending edit before the registry, so that a step being applied right now appears in
    // at least one of them.
    let pending: Option<edits::Pending> =
        tables::get(&ledger, PENDING, &pending_key(SUBJECT.0, SUBJECT.1))?;
    let registry = fleet.current().await;
    let (keys, shared) = (registry.keys(), registry.clone());
    let staged_key = match pending.map(|it| it.edit) {
        Some(Edit::Rotate(RotationStep::Stage(key, _))) => Some(key),
        _ => keys.under_way().filter(|it| it.since.is_none()).map(|it| it.key),
    };
    let last = registry.rotations.last();
    let is_settled = last.is_none_or(|it| it.finished.is_some() && fleet.in_force() >= it.finished);
    let switches: Vec<_> = registry.rotations.iter().filter_map(|it| it.since).collect();
    let holders = move || leavers(&fleet, &shared, shared.keys().in_force()).len();
    Ok(Json(KeyStatus {
        state: match staged_key {
            Some(_) => KeyState::Distributing,
            None if is_settled => KeyState::Settled,
            None => KeyState::Switching,
        },
        fleet_key: keys.in_force().key,
        since: switches.last().and_then(|&version| Timestamp::from_second(version.into()).ok()),
        rotations: switches.len(),
        staged_key,
        progress: rotator.progress(&registry)?.filter(|it| Some(it.fleet_key) == staged_key),
        revoked_with_secret: run_queued(holders).await,
        rotation_due: rotator.due().await?,
        turned_away: outsiders.refresh().await?.turned_away(),
    }))
}

/// Rotate the fleet key and the question secret
///
/// Needs the admin role. The queriers finish the rotation by themselves. Keys that are still being
/// handed out are discarded, so no host that was revoked before this call gets the new ones.
#[utoipa::path(post, path = "/v1/keys/rotations", tag = "fleet", operation_id = "rotate_keys",
    request_body = RotationRequest,
    responses((status = 202, description = "The rotation has begun.", body = RotationBegun)))]
pub async fn rotate(
    State(rotator): State<Arc<Rotator>>,
    Admin(admin): Admin,
    Body(RotationRequest { force }): Body<RotationRequest>,
) -> Result<(StatusCode, Json<RotationBegun>), Refused> {
    let staged_key = rotator.stage(admin.name, force).await?;
    Ok((StatusCode::ACCEPTED, Json(RotationBegun { staged_key })))
}
