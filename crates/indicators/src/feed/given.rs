//! What a feed gives, once it has been read.

use serde::Serialize;
use tallyproof_indicator_types::Reading;
use tallyproof_question::list::ListKind;
use utoipa::ToSchema;

use super::flaws::Claims;

#[derive(Debug, Serialize, ToSchema)]
pub struct FeedLists {
    /// One for each kind that the feed has.
    pub lists: Vec<FeedList>,
    /// Sentences about what was left out, or taken only in part.
    pub remarks: Vec<String>,
    /// How it was read. Publish it with each list, and the next version is read in the same way.
    pub reading: Reading,
    /// Every entry that the remarks count as left out, with its line, but for plain text and withdrawn records.
    #[serde(skip)]
    pub left_out: Vec<String>,
    /// Whether some of those may be packages, or the feed has more pages. A check then says less than it asks.
    #[serde(skip)]
    pub lacks_part: bool,
    /// Whether it could be what a server says in place of its feed.
    #[serde(skip)]
    pub is_like_a_message: bool,
    /// What its list of packages was made from, to join with other files'.
    #[serde(skip)]
    pub claims: Claims,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct FeedList {
    pub kind: ListKind,
    /// In their usual spellings and the feed's order, each once.
    pub entries: Vec<String>,
}
