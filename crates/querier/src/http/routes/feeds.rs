//! Reads a published feed for a client, so that the console takes from it what the command line does.

use axum::Json;
use serde::Deserialize;
use tallyproof_indicators::feed::{Feed, FeedLists, MAX_FEED_BYTES, Taken, Wanted};
use tallyproof_question::list::ListKind;
use utoipa::ToSchema;

use super::extract::{Admin, Analyst, Body};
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
    taken.map(Json).map_err(unreadable)
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FeedOfLists {
    /// Plain text, CSV, STIX 2, MISP or other JSON.
    text: String,
    /// Take only this kind. Without it: addresses, domains and hashes.
    kind: Option<ListKind>,
    /// Take only the column of a table that has this heading.
    column: Option<String>,
    /// Leave out an entry that is damaged, with a remark, in place of refusing the feed.
    #[serde(default)]
    skip_damaged: bool,
}

/// Read the lists in a feed
///
/// It publishes nothing. Needs the analyst role.
#[utoipa::path(post, path = "/v1/feeds/lists", tag = "lists", operation_id = "read_feed_lists",
    request_body = FeedOfLists,
    responses((status = 200, description = "Its entries of each kind, and what else it holds.", body = FeedLists)))]
pub async fn lists(
    _: Analyst,
    Body(FeedOfLists { text, kind, column, skip_damaged }): Body<FeedOfLists>,
) -> Result<Json<FeedLists>, Refusal> {
    let read = move || FeedLists::read(text.as_bytes(), &Wanted { kind, column, skip_damaged });
    run_blocking(read).await.map(Json).map_err(unreadable)
}

fn unreadable(error: anyhow::Error) -> Refusal {
    Refusal::bad_request(format!("fix the feed: {error:#}"))
}
