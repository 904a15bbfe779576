//! The machines that have enrolled or called, that no admin revoked, and that a sweep's registry lacks or
//! has under other labels. Every answer allows that they match.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use tallyproof_api::restore::AWAITS_A_KEEPER;
use tallyproof_ledger::{Change, Ledger, Revision, Scan};
use tallyproof_protocol::{Collected, Prompt};
use tallyproof_question::{Host, Prospect, Question};
use tallyproof_registry::{AgentEntry, AgentId, Edit, PublicKey, Registry};
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_serving::supervisor::Supervisor;
use tallyproof_sketch::{Answer, Doubt, NO_HOST_IN_SCOPE, Warning};
use tallyproof_tables::{
    self as tables, BARS, PENDING, RESTORES, TURNED_AWAY, TURNED_AWAY_UNLISTED, once,
};
use tokio::sync::watch;

use super::bars::last_restore;
use super::edits::{Grant, Pending, Queued, pending_key};
use super::expired::Expired;
use super::presence::dormant::Dormancy;
use super::registry::Fleet;
use super::restore::gate::Gate;
use super::turned_away::{self, Applicant};

const LOOK_EVERY: Duration = Duration::from_millis(500);
const NAMED_IN_A_WARNING: usize = 5;
/// For ruling hosts out by their labels, in one answer. The rest are taken to be in scope.
const SCOPE_STEPS: usize = 5_000_000;
const MAX_READMITTED_AT_ONCE: usize = 10_000;

const NEVER_HAD_A_HOST: &str = "This ledger has never had a host. Either none has enrolled yet, or \
    the queriers have lost their disks and need a backup restored.";
const MATCHES_LOST: &str = "The ledger was restored within the last day, and has lost the matches that \
    were first heard since its backup. A host that was not heard may be one of those.";
const MATCHES_REMEMBERED_S: i64 = 24 * 3600;

pub struct Outsiders {
    ledger: Ledger,
    fleet: Arc<Fleet>,
    pub expired: Arc<Expired>,
    /// `None` until the ledger has been read.
    known: watch::Sender<Option<Known>>,
}

/// The outsiders at one moment.
#[derive(Clone)]
pub struct Known {
    registry: Arc<Registry>,
    expired: Arc<Vec<AgentId>>,
    /// Those that have called, which some of `expired` may be.
    pub turned_away: Arc<Vec<Applicant>>,
    /// Whether the ledger may have forgotten any number of others.
    pub may_lack_more: bool,
    /// The same, unless a restore has brought back all but some hunts.
    pub may_mislead_a_hunt: bool,
    was_restored: bool,
    /// When it was last restored or rolled back, in Unix seconds, or 0.
    restored_at_s: i64,
    /// What it was read from.
    sources: Sources,
}

#[derive(Clone, Copy, PartialEq)]
struct Sources {
    revisions: [Revision; 4],
    registry_version: u32,
    is_restore_unfinished: bool,
    lacks_only_hunts: bool,
    awaits_a_keeper: bool,
}

impl Outsiders {
    pub fn start(
        tasks: &Supervisor,
        ledger: Ledger,
        fleet: Arc<Fleet>,
        expired: Arc<Expired>,
    ) -> Arc<Self> {
        let outsiders = Arc::new(Self { ledger, fleet, expired, known: watch::Sender::new(None) });
        let shared = outsiders.clone();
        tasks.spawn(async move {
            shared.fleet.settled().await;
            loop {
                shared.refresh().await.ok();
                tokio::time::sleep(LOOK_EVERY).await;
            }
        });
        outsiders
    }

    /// As they were last read, which may be long ago if the disk has failed.
    pub async fn known(&self) -> Result<Known, Refusal> {
        let mut known = self.known.subscribe();
        let known = tokio::time::timeout(LOOK_EVERY, known.wait_for(Option::is_some)).await;
        known.ok().and_then(|it| it.ok()?.clone()).ok_or_else(|| Refusal::not_ready(None))
    }

    /// As this querier's copy of the ledger has them now.
    pub async fn refresh(self: &Arc<Self>) -> Result<Known, Refusal> {
        let revisions = [TURNED_AWAY, TURNED_AWAY_UNLISTED, BARS, RESTORES]
            .map(|it| *self.ledger.watch(it).borrow());
        let (registry_version, shared) = (self.fleet.current().await.version, self.clone());
        let read = move || {
            let Self { ledger, fleet, expired, known } = &*shared;
            let gate = Gate::read(ledger)?;
            let is_restore_unfinished = gate.restore.is_some();
            let awaits_a_keeper = !gate.word.holds && !is_restore_unfinished;
            let lacks_only_hunts =
                gate.word.holds && gate.restore.is_some_and(|it| it.lacks_only_hunts);
            let sources = Sources {
                revisions,
                registry_version,
                is_restore_unfinished,
                lacks_only_hunts,
                awaits_a_keeper,
            };
            if let Some(known) = known.borrow().clone().filter(|it| it.sources == sources) {
                return Ok((known, None));
            }
            let progress = expired.refresh(ledger, fleet)?;
            let turned_away = turned_away::missing(ledger, fleet, expired)?.into();
            let has_overflowed = turned_away::has_overflowed(ledger)?;
            let may_lack_more = !gate.is_open() || has_overflowed;
            let may_mislead_a_hunt = may_lack_more && !lacks_only_hunts || has_overflowed;
            let was_restored = last_restore(ledger)?.is_some();
            let restores = ledger.scan(RESTORES, Scan::default())?;
            let restored_at_s = restores.iter().flat_map(tables::decode).max().unwrap_or(0);
            let (expired, registry) = (expired.agents(), fleet.registry());
            Ok::<_, Refusal>((
                Known {
                    registry,
                    expired,
                    turned_away,
                    may_lack_more,
                    may_mislead_a_hunt,
                    was_restored,
                    restored_at_s,
                    sources,
                },
                progress,
            ))
        };
        let (mut known, progress) = run_blocking(read).await?;
        if let Some(change) = progress {
            let ledger = self.ledger.clone();
            tokio::spawn(async move { ledger.change(change, ledger_deadline()).await });
        }
        // The registry comes last, so that a host which is being let in is in one or the other.
        known.registry = self.fleet.current().await;
        self.known.send_replace(Some(known.clone()));
        Ok(known)
    }

    /// Takes an admin's word that the machines which found no room in the list have been dealt with.
    pub async fn confirm_all_listed(self: &Arc<Self>, by: &str) -> Result<(), Refusal> {
        turned_away::end_overflow(&self.ledger, by, self.refresh().await?.turned_away.len()).await
    }

    /// Has the next version enrol these hosts with the keys that they have, or with no names, the
    /// expired ones. Returns their names. Each is dormant until it calls.
    pub async fn readmit(
        self: &Arc<Self>,
        by: &str,
        names: Option<&[String]>,
    ) -> Result<Vec<String>, Refusal> {
        self.ledger.sync(ledger_deadline()).await?;
        self.fleet.current().await;
        let Known { registry, expired, turned_away, .. } = self.refresh().await?;
        let expired = expired.iter().map(|&id| (Applicant::of(&registry, id), Some(id)));
        let forgotten = turned_away.iter().filter(|it| it.is_forgotten && names.is_some());
        let mut all = Vec::from_iter(expired.chain(forgotten.map(|it| (it.clone(), None))));
        if let Some(names) = names {
            let wanted: HashSet<_> = names.iter().collect();
            all.retain(|(it, _)| {
                wanted.contains(&it.host) || wanted.contains(&it.key.0.to_string())
            });
            names.iter().try_for_each(|name| self.check_readmission(&registry, &all, name))?;
        }
        let (mut change, mut hosts) = (Change::new(), Vec::new());
        for (applicant, takes_over) in all.into_iter().take(MAX_READMITTED_AT_ONCE) {
            let Applicant { host, store, region, key, .. } = applicant;
            let (subject, row_key) = (format!("{host} in {store}"), pending_key("host", &host));
            let known = registry.store_named(&store);
            let region = known
                .and_then(|id| Some(self.fleet.newest().region_of(id, None)?.into()))
                .unwrap_or(region);
            let edit = Edit::AddAgent { host: host.clone(), store, region, key };
            let pending = Pending { edit, by: by.into(), action: "host.readmit".into(), subject };
            let grant = Some(Grant { takes_over, ..Grant::default() });
            let row = tables::encode(&Queued { pending, grant, key: None });
            change = Dormancy::begin(change.put(PENDING, &row_key, row), key, None);
            hosts.push(host);
        }
        if !hosts.is_empty() {
            once::will_reply(once::Success::Done, &serde_json::json!({ "hosts": hosts }));
            tables::commit(&self.ledger, change, "try again").await?;
        }
        Ok(hosts)
    }

    fn check_readmission(
        &self,
        registry: &Registry,
        chosen: &[(Applicant, Option<AgentId>)],
        name: &str,
    ) -> Result<(), Refusal> {
        let is_meant = |it: &&Applicant| it.host == name || it.key.0.to_string() == name;
        let is_taken = |host: &str| {
            let holder = self.fleet.agents_named(registry, host).pop();
            holder.is_some_and(|id| registry.agents[id.index()].until.is_none())
        };
        let problem = match &Vec::from_iter(chosen.iter().map(|it| &it.0).filter(is_meant))[..] {
            [] => "is neither expired nor turned away: see `tallyproof restore status`".into(),
            [one] if is_taken(&one.host) => {
                "has a name that is enrolled with another key: revoke that one first".into()
            }
            [one] if one.store.is_empty() => "has not said its store: wait until it calls".into(),
            [_] => return Ok(()),
            several => {
                let keys = Vec::from_iter(several.iter().map(|it| it.key.0.to_string()));
                format!("is the name of several machines, so give a key: {}", keys.join(", "))
            }
        };
        Err(Refusal::conflict(format!("{name:?} {problem}")))
    }
}

impl Known {
    /// The names of those that have called, in order.
    pub fn turned_away(&self) -> Vec<String> {
        let mut names = Vec::from_iter(self.turned_away.iter().map(|it| it.host.clone()));
        names.sort();
        names.dedup();
        names
    }

    /// Has the answer allow for them, and returns any warnings.
    pub fn apply(&self, collected: &mut Collected, prompt: &Prompt, fleet: &Fleet) -> Vec<Warning> {
        collected.allow_for(self.could_match(collected, prompt, fleet).len() as u32);
        // Empty disks look just like a fleet's first start.
        let is_blank = self.registry.agents.is_empty() && !self.was_restored;
        if self.may_lack_more || is_blank {
            collected.allow_for_any_number();
        }
        let has_forgotten = tables::now().as_second() < self.restored_at_s + MATCHES_REMEMBERED_S
            && collected.has_absent_in_scope();
        let forgotten = has_forgotten.then(|| Doubt::MatchesForgotten.saying(MATCHES_LOST));
        (self.sources.awaits_a_keeper.then(|| Doubt::RegistryIncomplete.saying(AWAITS_A_KEEPER)))
            .or_else(|| Some(Doubt::HostsUnregistered.saying(self.warning()?)))
            .or_else(|| is_blank.then(|| Doubt::RegistryIncomplete.saying(NEVER_HAD_A_HOST)))
            .into_iter()
            .chain(forgotten)
            .collect()
    }

    /// Takes back the warning that no enrolled host could match, if one that the sweep lacked could.
    pub fn correct(&self, answer: &mut Answer) {
        let forgotten = self.turned_away.iter().filter(|it| it.is_forgotten).count();
        if answer.unregistered > forgotten as u64 {
            answer.retract(Doubt::EmptyScope.saying(NO_HOST_IN_SCOPE));
        }
    }

    /// The keys that could match, and for which the sweep does not speak. Only the registry's word on a
    /// host's labels can rule it out.
    fn could_match(&self, swept: &Collected, prompt: &Prompt, fleet: &Fleet) -> HashSet<PublicKey> {
        let forgotten = self.turned_away.iter().filter(|it| it.is_forgotten).map(|it| it.key);
        let (registry, version) = (&*self.registry, swept.registry_version());
        let entry = |id: AgentId| &registry.agents[id.index()];
        let newest_first = (0..registry.agents.len() as u32).rev().map(AgentId);
        let later = newest_first.take_while(|&it| entry(it).since > version);
        let mut entries = Vec::from_iter(later.filter(|&it| entry(it).until.is_none()));
        entries.extend(self.expired.iter());
        if entries.is_empty() {
            return forgotten.collect();
        }
        let [question, group_by] = [Some(&prompt.expression), prompt.options.group_by.as_ref()]
            .map(|text| Question::compile(text?).ok());
        // A host that has moved since was asked under its old labels.
        let was_asked = |new: AgentId| {
            let mut own = fleet.agents_with_key(registry, &entry(new).key).into_iter();
            own.find(|&it| entry(it).counts_in(version)).is_some_and(|old| {
                let differs = |question: &Option<Question>| {
                    let mut changed = (0..Host::LABELS.len())
                        .filter(|&at| self.labels(old)[at] != self.labels(new)[at]);
                    changed.any(|at| {
                        question.as_ref().is_some_and(|it| it.reads_label(Host::LABELS[at]))
                    })
                };
                !differs(&group_by) && (!differs(&question) || swept.allows_for(old))
            })
        };
        let entries = self.in_scope(entries, question.as_ref()).into_iter();
        forgotten.chain(entries.filter(|&id| !was_asked(id)).map(|id| entry(id).key)).collect()
    }

    /// The hosts that have expired, and that their labels do not rule out.
    pub fn expired_in_scope(&self, question: Option<&Question>) -> Vec<AgentId> {
        self.in_scope(self.expired.to_vec(), question)
    }

    fn in_scope(&self, mut entries: Vec<AgentId>, question: Option<&Question>) -> Vec<AgentId> {
        let mut steps = SCOPE_STEPS;
        entries.retain(|&id| {
            question.is_none_or(|it| it.prospect(self.labels(id), &mut steps) != Prospect::RuledOut)
        });
        entries
    }

    fn labels(&self, id: AgentId) -> [&str; 3] {
        let AgentEntry { host, store, region, .. } = &self.registry.agents[id.index()];
        [host, &self.registry.stores[store.index()].name, region]
    }

    pub fn warning(&self) -> Option<String> {
        let hosts = Some(self.turned_away()).filter(|it| !it.is_empty())?;
        let mut names = hosts[..hosts.len().min(NAMED_IN_A_WARNING)].join(", ");
        if hosts.len() > NAMED_IN_A_WARNING {
            names += &format!(" and {} more", hosts.len() - NAMED_IN_A_WARNING);
        }
        Some(format!(
            "Hosts that the registry lacks have been turned away: {names}. They are not asked, and \
             may match. An admin can `tallyproof host readmit` or revoke each."
        ))
    }
}
