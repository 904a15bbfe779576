//! The figures of a drill: a line for each fault, and a row for each kind.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    ops::Range,
};

use super::blow::{Blow, Kind, WINDOW};
use crate::{bench::judge::Outcome, summary::percentiles};

/// One fault, or one rolling restart.
pub(super) struct Round {
    pub blow: Blow,
    pub faults: usize,
    /// From when it was ordered until it was in force.
    pub during_s: Range<f64>,
    /// Of the questions that were open at the fault, or came later.
    pub outcomes: Vec<Outcome>,
    pub saved_twice: usize,
}

#[derive(Default)]
pub(super) struct Table(BTreeMap<Kind, Vec<Round>>);

impl Round {
    fn judged(&self) -> impl Iterator<Item = &Outcome> {
        self.outcomes.iter().filter(|it| self.is_judged(it))
    }

    fn worst_s(&self) -> f64 {
        self.judged().map(|it| it.fate().charged_s()).fold(0.0, f64::max)
    }

    fn wrong(&self) -> impl Iterator<Item = &String> {
        self.outcomes.iter().filter_map(|it| it.wrong.as_ref())
    }

    /// How long after the fault the last question was asked that missed, or lacked a store.
    fn whole_after_s(&self) -> f64 {
        let harmed =
            self.outcomes.iter().filter(|it| !it.is_hit() || it.hearing.lacking_a_store > 0);
        harmed.map(|it| it.at_s - self.during_s.start).fold(0.0, f64::max)
    }

    fn is_judged(&self, outcome: &Outcome) -> bool {
        outcome.at_s <= self.during_s.end + WINDOW.as_secs_f64()
    }

    fn wrongly_named(&self) -> usize {
        let named = self.outcomes.iter().flat_map(|it| &it.hearing.honest_relays_named);
        BTreeSet::from_iter(named.filter(|relay| !self.blow.victims.contains(relay))).len()
    }
}

impl fmt::Display for Round {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Blow { kind, victims } = &self.blow;
        let victims = if victims.len() > 5 { victims.len().to_string() } else { victims.join(" ") };
        let since_s = |it: &Outcome| it.at_s - self.during_s.start;
        let misses = Vec::from_iter(self.judged().filter(|it| !it.is_hit()));
        write!(f, "{kind} {victims}: {} of {} missed", misses.len(), self.judged().count())?;
        if let Some(it) = self.judged().max_by(|a, b| a.wait_s.total_cmp(&b.wait_s)) {
            write!(f, ", the slowest took {:.2} s from {:+.1} s", it.wait_s, since_s(it))?;
        }
        let later =
            Vec::from_iter(self.outcomes.iter().filter(|it| !self.is_judged(it) && !it.is_hit()));
        if let Some(last) = later.last().or(misses.last()) {
            write!(f, ", {} missed later, and the last at {:+.1} s", later.len(), since_s(last))?;
        }
        let samples = [&misses, &later].map(|it| it.iter().step_by(it.len().div_ceil(6).max(1)));
        for miss in samples.into_iter().flatten() {
            let reason = miss.reason.as_deref().unwrap_or_default();
            let (at_s, wait_s) = (since_s(miss), miss.wait_s);
            write!(f, "\n  at {at_s:+.1} s, {} after {wait_s:.1} s: {reason:.160}", miss.status)?;
        }
        self.wrong().try_for_each(|wrong| write!(f, "\n  WRONG: {wrong}"))
    }
}

impl Table {
    pub fn add(&mut self, round: Round) {
        self.0.entry(round.blow.kind).or_default().push(round);
    }

    pub fn is_right(&self) -> bool {
        self.0.values().flatten().all(|it| it.wrong().count() + it.saved_twice == 0)
    }
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let usual_worst_s =
            |rounds: &[Round]| percentiles(rounds.iter().map(Round::worst_s), [50])[0];
        write!(
            f,
            "fault           faults  asked missed wrong twice   p50   p99 worst slower whole named"
        )?;
        for (kind, rounds) in &self.0 {
            let sum = |count: fn(&Round) -> usize| rounds.iter().map(count).sum::<usize>();
            let (faults, asked) = (sum(|it| it.faults), sum(|it| it.judged().count()));
            let missed = sum(|it| it.judged().filter(|it| !it.is_hit()).count());
            let (wrong, twice) = (sum(|it| it.wrong().count()), sum(|it| it.saved_twice));
            write!(f, "\n{kind:16}{faults:6}{asked:7}{missed:7}{wrong:6}{twice:6}")?;
            if asked == 0 {
                continue;
            }
            let waits = rounds.iter().flat_map(Round::judged).map(|it| it.fate().charged_s());
            percentiles(waits, [50, 99, 100]).iter().try_for_each(|it| write!(f, "{it:6.2}"))?;
            let slower_s = usual_worst_s(rounds) - usual_worst_s(&self.0[&Kind::None]);
            let whole_s = rounds.iter().map(Round::whole_after_s).fold(0.0, f64::max);
            write!(f, "{slower_s:+7.2}{whole_s:6.1}{:6}", sum(Round::wrongly_named))?;
        }
        Ok(())
    }
}
