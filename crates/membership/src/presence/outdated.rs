//! The agents that check in, and whose datagrams are of another release. No sweep can ask them, so
//! in the middle of an upgrade they would pass for hosts that are down, or behind a firewall.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tallyproof_ledger::{Change, Ledger, Scan};
use tallyproof_registry::AgentId;
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::supervisor::Supervisor;
use tallyproof_sketch::{AgentSet, Answer, Doubt, HostSets, Status};
use tallyproof_tables::OUTDATED;

const LEAST_PAUSE: Duration = Duration::from_secs(1);
/// Reading a row for every host takes at most a twentieth of the time.
const PAUSE_PER_READING: u32 = 20;
const UNPOISONED: &str = "nothing panics while holding the outdated agents";

pub const ADVICE: &str = "finish upgrading the relays, and then the agents";

#[derive(Default)]
pub struct Outdated {
    saved: Mutex<Arc<AgentSet>>,
    unsaved: Mutex<HashMap<AgentId, bool>>,
}

impl Outdated {
    pub fn start(tasks: &Supervisor, ledger: Ledger) -> Arc<Self> {
        let outdated = Arc::<Self>::default();
        tasks.spawn(outdated.clone().follow(ledger));
        outdated
    }

    pub fn agents(&self) -> Arc<AgentSet> {
        self.saved.lock().expect(UNPOISONED).clone()
    }

    /// Only a change is written. One that is lost is made good at the agent's next check-in.
    pub fn record(&self, agent: AgentId, is_outdated: bool) {
        if self.agents().contains(agent) != is_outdated {
            self.unsaved.lock().expect(UNPOISONED).insert(agent, is_outdated);
        }
    }

    /// Warns of those that an answer lacks. If they are most of a suspect one's silent hosts, that also
    /// takes the place of the step with which its reason ends.
    pub fn explain(&self, answer: &mut Answer, hosts: &HostSets) {
        let agents = self.agents();
        if agents.is_empty() {
            return;
        }
        let old = hosts.silent().filter(|&it| agents.contains(it)).count();
        answer.warn((old > 0).then(|| {
            Doubt::AgentsOutdated.saying(format!(
                "At least {old} of the unheard hosts have an agent of another release: {ADVICE}."
            ))
        }));
        if answer.status == Status::Suspect
            && 2 * old > hosts.silent().count()
            && let Some((cause, _)) = answer.reason.as_ref().and_then(|it| it.split_once("; "))
        {
            answer.reason = Some(format!("{cause}; {ADVICE}"));
        }
    }

    async fn follow(self: Arc<Self>, ledger: Ledger) {
        let mut read = None;
        loop {
            let unsaved = std::mem::take(&mut *self.unsaved.lock().expect(UNPOISONED));
            if !unsaved.is_empty() {
                let write = |change: Change, (AgentId(id), is_outdated)| match is_outdated {
                    true => change.put(OUTDATED, &id.to_string(), ""),
                    false => change.delete(OUTDATED, &id.to_string()),
                };
                ledger
                    .change(unsaved.into_iter().fold(Change::new(), write), ledger_deadline())
                    .await
                    .ok();
            }
            let (began, revision) = (Instant::now(), Some(*ledger.watch(OUTDATED).borrow()));
            let shared = ledger.clone();
            let scan = move || {
                let rows = shared.scan(OUTDATED, Scan::default()).ok()?;
                Some(AgentSet::from_iter(
                    rows.iter().filter_map(|it| it.key.parse().ok()).map(AgentId),
                ))
            };
            if read != revision
                && let Some(agents) = run_blocking(scan).await
            {
                (read, *self.saved.lock().expect(UNPOISONED)) = (revision, agents.into());
            }
            tokio::time::sleep(LEAST_PAUSE.max(began.elapsed() * PAUSE_PER_READING)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_verified_answer_says_that_it_lacks_an_agent_of_another_release() {
        let old = || AgentSet::from_iter([AgentId(3)]);
        let outdated = Outdated { saved: Arc::new(old()).into(), ..Outdated::default() };
        let mut answer = Answer { status: Status::Verified, ..Answer::default() };
        outdated.explain(&mut answer, &HostSets::default());
        outdated.explain(&mut answer, &HostSets { unheard: old(), ..HostSets::default() });
        assert!(matches!(&answer.warnings[..], [only] if only.contains(ADVICE)), "{answer:?}");
    }
}
