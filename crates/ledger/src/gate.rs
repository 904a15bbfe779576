use std::sync::Arc;

use crate::NodeId;

/// Cuts links between queriers, one way or both.
///
/// It is asked about every message, by the sender and by the receiver, so it must be cheap.
pub trait Gate: Send + Sync + 'static {
    /// `false` drops the message without telling anyone.
    fn passes(&self, from: NodeId, to: NodeId) -> bool;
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

    pub fn drops_outgoing(&mut self) -> bool {
        self.cut |= !self.gate.passes(self.here, self.there);
        self.cut
    }

    pub fn drops_incoming(&mut self) -> bool {
        self.cut |= !self.gate.passes(self.there, self.here);
        self.cut
    }
}
