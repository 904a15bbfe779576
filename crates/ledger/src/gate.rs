use std::sync::Arc;
use std::time::Duration;

use crate::NodeId;

/// Cuts links between queriers, one way or both, and delays them.
///
/// It is asked about every message, by the sender and by the receiver, so it must be cheap.
pub trait Gate: Send + Sync + 'static {
    /// `false` drops the message without telling anyone.
    fn passes(&self, from: NodeId, to: NodeId) -> bool;

    /// How long a message takes, one way.
    fn delay(&self) -> Duration {
        Duration::ZERO
    }
}

/// Waits as long as this many one-way trips take.
pub(crate) async fn travel(gate: Option<&Arc<dyn Gate>>, trips: u32) {
    if let Some(delay) = gate.map(|gate| gate.delay()).filter(|delay| !delay.is_zero()) {
        tokio::time::sleep(delay * trips).await;
    }
}

/// One connection's way through a gate.
pub(crate) struct Passage {
    gate: Arc<dyn Gate>,
    here: NodeId,
    there: NodeId,
    /// TCP delivers nothing past a gap, so one dropped message silences the connection for good.
    cut: bool,
}

impl Passage {
    pub fn new(gate: Arc<dyn Gate>, here: NodeId, there: NodeId) -> Passage {
        Passage { gate, here, there, cut: false }
    }

    pub async fn travel(&self) {
        travel(Some(&self.gate), 1).await;
    }

    pub fn drops_outgoing(&mut self) -> bool {
        self.cut |= !self.gate.passes(self.here, self.there);
        self.cut
    }

    pub fn drops_incoming(&mut self) -> bool {
        self.cut |= !self.gate.passes(self.there, self.here);
        self.cut
    }
}
