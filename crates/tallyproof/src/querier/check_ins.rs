//! Records when each agent last checked in, so that hosts that are gone for good can be expired.
//!
//! Check-ins come over HTTPS and not through relays, so no relay can get a host expired.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use jiff::Timestamp;
use tallyproof_ledger::{Change, Scan};
use tallyproof_registry::AgentId;

use super::tables::{self, CHECK_INS};
use super::{Refusal, Service, ledger_deadline};

const SAVE_EVERY: Duration = Duration::from_secs(10);
/// The rate at which all agents together check in, whatever the size of the fleet.
const CHECK_INS_PER_S: u32 = 50;
const AT_MOST_EVERY_S: u32 = 60;

/// An agent with no working relay checks in this often, to see whether its store has been moved.
const UNLINKED_EVERY_S: u32 = 30;
/// When many agents are unlinked they check in less often, so that one querier gets about this
/// rate.
const UNLINKED_PER_S: u32 = 100;

/// Check-ins waiting to be saved. Only enrolled agents are recorded, which bounds the size.
#[derive(Default)]
pub struct CheckIns {
    unsaved: Mutex<BTreeSet<AgentId>>,
    unlinked: Mutex<Unlinked>,
}

/// The agents that have recently reported having no working relay. Each counts once, however often
/// it reports.
#[derive(Default)]
struct Unlinked {
    agents: BTreeSet<AgentId>,
    since: Option<Instant>,
    /// How many there were in the period before `since`.
    earlier: usize,
}

impl Unlinked {
    fn record(&mut self, agent: AgentId, now: Instant) -> u32 {
        let (age, period) = (now - *self.since.get_or_insert(now), self.pause_s() * 2);
        let periods = age.as_secs() / u64::from(period);
        if periods > 0 {
            let earlier = if periods == 1 { self.agents.len() } else { 0 };
            *self = Self { agents: BTreeSet::new(), since: Some(now), earlier };
        }
        self.agents.insert(agent);
        self.pause_s()
    }

    fn pause_s(&self) -> u32 {
        (self.agents.len().max(self.earlier) as u32 / UNLINKED_PER_S).max(UNLINKED_EVERY_S)
    }
}

impl CheckIns {
    pub fn record(&self, agent: AgentId) {
        self.unsaved().insert(agent);
    }

    /// Returns how long this agent should wait between check-ins while it stays unlinked.
    pub fn record_unlinked(&self, agent: AgentId) -> u32 {
        let mut unlinked = self.unlinked.lock().expect("nothing panics while holding the count");
        unlinked.record(agent, Instant::now())
    }

    fn unsaved(&self) -> MutexGuard<'_, BTreeSet<AgentId>> {
        self.unsaved.lock().expect("nothing panics while holding the check-ins")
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

/// The agents whose last check-in (or enrolment, if they never checked in) and last notice were
/// both before `cutoff`. Switched-off hosts are not expected to check in, and are left out.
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unlinked_agents_are_slowed_by_their_number_and_not_by_one_that_repeats_itself() {
        let (mut unlinked, now) = (Unlinked::default(), Instant::now());
        assert_eq!((0..100_000).map(|_| unlinked.record(AgentId(0), now)).last(), Some(30));
        assert_eq!((0..100_000).map(|n| unlinked.record(AgentId(n), now)).last(), Some(1000));
        assert_eq!(unlinked.record(AgentId(0), now + Duration::from_secs(2000)), 1000);
        assert_eq!(unlinked.record(AgentId(0), now + Duration::from_secs(4000)), 30);
    }
}
