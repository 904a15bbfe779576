//! What one host makes of a question.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    NoMatch = 0,
    Match = 1,
    /// The expression failed on this host, which therefore does not match.
    Error = 2,
    /// The host does not have a list that the question reads. It is one of the failed.
    Lacking = 3,
}
