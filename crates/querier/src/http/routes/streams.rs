//! Following answers, monitors' events, hunts' matches and the audit log.

use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use tallyproof_api::stream::Stream;
use tallyproof_api::token::Token;
use tallyproof_ledger::Ledger;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables as tables;
use utoipa::IntoParams;

use super::extract::{Admin, Query, Reader};
use crate::http::refused::Refused;
use crate::streams::{self, Cursor, Line, Start};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Position {
    /// The `cursor` of the last line that you have, from any querier. The reply is 410 if lines
    /// would be missed: they have expired, or the ledger was restored from before that line.
    after: Option<String>,
    /// Without `after`, start with the newest line, and not the oldest.
    #[serde(default)]
    newest: bool,
    /// 100 if not given, and at most 1,000. A page of answers also ends at 8 MiB.
    limit: Option<usize>,
}

/// Follow saved answers
///
/// Groups of sensitive facts are left out, unless the caller has the right to see them.
#[utoipa::path(get, path = "/v1/streams/answers", tag = "streams", operation_id = "follow_answers", params(Position),
    responses((status = 200, description = "One JSON object a line, oldest first. Empty if nothing is new.",
        content_type = "application/x-ndjson", body = Line)))]
pub async fn answers(
    State(ledger): State<Ledger>,
    Reader(token): Reader,
    Query(position): Query<Position>,
) -> Result<Response, Refused> {
    Ok(position.read(&ledger, &token, Stream::Answers).await?)
}

/// Follow every monitor's events
///
/// They are kept for 30 days.
#[utoipa::path(get, path = "/v1/streams/events", tag = "streams", operation_id = "follow_events", params(Position),
    responses((status = 200, description = "One JSON object a line, oldest first. Empty if nothing is new.",
        content_type = "application/x-ndjson", body = Line)))]
pub async fn events(
    State(ledger): State<Ledger>,
    Reader(token): Reader,
    Query(position): Query<Position>,
) -> Result<Response, Refused> {
    Ok(position.read(&ledger, &token, Stream::Events).await?)
}

/// Follow every hunt's matches
///
/// They come without their values, and are kept for 30 days. A stack has none, unless it has a webhook.
#[utoipa::path(get, path = "/v1/streams/hunts", tag = "streams", operation_id = "follow_hunts", params(Position),
    responses((status = 200, description = "One JSON object a line, oldest first. Empty if nothing is new.",
        content_type = "application/x-ndjson", body = Line)))]
pub async fn hunts(
    State(ledger): State<Ledger>,
    Reader(token): Reader,
    Query(position): Query<Position>,
) -> Result<Response, Refused> {
    Ok(position.read(&ledger, &token, Stream::Hunts).await?)
}

/// Follow the audit log
///
/// Needs the admin role.
#[utoipa::path(get, path = "/v1/streams/audit", tag = "streams", operation_id = "follow_audit", params(Position),
    responses((status = 200, description = "One JSON object a line, oldest first. Empty if nothing is new.",
        content_type = "application/x-ndjson", body = Line)))]
pub async fn audit(
    State(ledger): State<Ledger>,
    Admin(token): Admin,
    Query(position): Query<Position>,
) -> Result<Response, Refused> {
    Ok(position.read(&ledger, &token, Stream::Audit).await?)
}

impl Position {
    async fn read(
        self,
        ledger: &Ledger,
        token: &Token,
        stream: Stream,
    ) -> Result<Response, Refusal> {
        let start = match self.after.filter(|after| !after.is_empty()) {
            Some(after) => Start::After(Cursor::parse(stream, &after)?),
            None if self.newest => Start::Newest,
            None => Start::Oldest,
        };
        let limit = self.limit.unwrap_or(100).clamp(1, 1000);
        let mut body = Vec::new();
        for line in streams::read(ledger, token, stream, start, limit).await? {
            body.extend(tables::encode(&line));
            body.push(b'\n');
        }
        Ok(([(header::CONTENT_TYPE, "application/x-ndjson")], body).into_response())
    }
}
