//! Questions that the queriers ask on a schedule.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use serde::Deserialize;
use tallyproof_access::tokens::TokenStore;
use tallyproof_api::monitor::{Excuse, Monitor, MonitorHistory, Monitors, NewMonitor};
use tallyproof_asking::fact_names::FactNames;
use tallyproof_ledger::Ledger;
use tallyproof_membership::registry::Fleet;
use tallyproof_monitors as monitors;
use tallyproof_monitors::stored::KEPT_CHECKS;
use tallyproof_monitors::webhook::Webhooks;
use tallyproof_serving::blocking::run_blocking;
use tallyproof_sketch::Status;
use utoipa::IntoParams;

use super::extract::{Admin, Analyst, Body, Path, Query, Reader, bearer, check_name};
use crate::http::refused::Refused;

pub(super) const NAME: &str = "a monitor's name";

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Latest {
    /// The most checks, and the most events. 100 if not given.
    limit: Option<usize>,
}

/// List monitors
#[utoipa::path(get, path = "/v1/monitors", tag = "monitors", operation_id = "list_monitors",
    responses((status = 200, description = "All monitors.", body = Monitors)))]
pub async fn list(
    State(ledger): State<Ledger>,
    Reader(token): Reader,
) -> Result<Json<Monitors>, Refused> {
    let monitors = run_blocking(move || monitors::list(&ledger, token.role)).await?;
    Ok(Json(Monitors { monitors }))
}

/// Describe a monitor
#[utoipa::path(get, path = "/v1/monitors/{name}", tag = "monitors", operation_id = "monitor",
    params(("name" = String, Path)),
    responses((status = 200, description = "The monitor and its last check.", body = Monitor)))]
pub async fn show(
    State(ledger): State<Ledger>,
    State(names): State<FactNames>,
    Reader(token): Reader,
    Path(name): Path,
) -> Result<Json<Monitor>, Refused> {
    check_name(NAME, &name)?;
    let monitor = monitors::show(&ledger, token.role, &name).await?;
    Ok(Json(with_doubts(monitor, &names).await))
}

/// Create or replace a monitor
///
/// The queriers ask its question now, and then every `every_s` seconds. Needs the analyst role, or
/// the admin role if it is another's, or has or had a webhook. An analyst may have 20 monitors, and
/// then gets 409. The reply's `warnings` say what is probably wrong with the question. docs/monitors.md describes the calls.
#[utoipa::path(put, path = "/v1/monitors/{name}", tag = "monitors", operation_id = "set_monitor",
    params(("name" = String, Path)), request_body = NewMonitor,
    responses((status = 200, description = "The monitor, with its webhook secret.",
        body = Monitor)))]
pub async fn set(
    State(ledger): State<Ledger>,
    State(tokens): State<Arc<TokenStore>>,
    State(names): State<FactNames>,
    Analyst(token): Analyst,
    Path(name): Path,
    Body(new): Body<NewMonitor>,
) -> Result<Json<Monitor>, Refused> {
    check_name(NAME, &name)?;
    let monitor = monitors::set(&ledger, &tokens, &token, &name, new).await?;
    Ok(Json(with_doubts(monitor, &names).await))
}

/// Adds what is probably wrong with the monitor's question, until an answer brings its own warnings.
async fn with_doubts(mut monitor: Monitor, names: &FactNames) -> Monitor {
    if monitor.last_check.as_ref().is_none_or(|check| check.status == Status::Refused) {
        let mut doubts = names.doubts_about(&monitor.expression).await;
        doubts.retain(|doubt| !monitor.warnings.contains(doubt));
        monitor.warnings.extend(doubts);
    }
    monitor
}

/// Delete a monitor
///
/// Its history and pending calls go too, and its saved answers stay. Needs the analyst role, or the
/// admin role if it is another's or has a webhook.
#[utoipa::path(delete, path = "/v1/monitors/{name}", tag = "monitors", operation_id = "delete_monitor",
    params(("name" = String, Path)), responses((status = 204, description = "Deleted.")))]
pub async fn delete(
    State(ledger): State<Ledger>,
    Analyst(token): Analyst,
    Path(name): Path,
) -> Result<StatusCode, Refused> {
    check_name(NAME, &name)?;
    monitors::delete(&ledger, &token, &name).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Excuse hosts from a monitor's alarm
///
/// The alarm can then end without their no. That lasts until they say yes or no, or the alarm ends.
/// Needs the monitor's owner or the admin role. The reply is 409 if no alarm is open.
#[utoipa::path(post, path = "/v1/monitors/{name}/excuse", tag = "monitors", operation_id = "excuse_hosts",
    params(("name" = String, Path)), request_body = Excuse,
    responses((status = 200, description = "The monitor, which is about to be checked again.", body = Monitor)))]
pub async fn excuse(
    State(ledger): State<Ledger>,
    State(fleet): State<Arc<Fleet>>,
    Analyst(token): Analyst,
    Path(name): Path,
    Body(excuse): Body<Excuse>,
) -> Result<Json<Monitor>, Refused> {
    check_name(NAME, &name)?;
    monitors::excuse(&ledger, fleet, &token, &name, excuse).await?;
    Ok(monitors::show(&ledger, token.role, &name).await.map(Json)?)
}

/// Read a monitor's history
///
/// Its last 1,440 checks and 100 events are kept.
#[utoipa::path(get, path = "/v1/monitors/{name}/history", tag = "monitors", operation_id = "monitor_history",
    params(("name" = String, Path), Latest),
    responses((status = 200, description = "The latest checks and events.", body = MonitorHistory)))]
pub async fn history(
    State(ledger): State<Ledger>,
    _: Reader,
    Path(name): Path,
    Query(Latest { limit }): Query<Latest>,
) -> Result<Json<MonitorHistory>, Refused> {
    check_name(NAME, &name)?;
    let limit = limit.unwrap_or(100).clamp(1, KEPT_CHECKS as usize);
    Ok(monitors::history(&ledger, &name, limit).await.map(Json)?)
}

/// Test a monitor's webhook
///
/// Calls it once with a `monitor.test` event. If that fails, the reply is 424 and says why. Needs
/// the admin role.
#[utoipa::path(post, path = "/v1/monitors/{name}/test", tag = "monitors", operation_id = "test_monitor",
    params(("name" = String, Path)), responses((status = 204, description = "The webhook accepted the call.")))]
pub async fn test(
    State(ledger): State<Ledger>,
    State(webhooks): State<Arc<Webhooks>>,
    State(tokens): State<Arc<TokenStore>>,
    Admin(admin): Admin,
    headers: HeaderMap,
    Path(name): Path,
) -> Result<StatusCode, Refused> {
    check_name(NAME, &name)?;
    // An old copy could name an earlier webhook. The call needs the rest of the time.
    ledger.sync(Instant::now() + Duration::from_millis(600)).await?;
    tokens.confirm(bearer(&headers)?)?;
    webhooks.test(&ledger, &admin.name, &name).await?;
    Ok(StatusCode::NO_CONTENT)
}
