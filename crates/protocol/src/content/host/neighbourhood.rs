//! Whom a host can get content from, and how it speaks to them.

use std::{net::SocketAddr, time::Duration};

use arrayvec::ArrayVec;
use rand::{RngExt, rngs::SmallRng};
use tallyproof_registry::{AgentId, AgentKeys, MAX_PATHS, StoreConfig};

use crate::{
    Outbox, Time,
    wire::{Call, Kind, LinkKey},
};

pub struct Neighbourhood<'a> {
    pub now: Time,
    pub agent: AgentId,
    /// Those of the latest sweep.
    pub keys: &'a AgentKeys,
    pub store: &'a StoreConfig,
    /// In the same order at all of a store's hosts.
    pub relays: ArrayVec<RelayLink, MAX_PATHS>,
    /// The segment's broadcast address, and the store's key.
    pub lan: Option<(SocketAddr, LinkKey)>,
    pub rng: &'a mut SmallRng,
}

#[derive(Clone, Copy)]
pub struct RelayLink {
    pub id: u32,
    pub address: SocketAddr,
    pub key: LinkKey,
}

impl Neighbourhood<'_> {
    /// A random moment within this long.
    pub(super) fn within(&mut self, span: Duration) -> Time {
        self.now + span.mul_f64(self.rng.random())
    }

    /// A call that has no piece is small, and goes twice.
    pub(super) fn broadcast(&self, call: Call, piece: &[u8], out: &mut Outbox) {
        let Some((address, key)) = self.lan else { return };
        out.write(address, 1 + u8::from(piece.is_empty()), |to| {
            key.write(to, Kind::Call, self.agent.0, &call, piece);
        });
    }
}
