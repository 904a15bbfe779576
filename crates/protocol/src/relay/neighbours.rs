use std::{net::SocketAddr, time::Duration};

use serde::de::DeserializeOwned;
use tallyproof_registry::{Chart, Neighbour, PublicKey, RelayId, SecretKey};

use super::passing::Passing;
use crate::{
    Outbox, Time,
    allowance::Allowance,
    copies, first_parent,
    wire::{Down, Frame, Kind, LinkKey, Mac, Up},
};

/// The same bytes after this were sent again, and may be of use where the first were not.
const COPIES_ARRIVE_WITHIN: Duration = Duration::from_millis(15);

/// A relay's links to its parents and children.
pub struct Neighbours {
    relay: RelayId,
    paths: usize,
    parents: Vec<Link>,
    /// In order of ID.
    children: Vec<Link>,
    /// Stand in for the parents, at the top.
    queriers: Vec<Link>,
}

struct Link {
    id: u32,
    address: SocketAddr,
    key: LinkKey,
    /// The last datagram that was opened, and when. Most that follow are copies of it.
    last: Option<(Mac, Time)>,
    allowance: Allowance,
}

impl Link {
    /// `None` for a copy, too.
    fn open<T: DeserializeOwned>(&mut self, now: Time, frame: Frame<'_>) -> Option<T> {
        let mac = frame.mac()?;
        if self.last.is_some_and(|(last, at)| last == mac && now - at < COPIES_ARRIVE_WITHIN) {
            return None;
        }
        self.key.open(frame).inspect(|_| self.last = Some((mac, now)))
    }
}

impl Neighbours {
    pub fn new(key: &SecretKey, chart: &Chart) -> Self {
        let link = |id, address, theirs: &PublicKey| {
            let key = LinkKey::between(key, theirs)?;
            Some(Link { id, address, key, last: None, allowance: Allowance::default() })
        };
        let relay = |relay: &Neighbour| link(relay.relay.0, relay.address, &relay.key);
        let queriers = if chart.parents.is_empty() { &chart.queriers[..] } else { &[] };
        let mut children: Vec<_> = chart.children.iter().filter_map(relay).collect();
        children.sort_unstable_by_key(|link| link.id);
        Self {
            relay: chart.relay,
            paths: chart.paths.into(),
            parents: chart.parents.iter().filter_map(relay).collect(),
            children,
            queriers: (0..)
                .zip(queriers)
                .filter_map(|(id, &at)| link(id, at, &chart.fleet_key))
                .collect(),
        }
    }

    /// The message, and the allowance of the parent or querier that sent it.
    pub fn open_down(&mut self, now: Time, frame: Frame<'_>) -> Option<(Down, &mut Allowance)> {
        let above =
            if frame.kind == Kind::FromQuerier { &mut self.queriers } else { &mut self.parents };
        let link = above.iter_mut().find(|link| link.id == frame.id)?;
        Some((link.open(now, frame)?, &mut link.allowance))
    }

    pub fn open_up(&mut self, now: Time, frame: Frame<'_>) -> Option<Up> {
        let at = self.children.binary_search_by_key(&frame.id, |link| link.id).ok()?;
        self.children[at].open(now, frame)
    }

    pub fn send_down(&self, message: &Down, out: &mut Outbox) {
        for child in &self.children {
            out.write(
                child.address,
                copies::per_path(copies::BETWEEN_RELAYS, self.paths),
                |buffer| {
                    child.key.write(buffer, Kind::FromParent, self.relay.0, message);
                },
            );
        }
    }

    /// Only parents that brought the query are known to be alive, so they get all the copies.
    pub fn send_up(&self, passing: &Passing, every_path: bool, message: &Up, out: &mut Outbox) {
        let query = &passing.wave.query;
        let first = first_parent(&query.id, self.relay, self.parents.len());
        let in_turn = self.parents[first..].iter().chain(&self.parents[..first]);
        let alive = in_turn.filter(|parent| passing.brought_by.contains(&parent.id));
        let chosen = alive.take(if every_path { usize::MAX } else { 1 });
        let asker =
            self.queriers.iter().filter(|link| link.id == u32::from(query.serial.querier.0));

        let paths = if self.parents.is_empty() { self.paths } else { passing.brought_by.len() };
        for parent in chosen.chain(asker) {
            out.write(parent.address, copies::per_path(copies::BETWEEN_RELAYS, paths), |buffer| {
                parent.key.write(buffer, Kind::FromChild, self.relay.0, message);
            });
        }
    }
}
