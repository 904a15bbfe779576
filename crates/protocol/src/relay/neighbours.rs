use std::net::SocketAddr;

use tallyproof_registry::{Neighbour, PublicKey, RelayId, RelayView, SecretKey};

use crate::{
    rate_limiter::RateLimiter,
    wire::{Down, Frame, Kind, LinkKey, Mac},
};

/// A relay's links to the nodes above and below it.
pub struct Neighbours {
    /// Its parents or, at the top, the queriers.
    above: Vec<Link>,
    /// In order of ID.
    children: Vec<Link>,
    /// Each accepted fleet key, with the key that this relay shares with the queriers under it.
    /// Relays in every layer have these. The key in force comes first.
    pub order_keys: Vec<(PublicKey, LinkKey)>,
    is_top: bool,
}

pub struct Link {
    pub id: u32,
    pub address: SocketAddr,
    pub key: LinkKey,
    pub limiter: RateLimiter,
    /// The MAC of the last datagram accepted, so that its copies are dropped cheaply.
    pub last_mac: Mac,
}

impl Neighbours {
    pub fn new(key: &SecretKey, view: &RelayView) -> Self {
        let link = |id, address, theirs: &PublicKey| {
            let (key, limiter) = (LinkKey::between(key, theirs)?, RateLimiter::default());
            Some(Link { id, address, key, limiter, last_mac: Mac::default() })
        };
        let relay = |relay: &Neighbour| link(relay.relay.0, relay.address, &relay.key);
        let in_force = view.keys().in_force().key;
        let querier = |(id, &address)| link(id, address, &in_force);
        let above = match view.parents.is_empty() {
            true => (0..).zip(&view.queriers).filter_map(querier).collect(),
            false => view.parents.iter().filter_map(relay).collect(),
        };
        let mut children: Vec<_> = view.children.iter().filter_map(relay).collect();
        children.sort_unstable_by_key(|link| link.id);
        let accepted = view.keys().accepted();
        let mut order_keys: Vec<_> =
            accepted.filter_map(|it| Some((it.key, LinkKey::between(key, &it.key)?))).collect();
        order_keys.sort_by_key(|&(fleet_key, _)| fleet_key != in_force);
        Self { above, children, order_keys, is_top: view.parents.is_empty() }
    }

    /// A message from above. During a rotation, a querier may use either key.
    pub fn open_down(&self, frame: Frame<'_>) -> Option<Down<'static>> {
        match self.is_top {
            true => self.order_keys.iter().find_map(|(_, key)| key.open(frame)),
            false => self.above(frame.id)?.key.open(frame),
        }
    }

    /// The key for replies to a sweep that has this `order_key`.
    pub fn reply_key(&self, above: &Link, order_key: LinkKey) -> LinkKey {
        if self.is_top { order_key } else { above.key }
    }

    /// The link that `frame` claims to have come over, or `None` if the frame repeats that link's
    /// last datagram.
    pub fn sender(&mut self, frame: Frame<'_>) -> Option<&mut Link> {
        let link = match frame.kind {
            Kind::FromChild => {
                let at = self.children.binary_search_by_key(&frame.id, |link| link.id).ok()?;
                &mut self.children[at]
            }
            _ => self.above.iter_mut().find(|link| link.id == frame.id)?,
        };
        (link.last_mac != frame.mac).then_some(link)
    }

    pub fn above(&self, id: u32) -> Option<&Link> {
        self.above.iter().find(|link| link.id == id)
    }

    pub fn child(&self, id: RelayId) -> Option<&Link> {
        let at = self.children.binary_search_by_key(&id.0, |link| link.id).ok()?;
        Some(&self.children[at])
    }

    pub fn children(&self) -> &[Link] {
        &self.children
    }
}
