//! What one row of the scoreboard counted in one fleet, and the figures that follow from several.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    Class,
    judge::Hearing,
    summary::{MISS_S, percentiles},
};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tally {
    pub seed: u64,
    pub hosts: usize,
    /// How many replies had each status.
    pub replies: BTreeMap<String, u64>,
    /// The wait for each reply that was as the scene expects. The others are misses.
    pub hits_ms: Vec<u64>,
    /// For each answer, the wait until progress showed nine tenths of the running hosts in reach.
    #[serde(default)]
    pub progress_ms: Vec<u64>,
    /// How many of the unheard in `hearing` were in late records.
    #[serde(default)]
    pub heard_late: u64,
    /// What the judge found.
    pub wrong: Vec<String>,
    pub hearing: Hearing,
    /// For how long questions came without regard to the answers.
    pub load_ms: u64,
    /// These three include the fleet's upkeep.
    pub uplink_bytes: u64,
    pub datagrams: u64,
    pub cpu_ms: u64,
}

/// A row's tallies, one for each fleet. There must be some.
#[derive(Clone, Copy)]
pub struct Row<'a>(pub &'a [Tally]);

impl Tally {
    pub fn note(&mut self, status: &str, wait_ms: u64, is_hit: bool) {
        *self.replies.entry(status.into()).or_default() += 1;
        self.hits_ms.extend(is_hit.then_some(wait_ms));
    }

    pub fn note_no_reply(&mut self) {
        self.note("no reply", 0, false);
        self.wrong.push("a question had no reply within 5 s".into());
    }

    fn asked(&self) -> u64 {
        self.replies.values().sum()
    }
}

impl Row<'_> {
    pub fn asked(self) -> u64 {
        self.sum(Tally::asked)
    }

    pub fn hits(self) -> u64 {
        self.sum(|it| it.hits_ms.len() as u64)
    }

    pub fn replies(self, status: &str) -> u64 {
        self.sum(|it| it.replies.get(status).copied().unwrap_or(0))
    }

    pub fn wrong(self) -> u64 {
        self.sum(|it| it.wrong.len() as u64)
    }

    /// `None` unless the row is one of load.
    pub fn hits_a_minute(self) -> Option<f64> {
        let load_ms = self.sum(|it| it.load_ms);
        (load_ms > 0).then(|| 60_000.0 * self.hits() as f64 / load_ms as f64)
    }

    /// The median and the 99th percentile, with each miss as [`MISS_S`].
    pub fn waits_s(self) -> [f64; 2] {
        let misses = std::iter::repeat_n(MISS_S, (self.asked() - self.hits()) as usize);
        percentiles(self.hits_s().chain(misses), [50, 99])
    }

    /// The same without the misses, unless there is nothing else. A single miss can make a fleet's
    /// p99 jump, which would pass for a real change.
    pub fn waits_of_hits_s(self) -> [f64; 2] {
        if self.hits() == 0 { self.waits_s() } else { percentiles(self.hits_s(), [50, 99]) }
    }

    /// The median. `None` if the row has no answer, or its score is too old to say.
    pub fn progress_s(self) -> Option<f64> {
        let mut all =
            self.0.iter().flat_map(|it| &it.progress_ms).map(|&ms| ms as f64 / 1000.0).peekable();
        all.peek().is_some().then(|| percentiles(all, [50])[0])
    }

    pub fn heard_late_in_10_000(self) -> f64 {
        1e4 * self.sum(|it| it.heard_late) as f64 / self.hearing().hosts.running.max(1) as f64
    }

    pub fn hearing(self) -> Hearing {
        let mut all = Hearing::default();
        self.0.iter().for_each(|it| all.add(&it.hearing));
        all
    }

    /// The class of link with the most running hosts unheard in 10,000.
    pub fn worst_class(self) -> Option<(Class, f64)> {
        let classes = self.hearing().hosts_by_class.into_iter();
        classes
            .map(|(class, it)| (class, it.unheard_in_10_000()))
            .max_by(|a, b| a.1.total_cmp(&b.1))
    }

    /// A relay counts once in each fleet.
    pub fn honest_relays_named(self) -> u64 {
        self.sum(|it| BTreeSet::len(&it.hearing.honest_relays_named) as u64)
    }

    pub fn for_each_host_and_question(self, amount: impl Fn(&Tally) -> u64) -> f64 {
        self.sum(amount) as f64 / self.sum(|it| it.asked() * it.hosts as u64) as f64
    }

    pub fn cpu_s_for_each_question(self) -> f64 {
        self.sum(|it| it.cpu_ms) as f64 / 1000.0 / self.asked() as f64
    }

    fn hits_s(self) -> impl Iterator<Item = f64> {
        self.0.iter().flat_map(|it| &it.hits_ms).map(|&ms| ms as f64 / 1000.0)
    }

    fn sum(self, amount: impl Fn(&Tally) -> u64) -> u64 {
        self.0.iter().map(amount).sum()
    }
}
