//! Asks the queriers whether a change has reached somebody outside the ledger, who keeps it for a restore.
//!
//! Such a keeper need not call every querier, and an operator's command goes through none in particular.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{BoxFuture, ready};
use futures_util::stream::FuturesUnordered;

use crate::node::KeptCheck;
use crate::peers::{Lane, Reply, Request};
use crate::{Ledger, Revision};

/// A querier waits 2 s for its keepers.
pub const KEPT_TIMEOUT: Duration = Duration::from_secs(3);

impl Ledger {
    /// Sets how this querier finds out, when it is asked.
    pub fn check_kept_with(
        &self,
        check: impl Fn(Revision) -> BoxFuture<'static, bool> + Send + Sync + 'static,
    ) {
        self.node.kept_check.send_replace(Some(Arc::new(check) as KeptCheck));
    }

    /// Whether any other querier says that this change is kept.
    pub async fn is_kept_elsewhere(&self, change: Revision) -> bool {
        let request = Request::Kept(change);
        let ask = |peer| self.node.peers.call_on(Lane::Calls, peer, &request, KEPT_TIMEOUT);
        let replies = FuturesUnordered::from_iter(self.node.config.others().map(ask));
        replies.any(|it| ready(matches!(it, Ok(Reply::Noted)))).await
    }
}
