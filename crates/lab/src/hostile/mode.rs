use std::fmt;

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Mode {
    /// Takes every order, and passes no reply up
    Drop,
    /// Passes replies up just often enough to keep the querier waiting, and never finishes
    Stall,
    /// Invents witnesses for the hosts that the querier wants, and signs for them
    Forge,
    /// Passes off replies to earlier queries as this query's, and resends old datagrams
    Replay,
    /// Sends everything many times, early and late
    Duplicate,
    /// Drops matches in several ways at once, each just below the level that raises an alarm
    HideMatches,
    /// Withholds the witnesses of a store that has many, and then hides nearly all of that store
    HideOutbreak,
    /// Spoils one query to learn who testifies, and then hides those hosts from every question
    HideLearned,
    /// Hides all but two hosts of each store, so that no store is wholly unheard
    HideStores,
    /// Lets an eighth of a store through, and hides the rest if any of those is asked for a witness
    HideProbing,
    /// Hides a fixed fifth of the hosts
    HideFifth,
    /// Impersonates honest relays, and makes some look like droppers
    Frame,
    /// Sends its neighbours garbage and costly, valid-looking datagrams
    Flood,
    /// These two leave sweeps alone, so trials that draw a mode leave them out. `fault starve` sets them.
    #[value(skip)]
    WithholdContent,
    #[value(skip)]
    AlterContent,
}

impl fmt::Display for Mode {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}
