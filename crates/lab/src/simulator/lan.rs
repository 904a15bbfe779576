//! The store LANs of one shard: who is on which segment, and whose port is isolated.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{Ipv4Addr, SocketAddr, SocketAddrV4},
};

use tallyproof_protocol::Subnet;
use tallyproof_registry::StoreId;

const BROADCAST: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::BROADCAST, 1));

/// Hosts are known here by their positions.
#[derive(Default)]
pub struct Lans {
    segments: BTreeMap<usize, (StoreId, u32)>,
    members: BTreeMap<(StoreId, u32), Vec<usize>>,
    /// Hosts that believe that they are on a segment, but can neither hear nor reach it.
    pub isolated: BTreeSet<usize>,
}

impl Lans {
    /// Moves a host to one of its store's segments, or with `None` to no segment.
    pub fn plug(&mut self, host: usize, store: StoreId, segment: Option<u32>) {
        if let Some(old) = self.segments.remove(&host) {
            self.members.entry(old).or_default().retain(|&member| member != host);
        }
        if let Some(segment) = segment {
            self.segments.insert(host, (store, segment));
            self.members.entry((store, segment)).or_default().push(host);
        }
    }

    pub fn subnet(&self, host: usize) -> Option<Subnet> {
        let network = "0.0.0.0/0".parse().expect("it is a network");
        self.segments.get(&host).map(|&(_, id)| Subnet { id, network, broadcast: BROADCAST })
    }

    /// The hosts that can hear what `from` sends to the host at `to`, or broadcasts.
    pub fn receivers(&self, from: usize, to: SocketAddr) -> Vec<usize> {
        let Some(segment) = self.segments.get(&from).filter(|_| !self.isolated.contains(&from))
        else {
            return Vec::new();
        };
        let is_open = |host: &usize| *host != from && !self.isolated.contains(host);
        if to == BROADCAST {
            return self.members[segment].iter().copied().filter(is_open).collect();
        }
        let to = super::fleet_spec::position_at(to);
        Vec::from_iter((self.segments.get(&to) == Some(segment)).then_some(to).filter(is_open))
    }
}
