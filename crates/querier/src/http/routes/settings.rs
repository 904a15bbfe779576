//! The fleet's settings, some of which an admin can change while it runs.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use serde::Deserialize;
use tallyproof_asking::sweeper::Sweeper;
use tallyproof_ledger::Ledger;
use tallyproof_membership::edits::{Edits, Pending};
use tallyproof_membership::registry::Fleet;
use tallyproof_membership::restore::done_since::note_choice;
use tallyproof_registry::{Edit, Settings};
use tallyproof_serving::refusal::Refusal;
use utoipa::ToSchema;

use super::extract::{Admin, Body, Reader};
use super::replies::{done_once, submit};
use crate::http::refused::Refused;

/// A setting that is left out stays as it is.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SettingsChange {
    /// The share of hosts that may be silent before an answer is suspect.
    #[schema(minimum = 0.0, maximum = 0.12)]
    tolerated_offline: Option<f64>,
    /// The share of hosts that may be either switched off or silent before an answer is suspect. At
    /// least `tolerated_offline`.
    #[schema(minimum = 0.0, maximum = 1.0)]
    tolerated_absent: Option<f64>,
    /// When false, no store uses its LAN.
    lan: Option<bool>,
    /// How often every agent checks in. Agents learn of a change when they next do.
    #[schema(minimum = 10, maximum = 86400)]
    check_in_s: Option<u32>,
}

/// Read the fleet's settings
#[utoipa::path(get, path = "/v1/settings", tag = "fleet", operation_id = "settings",
    responses((status = 200, description = "The signed registry's settings.", body = Object)))]
pub async fn show(State(fleet): State<Arc<Fleet>>, _: Reader) -> Json<Settings> {
    Json(fleet.current().await.settings)
}

/// Change the fleet's settings
///
/// Needs the admin role. Repeat the request until the reply is 204.
#[utoipa::path(put, path = "/v1/settings", tag = "fleet", operation_id = "change_settings",
    request_body = SettingsChange,
    responses((status = 204, description = "New questions use the new settings."),
        (status = 202, description = "Not in force yet.", body = Object)))]
pub async fn change(
    State(ledger): State<Ledger>,
    State(edits): State<Arc<Edits>>,
    State(sweeper): State<Arc<Sweeper>>,
    Admin(admin): Admin,
    Body(change): Body<SettingsChange>,
) -> Result<Response, Refused> {
    let known = edits.look_up("registry", "settings").await?;
    let old = known.registry.settings;
    let new = Settings {
        tolerated_offline: change.tolerated_offline.unwrap_or(old.tolerated_offline),
        tolerated_absent: change.tolerated_absent.unwrap_or(old.tolerated_absent),
        lan: change.lan.unwrap_or(old.lan),
        check_in_s: change.check_in_s.unwrap_or(old.check_in_s),
        ..old
    };
    new.check().map_err(|error| Refusal::bad_request(error.to_string()))?;
    let action = "settings.change";
    for (name, is_as_it_was) in [
        ("tolerated_offline", change.tolerated_offline == Some(old.tolerated_offline)),
        ("tolerated_absent", change.tolerated_absent == Some(old.tolerated_absent)),
        ("lan", change.lan == Some(old.lan)),
        ("check_in_s", change.check_in_s == Some(old.check_in_s)),
    ] {
        if is_as_it_was {
            note_choice((&ledger, &known.registry), &admin.name, action, name).await?;
        }
    }
    if new == old && known.pending.is_none() {
        return Ok(done_once(&sweeper, |it| it.settings == new).await);
    }
    let (edit, subject) = (Edit::Configure(new), differences(&old, &new));
    let action = action.into();
    Ok(submit(&edits, &known, Pending { edit, by: admin.name, action, subject }).await?)
}

fn differences(old: &Settings, new: &Settings) -> String {
    let [old, new] = [old, new].map(|it| serde_json::to_value(it).expect("settings always encode"));
    let changed = new.as_object().into_iter().flatten().filter(|(name, now)| old[name] != **now);
    let changed = changed.map(|(name, now)| format!("{name} from {} to {now}", old[name]));
    changed.collect::<Vec<_>>().join(", ")
}
