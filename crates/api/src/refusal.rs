//! Why a request was refused, for programs. Its `reason` is for people, and may be reworded.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A code keeps its meaning in every release, and more may be added.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RefusalCode {
    // One of these stands for its HTTP status, where no code below says more.
    BadRequest,
    Unauthorized,
    Forbidden,
    NotFound,
    Conflict,
    TooManyRequests,
    Unavailable,

    /// The expression does not compile.
    InvalidQuestion,
    /// The `Idempotency-Key` was used for another question.
    KeyTaken,
    /// Something that the change relied on has changed.
    ChangedMeanwhile,
    /// The name has just passed to another machine, so the request needs a key or a change ID.
    NameChangedHands,
    /// The same request has just been made, and somebody else's change has followed, so it needs a change ID.
    MayBeARepeat,
    /// The admin made tokens or webhooks that still work, so the request needs `made`.
    KeepOrEnd,
    /// Too many questions are in flight.
    Overloaded,
    /// This querier is starting or catching up.
    NotReady,
    /// This querier cannot confirm its copy of the ledger with a majority.
    NoMajority,
    /// The ledger may have been restored or rolled back, and nobody has vouched for it yet.
    Locked,
    /// The leader or the sweeper was lost.
    LeaderLost,
    /// The sweeper did not reply in time.
    LeaderLate,
    /// The fleet had too little time, or a change was held up until its time had passed.
    OutOfTime,
    /// No answer is known to be saved under the `Idempotency-Key`.
    NotSaved,

    /// A code of a later release.
    #[serde(other)]
    Unknown,
}

impl RefusalCode {
    pub fn of_http_status(status: u16) -> Self {
        match status {
            401 => Self::Unauthorized,
            403 => Self::Forbidden,
            404 | 410 => Self::NotFound,
            409 | 412 | 423 => Self::Conflict,
            429 => Self::TooManyRequests,
            424 | 500.. => Self::Unavailable,
            _ => Self::BadRequest,
        }
    }
}
