//! The layer that has every route make its change at most once. See [`tallyproof_tables::once`].

use std::sync::Arc;
use std::time::Instant;

use axum::Json;
use axum::body::{Body, to_bytes};
use axum::extract::{Request, State};
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures_util::TryStreamExt;
use serde::Deserialize;
use tallyproof_api::changes::{CHANGE_HEADER, NewChangeId, changing};
use tallyproof_api::lists::upload_time;
use tallyproof_serving::deadlines::{LAST_RESORT, ledger_deadline};
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::once::{Attempt, ChangeId, held_up};
use utoipa::IntoParams;

use super::extract::{Query, admit, bearer};
use super::replies::json_bytes;
use super::stalls::Stalls;
use crate::http::refused::Refused;
use crate::http::state::AppState;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Delay {
    /// How long ago the change was begun, if it has been held up. The ID then dates from that time.
    age_ms: Option<u64>,
}

/// Get an ID for one change
///
/// Send it as `Tallyproof-Change` with every attempt of that change, at any querier, within an hour.
/// The change is then made at most once, and a repeat gets the first result. A 412 means that another
/// change to the same thing came first, and that nothing was or will be done under this ID.
#[utoipa::path(get, path = "/v1/change-id", tag = "access", operation_id = "change_id", params(Delay),
    responses((status = 200, description = "A new ID.", body = NewChangeId)))]
pub async fn new_id(
    State(app): State<AppState>,
    parts: Parts,
    delay: Result<Query<Delay>, Refused>,
) -> Result<Json<NewChangeId>, Refused> {
    admit(&parts, &app).await?;
    app.ledger.sync(ledger_deadline()).await?;
    let id = ChangeId::new(&app.ledger, app.fleet.current().await.version, delay?.0.age_ms)?;
    Ok(Json(NewChangeId { id: id.to_string() }))
}

pub async fn make_once(
    State((app, stalls)): State<(AppState, Arc<Stalls>)>,
    request: Request,
    next: Next,
) -> Result<Response, Refused> {
    let Some(changing) = changing(request.method().as_str(), request.uri().path()) else {
        return Ok(next.run(request).await);
    };
    let (parts, body) = request.into_parts();
    // An ID orders a request however late it is. With none, only its arrival says when it was sent.
    let has_id = parts.headers.contains_key(CHANGE_HEADER);
    let arrived = if has_id { Instant::now() } else { stalls.earliest_arrival() };
    let deadline = arrived + LAST_RESORT;
    let uploading = upload_time(parts.method.as_str(), parts.uri.path());
    if deadline <= Instant::now() {
        // A client that is still sending would not see the reply.
        hash(body).await?;
        return Err(held_up().into());
    }
    let token = bearer(&parts.headers).unwrap_or_default();
    let sent = (token.into(), format!("{} {}", parts.method, parts.uri));
    let mut attempt = Attempt::without_id(app.ledger.clone(), sent, changing, deadline + uploading);
    if let Some(id) = parts.headers.get(CHANGE_HEADER) {
        admit(&parts, &app).await?;
        attempt = attempt.with_id(id.to_str().unwrap_or_default().parse()?);
    }
    let attempt = Arc::new(attempt);
    if let Some(earlier) = attempt.earlier_reply().await.transpose() {
        // A client that is still sending would not see the reply.
        attempt.check_body(hash(body).await?)?;
        return Ok(replay(earlier?));
    }
    let response = attempt.run(next.run(Request::from_parts(parts, body))).await;
    let response = finish(&attempt, response).await.into_response();
    // Another attempt may have got there first, or this one's commit may only have been slow.
    if response.status() == StatusCode::SERVICE_UNAVAILABLE
        && let Ok(Some(earlier)) = attempt.earlier_reply().await
    {
        return Ok(replay(earlier));
    }
    Ok(response)
}

async fn finish(attempt: &Attempt, response: Response) -> Result<Response, Refused> {
    // The other refusals are about this attempt or its caller, and not about the change.
    if !matches!(response.status().as_u16(), 200..300 | 400 | 404 | 409) {
        return Ok(response);
    }
    let (head, body) = response.into_parts();
    let body = to_bytes(body, usize::MAX).await.map_err(broken)?;
    let is_last = !head.headers.contains_key(header::RETRY_AFTER);
    attempt.finish(is_last.then(|| (head.status.as_u16(), body.to_vec()))).await?;
    Ok(Response::from_parts(head, body.into()))
}

fn replay((status, body): (u16, Vec<u8>)) -> Response {
    let status = StatusCode::from_u16(status).unwrap_or(StatusCode::OK);
    match body.is_empty() {
        true => status.into_response(),
        false => (status, json_bytes(body.into())).into_response(),
    }
}

async fn hash(body: Body) -> Result<blake3::Hash, Refusal> {
    let (mut hasher, mut chunks) = (blake3::Hasher::new(), body.into_data_stream());
    while let Some(chunk) = chunks.try_next().await.map_err(broken)? {
        hasher.update(&chunk);
    }
    Ok(hasher.finalize())
}

fn broken(error: axum::Error) -> Refusal {
    Refusal::unavailable(error.to_string())
}
