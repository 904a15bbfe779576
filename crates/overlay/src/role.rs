//! Which querier sweeps, as far as this one's protocol has been told.

use tallyproof_ledger::NodeId;
use tallyproof_protocol::succession::Roles;
use tokio::sync::watch;

/// Two queriers may briefly both take themselves for the sweeper, so correctness must not depend on it.
#[derive(Clone, Default)]
pub struct Role {
    sweeper: watch::Sender<Option<NodeId>>,
    finishing: watch::Sender<Option<NodeId>>,
    /// The latest epoch, and whether it is this querier's.
    epoch: watch::Sender<(u32, bool)>,
}

impl Role {
    pub fn is_mine(&self) -> bool {
        self.own_epoch().is_some()
    }

    pub fn own_epoch(&self) -> Option<u32> {
        let (epoch, is_own) = *self.epoch.borrow();
        is_own.then_some(epoch)
    }

    pub fn epoch(&self) -> u32 {
        self.epoch.borrow().0
    }

    /// `None` while no sweeper is in reach. It may be this querier.
    pub fn sweeper(&self) -> Option<NodeId> {
        *self.sweeper.borrow()
    }

    pub fn watch(&self) -> watch::Receiver<Option<NodeId>> {
        self.sweeper.subscribe()
    }

    /// The last sweeper, while it finishes its questions before it stops. It changes before the sweeper does.
    pub fn watch_finishing(&self) -> watch::Receiver<Option<NodeId>> {
        self.finishing.subscribe()
    }

    pub(super) fn set(&self, own: NodeId, roles: Roles<NodeId>) {
        self.finishing
            .send_if_modified(|it| std::mem::replace(it, roles.finishing) != roles.finishing);
        self.epoch.send_replace((roles.reign.map_or(0, |it| it.epoch), roles.sweeper == Some(own)));
        self.sweeper.send_if_modified(|it| std::mem::replace(it, roles.sweeper) != roles.sweeper);
    }
}
