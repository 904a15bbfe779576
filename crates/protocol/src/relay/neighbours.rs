use std::net::SocketAddr;

use tallyproof_registry::{Chart, Neighbour, PublicKey, RelayId, SecretKey};

use crate::{
    rate_limiter::RateLimiter,
    wire::{Frame, Kind, LinkKey, Mac},
};

/// A relay's links to the nodes above and below it.
pub struct Neighbours {
    /// Its parents or, at the top, the queriers.
    above: Vec<Link>,
    /// In order of ID.
    children: Vec<Link>,
    /// The key that it shares with the queriers, however far below them it is.
    pub order_key: Option<LinkKey>,
}

pub struct Link {
    pub id: u32,
    pub address: SocketAddr,
    pub key: LinkKey,
    pub limiter: RateLimiter,
    /// That of the last datagram that was of use. Most that follow are copies of it.
    pub last_mac: Mac,
}

impl Neighbours {
    pub fn new(key: &SecretKey, chart: &Chart) -> Self {
        let link = |id, address, theirs: &PublicKey| {
            let (key, limiter) = (LinkKey::between(key, theirs)?, RateLimiter::default());
            Some(Link { id, address, key, limiter, last_mac: Mac::default() })
        };
        let relay = |relay: &Neighbour| link(relay.relay.0, relay.address, &relay.key);
        let querier = |(id, &address)| link(id, address, &chart.fleet_key);
        let above = match chart.parents.is_empty() {
            true => (0..).zip(&chart.queriers).filter_map(querier).collect(),
            false => chart.parents.iter().filter_map(relay).collect(),
        };
        let mut children: Vec<_> = chart.children.iter().filter_map(relay).collect();
        children.sort_unstable_by_key(|link| link.id);
        Self { above, children, order_key: LinkKey::between(key, &chart.fleet_key) }
    }

    /// The link that `frame` claims to have come over, unless it is a copy of the last.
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
