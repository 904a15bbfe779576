//! Check-ins, from the request to a log of batches in the ledger, and from there into memory.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tallyproof_ledger::{Change, Scan};
use tallyproof_presence::{Batch, CheckIns, Kind};
use tallyproof_registry::AgentId;

use super::{lock, now_s, pause, period};
use crate::tables::{self, CHECK_INS};
use crate::{Refusal, Service, ledger_deadline};

/// A check-in that comes this soon after a notice of switching off may have been sent before it.
const IN_FLIGHT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Unsaved {
    batch: Batch,
    /// Whether the batch before this one has yet to be saved, after a failure.
    is_failing: bool,
}

/// What has been read of the log.
#[derive(Default)]
pub struct Log {
    pub check_ins: CheckIns,
    /// The keys and times of the rows that may still be in the ledger, oldest first.
    rows: VecDeque<(String, u32)>,
    last_key: Option<String>,
}

/// Returns false if this querier cannot pass the check-in on, so that the agent must try again.
pub fn record(service: &Service, agent: AgentId, from: IpAddr, is_routine: bool) -> bool {
    let networks = &service.config.store_networks;
    let kind = match is_routine {
        _ if !networks.is_empty() && !networks.iter().any(|it| it.contains(&from)) => Kind::Outside,
        true => Kind::Routine,
        false => Kind::Extra,
    };
    if service.leases.latest(agent).is_some_and(|it| it.is_off_at(now_s().into())) {
        service.leases.heard(vec![agent], Instant::now() - IN_FLIGHT);
    }
    let (is_ready, mut unsaved) = (service.ledger.status().ready, lock(&service.presence.unsaved));
    let can_save = is_ready && !unsaved.is_failing;
    if can_save {
        unsaved.batch.add(now_s(), agent, kind);
    }
    service.metrics.checked_in(can_save);
    can_save
}

pub async fn save(service: Arc<Service>) {
    loop {
        pause(&service).await;
        let batch = std::mem::take(&mut lock(&service.presence.unsaved).batch);
        let change = Change::new().append(CHECK_INS, tables::pack(&batch));
        let mut is_failing = !batch.agents.is_empty();
        while is_failing {
            is_failing = service.ledger.change(change.clone(), ledger_deadline()).await.is_err();
            lock(&service.presence.unsaved).is_failing = is_failing;
            if is_failing {
                pause(&service).await;
            }
        }
    }
}

impl Log {
    /// Merges the rows that are new in this querier's copy of the ledger.
    pub fn read_new(&mut self, service: &Service) -> Result<(), Refusal> {
        let scan = Scan { after: self.last_key.clone(), ..Scan::default() };
        for row in service.ledger.scan(CHECK_INS, scan)? {
            let batch: Batch = tables::unpack(&row)?;
            self.check_ins.merge(now_s(), &batch);
            self.rows.push_back((row.key.clone(), batch.at_s.min(now_s())));
            self.last_key = Some(row.key);
        }
        let is_gone = |key: &str| matches!(service.ledger.get(CHECK_INS, key), Ok(None));
        while self.rows.pop_front_if(|(key, _)| is_gone(key)).is_some() {}
        Ok(())
    }

    /// Deletes the rows that are too old to make a difference.
    pub fn trim(&self, service: &Service) -> Option<Change> {
        let since_s = now_s().saturating_sub(period(service).remembered_s());
        let mut old = self.rows.iter().take_while(|&&(_, at_s)| at_s < since_s).peekable();
        old.peek()?;
        Some(old.fold(Change::new(), |change, (key, _)| change.delete(CHECK_INS, key)))
    }
}
