//! An operator's choices about a feed.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// How an operator has said that a feed is to be read. Its lists keep that for its next version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = FeedReading)]
pub struct Reading {
    /// Only the column of a table that has this heading, or what JSON has under this key.
    pub column: Option<String>,
    pub doubtful: Option<Doubtful>,
}

impl Reading {
    /// With what it leaves open as it was `saved`. An empty column is none.
    pub fn or(self, saved: Option<&Self>) -> Self {
        let saved = saved.cloned().unwrap_or_default();
        let column = self.column.or(saved.column).filter(|it| !it.is_empty());
        Self { column, doubtful: self.doubtful.or(saved.doubtful) }
    }
}

/// What to do with each entry that may or may not be meant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Doubtful {
    Take,
    Skip,
}
