//! How this querier is doing.

use axum::Json;
use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use utoipa::ToSchema;

use super::App;
use super::extract::Reader;
use crate::{Refusal, metrics};

#[derive(Serialize, ToSchema)]
pub struct QuerierStatus {
    querier: String,
    /// The program's version.
    version: &'static str,
    /// Whether this querier can save answers.
    ready: bool,
    reason: Option<String>,
    leader: Option<String>,
    /// Every querier's URL.
    queriers: Vec<String>,
    registry_version: u32,
    /// The registry version that questions use. It lags a few seconds while relays fetch the
    /// newest.
    registry_version_in_force: Option<u32>,
    registered: u32,
    saved_answers: u64,
}

/// Describe this querier
#[utoipa::path(get, path = "/v1/status", tag = "health",
    responses((status = 200, description = "This querier's own view.", body = QuerierStatus)))]
pub async fn status(State(service): App, _: Reader) -> Json<QuerierStatus> {
    let (ledger, registry) = (service.ledger.status(), service.fleet.registry());
    let peers = &service.config.peers;
    Json(QuerierStatus {
        querier: service.config.name.clone(),
        version: env!("CARGO_PKG_VERSION"),
        ready: ledger.ready,
        reason: ledger.reason,
        leader: service.leader().map(Into::into),
        queriers: peers.iter().map(|peer| peer.url.clone()).collect(),
        registry_version: registry.version,
        registry_version_in_force: service.fleet.in_force(),
        registered: registry.registered_in(registry.version),
        saved_answers: ledger.answers,
    })
}

/// Check that the process is alive
#[utoipa::path(get, path = "/healthz", tag = "health", security(()),
    responses((status = 200, description = "The process is alive.", body = String)))]
pub async fn healthz() -> &'static str {
    "ok\n"
}

/// Check that this querier can answer and save
#[utoipa::path(get, path = "/readyz", tag = "health", security(()),
    responses((status = 200, description = "This querier is ready.", body = String)))]
pub async fn readyz(State(service): App) -> Result<&'static str, Refusal> {
    match service.ledger.status() {
        ledger if ledger.ready && service.fleet.in_force().is_some() => Ok("ready\n"),
        ledger => Err(Refusal::not_ready(ledger.reason)),
    }
}

/// Read Prometheus metrics
#[utoipa::path(get, path = "/metrics", tag = "health",
    responses((status = 200, description = "Metrics in the text format.", body = String)))]
pub async fn metrics(State(service): App, _: Reader) -> Response {
    let format = [(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)];
    (format, metrics::render(&service).await).into_response()
}
