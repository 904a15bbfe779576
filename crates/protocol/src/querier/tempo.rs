//! How fast the relays' carousels should turn, judged from how late waves come back.
//!
//! Sweeping the whole fleet is the one costly thing that a query does. Relays that share their
//! CPUs, and all sweep at once, hold up every other query until they are done. Spread over a little
//! more than the time that it takes anyway, a sweep leaves room for the others, and carries their
//! waves too. Where relays have CPU to spare, the period falls to nothing.

use std::time::Duration;

use super::{
    note::{AdmissionNote, Note},
    overrun::{Overrun, SweepLoss},
};

/// A wave that asks less of the fleet than this goes out at once.
const WIDE: f64 = 0.05;

/// A wave that asks this much gets the whole period, and shows whether that was enough.
const TELLING: f64 = 0.6;

/// On a network that a sweep all but fills, a narrower wave goes at this share of a sweep's rate.
const BESIDE_A_SWEEP: f64 = 0.3;

/// A wave that is short of time may take this share of the period that the network needs.
const MOST_HURRY: f64 = 0.7;

/// Until waves have been timed, each agent is allowed this long.
const FIRST_PERIOD_PER_AGENT: Duration = Duration::from_micros(1);
const LONGEST_FIRST_PERIOD: Duration = Duration::from_millis(400);

/// The limit on what is learned is low, so that an overload does not slow the questions after it.
const LONGEST_LEARNED_PERIOD: Duration = Duration::from_millis(500);
const LONGEST_PERIOD: Duration = Duration::from_millis(1200);

/// Each question in flight beyond so many stretches the period by this much, so that more of them
/// share each datagram.
const UNCROWDED: f64 = 3.0;
const STRETCH: f64 = 0.15;

/// A sweep may queue for this long. The period grows by a share of any more, or else shrinks a
/// little, so that it settles where only the bunched questions queue.
const HARMLESS_LAG: Duration = Duration::from_millis(30);
const GROWTH: f64 = 0.3;
const LARGEST_STEP: Duration = Duration::from_millis(40);
const SHRINK: f64 = 0.995;

pub struct Tempo {
    /// What the relays need. The network may need longer.
    pub period: Duration,
    overrun: Overrun,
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
        Self { period, overrun: Overrun::default(), fastest_round_trip: None }
    }

    pub fn fastest_round_trip(&self) -> Option<Duration> {
        self.fastest_round_trip
    }

    /// The period for a wave that asks this `share` of the fleet, among so many questions.
    pub fn period_for(&self, share: f64, in_flight: f64) -> Duration {
        let stretch = 1.0 + STRETCH * (in_flight - UNCROWDED).max(0.0);
        let whole = self.period.mul_f64(stretch).min(LONGEST_PERIOD);
        let for_relays = whole.mul_f64((share / TELLING).min(1.0));
        if share < WIDE { Duration::ZERO } else { for_relays.max(self.for_network(share)) }
    }

    /// Any faster, and a wave that asks this `share` would lose more than it brought in.
    pub fn least_period_for(&self, share: f64) -> Duration {
        self.for_network(share).mul_f64(MOST_HURRY)
    }

    fn for_network(&self, share: f64) -> Duration {
        self.overrun.least_period.mul_f64((share / BESIDE_A_SWEEP).min(1.0))
    }

    pub fn notes(&mut self, timing: &Timing) -> Vec<Note> {
        let Timing { share_asked, period, arrived, took } = *timing;
        let round_trip = took.saturating_sub(period.mul_f64(arrived));
        // A spread wave's round trip is only an estimate, and one that is too low would stay. But
        // it was no longer than the wave took, and a small fleet has no other waves to learn from.
        let fastest = self.fastest_round_trip.map_or(round_trip, |fastest| fastest.min(took));
        self.fastest_round_trip = Some(fastest);
        let lag = round_trip.saturating_sub(fastest);

        let sweep = (share_asked >= TELLING).then_some(Note::SweepLag(lag));
        sweep.into_iter().chain([Note::Admission(AdmissionNote::Lag(lag))]).collect()
    }

    pub fn learn_loss(&mut self, loss: SweepLoss, registered: u32) {
        self.overrun.apply(loss, self.period_for(1.0, 1.0), registered);
    }

    pub fn learn_lag(&mut self, sweep_lag: Duration) {
        let step = sweep_lag.saturating_sub(HARMLESS_LAG).mul_f64(GROWTH).min(LARGEST_STEP);
        self.period = (self.period.mul_f64(SHRINK) + step).min(LONGEST_LEARNED_PERIOD);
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
        for _ in 0..2000 {
            let period = tempo.period;
            let took = round_trip + period.max(Duration::from_millis(work_ms)).mul_f64(0.7);
            if let Note::SweepLag(lag) =
                tempo.notes(&Timing { share_asked: 1.0, period, took, ..narrow })[0]
            {
                tempo.learn_lag(lag);
            }
        }
        tempo.period.as_millis()
    }

    #[test]
    fn the_period_follows_what_a_sweep_takes_and_vanishes_on_quick_relays() {
        assert_eq!(settled_ms(5), 0);
        assert!((330..400).contains(&settled_ms(400)));
        assert_eq!(settled_ms(10_000), LONGEST_LEARNED_PERIOD.as_millis());
    }

    #[test]
    fn a_crowd_stretches_the_period_and_a_narrower_wave_shortens_it() {
        let tempo = Tempo::new(400_000);
        let ms = |share, in_flight| tempo.period_for(share, in_flight).as_millis();
        assert_eq!([ms(0.01, 1.0), ms(0.3, 1.0), ms(1.0, 1.0)], [0, 200, 400]);
        assert!(ms(1.0, 6.0) > 500 && ms(1.0, 100.0) == LONGEST_PERIOD.as_millis());
    }
}
