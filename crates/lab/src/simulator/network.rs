//! The links: each copy of a datagram is lost, repeated and delayed on its own.

use std::{
    collections::BTreeMap,
    hash::{Hash, Hasher},
    rc::Rc,
};

use rand::{RngExt, rngs::Xoshiro256PlusPlus};
use siphasher::sip::SipHasher13;
use tallyproof_protocol::Datagram;

use super::{FleetSpec, machines::Interfaces};
use crate::LinkModel;

const LAN_DELAY_MS: u64 = 1;

/// One shard's end of every link.
pub struct Network {
    link_model: LinkModel,
    sending: Interfaces,
    receiving: Interfaces,
    rng: Xoshiro256PlusPlus,
    /// By the shard that they are for.
    outgoing: Vec<PacketBatch>,
    /// By the millisecond at which they arrive.
    incoming: BTreeMap<u64, Vec<Arrival>>,
    /// Packets that have already passed their destination machine's interface queue, by arrival
    /// time.
    admitted: BTreeMap<u64, Vec<Arrival>>,
}

/// All that one shard has sent another during a step.
#[derive(Default)]
pub struct PacketBatch {
    bytes: Vec<u8>,
    packets: Vec<(u64, Packet)>,
}

/// A packet, with the bytes of its packet batch.
pub type Arrival = (Rc<Vec<u8>>, Packet);

/// A datagram between two positions.
#[derive(Clone, Copy)]
pub struct Packet {
    pub from: u32,
    pub to: u32,
    start: u32,
    end: u32,
}

impl Packet {
    fn new(from: usize, to: usize, start: usize, bytes: &[u8]) -> Self {
        let (start, end) = (start as u32, (start + bytes.len()) as u32);
        Self { from: from as u32, to: to as u32, start, end }
    }

    pub fn bytes<'a>(&self, packet_batch: &'a [u8]) -> &'a [u8] {
        &packet_batch[self.start as usize..self.end as usize]
    }
}

impl Network {
    pub fn new(plan: &FleetSpec, shard: usize, shards: usize) -> Self {
        Self {
            link_model: plan.link_model,
            sending: Interfaces::new(plan.machines),
            receiving: Interfaces::new(plan.machines),
            rng: plan.seed.rng("links", shard),
            outgoing: (0..shards).map(|_| PacketBatch::default()).collect(),
            incoming: BTreeMap::new(),
            admitted: BTreeMap::new(),
        }
    }

    /// Over a wide-area link, to a node in `shard`.
    pub fn send(
        &mut self,
        now_ms: u64,
        (from, machine): (usize, Option<usize>),
        (to, shard): (usize, usize),
        sent: Datagram<'_>,
    ) {
        let LinkModel { delay_ms, jitter_ms, .. } = self.link_model;
        let (copies, wait_ms) = self.sending.pass(now_ms, machine, sent.copies);
        let arrivals = self.arrivals(now_ms, from, to, copies);
        let packet_batch = &mut self.outgoing[shard];
        let packet = Packet::new(from, to, packet_batch.bytes.len(), sent.bytes);
        for _ in 0..arrivals {
            let delay_ms = delay_ms + self.rng.random_range(0..=jitter_ms);
            packet_batch.packets.push((now_ms + wait_ms + u64::from(delay_ms), packet));
        }
        if arrivals > 0 {
            packet_batch.bytes.extend_from_slice(sent.bytes);
        }
    }

    /// To hosts of this shard, each of which has its own draw of loss.
    pub fn send_on_lan(&mut self, now_ms: u64, from: usize, to: &[usize], sent: Datagram<'_>) {
        let bytes = Rc::new(sent.bytes.to_vec());
        for &to in to {
            let arrivals = self.arrivals(now_ms, from, to, sent.copies);
            let arrival = (Rc::clone(&bytes), Packet::new(from, to, 0, sent.bytes));
            let due = self.admitted.entry(now_ms + LAN_DELAY_MS).or_default();
            due.extend(std::iter::repeat_n(arrival, arrivals));
        }
    }

    /// How many times a datagram arrives, if this many copies are sent.
    fn arrivals(&mut self, now_ms: u64, from: usize, to: usize, copies: u8) -> usize {
        let LinkModel { mut loss, duplicate, burst_ms, .. } = self.link_model;
        if burst_ms > 0 {
            loss = if is_out(self.link_model, now_ms, from, to) { 1.0 } else { 0.0 };
        }
        let kept = (0..copies).filter(|_| !self.rng.random_bool(loss)).count();
        kept + (0..kept).filter(|_| self.rng.random_bool(duplicate)).count()
    }

    pub fn collect(&mut self) -> Vec<PacketBatch> {
        self.outgoing.iter_mut().map(std::mem::take).collect()
    }

    pub fn accept(&mut self, packet_batch: PacketBatch) {
        let bytes = Rc::new(packet_batch.bytes);
        for (due_ms, packet) in packet_batch.packets {
            self.incoming.entry(due_ms).or_default().push((Rc::clone(&bytes), packet));
        }
    }

    /// The packets that arrive now, sorted by destination so that each node stays in the CPU cache
    /// while it handles its packets.
    pub fn arriving(
        &mut self,
        now_ms: u64,
        machine: impl Fn(u32) -> Option<usize>,
    ) -> Vec<Arrival> {
        let mut packets = self.admitted.remove(&now_ms).unwrap_or_default();
        for arrival in self.incoming.remove(&now_ms).unwrap_or_default() {
            match self.receiving.pass(now_ms, machine(arrival.1.to), 1) {
                (0, _) => {}
                (_, 0) => packets.push(arrival),
                (_, wait_ms) => self.admitted.entry(now_ms + wait_ms).or_default().push(arrival),
            }
        }
        packets.sort_by_key(|(_, packet)| packet.to);
        packets
    }
}

fn is_out(link_model: LinkModel, now_ms: u64, from: usize, to: usize) -> bool {
    let hash = |spell: u64| {
        let mut hasher = SipHasher13::new();
        (from, to, spell).hash(&mut hasher);
        hasher.finish()
    };
    let spell = (now_ms + (hash(u64::MAX) >> 32)) / u64::from(link_model.burst_ms);
    (hash(spell) as f64) < link_model.loss * u64::MAX as f64
}
