//! How this querier is doing.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use tallyproof_access::trust::Trust;
use tallyproof_api::restore::Stage;
use tallyproof_ledger::Ledger;
use tallyproof_membership::registry::Fleet;
use tallyproof_membership::restore::mark::Mark;
use tallyproof_overlay::Overlay;
use tallyproof_serving::config::QuerierConfig;
use tallyproof_serving::refusal::Refusal;
use utoipa::{IntoParams, ToSchema};

use super::extract::{Query, Reader, bearer};
use super::gauges;
use crate::http::refused::Refused;
use crate::http::state::AppState;

#[derive(Serialize, ToSchema)]
pub struct QuerierStatus {
    querier: String,
    /// The program's version.
    version: &'static str,
    /// Whether this querier can save answers.
    ready: bool,
    reason: Option<String>,
    leader: Option<String>,
    /// The querier that puts questions to the fleet, if one is in reach.
    sweeper: Option<String>,
    /// Every querier's URL.
    queriers: Vec<String>,
    registry_version: u32,
    /// The registry version that questions use. It lags a few seconds while relays fetch the
    /// newest.
    registry_version_in_force: Option<u32>,
    registered: u32,
    saved_answers: u64,
    /// Whether the ledger was restored, and may still lack hosts and revocations. See `/v1/restore`.
    restore_unfinished: bool,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Readiness {
    /// With `false`, for a load balancer, two queriers of three are ready, although they cannot save.
    saving: Option<bool>,
}

/// Describe this querier
#[utoipa::path(get, path = "/v1/status", tag = "health",
    responses((status = 200, description = "This querier's own view.", body = QuerierStatus)))]
pub async fn status(
    State(ledger): State<Ledger>,
    State(config): State<Arc<QuerierConfig>>,
    State(fleet): State<Arc<Fleet>>,
    State(overlay): State<Arc<Overlay>>,
    State(trust): State<Arc<Trust>>,
    _: Reader,
) -> Json<QuerierStatus> {
    let (status, newest) = (trust.correct(ledger.saving_status()), fleet.newest());
    let peers = &config.peers;
    let name = |id| (1..).zip(peers).find(|it| Some(it.0) == id).map(|it| it.1.name.clone());
    Json(QuerierStatus {
        querier: config.name.clone(),
        version: env!("CARGO_PKG_VERSION"),
        ready: status.ready,
        reason: status.reason,
        leader: name(status.leader),
        sweeper: name(overlay.role.sweeper()),
        queriers: peers.iter().map(|peer| peer.url.clone()).collect(),
        registry_version: newest.registry.version,
        registry_version_in_force: fleet.in_force(),
        registered: newest.registered,
        saved_answers: status.answers,
        restore_unfinished: matches!(Mark::read(&ledger), Ok(Some(_))),
    })
}

/// Check that the process is alive
#[utoipa::path(get, path = "/healthz", tag = "health", security(()),
    responses((status = 200, description = "The process is alive.", body = String)))]
pub async fn healthz() -> &'static str {
    "ok\n"
}

/// Check that this querier can answer and save
#[utoipa::path(get, path = "/readyz", tag = "health", security(()), params(Readiness),
    responses((status = 200, description = "This querier is ready.", body = String)))]
pub async fn readyz(
    State(ledger): State<Ledger>,
    State(fleet): State<Arc<Fleet>>,
    State(trust): State<Arc<Trust>>,
    Query(Readiness { saving }): Query<Readiness>,
) -> Result<&'static str, Refused> {
    let status =
        if saving == Some(false) { ledger.serving_status() } else { ledger.saving_status() };
    match trust.correct(status) {
        status if status.ready && fleet.in_force().is_some() => {
            fleet.check_roll_call()?;
            if Mark::read(&ledger)?.is_some_and(|(mark, _)| mark.stage != Stage::Unconfirmed) {
                return Err(Refusal::not_ready(Some("it is finishing a restore".into())).into());
            }
            Ok(fleet.check_repeated().map(|()| "ready\n")?)
        }
        status => Err(Refusal::not_ready(status.reason).into()),
    }
}

/// Read Prometheus metrics
#[utoipa::path(get, path = "/metrics", tag = "health",
    responses((status = 200, description = "Metrics in the text format.", body = String)))]
pub async fn metrics(
    State(state): State<AppState>,
    _: Reader,
    headers: HeaderMap,
) -> Result<Response, Refused> {
    let format = [(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)];
    Ok((format, gauges::render(&state, bearer(&headers)?).await).into_response())
}
