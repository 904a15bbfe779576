//! The links of one node that a fault has taken down, or made worse.

use std::net::SocketAddr;

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cuts {
    /// If set, the node can exchange datagrams only with these addresses.
    pub partition: Option<Vec<SocketAddr>>,
    /// The node still hears these addresses, but they do not hear it.
    pub unreachable: Vec<SocketAddr>,
    pub troubled: Option<Box<Troubled>>,
}

/// Some queriers whose links to all other nodes are in trouble. Every querier is told.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Troubled {
    pub queriers: Vec<SocketAddr>,
    /// Whether this node is one of them.
    pub is_inside: bool,
    pub trouble: Trouble,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Trouble {
    Loss(f64),
    Flap { since_ms: u64, down_ms: u32, up_ms: u32 },
}

impl Trouble {
    /// It goes down now.
    pub fn flap(down_ms: u32, up_ms: u32) -> Self {
        Self::Flap { since_ms: uptime_ms(), down_ms, up_ms }
    }

    fn loss_now(self) -> f64 {
        match self {
            Self::Loss(share) => share,
            Self::Flap { since_ms, down_ms, up_ms } => {
                let phase_ms = uptime_ms().saturating_sub(since_ms) % u64::from(down_ms + up_ms);
                f64::from(phase_ms < down_ms.into())
            }
        }
    }
}

impl Cuts {
    pub fn hears(&self, from: SocketAddr) -> bool {
        self.partition.as_ref().is_none_or(|partition| partition.contains(&from))
            && self.extra_loss(from) < 1.0
    }

    pub fn reaches(&self, to: SocketAddr) -> bool {
        self.hears(to) && !self.unreachable.contains(&to)
    }

    /// The share of packets to or from `other` that a fault loses at this moment.
    pub fn extra_loss(&self, other: SocketAddr) -> f64 {
        let crosses = |it: &&Troubled| it.is_inside != it.queriers.contains(&other);
        self.troubled.as_deref().filter(crosses).map_or(0.0, |it| it.trouble.loss_now())
    }

    /// Draws how many copies of a datagram survive [`Self::extra_loss`].
    pub fn survivors(&self, other: SocketAddr, copies: u8) -> u8 {
        match self.extra_loss(other) {
            0.0 => copies,
            loss => (0..copies).filter(|_| !rand::random_bool(loss)).count() as u8,
        }
    }
}

/// A clock that all of a machine's processes share, and that no fault makes jump.
fn uptime_ms() -> u64 {
    let now = clock_gettime(ClockId::Monotonic);
    (now.tv_sec * 1000 + now.tv_nsec / 1_000_000) as u64
}
