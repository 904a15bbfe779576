//! A person's change is reported as made only once the keepers have it, so that no restore can undo it.
//! If none does, the reply says so.

use std::sync::Arc;
use std::time::Instant;

use axum::extract::{Request, State};
use axum::http::{HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use tallyproof_api::changes::changing;
use tallyproof_api::restore::NOT_KEPT_HEADER;
use tallyproof_api::signed_request::SIGNATURE_HEADER;
use tallyproof_membership::restore::handing_out::Keepsakes;
use tallyproof_serving::deadlines::REPLY_WITHIN;

pub async fn await_keepers(
    State(keepsakes): State<Arc<Keepsakes>>,
    request: Request,
    next: Next,
) -> Response {
    let is_by_a_node = request.headers().contains_key(SIGNATURE_HEADER);
    if is_by_a_node || changing(request.method().as_str(), request.uri().path()).is_none() {
        return next.run(request).await;
    }
    let due = Instant::now() + REPLY_WITHIN;
    let mut response = next.run(request).await;
    let status = response.status();
    if status.is_success() && status != StatusCode::ACCEPTED && !keepsakes.are_kept(due).await {
        response.headers_mut().insert(NOT_KEPT_HEADER, HeaderValue::from_static("true"));
    }
    response
}
