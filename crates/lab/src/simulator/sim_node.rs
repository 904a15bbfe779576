use std::net::SocketAddr;

use tallyproof_protocol::{Node, Outbox, Querier, Relay, Time};

use crate::hostile::{CorruptibleAgent, Hostile};

/// A shipped state machine, and whatever has taken it over.
#[expect(clippy::large_enum_variant, reason = "nearly every node is an agent")]
pub enum SimNode {
    Querier(Box<Querier>),
    Relay(Box<Relay>, Option<Box<Hostile>>),
    Agent(CorruptibleAgent),
}

impl Node for SimNode {
    fn receive(&mut self, now: Time, from: SocketAddr, datagram: &[u8], out: &mut Outbox) {
        match self {
            Self::Querier(querier) => querier.receive(now, from, datagram, out),
            Self::Relay(relay, None) => relay.receive(now, from, datagram, out),
            Self::Relay(relay, Some(hostile)) => hostile.receive(relay, now, from, datagram, out),
            Self::Agent(agent) => agent.receive(now, from, datagram, out),
        }
    }

    fn wake(&mut self, now: Time, out: &mut Outbox) {
        match self {
            Self::Querier(querier) => querier.wake(now, out),
            Self::Relay(relay, None) => relay.wake(now, out),
            Self::Relay(relay, Some(hostile)) => hostile.wake(relay, now, out),
            Self::Agent(agent) => agent.wake(now, out),
        }
    }

    fn wake_at(&self) -> Option<Time> {
        match self {
            Self::Querier(querier) => querier.wake_at(),
            Self::Relay(relay, None) => relay.wake_at(),
            Self::Relay(relay, Some(hostile)) => hostile.wake_at(relay),
            Self::Agent(agent) => agent.wake_at(),
        }
    }
}
