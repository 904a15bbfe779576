//! Hunts as the API shows them: questions that stay open until each host has answered.

use std::collections::BTreeMap;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tallyproof_sketch::ListVersion;
use tallyproof_sketch::values::ValueCount;
use utoipa::ToSchema;

use crate::figures::{number, plural};
use crate::monitor::Format;

pub const LONGEST_S: u32 = 30 * 86_400;
/// The route by which a host with no direct path answers.
pub const CALL: &str = "/v1/hunt-answers";

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewHunt {
    #[serde(rename = "where")]
    #[schema(example = r#"role == "pos""#)]
    pub expression: String,
    /// How long it stays open at most, in seconds.
    #[schema(minimum = 1, maximum = 2592000)]
    pub for_s: u32,
    /// An expression whose value each match returns, of up to 64 KiB as JSON. For up to ten hosts,
    /// `*` returns all their facts.
    #[schema(example = "processes.map(p, p.name)")]
    pub select: Option<String>,
    /// The period that `seen` covers: from this many seconds before the hunt starts, until the host answers.
    #[schema(minimum = 1, maximum = 4294967295u32)]
    pub since_s: Option<u32>,
    #[serde(default)]
    pub wait_for: WaitFor,
    /// A returning host's no counts only once it has run for this many seconds. Without this it counts
    /// at once, as `unsure`, and the hunt stays open to check it for ten minutes.
    #[schema(minimum = 1, maximum = 2592000)]
    pub settle_s: Option<u32>,
    /// Ask each host that matches or fails again until its no has lasted for `settle_s`, so that
    /// `matched` is the work that is left. That is then 600, unless it is given. The hunt also takes in
    /// new hosts and new versions of its lists, and follows a host that is moved, renamed or reimaged.
    #[serde(default)]
    pub until_no: bool,
    /// The URL to POST `hunt.matched` to. Only an admin may set it.
    pub webhook: Option<String>,
    #[serde(default)]
    pub format: Format,
    /// The secret that signs those calls, as for a monitor. One is made if this is left out.
    pub secret: Option<String>,
    /// Extra headers for those calls. They are never shown again.
    #[serde(default)]
    pub headers: BTreeMap<String, String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WaitFor {
    #[default]
    AllHosts,
    /// It closes once the hosts that are running have answered, as a stack does.
    RunningHosts,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HuntState {
    Open,
    Closed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ClosedBecause {
    AllAnswered,
    RunningHostsAnswered,
    TimeUp,
    Stopped,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Closing {
    pub because: ClosedBecause,
    #[schema(value_type = String, format = DateTime)]
    pub at: Timestamp,
    /// Who stopped it, if anyone did.
    pub by: Option<String>,
}

/// These add up to the hosts that were in the hunt's scope when it started, and with `until_no`, those
/// that have come into it since.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HuntCounts {
    pub matched: u64,
    pub not_matched: u64,
    pub failed: u64,
    pub pending: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HuntSummary {
    pub name: String,
    pub state: HuntState,
    #[serde(flatten)]
    pub counts: HuntCounts,
    #[serde(rename = "where")]
    pub expression: String,
    pub select: Option<String>,
    pub since_s: Option<u32>,
    pub wait_for: WaitFor,
    pub settle_s: Option<u32>,
    pub until_no: bool,
    pub started_by: String,
    #[schema(value_type = String, format = DateTime)]
    pub started_at: Timestamp,
    /// When it closes at the latest.
    #[schema(value_type = String, format = DateTime)]
    pub ends_at: Timestamp,
    pub closed: Option<Closing>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Hunt {
    #[serde(flatten)]
    pub summary: HuntSummary,
    /// The counts and the state, in a sentence or two.
    pub headline: String,
    /// The pending hosts that are neither switched off nor away.
    pub pending_running: u64,
    /// The pending hosts, by how they stand now, or stood when it closed. Empty if release 0.3.0 closed it.
    pub pending_why: Vec<PendingCount>,
    /// Whether `pending_running` is over 2% of its hosts, or with those that are away, over 10%.
    #[serde(default)]
    pub too_many_silent: bool,
    /// The failed hosts, commonest cause first.
    pub failures: Vec<CauseCount>,
    /// How many different elements the values have.
    pub values: u64,
    /// The matches that have no value, commonest cause first.
    pub without_value: Vec<CauseCount>,
    /// How many matches know only part of their list, and have given that.
    pub partial: u64,
    /// How many of `not_matched` may match after all: they may have a copy, or had only just started.
    /// All of them, once a restore has lost some of its answers.
    pub unsure: u64,
    /// How many hosts matched, and have since said no.
    pub cleared: u64,
    /// How many rows it has: the matches, with those that have since said no or been excused. A host that
    /// was cleared, and matches a later version of a list, has another row.
    pub ever_matched: u64,
    /// How many machines had called that the registry lacked. They are not asked, and may match.
    pub unregistered: u64,
    /// How many of the matches are signed by their hosts.
    pub signed: u64,
    /// Every no is from these versions.
    pub lists: Vec<ListVersion>,
    /// What hosts are asked, if `where` is about all of an advisory's lists, and that has gained a kind of entry.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub asks: Option<String>,
    /// The counts at up to 200 moments, oldest first.
    pub progress: Vec<HuntMoment>,
    /// The counts at the end of each day in UTC, or at their latest. `at` is when the day began.
    pub days: Vec<HuntMoment>,
    pub warnings: Vec<String>,
    /// Its scheme, host and port.
    pub webhook: Option<String>,
    /// The webhook's secret, in the reply to an admin's PUT.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub secret: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HuntMoment {
    #[schema(value_type = String, format = DateTime)]
    pub at: Timestamp,
    #[serde(flatten)]
    pub counts: HuntCounts,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PendingCount {
    pub why: Pending,
    /// That, as it follows a count.
    pub words: String,
    pub count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CauseCount {
    /// Hosts write this, so it is hostile text.
    pub cause: String,
    pub count: u64,
    /// Up to ten of them.
    pub hosts: Vec<String>,
}

// Closed hunts store these by their position.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    ToSchema,
    clap::ValueEnum,
)]
#[serde(rename_all = "snake_case")]
#[value(rename_all = "snake_case")]
#[schema(as = WhyPending)]
pub enum Pending {
    /// It is running, and its answer is not in
    Running,
    /// It lacks a list that the hunt reads
    List,
    /// It has not finished its first scan for an indicator
    Scan,
    /// It is still reading a fact, as after a start or a suspend
    Facts,
    /// Its agent has no leave to answer: it has just started, or has a clone
    Leave,
    /// It says no, and has not run for long enough
    Settling,
    /// It says no, and its agent is too old to read the question rightly
    Upgrade,
    /// It checks in, and is not heard
    CutOff,
    /// It is silent, and gave no notice
    Unheard,
    SwitchedOff,
    /// It has long been silent
    Away,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
#[value(rename_all = "snake_case")]
pub enum HuntedState {
    Matched,
    NotMatched,
    Failed,
    Pending,
    /// The matches that have no value
    WithoutValue,
    /// The matches that know only part of their list
    Partial,
    /// The hosts that matched, and have since said no
    Cleared,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct HuntPage {
    /// The open ones first, and then the newest.
    pub hunts: Vec<HuntSummary>,
    pub next: Option<usize>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct HuntHosts {
    /// In order of name.
    pub hosts: Vec<String>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct HuntValues {
    pub values: Vec<HuntValue>,
    /// How many there are on all the pages.
    pub total: usize,
    pub next: Option<usize>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct HuntValue {
    /// Its `hosts` are the first ten to have answered.
    #[serde(flatten)]
    pub counted: ValueCount,
    /// The hunt's question, narrowed to the hosts with this value, if that can be written.
    #[serde(rename = "where")]
    pub narrowed: Option<String>,
}

/// What a host POSTs to [`CALL`].
#[derive(Serialize, Deserialize, ToSchema)]
pub struct HuntAnswers {
    /// Its replies to the asks of its last call, packed, in hex.
    pub replies: Vec<String>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct HuntAsks {
    /// What it should answer now, packed, in hex.
    pub asks: String,
    /// When to call again, if it owes more than that.
    pub again_in_s: Option<u32>,
}

impl Pending {
    pub fn is_running(self) -> bool {
        !matches!(self, Self::SwitchedOff | Self::Away)
    }

    pub fn words(self) -> &'static str {
        match self {
            Self::Running => "running",
            Self::List => "waiting for a list",
            Self::Scan => "waiting for a scan to end",
            Self::Facts => "waiting for a fact to be read",
            Self::Leave => "waiting for leave to answer",
            Self::Upgrade => "saying no, but with an agent that is too old for the question",
            Self::Settling => "saying no, but only just started",
            Self::CutOff => "cut off",
            Self::Unheard => "unheard",
            Self::SwitchedOff => "switched off",
            Self::Away => "away",
        }
    }
}

impl HuntCounts {
    pub fn hosts(self) -> u64 {
        self.matched + self.not_matched + self.failed + self.pending
    }
}

impl HuntSummary {
    /// It never reads as a no for hosts that have not said one.
    pub fn headline(&self) -> String {
        let HuntCounts { matched, not_matched, failed, pending } = self.counts;
        let mut words = format!(
            "{} of {} matched, and {} did not",
            number(matched),
            plural(self.counts.hosts(), "host"),
            number(not_matched)
        );
        if failed > 0 {
            words += &format!(". It failed on {}", number(failed));
        }
        let silent = number(pending);
        words
            + &match self.closed.as_ref().map(|it| (it.because, it.by.as_deref())) {
                None if self.until_no && pending == 0 && matched > 0 => {
                    ". It asks each match again until it says no.".into()
                }
                _ if pending == 0 => ". No host is pending.".into(),
                None => format!(". It is waiting for {silent} more."),
                Some((_, Some(by))) => format!(". {by} stopped it before {silent} had answered."),
                Some((ClosedBecause::TimeUp, _)) => {
                    format!(". Its time was up before {silent} had answered.")
                }
                Some(_) => format!(". It did not wait for {silent} that could not be reached."),
            }
    }
}
