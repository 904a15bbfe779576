//! How fast the relays' carousels should turn, judged from how late waves come back.
//!
//! Sweeping the whole fleet is the one costly thing that a query does. Relays that share their
//! CPUs, and all sweep at once, hold up every other query until they are done. Spread over the
//! time that it takes anyway, a sweep leaves room for the others, and carries their waves too.
//! Where relays have CPU to spare, the period falls to nothing.

use std::time::Duration;

use super::note::{AdmissionNote, Note};

/// A wave that asks less of the fleet than this goes out at once.
const WIDE: f64 = 0.1;

/// Only a wave this wide shows how long a whole sweep takes.
const TELLING: f64 = 0.6;

/// Until waves have been timed, each agent is allowed this long, up to `LONGEST_FIRST_PERIOD`.
const FIRST_PERIOD_PER_AGENT: Duration = Duration::from_nanos(600);
const LONGEST_FIRST_PERIOD: Duration = Duration::from_millis(250);
const LONGEST_PERIOD: Duration = Duration::from_millis(1200);

/// A wave may queue for this long before the period grows.
const HARMLESS_LAG: Duration = Duration::from_millis(20);

/// The next period is this much of what a sweep took, so that it shrinks until relays fall behind.
const URGING: f64 = 0.85;
const SMOOTHING: f64 = 0.3;

/// A wave that queued for this long shows that the fleet has too much to do.
const TOO_LATE: Duration = Duration::from_millis(700);

pub struct Tempo {
    pub period: Duration,
    fastest_round_trip: Option<Duration>,
}

/// How long it took for `arrived` of a wave's calls to come back.
pub struct Timing {
    pub share_asked: f64,
    pub period: Duration,
    pub arrived: f64,
    pub took: Duration,
}

impl Tempo {
    pub fn new(registered: u32) -> Self {
        let period = (FIRST_PERIOD_PER_AGENT * registered).min(LONGEST_FIRST_PERIOD);
        Self { period, fastest_round_trip: None }
    }

    pub fn fastest_round_trip(&self) -> Option<Duration> {
        self.fastest_round_trip
    }

    /// The period for a wave that asks this `share` of the fleet.
    pub fn period_for(&self, share: f64) -> Duration {
        if share >= WIDE { self.period } else { Duration::ZERO }
    }

    pub fn notes(&mut self, timing: &Timing) -> Vec<Note> {
        let Timing { share_asked, period, arrived, took } = *timing;
        let round_trip = took.saturating_sub(period.mul_f64(arrived));
        // A spread wave's round trip is only an estimate, and one that is too low would stay.
        if period.is_zero() || self.fastest_round_trip.is_none() {
            self.fastest_round_trip =
                Some(self.fastest_round_trip.map_or(round_trip, |f| f.min(round_trip)));
        }
        let fastest = self.fastest_round_trip.unwrap_or(round_trip);

        let is_late = round_trip > fastest + TOO_LATE;
        let verdict = if is_late { AdmissionNote::Late } else { AdmissionNote::Prompt };
        let sweep = took.saturating_sub(fastest + HARMLESS_LAG).div_f64(arrived);
        let period = (share_asked >= TELLING).then(|| Note::Period(sweep.mul_f64(URGING)));
        period.into_iter().chain([Note::Admission(verdict)]).collect()
    }

    /// One freak delay moves the period by no more than its own length and a little.
    pub fn apply(&mut self, wanted: Duration) {
        let wanted = wanted.min(3 * self.period + LONGEST_FIRST_PERIOD).min(LONGEST_PERIOD);
        self.period = self.period.mul_f64(1.0 - SMOOTHING) + wanted.mul_f64(SMOOTHING);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The period that a fleet settles on if its relays need `work_ms` for a sweep.
    fn settled_ms(work_ms: u64) -> u128 {
        let (mut tempo, round_trip) = (Tempo::new(400_000), Duration::from_millis(200));
        let narrow =
            Timing { share_asked: 0.01, period: Duration::ZERO, arrived: 0.7, took: round_trip };
        tempo.notes(&narrow);
        for _ in 0..100 {
            let period = tempo.period;
            let took = round_trip + period.max(Duration::from_millis(work_ms)).mul_f64(0.7);
            if let Note::Period(wanted) =
                tempo.notes(&Timing { share_asked: 1.0, period, took, ..narrow })[0]
            {
                tempo.apply(wanted);
            }
        }
        tempo.period.as_millis()
    }

    #[test]
    fn the_period_follows_what_a_sweep_takes_and_vanishes_on_quick_relays() {
        assert_eq!(settled_ms(5), 0);
        assert!((450..600).contains(&settled_ms(600)));
        assert!(settled_ms(10_000) <= LONGEST_PERIOD.as_millis());
    }
}
