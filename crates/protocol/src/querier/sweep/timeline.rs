//! When a sweep's receipts came, and whose came last. This only watches: no rule reads it.

use tallyproof_registry::StoreId;

use super::{OpenQuery, OpenSweep, Presence};
use crate::{
    Time,
    querier::timeline::{LastReceipt, Timeline},
    wire::Seats,
};

#[derive(Default)]
pub(super) struct Milestones {
    /// By part, as of the last tick.
    heard: Vec<Seats>,
    hosts_heard: u64,
    hosts_running: u64,
    heard_ms: [Option<u64>; 3],
    last_receipt: Option<LastReceipt>,
}

impl OpenSweep {
    /// Call it on each tick, after the replies have been checked.
    pub(super) fn note_milestones(&mut self, now: Time) {
        let (ms, receipts) = (self.ms_at(now), &self.receipts);
        let so_far = &mut self.milestones;
        if so_far.heard.is_empty() {
            let counts = receipts.counts();
            so_far.hosts_running = u64::from(counts.heard + counts.unheard);
            so_far.heard = vec![Seats::default(); self.flows.len()];
        }
        for (part, before) in so_far.heard.iter_mut().enumerate() {
            let new = receipts.seats(part, Presence::Heard) - *before;
            if new.is_empty() {
                continue;
            }
            *before |= new;
            so_far.hosts_heard += new.len() as u64;
            so_far.last_receipt =
                receipts.topology.agents(part, new).next().map(|host| LastReceipt {
                    ms,
                    host,
                    store: receipts.topology.parts[part].id.store,
                    orders: self.flows[part].orders.tries,
                    is_direct: (new - receipts.bypassed[part]).is_empty(),
                });
        }
        for (at_ms, percent) in so_far.heard_ms.iter_mut().zip(Timeline::PERCENTS) {
            if so_far.hosts_heard * 100 >= so_far.hosts_running * percent {
                at_ms.get_or_insert(ms);
            }
        }
    }

    /// For a query that is answered now.
    pub fn timeline(
        &self,
        now: Time,
        query: &OpenQuery,
        slowest_store: Option<StoreId>,
    ) -> Timeline {
        Timeline {
            started_unix_ms: self.unix_ms,
            ordered_ms: self.spread.as_millis() as u64,
            heard_ms: self.milestones.heard_ms,
            last_receipt: self.milestones.last_receipt,
            last_witness_ms: query.last_witness.map(|(at, _)| self.ms_at(at)),
            closed_ms: self.ms_at(now),
            slowest_store,
        }
    }

    fn ms_at(&self, now: Time) -> u64 {
        (now - self.started_at).as_millis() as u64
    }
}
