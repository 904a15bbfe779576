use std::fmt;

pub const HEADING: &str = "| Trial | Figure | Measured | Target | |\n|---|---|---|---|---|";

/// One line of the results.
pub struct Figure {
    what: String,
    measured: String,
    value: f64,
    unit: &'static str,
    target: Option<Target>,
}

#[derive(Clone, Copy)]
enum Target {
    AtLeast(f64),
    AtMost(f64),
}

impl Figure {
    /// The percentage of `trials` that are true. With no trials it meets no target.
    pub fn share(what: impl Into<String>, trials: impl IntoIterator<Item = bool>) -> Self {
        let count = |(hits, all), hit| (hits + u32::from(hit), all + 1);
        let (hits, all): (u32, u32) = trials.into_iter().fold((0, 0), count);
        let value = 100.0 * f64::from(hits) / f64::from(all);
        let measured = if all == 0 { "none".into() } else { format!("{hits}/{all} = {value:.1}%") };
        Self { what: what.into(), measured, value, unit: "%", target: None }
    }

    pub fn number(what: impl Into<String>, value: usize) -> Self {
        Self {
            what: what.into(),
            measured: value.to_string(),
            value: value as f64,
            unit: "",
            target: None,
        }
    }

    pub fn at_least(self, least: u32) -> Self {
        Self { target: Some(Target::AtLeast(least.into())), ..self }
    }

    pub fn at_most(self, most: u32) -> Self {
        Self { target: Some(Target::AtMost(most.into())), ..self }
    }

    pub fn is_met(&self) -> bool {
        self.target.is_none_or(|target| match target {
            Target::AtLeast(least) => self.value >= least,
            Target::AtMost(most) => self.value <= most,
        })
    }
}

impl fmt::Display for Figure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { what, measured, unit, .. } = self;
        let target = match self.target {
            Some(Target::AtLeast(least)) => format!("≥ {least}{unit}"),
            Some(Target::AtMost(most)) => format!("≤ {most}{unit}"),
            None => String::new(),
        };
        write!(
            f,
            "| {what} | {measured} | {target} | {} |",
            if self.is_met() { "" } else { "MISS" }
        )
    }
}
