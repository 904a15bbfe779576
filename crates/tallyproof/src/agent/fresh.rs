//! Brings an agent's facts up to date before anything that could make it evaluate a question.

use std::net::SocketAddr;

use tallyproof_protocol::{Agent, Node, Outbox, Time};

/// Checks at each datagram, since the host may have been asleep while the driver waited for it.
pub struct WithFreshFacts<'a, F> {
    pub agent: &'a mut Agent,
    pub refresh: F,
}

impl<F: FnMut(&mut Agent)> Node for WithFreshFacts<'_, F> {
    fn receive(&mut self, now: Time, from: SocketAddr, datagram: &[u8], out: &mut Outbox) {
        (self.refresh)(self.agent);
        self.agent.receive(now, from, datagram, out);
    }

    fn wake(&mut self, now: Time, out: &mut Outbox) {
        (self.refresh)(self.agent);
        self.agent.wake(now, out);
    }

    fn wake_at(&self) -> Option<Time> {
        self.agent.wake_at()
    }
}
