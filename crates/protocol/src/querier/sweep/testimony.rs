//! The witnesses that one part owes in one sweep.

use std::collections::BTreeMap;

use tallyproof_sketch::QueryMask;

use crate::{Time, querier::blame::CHECKED_HOSTS, timing::Retry, tuning::TUNING, wire::Seats};

#[derive(Default)]
pub struct Testimony {
    /// By seat, a bit for each query in which the host has yet to testify.
    pub owed: BTreeMap<u8, QueryMask>,
    /// The keys of `owed`, which every review reads.
    seats: Seats,
    /// How many have been requested in all.
    pub requested: usize,
    /// Since when it has owed any.
    pub owing_since: Time,
    /// Whether some of them are in no order yet, and since when.
    pub has_new: bool,
    pub new_since: Time,
    /// The first few seats whose witnesses have come, each with the query. Every working route can
    /// therefore bring them.
    pub testified: BTreeMap<u8, u8>,
    /// A host drawn at random to testify too, if a relay is slow to bring their witnesses. The others
    /// may be stolen agents, which claim a match and then ignore that relay.
    pub control: Option<u8>,
    /// The hosts that were asked to testify before their receipts came.
    pub asked_ahead: Seats,
    /// When a witness was last requested, and when one last came.
    pub requested_at: Time,
    pub news_at: Time,
    pub orders: Retry,
    /// How many of those had nothing new and went to every relay, and how many to the primary alone.
    pub repeats: u8,
    pub reminders: u8,
}

impl Testimony {
    pub fn request(&mut self, now: Time, seat: u8, query: usize) {
        if self.owed.is_empty() {
            self.owing_since = now;
        }
        if !self.has_new {
            self.new_since = now;
        }
        self.owed.entry(seat).or_default().insert(query as u8);
        self.seats.insert(seat);
        self.requested += 1;
        (self.requested_at, self.has_new) = (now, true);
    }

    pub fn take(&mut self, now: Time, seat: u8, query: usize) {
        self.news_at = now;
        if self.testified.len() < CHECKED_HOSTS || self.control == Some(seat) {
            self.testified.entry(seat).or_insert(query as u8);
        }
        self.strike_off(seat, query);
    }

    /// Takes a witness that has come some other way, and so says nothing of the relays.
    pub fn strike_off(&mut self, seat: u8, query: usize) {
        let Some(queries) = self.owed.get_mut(&seat) else { return };
        queries.remove(query as u8);
        if queries.is_empty() {
            self.owed.remove(&seat);
            self.seats -= Seats::only(seat);
        }
    }

    /// The time from which its witnesses are late. Each query's turn brings further requests, which must
    /// not keep the earlier ones from ever being overdue.
    pub fn waits_since(&self) -> Time {
        self.requested_at.min(self.owing_since + TUNING.wary_patience)
    }

    pub fn owes_any(&self, queries: QueryMask) -> bool {
        !queries.is_empty() && self.owed.values().any(|&it| !(it & queries).is_empty())
    }

    /// The seats that owe a witness in any of these queries.
    pub fn seats_in(&self, queries: QueryMask) -> Seats {
        self.owed.iter().filter(|it| !(*it.1 & queries).is_empty()).map(|it| *it.0).collect()
    }

    pub fn seats(&self) -> Seats {
        self.seats
    }
}
