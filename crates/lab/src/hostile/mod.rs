//! TO BE REWRITTEN: no mode does anything yet.
mod agent;
mod mode;
pub use self::{
    agent::{AgentMode, CorruptibleAgent},
    mode::Mode,
};
use std::net::SocketAddr;
use tallyproof_protocol::{Node, Outbox, Relay, Time};
use tallyproof_registry::{Chart, SecretKey};
pub const DEFAULT_FLOOD_MBIT_S: f64 = 20.0;
pub struct Hostile;
impl Hostile {
    pub fn with_flood_rate(_: Mode, _: SecretKey, _: Chart, _: u64, _: f64) -> Self {
        Self
    }
    pub fn receive(
        &mut self,
        relay: &mut Relay,
        now: Time,
        from: SocketAddr,
        datagram: &[u8],
        out: &mut Outbox,
    ) {
        relay.receive(now, from, datagram, out)
    }
    pub fn wake(&mut self, relay: &mut Relay, now: Time, out: &mut Outbox) {
        relay.wake(now, out)
    }
    pub fn wake_at(&self, relay: &Relay) -> Option<Time> {
        relay.wake_at()
    }
}
