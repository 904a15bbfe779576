use std::net::SocketAddr;

use tallyproof_registry::{Neighbour, PublicKey, RelayId, RelayView, SecretKey};

use crate::{
    rate_limiter::SweepChecks,
    wire::{Down, Frame, Kind, LinkKey, Mac},
};

/// A relay's links to the nodes above and below it.
pub struct Neighbours {
    /// In every layer, so that the queriers can go round dead parents without first telling the relay.
    queriers: Vec<Link>,
    parents: Vec<Link>,
    /// In order of ID.
    children: Vec<Link>,
    /// Each accepted fleet key, with the key that this relay shares with the queriers under it.
    /// Relays in every layer have these. The key in force comes first.
    pub order_keys: Vec<(PublicKey, LinkKey)>,
}

/// Where orders come from, and their replies go.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Above {
    Querier(u32),
    Parent(u32),
}

impl Above {
    pub fn of(frame: Frame<'_>) -> Self {
        if frame.kind == Kind::FromQuerier {
            Self::Querier(frame.id)
        } else {
            Self::Parent(frame.id)
        }
    }
}

pub struct Link {
    pub id: u32,
    pub address: SocketAddr,
    pub key: LinkKey,
    pub checks: SweepChecks,
    /// The MAC of the last datagram accepted, so that its copies are dropped cheaply.
    pub last_mac: Mac,
}

impl Neighbours {
    /// Has the links of the `earlier` views too.
    pub fn new(key: &SecretKey, view: &RelayView, earlier: &[(RelayView, u32)]) -> Self {
        let link = |id, address, key| Link {
            id,
            address,
            key,
            checks: SweepChecks::default(),
            last_mac: Mac::default(),
        };
        let relay = |relay: &Neighbour| {
            Some(link(relay.relay.0, relay.address, LinkKey::between(key, &relay.key)?))
        };
        let in_force = view.keys().in_force().key;
        let views = || [view].into_iter().chain(earlier.iter().rev().map(|it| &it.0));
        let links = |of: fn(&RelayView) -> &[Neighbour]| {
            let mut all: Vec<_> = views().flat_map(of).collect();
            // The sort is stable, so the newest address stays.
            all.sort_by_key(|it| it.relay);
            all.dedup_by_key(|it| it.relay);
            all.into_iter().filter_map(relay).collect()
        };
        let (parents, children) = (links(|it| &it.parents), links(|it| &it.children));
        let accepted = view.keys().accepted();
        let mut order_keys: Vec<_> =
            accepted.filter_map(|it| Some((it.key, LinkKey::between(key, &it.key)?))).collect();
        order_keys.sort_by_key(|&(fleet_key, _)| fleet_key != in_force);
        let querier = |(id, &address)| Some(link(id, address, order_keys.first()?.1));
        let queriers = (0..).zip(&view.queriers).filter_map(querier).collect();
        Self { queriers, parents, children, order_keys }
    }

    /// A message from above. During a rotation, a querier may use either key.
    pub fn open_down(&self, frame: Frame<'_>) -> Option<Down<'static>> {
        match Above::of(frame) {
            Above::Querier(_) => self.order_keys.iter().find_map(|(_, key)| key.open(frame)),
            parent => self.above(parent)?.key.open(frame),
        }
    }

    /// The link that `frame` claims to have come over, or `None` if the frame repeats that link's
    /// last datagram.
    pub fn sender(&mut self, frame: Frame<'_>) -> Option<&mut Link> {
        let link = match frame.kind {
            Kind::FromChild => {
                let at = self.children.binary_search_by_key(&frame.id, |link| link.id).ok()?;
                &mut self.children[at]
            }
            Kind::FromQuerier => self.queriers.iter_mut().find(|link| link.id == frame.id)?,
            _ => self.parents.iter_mut().find(|link| link.id == frame.id)?,
        };
        (link.last_mac != frame.mac).then_some(link)
    }

    pub fn above(&self, above: Above) -> Option<&Link> {
        match above {
            Above::Querier(id) => self.queriers.iter().find(|link| link.id == id),
            Above::Parent(id) => self.parents.iter().find(|link| link.id == id),
        }
    }

    pub fn child(&self, id: RelayId) -> Option<&Link> {
        let at = self.children.binary_search_by_key(&id.0, |link| link.id).ok()?;
        Some(&self.children[at])
    }

    pub fn children(&self) -> &[Link] {
        &self.children
    }
}
