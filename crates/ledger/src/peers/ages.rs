//! How a querier finds out that it may have been resumed from a snapshot of its memory.
//!
//! Such a querier has forgotten what it acknowledged since, and its monotonic clock lacks that time.
//! So every message ends with the age of its sender's process, and the least that its receiver's can
//! be by the sender's clock. A querier that is younger than that acts on no message until it has begun
//! a survey, as after a restart. A delayed message only gives a lower bound, and a process that is
//! merely stopped goes on ageing, so neither raises the alarm.
//!
//! The memory may be restored on a clock that ran on. So messages are numbered too, and each has the
//! highest number that its sender has had from its receiver. A querier that is shown a number which it
//! has yet to use has forgotten using it. And a checkpointing tool restores into a new process, which
//! shows in the time of birth that the kernel gives.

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
/// The sender's run, which tells a stamp from the end of a message, and two numbers. The stamp of the
/// ages comes last, where releases that send no other look for it.
const STAMP_BYTES: usize = 32;
/// Other peers may have had higher numbers than the first to show one, and need raise no second alarm.
const SKIPPED_NUMBERS: u64 = 1 << 32;

/// What a process knows of itself.
#[derive(Clone, Copy, Debug)]
pub struct Memory {
    pub run: u128,
    pub age: Duration,
    /// When it began, in the kernel's ticks since the boot.
    pub born: Option<u64>,
    /// The number of its last message.
    pub sent: u64,
}

impl Memory {
    pub(crate) fn fresh() -> Self {
        Self { run: rand::random(), age: Duration::ZERO, born: birth(), sent: 0 }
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
    sent: u64,
    peers: BTreeMap<NodeId, Heard>,
}

/// The most that one run of a peer has said of itself.
struct Heard {
    run: u128,
    age: Reading,
    sent: u64,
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

    /// The least that its age and the number of its last message can be.
    fn least(&self, peer: &Machine) -> (Duration, u64) {
        let heard = self.peers.get(&peer.id).filter(|it| it.run == peer.run);
        heard.map_or((Duration::ZERO, 0), |it| (it.age.at_rate(SLOWEST_RATE), it.sent))
    }
}

impl Ages {
    pub fn new(Memory { run, age, born, sent }: Memory) -> Self {
        let known = Known {
            own: Reading::now(age),
            born,
            looked_at: Duration::ZERO,
            sent,
            peers: BTreeMap::new(),
        };
        Self { run, known: known.into(), has_lost_time: watch::Sender::new(false) }
    }

    #[cfg(feature = "test-hooks")]
    pub fn memory(&self) -> Memory {
        let known = self.known();
        Memory { run: self.run, age: known.own.at_rate(1.0), born: known.born, sent: known.sent }
    }

    pub fn stamp(&self, frame: &mut Vec<u8>, to: &Machine) {
        let mut known = self.known();
        known.sent = known.sent.saturating_add(1);
        let (age, sent) = known.least(to);
        let ages = [known.own.at_rate(1.0), age].map(|it| it.as_millis() as u64);
        for [ours, theirs] in [[known.sent, sent], ages] {
            frame.put_u128(self.run);
            frame.put_u64(ours);
            frame.put_u64(theirs);
        }
    }

    /// Fails if the message must not be acted on.
    pub fn check(&self, frame: &[u8], from: &Machine) -> io::Result<()> {
        let mut stamps = frame.rchunks_exact(STAMP_BYTES).map_while(|stamp| {
            let mut numbers = stamp.strip_prefix(&from.run.to_be_bytes())?;
            Some([(); 2].map(|()| numbers.get_u64()))
        });
        let mut known = self.known();
        if known.is_in_a_new_process() {
            self.has_lost_time.send_replace(true);
        }
        if let Some([theirs, ours]) = stamps.next().map(|it| it.map(Duration::from_millis)) {
            let [their_number, our_number] = stamps.next().unwrap_or_default();
            let (age, sent) = known.least(from);
            let (age, sent) = (Reading::now(age.max(theirs)), sent.max(their_number));
            known.peers.insert(from.id, Heard { run: from.run, age, sent });
            if our_number > known.sent {
                known.sent = our_number.saturating_add(SKIPPED_NUMBERS);
                self.has_lost_time.send_replace(true);
            }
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
