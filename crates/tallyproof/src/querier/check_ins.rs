//! When each agent last came for its card, which is how hosts that are gone for good get expired.
//!
//! Check-ins come over HTTPS and not through relays, so no relay can get a host expired.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use jiff::Timestamp;
use tallyproof_ledger::{Change, Scan};
use tallyproof_registry::AgentId;

use super::tables::{self, CHECK_INS};
use super::{Refusal, Service, ledger_deadline};

const SAVE_EVERY: Duration = Duration::from_secs(10);
/// All agents together check in about this often, whatever the size of the fleet.
const CHECK_INS_PER_S: u32 = 50;
const AT_MOST_EVERY_S: u32 = 60;

/// Those not saved yet. Only enrolled agents get in, which bounds it.
#[derive(Default)]
pub struct CheckIns(Mutex<BTreeSet<AgentId>>);

impl CheckIns {
    pub fn record(&self, agent: AgentId) {
        self.unsaved().insert(agent);
    }

    fn unsaved(&self) -> MutexGuard<'_, BTreeSet<AgentId>> {
        self.0.lock().expect("nothing panics while holding the check-ins")
    }
}

pub fn period_s(registered: u32) -> u32 {
    (registered / CHECK_INS_PER_S).max(AT_MOST_EVERY_S)
}

pub async fn save(service: Arc<Service>) {
    loop {
        tokio::time::sleep(SAVE_EVERY).await;
        let agents = std::mem::take(&mut *service.check_ins.unsaved());
        let change = agents.iter().copied().fold(Change::new(), note);
        if !agents.is_empty() && service.ledger.change(change, ledger_deadline()).await.is_err() {
            service.check_ins.unsaved().extend(agents);
        }
    }
}

pub fn note(change: Change, agent: AgentId) -> Change {
    change.put(CHECK_INS, &agent.0.to_string(), tables::encode(&tables::now()))
}

pub fn forget(change: Change, agent: AgentId) -> Change {
    change.delete(CHECK_INS, &agent.0.to_string())
}

pub fn last(service: &Service, agent: AgentId) -> Result<Option<Timestamp>, Refusal> {
    tables::get(&service.ledger, CHECK_INS, &agent.0.to_string())
}

/// The agents whose last check-in, or else whose enrolment, was before `cutoff`, as was their last
/// notice. Those that are switched off are not expected to check in, and are left out.
pub fn unseen_since(service: &Service, cutoff: Timestamp) -> Result<Vec<AgentId>, Refusal> {
    let mut unseen = Vec::new();
    for row in service.ledger.scan(CHECK_INS, Scan::default())? {
        if tables::decode::<Timestamp>(&row)? < cutoff {
            unseen.extend(row.key.parse().map(AgentId));
        }
    }
    let now_s = Timestamp::now().as_second();
    unseen.retain(|agent| {
        let notice = service.leases.latest(*agent);
        notice.is_none_or(|notice| notice.at_s < cutoff.as_second() && !notice.is_off_at(now_s))
    });
    Ok(unseen)
}
