//! Which sweep asks a store's hosts first, when some may be recordings.
//!
//! The present sweeper's go first once a host has answered, and those that have surely ended go last.
//! The rest take turns, so that a real one is soon answered. The highest term may be one that was lost,
//! so the sweeps that it outranks get every other turn.

use std::{cmp::Reverse, collections::BTreeMap};

use tallyproof_registry::Bytes;

use super::sweep::RelayedSweep;

#[derive(Default)]
pub struct Turns {
    is_turn_of_outranked: bool,
    is_taken: bool,
    /// The requests of each querier's run since a host last answered one.
    /// A recording has many sweeps, but few runs.
    requests: BTreeMap<(u8, Bytes<4>), usize>,
}

impl Turns {
    /// The lowest goes first.
    pub fn place(&self, sweep: &RelayedSweep) -> impl Ord + use<> {
        let RelayedSweep { has_ended, is_past, is_doubted, is_answered, requests, .. } = *sweep;
        let waits = (is_past || is_doubted).then_some(is_past != self.is_turn_of_outranked);
        let of_run = (is_past && !is_answered).then(|| self.requests.get(&run(sweep)).copied());
        let own = is_doubted.then_some((requests, Reverse(sweep.signed.sweep.serial.number)));
        (has_ended, waits, of_run, own)
    }

    pub fn begin(&mut self) {
        self.is_taken = false;
    }

    /// Takes the number of requests that a sweep has just sent.
    pub fn note(&mut self, sweep: &mut RelayedSweep, requests: usize) {
        if requests > 0 {
            sweep.requests += requests;
            match sweep.is_answered && !sweep.has_ended {
                true => _ = self.requests.remove(&run(sweep)),
                false => *self.requests.entry(run(sweep)).or_default() += requests,
            }
            if !std::mem::replace(&mut self.is_taken, true) {
                self.is_turn_of_outranked = !sweep.is_past;
            }
        }
    }
}

fn run(sweep: &RelayedSweep) -> (u8, Bytes<4>) {
    let serial = sweep.signed.sweep.serial;
    (serial.querier.0, serial.boot)
}
