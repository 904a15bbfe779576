//! The routes by which relays, and hosts that they have failed, download content.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use tallyproof_api::content::ComeAgain;
use tallyproof_api::enrolment::Member;
use tallyproof_membership::registry::Fleet;
use tallyproof_protocol::content::Label;
use tallyproof_published::content::{Content, Downloader};
use tallyproof_serving::refusal::{Ground, Refusal};
use utoipa::ToSchema;

use super::extract::Path;
use super::signed::Enrolled;
use crate::http::refused::Refused;
use crate::http::refused::status_of;

#[derive(Serialize, ToSchema)]
struct Postponed {
    #[serde(flatten)]
    refusal: Refusal,
    #[serde(flatten)]
    wait: ComeAgain,
}

/// List the labels of all content
///
/// For relays, which sign the request. They download nothing else, and drop the rest.
#[utoipa::path(get, path = "/v1/content", tag = "enrolment", operation_id = "content_labels",
    responses((status = 200, description = "In hex, in no order.", body = Vec<String>)))]
pub async fn labels(
    State(content): State<Arc<Content>>,
    _: Enrolled,
) -> Result<Json<Vec<Label>>, Refused> {
    Ok(content.labels().map(Json)?)
}

/// Download a list, an indicator or their catalogue
///
/// For agents and relays, which sign the request. Only agents can decrypt it.
#[utoipa::path(get, path = "/v1/content/{label}", tag = "enrolment", operation_id = "content",
    params(("label" = String, Path)),
    responses((status = 200, description = "Its signed pieces, one after another.",
            content_type = "application/octet-stream"),
        (status = 429, description = "Others go first.", body = Postponed)))]
pub async fn pieces(
    State(fleet): State<Arc<Fleet>>,
    State(content): State<Arc<Content>>,
    Enrolled(member, _): Enrolled,
    Path(label): Path,
) -> Result<Response, Refused> {
    let pieces = content.pieces(label.parse().map_err(Refusal::bad_request)?).await?;
    let downloader = match member {
        Member::Relay(relay) => Downloader::Relay(relay),
        Member::Agent(agent) => match fleet.registry().agents.get(agent.index()) {
            Some(entry) => Downloader::HostOf(entry.store),
            None => return Err(Refusal::not_ready(None).into()),
        },
    };
    let Err(wait) = content.admit(downloader, pieces.len()) else {
        return Ok(pieces.into_response());
    };
    let reason = "other downloads go first: come again after `again_in_ms`";
    let refusal = Refusal::new(Ground::TooMany, reason);
    let wait = ComeAgain { again_in_ms: wait.as_millis() as u32 + 1 };
    Ok((status_of(&refusal), Json(Postponed { refusal, wait })).into_response())
}
