use clap::ValueEnum;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use tallyproof_protocol::{Agent, Node, Outbox, Time};
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum AgentMode {
    /// Tells each path another verdict, in every query that it hears of
    TwoVerdicts,
    /// Signs seals that do not open
    BadSeal,
    /// Signs with a small-order part, on which careless verifiers disagree
    SmallOrder,
    /// Sends hellos, false alarms and ever lesser witnesses, without end
    Flood,
}

pub struct CorruptibleAgent {
    pub shipped: Agent,
}
impl From<Agent> for CorruptibleAgent {
    fn from(shipped: Agent) -> Self {
        Self { shipped }
    }
}
impl CorruptibleAgent {
    pub fn turn(&mut self, _mode: Option<AgentMode>, _seed: impl FnOnce() -> u64) {}
}
impl Node for CorruptibleAgent {
    fn receive(&mut self, now: Time, from: SocketAddr, datagram: &[u8], out: &mut Outbox) {
        self.shipped.receive(now, from, datagram, out)
    }
    fn wake(&mut self, now: Time, out: &mut Outbox) {
        self.shipped.wake(now, out)
    }
    fn wake_at(&self) -> Option<Time> {
        self.shipped.wake_at()
    }
}
