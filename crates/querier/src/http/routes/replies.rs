//! What many routes share.

use std::time::{Duration, Instant};

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use tallyproof_ledger::Ledger;

use crate::asking::sweeper::Sweeper;

/// How long a listing waits to hear of recent changes before it settles for this querier's copy.
pub const LISTING_WAIT: Duration = Duration::from_millis(300);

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

/// The reply to a change that is in the registry from `version` on.
pub async fn done_from(sweeper: &Sweeper, version: u32) -> Response {
    if sweeper.is_in_force(version).await {
        StatusCode::NO_CONTENT.into_response()
    } else {
        pending()
    }
}

pub async fn catch_up(ledger: &Ledger) {
    ledger.sync(Instant::now() + LISTING_WAIT).await.ok();
}
