//! Check-ins, from the request to a log of batches in the ledger.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tallyproof_ledger::Change;
use tallyproof_presence::{Kind, State};
use tallyproof_registry::AgentId;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_tables::{self as tables, CHECK_INS};

use super::log::now_s;
use super::{Presence, lock};

/// A check-in that comes this soon after a notice of switching off may have been sent before it.
const IN_FLIGHT: Duration = Duration::from_secs(3);

impl Presence {
    /// Returns how long this agent should wait between check-ins while it stays unlinked.
    pub fn record_unlinked(&self, agent: AgentId) -> u32 {
        lock(&self.unlinked).record(agent, Instant::now())
    }

    /// Returns false if this querier cannot pass the check-in on, so that the agent must try again.
    pub fn record(&self, agent: AgentId, from: IpAddr, kind: Kind) -> bool {
        let kind = if self.is_outside(from) { Kind::Outside } else { kind };
        if self.leases.latest(agent).is_some_and(|it| it.is_off_at(now_s().into())) {
            self.leases.heard(vec![agent], Instant::now() - IN_FLIGHT);
        }
        let (is_ready, mut unsaved) = (self.ledger.status().ready, lock(&self.unsaved));
        let can_save = is_ready && !unsaved.is_failing;
        if can_save {
            unsaved.batch.add(now_s(), agent, kind);
        }
        self.metrics.checked_in(can_save);
        can_save
    }

    /// Whether a call is the first sign of life from a silent host, in a place that relays reach.
    /// Hosts that are cut off call all the time, and must not hold up every answer.
    pub fn is_a_return(&self, agent: AgentId, from: IpAddr) -> bool {
        !self.is_outside(from)
            && (self.silences().get(agent).is_some_and(|it| it.state != State::CutOff)
                || self.dormant().get(agent).is_some())
    }

    fn is_outside(&self, from: IpAddr) -> bool {
        !self.store_networks.is_empty() && !self.store_networks.iter().any(|it| it.contains(&from))
    }

    pub async fn save(self: Arc<Self>) {
        loop {
            self.pause().await;
            let batch = std::mem::take(&mut lock(&self.unsaved).batch);
            let change = Change::new().append(CHECK_INS, tables::pack(&batch));
            let mut is_failing = !batch.agents.is_empty();
            while is_failing {
                is_failing = self.ledger.change(change.clone(), ledger_deadline()).await.is_err();
                lock(&self.unsaved).is_failing = is_failing;
                if is_failing {
                    self.pause().await;
                }
            }
        }
    }
}
