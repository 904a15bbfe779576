use std::sync::Arc;
use std::time::Duration;

use crate::NodeId;

/// Cuts links between queriers, one way or both, and delays them.
///
/// It is asked about every message, by the sender and by the receiver, so it must be cheap.
pub trait LinkFilter: Send + Sync + 'static {
    /// `false` drops the message without telling anyone.
    fn passes(&self, from: NodeId, to: NodeId) -> bool;

    /// How long one message to or from this querier takes, one way.
    fn delay(&self, _peer: NodeId) -> Duration {
        Duration::ZERO
    }

    /// How many bytes a second each connection to this querier carries.
    fn rate(&self, _to: NodeId) -> Option<u32> {
        None
    }
}

/// Waits as long as this many one-way trips take.
pub(crate) async fn travel(link_filter: Option<&Arc<dyn LinkFilter>>, peer: NodeId, trips: u32) {
    let Some(link_filter) = link_filter else { return };
    let delay: Duration = (0..trips).map(|_| link_filter.delay(peer)).sum();
    if !delay.is_zero() {
        tokio::time::sleep(delay).await;
    }
}

/// Applies a link filter to one connection.
pub(crate) struct FilteredConnection {
    link_filter: Arc<dyn LinkFilter>,
    here: NodeId,
    there: NodeId,
    /// TCP delivers nothing past a gap, so one dropped message silences the connection for good.
    cut: bool,
}

impl FilteredConnection {
    pub fn new(
        link_filter: Arc<dyn LinkFilter>,
        here: NodeId,
        there: NodeId,
    ) -> FilteredConnection {
        FilteredConnection { link_filter, here, there, cut: false }
    }

    pub async fn travel(&self) {
        travel(Some(&self.link_filter), self.there, 1).await;
    }

    pub async fn carry(&self, bytes: usize) {
        if let Some(rate) = self.link_filter.rate(self.there) {
            tokio::time::sleep(Duration::from_secs(bytes as u64) / rate).await;
        }
    }

    pub fn drops_outgoing(&mut self) -> bool {
        self.cut |= !self.link_filter.passes(self.here, self.there);
        self.cut
    }

    pub fn drops_incoming(&mut self) -> bool {
        self.cut |= !self.link_filter.passes(self.there, self.here);
        self.cut
    }
}
