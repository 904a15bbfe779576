//! Why an answer came no sooner.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The wait that was the last to end before a question was answered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WaitedFor {
    /// The last reply itself ended the wait.
    #[default]
    Replies,
    /// Hosts that should be running were given their tries.
    MissingHosts,
    /// Hosts that are known to be slow.
    SlowHosts,
    /// The longer wait for missing hosts that a count of up to five has.
    SmallCount,
    /// Stores in which nobody was heard.
    SilentStores,
    /// Hosts that were asked over the path with no relay.
    DirectPath,
    /// The signatures of hosts in the sample.
    Witnesses,
    /// The texts of the groups' values.
    Values,
    /// The question's time ran out.
    Deadline,
}

impl WaitedFor {
    pub const ALL: [Self; 9] = [
        Self::Replies,
        Self::MissingHosts,
        Self::SlowHosts,
        Self::SmallCount,
        Self::SilentStores,
        Self::DirectPath,
        Self::Witnesses,
        Self::Values,
        Self::Deadline,
    ];
}

/// Its name in an answer.
impl std::fmt::Display for WaitedFor {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}
