//! The requests that bring new sweeps, in the order in which the agent should evaluate them.
//!
//! Each sweep that a host has missed can be replayed to it once, and may be costly. In order of
//! arrival, the present sweep would wait for all of them.

use std::collections::VecDeque;
use std::net::SocketAddr;

use tallyproof_protocol::is_same_run;
use tallyproof_registry::RelayId;
use tallyproof_sketch::Serial;

/// The most requests that wait from one relay, or from the LAN.
const MAX_WAITING: usize = 256;

/// A run's sweeps are taken oldest first while their numbers are this close.
const CLOSE: u32 = 4;

/// Links take turns, and so do the runs on each link.
#[derive(Default)]
pub struct Backlog(VecDeque<(Option<RelayId>, VecDeque<Run>)>);

/// In order of number, and never empty.
type Run = VecDeque<Waiting>;

pub struct Waiting {
    pub serial: Serial,
    pub from: SocketAddr,
    pub datagram: Vec<u8>,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn push(&mut self, link: Option<RelayId>, new: Waiting) {
        let (_, runs) = match self.0.iter().position(|it| it.0 == link) {
            Some(at) => &mut self.0[at],
            None => self.0.push_back_mut((link, VecDeque::new())),
        };
        let run = match runs.iter().position(|run| is_same_run(run[0].serial, new.serial)) {
            Some(at) => &mut runs[at],
            None => runs.push_back_mut(Run::new()),
        };
        if run.iter().all(|it| it.datagram != new.datagram) {
            run.insert(run.partition_point(|it| it.serial.number <= new.serial.number), new);
        }
        if runs.iter().map(Run::len).sum::<usize>() > MAX_WAITING {
            runs.iter_mut().max_by_key(|run| run.len()).and_then(make_room);
            runs.retain(|run| !run.is_empty());
        }
    }

    pub fn pop(&mut self) -> Option<Waiting> {
        let (link, mut runs) = self.0.pop_front()?;
        let mut run = runs.pop_front()?;
        // No recording is of a later sweep than the present one.
        let is_close = run.back()?.serial.number - run[0].serial.number <= CLOSE;
        let next = if is_close { run.pop_front() } else { run.pop_back() };
        runs.extend((!run.is_empty()).then_some(run));
        self.0.extend((!runs.is_empty()).then_some((link, runs)));
        next
    }
}

/// Drops the oldest request that a later one repeats, or else the oldest. A host that was frozen finds
/// dozens for each sweep, and needs one of each.
fn make_room(run: &mut Run) -> Option<Waiting> {
    let mut pairs = run.iter().zip(run.iter().skip(1));
    let repeated = pairs.position(|(one, next)| one.serial.number == next.serial.number);
    run.remove(repeated.unwrap_or(0))
}

#[cfg(test)]
mod tests {
    use tallyproof_registry::{Bytes, QuerierId};

    use super::*;

    /// How many are taken before the present sweep, which comes in the middle of a flood.
    fn wait_among(recording: fn(u32) -> (u32, u32, u32)) -> usize {
        let mut backlog = Backlog::default();
        let all = (0..1000).map(recording).chain([(0, 0, 5000)]).chain((1000..2000).map(recording));
        for (link, run, number) in all {
            let serial = Serial { querier: QuerierId(0), boot: Bytes(run.to_be_bytes()), number };
            let (from, datagram) = (([127, 0, 0, 1], 1).into(), number.to_be_bytes().into());
            backlog.push(Some(RelayId(link)), Waiting { serial, from, datagram });
        }
        let taken = Vec::from_iter(std::iter::from_fn(|| backlog.pop()));
        assert!(taken.len() <= 3 * MAX_WAITING && backlog.is_empty());
        taken.iter().position(|it| it.serial.number == 5000).expect("it was dropped")
    }

    #[test]
    fn a_host_that_was_frozen_loses_repeats_and_no_sweep() {
        let mut backlog = Backlog::default();
        for request in 0..3000_u32 {
            let serial =
                Serial { querier: QuerierId(0), boot: Bytes([0; 4]), number: request / 30 };
            let (from, datagram) = (([127, 0, 0, 1], 1).into(), request.to_be_bytes().into());
            backlog.push(Some(RelayId(0)), Waiting { serial, from, datagram });
        }
        let mut sweeps = Vec::from_iter(std::iter::from_fn(|| Some(backlog.pop()?.serial.number)));
        assert_eq!(sweeps.len(), MAX_WAITING);
        sweeps.sort();
        sweeps.dedup();
        assert_eq!(sweeps, Vec::from_iter(0..100));
    }

    #[test]
    fn the_present_sweep_waits_for_no_more_than_one_recording_of_each_run_and_link() {
        assert_eq!(wait_among(|n| (n % 3, 0, n)), 0);
        assert_eq!(wait_among(|n| (n % 3, 1, 9000 + n)), 3);
        assert_eq!(wait_among(|n| (1, n, n)), 1);
    }
}
