//! The store LANs of one process's agents.
//!
//! Every datagram goes through a real socket, and is lost as often as on any link. A broadcast is
//! sent once and then handed to each host of the segment with its own draw of loss, as by a switch.

use std::{
    collections::BTreeMap,
    io,
    net::SocketAddr,
    time::{Duration, Instant},
};

use rand::RngExt;
use serde::{Deserialize, Serialize};
use tallyproof_net::UdpLink;
use tallyproof_protocol::{
    Datagram, Subnet,
    wire::{Frame, Kind},
};
use tallyproof_registry::{AgentId, StoreId};

use crate::{
    Seed,
    link::{LossyLink, Weather},
};

const DELAY: Duration = Duration::from_millis(1);

/// A busy kernel may deliver on loopback this long after the send has returned.
const DELIVERED_WITHIN: Duration = Duration::from_millis(20);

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
    link: LossyLink,
    pub address: SocketAddr,
    /// Keeps segments apart where a store is split between two processes.
    first_id: u32,
    /// Positions in `members`, by store and segment, and by the agent's position in the process.
    numbers: BTreeMap<(StoreId, u32), usize>,
    segment_of: Vec<Option<usize>>,
    members: Vec<Vec<usize>>,
    last_sent: Option<Instant>,
}

impl Lan {
    pub fn new(socket: UdpLink, weather: Weather) -> io::Result<Self> {
        let (loss, delay_ms) = (weather.lan_loss.unwrap_or(weather.loss), DELAY.as_millis() as u32);
        let weather = Weather { loss, delay_ms, jitter_ms: 0, ..weather };
        let (first_id, numbers, segment_of, members, last_sent) = Default::default();
        let (address, link) = (socket.local_address()?, LossyLink::new(vec![socket], weather));
        Ok(Self { link, address, first_id, numbers, segment_of, members, last_sent })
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
        Some(Subnet { id: self.first_id + number? as u32, network, broadcast: self.address })
    }

    pub fn send(&mut self, sender: usize, datagram: Datagram<'_>) {
        self.last_sent = Some(Instant::now());
        match Frame::parse(datagram.bytes).map(|frame| frame.kind) {
            Some(Kind::Poll) => self.link.send_without_loss(datagram),
            _ => self.link.send(0, sender, [datagram]),
        }
    }

    /// Takes in what has been sent. Only this process sends to the socket, so it knows when to look
    /// without watching it.
    pub fn read(&mut self) -> io::Result<()> {
        if let Some(sent) = self.last_sent {
            self.link.read_now()?;
            let is_pending = self.link.in_transit() > 0 && sent.elapsed() < DELIVERED_WITHIN;
            self.last_sent = is_pending.then_some(sent);
        }
        Ok(())
    }

    pub fn wake_at(&self) -> Option<Instant> {
        let look_again = self.last_sent.map(|_| Instant::now() + DELAY);
        self.link.next_due().into_iter().chain(look_again).min()
    }

    /// Hands over what is due, with the position of the agent that it is for.
    pub fn deliver(&mut self, mut each: impl FnMut(usize, SocketAddr, &[u8])) {
        let Self { link, first_id, segment_of, members, .. } = self;
        link.deliver_with_loss(|from, bytes, survives| {
            let Some(frame) = Frame::parse(bytes) else { return };
            let collector = frame.id.wrapping_sub(*first_id) as usize;
            let Some(&Some(segment)) = segment_of.get(collector) else { return };
            if frame.kind != Kind::Poll {
                return each(collector, from, bytes);
            }
            for &member in members[segment].iter().filter(|&&it| it != collector && survives(it)) {
                each(member, from, bytes);
            }
        });
    }
}
