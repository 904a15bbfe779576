//! The few lines that end `bench` and `simulate --agents`, so that their figures can be compared.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;

use crate::{judge::Hearing, meter::Flow};

/// A reply that is not verified and saved counts as a wait of at least this, however fast it came.
pub(crate) const MISS_S: f64 = 5.0;

/// Stands for the status of an answer that is `incomplete` because its whole scope is switched off.
pub(crate) const SCOPE_OFF: &str = "scope_off";

/// What became of one question.
pub(crate) struct Fate<'a> {
    /// `verified` only if it was saved too.
    pub status: &'a str,
    pub wait_s: f64,
    pub is_wrong: bool,
    /// Whether it was asked after faults had been injected.
    pub is_under_faults: bool,
    pub hearing: &'a Hearing,
}

/// Over a whole run, with upkeep and with IP and UDP headers.
#[derive(Default)]
pub(crate) struct Carried {
    pub hosts: usize,
    pub uplink_bytes: u64,
    /// By all queriers together.
    pub queriers_sent: Flow,
    pub queriers_received: Flow,
}

#[derive(Serialize)]
pub(crate) struct Summary {
    questions: usize,
    statuses: BTreeMap<String, usize>,
    wrong: usize,
    p50_s: f64,
    p99_s: f64,
    /// Real waits, whatever the status.
    replies_p50_s: f64,
    replies_p99_s: f64,
    first_reply_under_faults_s: Option<f64>,
    hearing: Hearing,
    uplink_bytes_per_host_per_question: f64,
    querier_datagrams_in_out_per_question: [f64; 2],
    querier_bytes_in_out_per_question: [f64; 2],
}

impl Fate<'_> {
    pub fn is_miss(&self) -> bool {
        !["verified", SCOPE_OFF].contains(&self.status)
    }

    pub fn charged_s(&self) -> f64 {
        if self.is_miss() { self.wait_s.max(MISS_S) } else { self.wait_s }
    }
}

impl Summary {
    /// `fates` are in order of asking, and there must be some.
    pub fn new(fates: &[Fate<'_>], carried: &Carried) -> Self {
        let (mut statuses, mut hearing) = (BTreeMap::new(), Hearing::default());
        for fate in fates {
            *statuses.entry(fate.status.into()).or_default() += 1;
            hearing.add(fate.hearing);
        }
        let [p50_s, p99_s] = percentiles(fates.iter().map(Fate::charged_s), [50, 99]);
        let [replies_p50_s, replies_p99_s] =
            percentiles(fates.iter().map(|it| it.wait_s), [50, 99]);
        let each = |amount: u64| amount as f64 / fates.len() as f64;
        let flows = [carried.queriers_received, carried.queriers_sent];
        Self {
            questions: fates.len(),
            statuses,
            wrong: fates.iter().filter(|it| it.is_wrong).count(),
            p50_s,
            p99_s,
            replies_p50_s,
            replies_p99_s,
            first_reply_under_faults_s: fates
                .iter()
                .find(|it| it.is_under_faults)
                .map(|it| it.wait_s),
            hearing,
            uplink_bytes_per_host_per_question: each(carried.uplink_bytes)
                / carried.hosts.max(1) as f64,
            querier_datagrams_in_out_per_question: flows.map(|flow| each(flow.datagrams)),
            querier_bytes_in_out_per_question: flows.map(|flow| each(flow.bytes)),
        }
    }

    /// In all, and on the worst class of link.
    pub fn unheard_in_10_000(&self) -> [f64; 2] {
        let by_class = self.hearing.hosts_by_class.values().map(|it| it.unheard_in_10_000());
        [self.hearing.hosts.unheard_in_10_000(), by_class.fold(0.0, f64::max)]
    }

    pub fn is_right(&self) -> bool {
        self.wrong == 0
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { questions, wrong, p50_s, p99_s, replies_p50_s, replies_p99_s, .. } = self;
        let verified = self.statuses.get("verified").copied().unwrap_or(0);
        let percent = 100.0 * verified as f64 / *questions as f64;
        write!(f, "answers  {verified} of {questions} verified ({percent:.1}%)")?;
        for (status, count) in self.statuses.iter().filter(|(status, _)| *status != "verified") {
            write!(f, ", {count} {status}")?;
        }
        write!(f, "; {wrong} wrong\nwait     p50 {p50_s:.3} s, p99 {p99_s:.3} s")?;
        if verified < *questions {
            write!(f, " with each miss as {MISS_S} s or more")?;
            write!(f, "; really p50 {replies_p50_s:.3} s, p99 {replies_p99_s:.3} s")?;
        }
        if let Some(wait_s) = self.first_reply_under_faults_s {
            write!(f, "; first under the faults {wait_s:.3} s")?;
        }
        write!(f, "\n{}", self.hearing)?;
        let [datagrams_in, datagrams_out] = self.querier_datagrams_in_out_per_question;
        let [kb_in, kb_out] = self.querier_bytes_in_out_per_question.map(|bytes| bytes / 1e3);
        write!(
            f,
            "carried  a question: uplinks {:.0} B a host",
            self.uplink_bytes_per_host_per_question
        )?;
        write!(f, "; queriers {datagrams_in:.0} datagrams and {kb_in:.0} kB in")?;
        writeln!(f, ", {datagrams_out:.0} and {kb_out:.0} kB out")
    }
}

/// By the nearest-rank method. There must be some figures.
pub(crate) fn percentiles<const N: usize>(
    figures: impl Iterator<Item = f64>,
    percents: [usize; N],
) -> [f64; N] {
    let mut figures: Vec<_> = figures.collect();
    figures.sort_by(f64::total_cmp);
    percents.map(|percent| figures[(figures.len() * percent).div_ceil(100) - 1])
}
