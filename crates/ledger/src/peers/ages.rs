//! How a querier finds out that it may have been resumed from a snapshot of its memory.
//!
//! Such a querier has forgotten what it acknowledged since, and its monotonic clock lacks that time.
//! So every message ends with the age of its sender's process, and the least that its receiver's can
//! be by the sender's clock. A querier that is younger than that acts on no message until it has begun
//! a survey, as after a restart. A delayed message only gives a lower bound, and a process that is
//! merely stopped goes on ageing, so neither raises the alarm.
//!
//! A checkpointing tool may restore the memory on a clock that ran on. It does so in a new process,
//! which shows in the time of birth that the kernel gives.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use bytes::{Buf, BufMut};
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::watch;

use super::message::Machine;
use crate::NodeId;

/// No machine is put back to a snapshot faster.
const LEAST_LOSS: Duration = Duration::from_secs(2);
/// Nor is any process restored faster than this.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A peer's clock may run this much slower than ours.
const SLOWEST_RATE: f64 = 0.99;
/// The sender's run, which tells this from the end of a message, and the two ages.
const STAMP_BYTES: usize = 32;

/// What a process knows of itself.
#[derive(Clone, Copy, Debug)]
pub struct Memory {
    pub run: u128,
    pub age: Duration,
    /// When it began, in the kernel's ticks since the boot.
    pub born: Option<u64>,
}

impl Memory {
    pub(crate) fn of(run: u128, age: Duration) -> Self {
        Self { run, age, born: birth() }
    }
}

pub struct Ages {
    /// Random, and new in each process.
    pub run: u128,
    known: Mutex<Known>,
    /// Whether this process has lost time, and has yet to leave Raft.
    pub has_lost_time: watch::Sender<bool>,
}

struct Known {
    own: Reading,
    born: Option<u64>,
    /// When `born` was last compared.
    looked_at: Duration,
    /// With each peer's run.
    peers: BTreeMap<NodeId, (u128, Reading)>,
}

#[derive(Clone, Copy)]
struct Reading {
    age: Duration,
    at: Duration,
}

impl Reading {
    fn now(age: Duration) -> Self {
        Self { age, at: clock() }
    }

    fn at_rate(self, rate: f64) -> Duration {
        self.age + clock().saturating_sub(self.at).mul_f64(rate)
    }
}

impl Known {
    fn is_in_a_new_process(&mut self) -> bool {
        if clock().abs_diff(self.looked_at) < LOOK_EVERY {
            return false;
        }
        self.looked_at = clock();
        birth().is_some_and(|now| self.born.replace(now).is_some_and(|before| before != now))
    }

    fn least_age(&self, peer: &Machine) -> Duration {
        let reading = self.peers.get(&peer.id).filter(|(run, _)| *run == peer.run);
        reading.map_or(Duration::ZERO, |(_, it)| it.at_rate(SLOWEST_RATE))
    }
}

impl Ages {
    pub fn new(Memory { run, age, born }: Memory) -> Self {
        let known = Known {
            own: Reading::now(age),
            born,
            looked_at: Duration::ZERO,
            peers: BTreeMap::new(),
        };
        Self { run, known: known.into(), has_lost_time: watch::Sender::new(false) }
    }

    pub fn own(&self) -> Duration {
        self.known().own.at_rate(1.0)
    }

    pub fn stamp(&self, frame: &mut Vec<u8>, to: &Machine) {
        frame.put_u128(self.run);
        frame.put_u64(self.own().as_millis() as u64);
        frame.put_u64(self.known().least_age(to).as_millis() as u64);
    }

    /// Fails if the message must not be acted on.
    pub fn check(&self, frame: &[u8], from: &Machine) -> io::Result<()> {
        let stamp = frame.last_chunk::<STAMP_BYTES>();
        let mut known = self.known();
        if known.is_in_a_new_process() {
            self.has_lost_time.send_replace(true);
        }
        if let Some(mut ages) = stamp.and_then(|it| it.strip_prefix(&from.run.to_be_bytes())) {
            let [theirs, ours] = [(); 2].map(|()| Duration::from_millis(ages.get_u64()));
            let theirs = Reading::now(theirs.max(known.least_age(from)));
            known.peers.insert(from.id, (from.run, theirs));
            if ours > known.own.at_rate(1.0) + LEAST_LOSS {
                known.own = Reading::now(ours);
                self.has_lost_time.send_replace(true);
            }
        }
        match *self.has_lost_time.borrow() {
            true => Err(io::Error::other("this querier may have been resumed")),
            false => Ok(()),
        }
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().expect("no panic under this lock")
    }
}

/// Not `Instant`, which a time daemon may speed up or slow down by a tenth.
fn clock() -> Duration {
    clock_gettime(ClockId::MonotonicRaw).try_into().unwrap_or_default()
}

fn birth() -> Option<u64> {
    let stat = std::fs::read_to_string("/proc/self/stat").ok()?;
    stat.rsplit_once(')')?.1.split_whitespace().nth(19)?.parse().ok()
}
