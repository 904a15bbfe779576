//! The witnesses that one part owes in one sweep.

use std::collections::BTreeMap;

use tallyproof_sketch::QueryMask;

use crate::{Time, timing::Retry, wire::Seats};

/// So many hosts whose witnesses have come are asked again through the routes that brought none.
pub const CHECKED_HOSTS: usize = 3;

#[derive(Default)]
pub struct Testimony {
    /// By seat, a bit for each query in which the host has yet to testify.
    pub owed: BTreeMap<u8, QueryMask>,
    /// Whether some of them are in no order yet.
    pub has_new: bool,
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
    /// How many of those had nothing new.
    pub repeats: u8,
}

impl Testimony {
    pub fn request(&mut self, now: Time, seat: u8, query: usize) {
        self.owed.entry(seat).or_default().insert(query as u8);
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
        self.owed.entry(seat).and_modify(|queries| queries.remove(query as u8));
        self.owed.retain(|_, queries| !queries.is_empty());
    }

    pub fn seats(&self) -> Seats {
        self.owed.keys().copied().collect()
    }
}
