//! Reads a published feed for a client, so that the console takes from it what the command line does.

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use tallyproof_indicators::feed::{
    Doubtful, Feed, FeedLists, MAX_FEED_BYTES, Reading, Taken, Wanted,
};
use tallyproof_ledger::Ledger;
use tallyproof_published::lists;
use tallyproof_question::list::{ListKind, MAX_ENTRIES};
use tallyproof_serving::blocking::run_alone;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use utoipa::ToSchema;

use super::extract::{Admin, Analyst, Body};
use crate::http::refused::Refused;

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
) -> Result<Json<Taken>, Refused> {
    let taken = run_alone(move || Feed::read(text.as_bytes()).and_then(Feed::hashes)).await;
    Ok(taken.map(Json).map_err(unreadable)?)
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FeedOfLists {
    /// Plain text, CSV, STIX 2, MISP or other JSON.
    text: String,
    /// Take only this kind. Without it: addresses, domains and hashes, or else packages.
    kind: Option<ListKind>,
    /// Take only the column of a table that has this heading, or what JSON has under this key.
    /// An empty one is none.
    column: Option<String>,
    /// What to do with an entry that has two readings, in place of refusing the feed.
    doubtful: Option<Doubtful>,
    /// Leave out an entry that is damaged, with a remark, in place of refusing the feed.
    #[serde(default)]
    skip_damaged: bool,
    /// The name that it is to be published under. `column` and `doubtful` are then as that list's
    /// were, unless they are given. It is refused if it reads like a server's
    /// message, and has fewer entries than the lists of that name and none of the same.
    name: Option<String>,
}

/// Read the lists in a feed
///
/// It publishes nothing. Needs the analyst role.
#[utoipa::path(post, path = "/v1/feeds/lists", tag = "lists", operation_id = "read_feed_lists",
    request_body = FeedOfLists,
    responses((status = 200, description = "Its entries of each kind, and what else it holds.", body = FeedLists)))]
pub async fn lists(
    State(ledger): State<Ledger>,
    _: Analyst,
    Body(FeedOfLists { text, kind, column, doubtful, skip_damaged, name }): Body<FeedOfLists>,
) -> Result<Json<FeedLists>, Refused> {
    let mut earlier = Vec::new();
    if let Some(name) = &name {
        ledger.sync(ledger_deadline()).await?;
        earlier = lists::all(&ledger)?;
        earlier.retain(|list| list.goes_by(name) && kind.is_none_or(|it| it == list.kind));
    }
    let reading =
        Reading { column, doubtful }.or(earlier.iter().find_map(|it| it.reading.as_ref()));
    let wanted = Wanted { kind, reading, skip_damaged };
    let read = move || FeedLists::read(text.as_bytes(), &wanted);
    let feed = run_alone(read).await.map_err(unreadable)?;
    if let Some(name) = name.filter(|_| feed.is_like_a_message) {
        let mut old = Vec::new();
        for list in &earlier {
            old.extend(lists::entries(&ledger, list, MAX_ENTRIES).await?);
        }
        feed.refuse_a_message(&name, &old).map_err(unreadable)?;
    }
    Ok(Json(feed))
}

fn unreadable(error: anyhow::Error) -> Refusal {
    Refusal::bad_request(format!("fix the feed: {error:#}"))
}
