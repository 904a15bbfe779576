//! What is said about a *clone*: an agent that holds the key of a host on another machine, as when
//! both were made from one disk image. A clone answers no questions, and reports itself instead.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A clone repeats its report at least this often.
pub const REPORT_EVERY_S: u32 = 120;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Sign {
    /// The key was first used on other hardware.
    OtherHardware,
    /// A sweep heard the host while this agent kept silent.
    HeardElsewhere,
    /// The machine was taken to have been reimaged, and is still running.
    Replaced,
    /// Another run took this one's place without showing its secret or its physical network cards, as
    /// one from an older disk does. So this one's machine may still be there.
    #[serde(rename = "older_disk")]
    OpenRun,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CloneReport {
    /// The random number that tells this run of an agent from others with its key.
    #[schema(maximum = 4294967295u32)]
    pub run: u32,
    pub sign: Sign,
    /// The machine's own name and hardware addresses, to find it by.
    #[schema(max_length = 200)]
    pub machine: String,
    /// False withdraws the report, for good.
    pub running: bool,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct CloneNoted {
    /// Whether the agent that was answering as this host has given notice of switching off.
    pub host_is_off: bool,
}

#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct ListedClone {
    /// The host whose key it holds.
    pub host: String,
    pub store: String,
    pub machine: String,
    /// Where its report came from.
    pub address: String,
    pub sign: Sign,
    /// The sign, in words.
    pub reason: String,
    #[schema(value_type = String, format = DateTime)]
    pub since: Timestamp,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Dismissed {
    /// How many hosts had open runs that were dismissed.
    pub hosts: usize,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct CloneList {
    /// At most 25 for each host. The next are listed as those are dealt with.
    pub clones: Vec<ListedClone>,
    /// What to do about them.
    pub advice: String,
}

pub const ADVICE: &str = "On each copy, run `tallyproof-agent enrol --new-identity --host NAME \
    --store STORE`. If a machine is the host itself, with new hardware, use `--move` in place of \
    `--new-identity`. If a virtual host only lost power or was rolled back, run `tallyproof host clones \
    --dismiss HOST`, or `--dismiss-open` for many.";

impl Sign {
    pub fn reason(self) -> &'static str {
        match self {
            Self::OtherHardware => "its key was first used on other hardware",
            Self::HeardElsewhere => "another agent is answering with its key",
            Self::Replaced => "another machine was given its name while it was off or away",
            Self::OpenRun => {
                "an earlier run of its agent never handed over, so that machine may still exist"
            }
        }
    }
}
