//! Lets concurrent questions share their datagrams to agents.
//!
//! Sweeping the whole fleet is the one costly thing that a query does, and it costs little more
//! for four waves than for one. So while one sweep is keeping the relays busy, the wide waves of
//! all queriers wait, and then leave together. Where relays have CPU to spare, a sweep is over at
//! once and nothing waits.

use std::time::Duration;

use super::note::{AdmissionNote, ConvoyNote, Note};
use crate::{QUERY_LIFETIME, Time};

/// A wave that asks less of the fleet than this is not worth holding back.
const WIDE: f64 = 0.2;

/// A wave that leaves this soon after another still finds it waiting at most relays.
const TAILGATE: Duration = Duration::from_millis(15);

const LONGEST_WAIT: Duration = Duration::from_millis(1200);

/// How far one sweep moves the estimate of how long they take.
const SMOOTHING: f64 = 0.3;

#[derive(Default)]
pub struct Convoys {
    left_at: Time,
    next_at: Time,
    /// How much longer than a round trip a sweep of the whole fleet has lately taken.
    sweep: Duration,
    fastest_round_trip: Option<Duration>,
}

impl Convoys {
    /// When a wave that asks this `share` of the fleet should leave.
    pub fn departure(&self, now: Time, share: f64) -> Time {
        let can_leave = share < WIDE || now - self.left_at < TAILGATE;
        if can_leave { now } else { self.next_at.max(now) }
    }

    /// What to tell the others when such a wave leaves.
    pub fn leaving(&self, share: f64) -> Option<ConvoyNote> {
        (share >= WIDE).then(|| ConvoyNote::Leaving(self.sweep().mul_f64(share)))
    }

    /// What there is to learn from a wave that asked `share` of the fleet, and whose bulk `took`
    /// this long to come back.
    pub fn time(&mut self, share: f64, took: Duration) -> Vec<Note> {
        let fastest = self.fastest_round_trip.map_or(took, |fastest| fastest.min(took));
        self.fastest_round_trip = Some(fastest);
        let lag = took - fastest;
        let is_late = lag > if share >= WIDE { LONGEST_WAIT } else { LONGEST_WAIT / 2 };
        let verdict = if is_late { AdmissionNote::Late } else { AdmissionNote::Prompt };
        // Part of the lag is the same for any width, so it is not scaled up in full.
        let swept = (share >= WIDE).then(|| ConvoyNote::Swept(lag.div_f64(share.sqrt())));
        swept.map(Note::Convoy).into_iter().chain([Note::Admission(verdict)]).collect()
    }

    /// How long any wave may find itself queued behind a sweep.
    pub fn sweep(&self) -> Duration {
        self.sweep.min(LONGEST_WAIT)
    }

    pub fn apply(&mut self, now: Time, note: &ConvoyNote) {
        match *note {
            ConvoyNote::Leaving(busy_for) => {
                if now - self.left_at >= TAILGATE {
                    self.left_at = now;
                }
                self.next_at = self.next_at.max(self.left_at + busy_for.min(LONGEST_WAIT));
            }
            ConvoyNote::Swept(took) => {
                self.sweep = self.sweep.mul_f64(1.0 - SMOOTHING)
                    + took.min(QUERY_LIFETIME).mul_f64(SMOOTHING);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Time {
        Duration::from_millis(ms).into()
    }

    #[test]
    fn wide_waves_wait_for_the_sweep_in_progress_and_narrow_ones_never_do() {
        let mut convoys = Convoys::default();
        convoys.apply(at(1000), &ConvoyNote::Leaving(Duration::from_millis(300)));
        assert_eq!(convoys.departure(at(1005), 1.0), at(1005));
        assert_eq!(convoys.departure(at(1100), 1.0), at(1300));
        assert_eq!(convoys.departure(at(1200), 1.0), at(1300));
        assert_eq!(convoys.departure(at(1200), 0.01), at(1200));
        assert_eq!(convoys.departure(at(1400), 1.0), at(1400));
    }
}
