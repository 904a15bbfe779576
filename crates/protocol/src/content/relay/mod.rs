//! A relay's side: it keeps the pieces that hosts ask for, and sends them as each uplink allows.
//!
//! It gets them from a querier over HTTPS, so no other relay can keep them from it. It can read none.

mod line;
mod rate;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tallyproof_registry::{RelayId, StoreId};

pub use self::line::Client;
use self::line::Line;
use super::{
    MAX_KEPT_BYTES,
    piece::{Label, PIECE_BYTES},
};
use crate::{
    Outbox, Time,
    wire::{Echo, Kind, ToAgent, Want},
};

/// A request that took longer than this to come may be a recording.
const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(3);
/// An item that no host has asked for in this long is dropped.
const KEEP_UNUSED: Duration = Duration::from_secs(24 * 3600);

pub struct Supply {
    /// Each item's pieces, and when it is dropped.
    stock: BTreeMap<Label, (Vec<u8>, Time)>,
    lines: BTreeMap<StoreId, Line>,
    /// Stamps count milliseconds from this, so that those of an earlier run are of no use.
    first_stamp: u32,
    has_missed: bool,
    wake_at: Option<Time>,
}

impl Supply {
    pub(crate) fn new(seed: u64) -> Self {
        let first_stamp = blake3::hash(&seed.to_be_bytes()).as_bytes().first_chunk().copied();
        let first_stamp = u32::from_be_bytes(first_stamp.expect("a digest has 32 bytes"));
        let (stock, lines) = Default::default();
        Self { stock, lines, first_stamp, has_missed: false, wake_at: None }
    }

    /// Whether a host has asked, since the last call, for something that is not in stock.
    pub fn take_has_missed(&mut self) -> bool {
        std::mem::take(&mut self.has_missed)
    }

    /// What hosts are waiting for. A stolen one can name anything.
    pub fn lacking(&self) -> BTreeSet<Label> {
        let wanted = self.lines.values().flat_map(Line::labels);
        wanted.filter(|it| !self.stock.contains_key(it)).collect()
    }

    /// Drops every other item.
    pub fn keep_only(&mut self, in_force: &BTreeSet<Label>) {
        self.stock.retain(|label, _| in_force.contains(label));
    }

    /// Adds an item, in place of those that have been unused for longest if there is no room.
    pub fn add(&mut self, now: Time, label: Label, pieces: Vec<u8>) {
        self.stock.insert(label, (pieces, now + KEEP_UNUSED));
        while self.stock.values().map(|it| it.0.len()).sum::<usize>() > MAX_KEPT_BYTES
            && let Some((&stalest, _)) = self.stock.iter().min_by_key(|(_, it)| it.1)
        {
            self.stock.remove(&stalest);
        }
        self.lines.values_mut().for_each(|line| line.resume(now));
        self.wake_at = Some(now);
    }

    /// A sweep is about to use this store's uplink.
    pub(crate) fn give_way(&mut self, now: Time, store: StoreId) {
        self.lines.get_mut(&store).into_iter().for_each(|line| line.give_way(now));
    }

    pub(crate) fn take_want(
        &mut self,
        now: Time,
        (relay, store, client): (RelayId, StoreId, Client),
        Want { missing, is_shared, echo }: Want,
        out: &mut Outbox,
    ) {
        let (stamp, label) = (self.stamp(now), missing.label);
        let line = self.lines.entry(store).or_insert_with(|| Line::new(now));
        let mut is_served = missing.pieces.is_empty();
        if let Some((age, round_trip)) = echo.and_then(|echo| timed(echo, stamp)) {
            line.rate.measure(now, age, round_trip);
            match self.stock.get_mut(&label) {
                Some((_, until)) => *until = now + KEEP_UNUSED,
                None => self.has_missed |= !is_served,
            }
            let is_stocked = |it: &Label| self.stock.contains_key(it);
            is_served |= line.take((now, round_trip), client, (missing, is_shared), is_stocked);
        }
        if !is_served {
            let rest_ms = line.rest().as_millis() as u32;
            send(client, &ToAgent::Queued { relay, stamp, label, rest_ms }, &[], out);
        }
        self.wake_at = Some(self.wake_at.unwrap_or(Time::NEVER).min(line.due()));
    }

    pub(crate) fn wake(&mut self, now: Time, relay: RelayId, out: &mut Outbox) {
        if self.wake_at.is_none_or(|at| now < at) {
            return;
        }
        let (message, stock) = (ToAgent::Piece { relay, stamp: self.stamp(now) }, &mut self.stock);
        stock.retain(|_, it| now < it.1);
        self.lines.retain(|_, line| now < line.idle_at);
        for line in self.lines.values_mut().filter(|line| line.due() <= now) {
            let send = |client, label, index| {
                if let Some(piece) = stock[&label].0.chunks(PIECE_BYTES).nth(index) {
                    send(client, &message, piece, out);
                }
            };
            line.wake(now, |it| stock.contains_key(it), send);
        }
        self.wake_at =
            self.lines.values().map(Line::due).chain(stock.values().map(|it| it.1)).min();
    }

    pub(crate) fn wake_at(&self) -> Option<Time> {
        self.wake_at
    }

    fn stamp(&self, now: Time) -> u32 {
        self.first_stamp.wrapping_add((now.micros / 1000) as u32)
    }
}

/// How long ago the echoed datagram left, and how much of that was spent on the way.
fn timed(Echo { stamp, held_ms }: Echo, now: u32) -> Option<(Duration, Duration)> {
    let [age, held] = [now.wrapping_sub(stamp), held_ms].map(|it| Duration::from_millis(it.into()));
    (age.abs_diff(held) <= LONGEST_ROUND_TRIP).then_some((age, age.saturating_sub(held)))
}

fn send(Client { agent, address, key }: Client, message: &ToAgent, piece: &[u8], out: &mut Outbox) {
    out.write(address, 1, |to| key.write(to, Kind::ToAgent, agent.0, message, piece));
}
