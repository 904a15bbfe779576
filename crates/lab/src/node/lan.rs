//! The store LANs of one process's agents.
//!
//! Every datagram goes through a real socket, and is lost as often as on any link. A broadcast is
//! sent once and then handed to each host of the segment with its own draw of loss, as by a switch.

use std::{collections::BTreeMap, io};

use rand::RngExt;
use serde::{Deserialize, Serialize};
use tallyproof_net::UdpLink;
use tallyproof_protocol::{Datagram, Subnet, Time, wire::Frame};
use tallyproof_registry::{AgentId, StoreId};

use crate::{
    Seed,
    link::{LinkModel, Loopback},
};

/// How a fleet's hosts are spread over segments.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Segments {
    pub per_store: u32,
    /// The share of hosts that are on none.
    pub direct: f64,
}

impl Default for Segments {
    fn default() -> Self {
        Self { per_store: 3, direct: 0.1 }
    }
}

impl Segments {
    /// Which of its store's segments a host is on.
    pub fn of(self, seed: Seed, agent: AgentId) -> Option<u32> {
        let mut rng = seed.rng("segment", agent.index());
        (self.per_store > 0 && !rng.random_bool(self.direct))
            .then(|| rng.random_range(0..self.per_store))
    }
}

pub(super) struct Lan {
    pub link: Loopback,
    /// The process's first agent ID. Segment IDs start from it, so that they differ when a store is
    /// split between two processes.
    first_id: u32,
    /// Positions in `members`, by store and segment, and by the agent's position in the process.
    numbers: BTreeMap<(StoreId, u32), usize>,
    segment_of: Vec<Option<usize>>,
    members: Vec<Vec<usize>>,
}

impl Lan {
    pub fn new(socket: UdpLink, link_model: LinkModel) -> io::Result<Self> {
        let loss = link_model.lan_loss.unwrap_or(link_model.loss);
        let link = Loopback::new(socket, LinkModel { loss, ..link_model })?;
        let (first_id, numbers, segment_of, members) = Default::default();
        Ok(Self { link, first_id, numbers, segment_of, members })
    }

    /// Plugs in the process's next agent.
    pub fn join(&mut self, id: AgentId, store: StoreId, segment: Option<u32>) -> Option<Subnet> {
        let (agent, next) = (self.segment_of.len(), self.members.len());
        self.first_id = id.0 - agent as u32;
        let number = segment.map(|segment| *self.numbers.entry((store, segment)).or_insert(next));
        self.segment_of.push(number);
        self.members.resize(self.numbers.len(), Vec::new());
        self.members[number?].push(agent);
        let network = "0.0.0.0/0".parse().expect("it is a network");
        Some(Subnet { id: self.first_id + number? as u32, network, broadcast: self.link.address })
    }

    /// The loss of a broadcast is drawn later, for each receiver.
    pub fn send(&mut self, ideally_at: Time, sender: usize, datagram: Datagram<'_>) {
        let copies = match Frame::parse(datagram.bytes).map(|frame| frame.kind) {
            Some(kind) if kind.is_broadcast() => datagram.copies,
            _ => self.link.survivors(sender, datagram.bytes, datagram.copies),
        };
        self.link.send(ideally_at, Datagram { copies, ..datagram });
    }

    /// Appends to `receivers` the position of each agent that the datagram reaches, and how many
    /// copies arrive.
    pub fn switch(&mut self, bytes: &[u8], copies: u8, receivers: &mut Vec<(usize, u8)>) {
        let Some(frame) = Frame::parse(bytes) else { return };
        let collector = frame.id.wrapping_sub(self.first_id) as usize;
        let Some(&Some(segment)) = self.segment_of.get(collector) else { return };
        if !frame.kind.is_broadcast() {
            return receivers.push((collector, copies));
        }
        let others = self.members[segment].iter().filter(|&&member| member != collector);
        let drawn = others.map(|&member| (member, self.link.survivors(member, bytes, copies)));
        receivers.extend(drawn.filter(|&(_, copies)| copies > 0));
    }
}
