//! Reads a published feed for a client, so that the console takes from it what the command line does.

use axum::Json;
use serde::Deserialize;
use tallyproof_indicators::feed::{Feed, MAX_FEED_BYTES, Taken};
use utoipa::ToSchema;

use super::extract::{Admin, Body};
use crate::blocking::run_blocking;
use crate::refusal::Refusal;

/// Leaves room for JSON's escapes.
pub const MAX_BODY_BYTES: usize = MAX_FEED_BYTES / 4 * 5;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FeedText {
    /// Plain text, CSV, STIX 2, MISP or other JSON.
    text: String,
}

/// Read the hashes in a feed
///
/// It publishes nothing. Needs the admin role.
#[utoipa::path(post, path = "/v1/feeds/hashes", tag = "indicators", operation_id = "read_feed",
    request_body = FeedText,
    responses((status = 200, description = "Its hashes, and what else it holds.", body = Taken)))]
pub async fn hashes(
    _: Admin,
    Body(FeedText { text }): Body<FeedText>,
) -> Result<Json<Taken>, Refusal> {
    let taken = run_blocking(move || Feed::read(text.as_bytes())?.hashes()).await;
    taken.map(Json).map_err(|error| Refusal::bad_request(format!("fix the feed: {error:#}")))
}
