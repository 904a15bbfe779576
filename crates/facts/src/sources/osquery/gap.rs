//! Why a query may have more rows than are known, or osquery more queries.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Gap {
    LacksRuns,
    WasReset,
    TooLong,
    LostLine,
    TooMany,
    Stale,
    OldEpoch,
    MidRun,
}

impl Gap {
    pub fn reason(self) -> &'static str {
        match self {
            Self::LacksRuns => "osquery's log lacks earlier runs; make it a snapshot query",
            Self::WasReset => "osquery's counter was reset; make it a snapshot query",
            Self::TooLong => "the osquery query has over 5,000 rows; narrow it",
            Self::LostLine => "a line of osquery's log is lost, malformed or over 1 MiB",
            Self::TooMany => "osquery's logs have over 256 queries of one kind",
            Self::Stale => {
                "the query's last snapshot is too old; is it still scheduled, or denylisted?"
            }
            Self::OldEpoch => "the query has logged nothing in osquery's present epoch",
            Self::MidRun => "osquery is still logging the query's rows",
        }
    }
}
