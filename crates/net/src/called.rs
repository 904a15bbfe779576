//! Which of the machine's addresses each peer calls.
//!
//! A socket that listens on all of them sends from the one that the kernel prefers. But a NAT lets in
//! only what comes from the address that was called, and an agent knows a querier by that address.

use std::{
    collections::HashMap,
    net::{IpAddr, SocketAddr},
};

/// A peer is remembered until at least this many others have called, which is more than a fleet has.
const PEERS: usize = 900_000;

#[derive(Default)]
pub struct Called {
    recent: HashMap<SocketAddr, IpAddr>,
    older: HashMap<SocketAddr, IpAddr>,
}

impl Called {
    pub fn note(&mut self, peer: SocketAddr, own: IpAddr) {
        if self.recent.len() == PEERS {
            self.older = std::mem::take(&mut self.recent);
        }
        self.recent.insert(peer, own);
    }

    pub fn by(&self, peer: SocketAddr) -> Option<IpAddr> {
        self.recent.get(&peer).or_else(|| self.older.get(&peer)).copied()
    }
}
