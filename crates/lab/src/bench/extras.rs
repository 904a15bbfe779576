//! Censuses and groups beside the ordinary questions, and how they did.

use std::{collections::BTreeMap, fmt, time::Duration};

use serde::Serialize;

use super::{
    judge::Outcome,
    load::{Due, Kind, positive},
};
use crate::larkspur::{Catalogue, Grouping};

#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub(super) struct Extras {
    /// Also take a census this often, and check it host by host. Census waits are reported
    /// separately
    #[arg(long, value_name = "S", value_parser = positive)]
    census_every_s: Option<f64>,
    /// The share of the fleet that each census matches, in turn
    #[arg(long, value_name = "SHARE,...", value_delimiter = ',', default_value = "0,0.0075,0.975", value_parser = crate::options::share)]
    census_matches: Vec<f64>,
    /// Break every question down by these, in turn, and check each group
    #[arg(long, value_name = "FACT,...", value_delimiter = ',')]
    group_by: Vec<Grouping>,
    /// Ask every question with this `patience_ms`
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u64).range(..=5000))]
    patience_ms: Option<u64>,
}

/// The censuses of one question.
#[derive(Default, Serialize)]
pub(super) struct Censuses {
    /// The fewest running hosts that matched in any of these censuses.
    matches: u64,
    asked: usize,
    /// Verified and saved, with lists that no host contradicts.
    right: usize,
    /// How many of the right ones also heard every running match.
    heard_every_match: usize,
    p50_s: f64,
    worst_s: f64,
    most_evidence_bytes: usize,
}

impl Extras {
    pub fn add_to(&self, schedule: &mut Vec<Due>, catalogue: &Catalogue, span: Duration) {
        let patience = self.patience_ms.map(Duration::from_millis);
        schedule.iter_mut().for_each(|due| due.patience = patience);
        for (due, &grouping) in schedule.iter_mut().zip(self.group_by.iter().cycle()) {
            due.group_by = Some(grouping);
        }
        let Some(every_s) = self.census_every_s else { return };
        let times = (0..).map(|beat| Duration::from_secs_f64((f64::from(beat) + 0.5) * every_s));
        let mut groupings = self.group_by.iter().copied().cycle();
        for (at, share) in times.take_while(|at| *at < span).zip(self.census_matches.iter().cycle())
        {
            let probe = catalogue.matching((share * catalogue.hosts() as f64).round() as usize);
            let group_by = groupings.next();
            schedule.push(Due {
                census: true,
                group_by,
                patience,
                ..Due::new(at, Kind::Steady, probe)
            });
        }
        schedule.sort_by_key(|due| due.at);
    }
}

impl Censuses {
    /// Fewest matches first.
    pub fn by_question(outcomes: &[Outcome]) -> Vec<Self> {
        let mut questions = BTreeMap::<_, Vec<_>>::new();
        outcomes.iter().for_each(|it| questions.entry(&it.expression).or_default().push(it));
        let mut all: Vec<_> = questions.into_values().map(Self::new).collect();
        all.sort_by_key(|it| it.matches);
        all
    }

    fn new(mut asked: Vec<&Outcome>) -> Self {
        asked.sort_by(|a, b| a.wait_s.total_cmp(&b.wait_s));
        let right = || asked.iter().filter(|it| it.is_hit() && it.wrong.is_none());
        Self {
            matches: asked.iter().map(|it| it.truth).min().unwrap_or(0),
            asked: asked.len(),
            right: right().count(),
            heard_every_match: right().filter(|it| it.exactly_right).count(),
            p50_s: asked[(asked.len() - 1) / 2].wait_s,
            worst_s: asked[asked.len() - 1].wait_s,
            most_evidence_bytes: asked.iter().map(|it| it.evidence_bytes).max().unwrap_or(0),
        }
    }
}

impl fmt::Display for Censuses {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { matches, asked, right, heard_every_match: heard, p50_s, worst_s, .. } = self;
        write!(f, "census   of {matches}: {right} of {asked} right host by host")?;
        write!(f, ", {heard} heard every running match; p50 {p50_s:.3} s, worst {worst_s:.3} s")?;
        writeln!(f, "; evidence {} kB", self.most_evidence_bytes / 1000)
    }
}
