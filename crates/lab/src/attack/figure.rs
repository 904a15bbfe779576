//! What the trials measure, and the tables that show it.

use std::{fmt, time::Duration};

use super::observation::Outcome;

/// In the order in which they were first measured.
#[derive(Default)]
pub struct Figures(Vec<Figure>);

struct Figure {
    what: String,
    kind: Kind,
    target: Target,
    samples: Vec<f64>,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    /// The percentage of the samples that are 1.
    Share,
    Total,
    Quantile(f64),
    /// The percentage that are no miss. Each sample is an [`Outcome`].
    Outcomes,
}

#[derive(Clone, Copy)]
pub enum Target {
    None,
    AtLeast(u32),
    AtMost(u32),
}

impl Figures {
    /// With no trials, a share meets no target.
    pub fn share(&mut self, what: &str, target: Target, trials: impl IntoIterator<Item = bool>) {
        self.add(what, Kind::Share, target, trials.into_iter().map(f64::from));
    }

    pub fn total(&mut self, what: &str, target: Target, more: usize) {
        self.add(what, Kind::Total, target, [more as f64]);
    }

    pub fn most(&mut self, what: &str, target: Target, values: impl IntoIterator<Item = usize>) {
        self.add(what, Kind::Quantile(1.0), target, values.into_iter().map(|it| it as f64));
    }

    /// Each round of a trial gives one value.
    pub fn median(&mut self, what: &str, target: Target, value: f64) {
        self.add(what, Kind::Quantile(0.5), target, [value]);
    }

    /// In milliseconds.
    pub fn waits(
        &mut self,
        what: &str,
        quantile: f64,
        target: Target,
        waits: impl IntoIterator<Item = Duration>,
    ) {
        let waits = waits.into_iter().map(|wait| wait.as_millis() as f64);
        self.add(what, Kind::Quantile(quantile), target, waits);
    }

    pub fn outcome(&mut self, what: &str, target: Target, outcome: Outcome) {
        self.add(what, Kind::Outcomes, target, [f64::from(outcome as u8)]);
    }

    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|it| self.add(&it.what, it.kind, it.target, it.samples));
    }

    pub fn are_met(&self) -> bool {
        self.0.iter().all(Figure::is_met)
    }

    fn add(&mut self, what: &str, kind: Kind, target: Target, more: impl IntoIterator<Item = f64>) {
        match self.0.iter_mut().find(|figure| figure.what == what) {
            Some(known) => known.samples.extend(more),
            None => self.0.push(Figure {
                what: what.into(),
                kind,
                target,
                samples: Vec::from_iter(more),
            }),
        }
    }
}

impl Figure {
    fn count(&self, value: u8) -> usize {
        self.samples.iter().filter(|&&sample| sample == f64::from(value)).count()
    }

    fn value(&self) -> f64 {
        let percent = |some: usize| 100.0 * some as f64 / self.samples.len() as f64;
        match self.kind {
            Kind::Share => percent(self.count(1)),
            Kind::Outcomes => 100.0 - percent(self.count(Outcome::Miss as u8)),
            Kind::Total => self.samples.iter().sum(),
            Kind::Quantile(quantile) => {
                let mut sorted = self.samples.clone();
                sorted.sort_by(f64::total_cmp);
                let rank = (quantile * sorted.len() as f64).ceil() as usize;
                sorted.get(rank.saturating_sub(1)).copied().unwrap_or(f64::NAN)
            }
        }
    }

    fn is_met(&self) -> bool {
        match self.target {
            Target::None => true,
            Target::AtLeast(least) => self.value() >= least.into(),
            Target::AtMost(most) => self.value() <= most.into(),
        }
    }
}

impl fmt::Display for Figure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (all, value) = (self.samples.len(), self.value());
        let (measured, unit) = match self.kind {
            Kind::Share => (format!("{}/{all} = {value:.1}%", self.count(1)), "%"),
            Kind::Total | Kind::Quantile(_) => (value.to_string(), ""),
            Kind::Outcomes => {
                let counts = Outcome::ALL.map(|outcome| self.count(outcome as u8).to_string());
                (format!("{all} | {}", counts.join(" | ")), "%")
            }
        };
        let target = match self.target {
            Target::None => String::new(),
            Target::AtLeast(least) => format!("≥ {least}{unit}"),
            Target::AtMost(most) => format!("≤ {most}{unit}"),
        };
        let mark = if self.is_met() { "" } else { " MISS" };
        writeln!(f, "| {} | {measured} | {target}{mark} |", self.what)
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (mut outcomes, others): (Vec<_>, Vec<_>) =
            self.0.iter().partition(|figure| figure.kind == Kind::Outcomes);
        if !outcomes.is_empty() {
            writeln!(
                f,
                "| | Answers | Suspect | Within 15% | Only listed | Only in the full list | Miss | Target |"
            )?;
            writeln!(f, "|---|--:|--:|--:|--:|--:|--:|---|")?;
            outcomes.sort_by_key(|figure| &figure.what);
            outcomes.iter().try_for_each(|figure| figure.fmt(f))?;
            writeln!(f)?;
        }
        writeln!(f, "| Figure | Measured | Target |\n|---|---|---|")?;
        others.iter().try_for_each(|figure| figure.fmt(f))
    }
}
