use crate::Time;

/// What has come in from under the cutoff.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    /// Agents that had to testify, and those of them that have not.
    pub summoned: usize,
    pub missing: usize,
    /// The same, among the ranks that the latest wave was the first to cover.
    pub newly_summoned: usize,
    pub newly_missing: usize,
    /// The missing that were called by lot, in earlier waves and in the latest. Only these say
    /// anything about the network, since a host can arrange to be recalled.
    pub missing_calls: [usize; 2],
    pub matches: usize,
    /// Whether the sketch is full, so that a wider wave could not change it.
    pub is_full: bool,
    /// Whether the answer would be suspect.
    pub is_alarming: bool,
    /// When any witness last came in.
    pub last_news_at: Time,
    /// How many other queries this querier has in hand.
    pub rivals: u32,
    /// Whether many are queueing in the fleet, so that what is missing is probably only late.
    pub is_congested: bool,
}

impl Progress {
    /// The share of the latest wave's calls that are in.
    pub fn arrived(&self) -> f64 {
        1.0 - self.newly_missing as f64 / self.newly_summoned.max(1) as f64
    }
}
