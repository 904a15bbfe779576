//! Refuses questions that the fleet has no time for, before they make the others late.
//!
//! The queriers share one window of questions in flight, as TCP does of packets. It shrinks when
//! waves come back late, and grows while they do not.

use std::{collections::BTreeMap, time::Duration};

use tallyproof_registry::QuerierId;

use super::note::AdmissionNote;
use crate::{QUERY_LIFETIME, Time};

/// Until the relays have shown what they can do, they get this many agents' worth of questions.
const FIRST_WINDOW_AGENTS: f64 = 6.4e6;
const SMALLEST_FIRST_WINDOW: f64 = 16.0;
const LARGEST_WINDOW: f64 = 500.0;

/// A bunch of questions is late for a moment at any rate, so lateness closes the window only so
/// far. Once answers are being spoiled it closes further.
const SMALLEST_WHEN_LATE: f64 = 8.0;
const SMALLEST_WHEN_CRUSHED: f64 = 4.0;

/// A wave that queued for less than the first is prompt, and for more than the second is late.
const PROMPT: Duration = Duration::from_millis(150);
const LATE: Duration = Duration::from_millis(300);

/// The fleet counts as congested for this long after a wave has queued among many others.
const CONGESTION_LASTS: Duration = Duration::from_secs(2);

const SHRINK: f64 = 0.85;
const GROW: f64 = 0.1;

/// Waves that were late together are one piece of news.
const SHRINK_GAP: Duration = Duration::from_millis(500);

/// With nothing late, the window returns to its first width at this rate, used or not.
const REOPENING_PER_S: f64 = 1.0;

pub struct Admission {
    first_window: f64,
    window: f64,
    shrunk_at: Time,
    congested_until: Time,
    /// How many each querier has in flight, and when it said so.
    in_flight: BTreeMap<QuerierId, (u8, Time)>,
}

impl Admission {
    pub fn new(registered: u32) -> Self {
        let window = FIRST_WINDOW_AGENTS / f64::from(registered.max(1));
        let window = window.clamp(SMALLEST_FIRST_WINDOW, LARGEST_WINDOW);
        Self {
            first_window: window,
            window,
            shrunk_at: Time::default(),
            congested_until: Time::default(),
            in_flight: BTreeMap::new(),
        }
    }

    pub fn has_room(&self, now: Time) -> bool {
        self.room(now) > 0
    }

    pub fn room(&self, now: Time) -> usize {
        (self.window(now) - self.in_flight(now)).ceil() as usize
    }

    /// When the last question in flight ended, or at the latest will have.
    pub fn quiet_from(&self) -> Time {
        let ends = |&(queries, at): &(u8, Time)| if queries > 0 { at + QUERY_LIFETIME } else { at };
        self.in_flight.values().map(ends).max().unwrap_or_default()
    }

    pub fn is_congested(&self, now: Time) -> bool {
        now < self.congested_until
    }

    pub fn apply(&mut self, now: Time, note: &AdmissionNote) {
        match *note {
            AdmissionNote::InFlight(querier, queries) => {
                self.in_flight.insert(querier, (queries, now));
            }
            // A window that is not being used has not been shown to be safe.
            AdmissionNote::Lag(lag) if lag < PROMPT => {
                if self.in_flight(now) >= self.window / 2.0 {
                    self.window = (self.window + GROW).min(LARGEST_WINDOW);
                }
            }
            // Lateness with little in flight has some other cause, which refusing will not cure.
            _ if self.in_flight(now) < SMALLEST_WHEN_CRUSHED => {}
            AdmissionNote::Lag(lag) => {
                self.congested_until = now + CONGESTION_LASTS;
                if lag > LATE {
                    // A wide window takes a few steps, so that one hiccup turns nobody away.
                    self.shrink(now, SMALLEST_WHEN_LATE.max(self.window(now) / 2.0));
                }
            }
            AdmissionNote::Crushed => self.shrink(now, SMALLEST_WHEN_CRUSHED),
        }
    }

    fn shrink(&mut self, now: Time, smallest: f64) {
        if now - self.shrunk_at >= SHRINK_GAP {
            let window = self.window(now);
            self.window = (window.min(self.in_flight(now)) * SHRINK).max(smallest.min(window));
            self.shrunk_at = now;
        }
    }

    fn window(&self, now: Time) -> f64 {
        let reopened = self.window + REOPENING_PER_S * (now - self.shrunk_at).as_secs_f64();
        self.window.max(reopened.min(self.first_window))
    }

    /// A querier that has said nothing for a query's lifetime has none in flight, or is dead.
    pub fn in_flight(&self, now: Time) -> f64 {
        let current = self.in_flight.values().filter(|&&(_, at)| now - at < QUERY_LIFETIME);
        current.map(|&(queries, _)| f64::from(queries)).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_late_wave_does_not_close_a_small_fleets_window_but_lasting_lateness_does() {
        let at = |step: u32| Time::from(SHRINK_GAP * step);
        let mut admission = Admission::new(10_000);
        admission.apply(at(1), &AdmissionNote::InFlight(QuerierId(0), 12));
        admission.apply(at(1), &AdmissionNote::Lag(2 * LATE));
        assert!(admission.room(at(1)) > 100);
        (2..8).for_each(|step| admission.apply(at(step), &AdmissionNote::Lag(2 * LATE)));
        assert!(!admission.has_room(at(7)));
    }

    #[test]
    fn lateness_closes_the_window_and_it_opens_as_soon_as_questions_finish() {
        let now = Duration::from_secs(1).into();
        let mut admission = Admission::new(400_000);
        (0..4).for_each(|id| admission.apply(now, &AdmissionNote::InFlight(QuerierId(id), 3)));
        assert!(admission.has_room(now));
        admission.apply(now, &AdmissionNote::Lag(2 * LATE));
        assert!(!admission.has_room(now));
        assert!(admission.has_room(now + QUERY_LIFETIME));
        admission.apply(now, &AdmissionNote::InFlight(QuerierId(0), 0));
        assert!(admission.has_room(now));
    }
}
