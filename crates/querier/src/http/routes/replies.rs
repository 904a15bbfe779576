//! What many routes share.

use std::time::{Duration, Instant};

use axum::extract::Request;
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use tallyproof_api::OUT_OF_DATE_HEADER;
use tallyproof_asking::sweeper::Sweeper;
use tallyproof_ledger::Ledger;
use tallyproof_membership::edits::{Edits, Pending, Subject};
use tallyproof_membership::registry::Fleet;
use tallyproof_registry::Registry;
use tallyproof_serving::freshness;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::once;

use crate::http::shares::is_question;

/// How long a listing waits to hear of recent changes before it settles for this querier's copy.
const LISTING_WAIT: Duration = Duration::from_millis(300);
const REGISTRY_WAIT: Duration = Duration::from_millis(1500);

/// JSON that must reach the client exactly as it was stored.
pub fn json_bytes(json: Bytes) -> Response {
    ([(header::CONTENT_TYPE, "application/json")], json).into_response()
}

/// The reply to a change that is saved but has not taken effect.
pub fn pending() -> Response {
    let headers = [(header::RETRY_AFTER, "1")];
    (StatusCode::ACCEPTED, headers, axum::Json(serde_json::json!({ "status": "pending" })))
        .into_response()
}

/// Submits an edit that the newest registry lacks. If an earlier attempt saved it, and it waits no
/// longer, then a later change has replaced it, and stands.
pub async fn submit(edits: &Edits, known: &Subject, edit: Pending) -> Result<Response, Refusal> {
    if once::is_saved() && known.pending.is_none() {
        return Ok(StatusCode::NO_CONTENT.into_response());
    }
    edits.submit(known, edit).await.map(|()| pending())
}

/// The reply to a change that the newest registry has. During a rollout the newest is never the one
/// in force, so `shows_it` looks for the change itself.
pub async fn done_once(sweeper: &Sweeper, shows_it: impl FnOnce(&Registry) -> bool) -> Response {
    if sweeper.is_in_force(shows_it).await {
        StatusCode::NO_CONTENT.into_response()
    } else {
        pending()
    }
}

/// A failure is no error, since an operator may have said that the others are down.
pub async fn catch_up(ledger: &Ledger) {
    if ledger.sync(Instant::now() + LISTING_WAIT).await.is_err() {
        freshness::doubt();
    }
}

/// The registry is built from the ledger, a moment later.
pub async fn await_registry(fleet: &Fleet) {
    if tokio::time::timeout(REGISTRY_WAIT, fleet.current()).await.is_err() {
        freshness::doubt();
    }
}

/// Whether a request only reads. Two that do are POSTs, since they need a body.
pub fn is_read(method: &Method, path: &str) -> bool {
    [Method::GET, Method::HEAD].contains(method)
        || (method == Method::POST && ["/v1/check", "/v1/places"].contains(&path))
}

/// Marks the reply to a read if it may be out of date. A question that is forbidden by what may be
/// out of date gets a 503, so that it is asked at another querier.
pub async fn mark_if_out_of_date(request: Request, next: Next) -> Response {
    let is_read = is_read(request.method(), request.uri().path());
    let is_question = is_question(&request);
    let (mut response, is_current) = freshness::track(next.run(request)).await;
    if is_read && !is_current {
        response.headers_mut().insert(OUT_OF_DATE_HEADER, HeaderValue::from_static("true"));
    }
    if is_question && !is_current && response.status() == StatusCode::FORBIDDEN {
        *response.status_mut() = StatusCode::SERVICE_UNAVAILABLE;
    }
    response
}

#[cfg(test)]
mod tests {
    use tallyproof_ledger::Change;
    use tallyproof_membership::keys::KeyFiles;
    use tallyproof_membership::registry::LoadedRegistry;
    use tallyproof_registry::{SecretKey, Settings};
    use tallyproof_serving::testing::lone_ledger;
    use tallyproof_tables::AMENDMENTS;

    use super::*;

    #[tokio::test(flavor = "multi_thread")]
    async fn a_read_is_current_only_once_the_registry_has_all_that_the_ledger_has() {
        let (directory, key) = (tempfile::tempdir().unwrap(), SecretKey::generate());
        let ledger = lone_ledger(directory.path(), Change::new().put(AMENDMENTS, "next", "")).await;
        let registry = Registry::new(key.public(), Settings::default());
        let keys = KeyFiles { first_fleet_key: key.clone(), querier_keys: vec![key] };
        let fleet = Fleet::new(ledger.clone(), keys, registry.into(), Default::default());
        let is_current = async || freshness::track(await_registry(&fleet)).await.1;
        let revision = *ledger.watch(AMENDMENTS).wait_for(|it| *it > 0).await.unwrap();
        assert!(!is_current().await, "an old fleet is given as current");

        fleet.set_newest(LoadedRegistry { revision, ..fleet.newest() });
        let becomes_current = async { while !is_current().await {} };
        tokio::time::timeout(Duration::from_secs(60), becomes_current).await.unwrap();
        ledger.shutdown().await;
    }
}
