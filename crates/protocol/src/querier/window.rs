//! How many witnesses may be owed at once: as many as the fleet has shown that it can bring in a round trip
//! and a moment. Nearly all the work of a further query is in its witnesses, so this keeps every queue short.
//!
//! It goes by the rate at which they come. Their delay shows a queue only once that has drained.

use std::{collections::VecDeque, time::Duration};

use crate::{Time, tuning::TUNING};

/// Relays can hold witnesses back, but cannot shrink it below what a far fleet needs for a modest load,
/// or below one witness for every so many hosts.
const LEAST: usize = 600;
const HOSTS_PER_WITNESS: usize = 36;

/// A fleet whose receipts are prompt is trusted with this many before it has shown any rate.
const ON_TRUST: usize = 4800;

#[derive(Default)]
pub struct Window {
    /// How many have come since this time.
    since: Time,
    came: usize,
    /// When each recent rate was measured, and how many came in a second.
    rates: VecDeque<(Time, f64)>,
}

impl Window {
    pub fn take_witness(&mut self) {
        self.came += 1;
    }

    /// Call it at each tick, with the size of the fleet and its median round trip.
    pub fn size(&mut self, now: Time, hosts: usize, trip: Duration, is_prompt: bool) -> usize {
        let span = now - self.since;
        if span >= TUNING.longest_pause {
            self.rates.retain(|it| now - it.0 < TUNING.sweep_lifetime);
            self.rates.push_back((now, std::mem::take(&mut self.came) as f64 / span.as_secs_f64()));
            self.since = now;
        }
        let best = self.rates.iter().fold(0.0, |best, it| it.1.max(best));
        let shown = best * (trip + 2 * TUNING.queueing).as_secs_f64();
        (shown as usize).max(hosts / HOSTS_PER_WITNESS).max(if is_prompt {
            ON_TRUST
        } else {
            LEAST
        })
    }
}
