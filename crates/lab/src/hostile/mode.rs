use std::fmt;

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Mode {
    /// Passes queries down and no witness up, and says that all is well
    Drop,
    /// Stays alive and never finishes
    Stall,
    /// Invents witnesses that would win a place in the sketch
    Forge,
    /// Passes off witnesses of earlier queries as this query's, and resends old datagrams
    Replay,
    /// Sends everything many times, early and late
    Duplicate,
    /// Does its best to drop matches without being noticed, and learns as it goes
    HideMatches,
    /// Drops the fifth of the fleet that ranks highest, where calls are thinnest
    HideHighRanks,
    /// Accuses and impersonates honest relays
    Frame,
    /// Sends its neighbours garbage and costly, valid-looking datagrams
    Flood,
}

impl fmt::Display for Mode {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}
