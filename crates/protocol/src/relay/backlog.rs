//! How far behind a store is, over all sweeps.
//!
//! Queues keep their order. So the newest request that has been answered shows how far the store has
//! got, and how long that took shows what the next will take.

use std::time::Duration;

use arrayvec::ArrayVec;

use crate::{Time, tuning::TUNING, wire::PartId};

/// This many hosts must agree that the store is behind. One quick reply shows that it is not.
const HOSTS: usize = 3;

#[derive(Default)]
pub struct Backlog {
    /// When the newest request left that has been answered.
    reached: Time,
    /// The hosts that have last answered one about that new, and how long each took.
    trips: ArrayVec<((PartId, u8), Duration), HOSTS>,
    replied_at: Time,
}

impl Backlog {
    /// Takes a reply to a request of this `age`. One that others have overtaken is from a slow host,
    /// or is a replay.
    pub fn take_echo(&mut self, now: Time, host: (PartId, u8), age: Duration) {
        let left_at = Time::from((now - Time::default()).saturating_sub(age));
        if left_at + TUNING.shortest_pause < self.reached {
            return;
        }
        let known = self.trips.iter().position(|it| it.0 == host);
        if known.is_some_and(|at| left_at <= self.reached && self.trips[at].1 <= age) {
            return;
        }
        if let Some(at) = known.or(self.trips.is_full().then_some(0)) {
            self.trips.remove(at);
        }
        self.trips.push((host, age));
        (self.reached, self.replied_at) = (self.reached.max(left_at), now);
    }

    /// How long a request now takes at least. The queue may have been draining since the last reply.
    pub fn trip(&self, now: Time) -> Duration {
        let least = self.trips.iter().map(|it| it.1).min().filter(|_| self.trips.is_full());
        least.unwrap_or_default().saturating_sub(now - self.replied_at)
    }

    pub fn has_replied_since(&self, time: Time) -> bool {
        time < self.replied_at
    }
}
