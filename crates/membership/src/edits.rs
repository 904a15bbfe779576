//! Edits to the registry wait in the ledger, and its leader turns them into versions in batches.
//!
//! Every relay has to fetch every version, so a large fleet gets at most one in ten seconds,
//! however many hosts come and go.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tallyproof_ledger::{Change, Ledger, Row, Scan};
use tallyproof_overlay::Overlay;
use tallyproof_registry::{AgentEntry, AgentId, Edit, PublicKey, Registry, RelayId};
use tallyproof_serving::blocking::{run_blocking, run_queued};
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::{Ground, Refusal};
use tallyproof_tables::{self as tables, PENDING, once};

use super::bars::Barred;
use super::builds;
use super::clones::second_machines;
use super::enrolment_request::{EnrolmentRequest, EnrolmentState, REVOKED};
use super::registry::{Fleet, LoadedRegistry};
use super::restore::done_since::{self, DoneSince};
use super::restore::held_edits::{self, AGAIN};
use super::token_uses::Spending;
use super::{hardware, history, keys, quarantine, relay_paths};

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// The time between versions, for each relay that must fetch them.
const PACE_PER_RELAY: Duration = Duration::from_micros(3300);
/// The time between versions, for each agent, since every querier copies the registry to make a
/// version.
const PACE_PER_AGENT: Duration = Duration::from_micros(20);
/// The least time between versions. Version numbers are Unix seconds, and must not run ahead of the
/// clock.
const LEAST_PACE: Duration = Duration::from_secs(1);
/// Beyond this, a revocation would wait too long, and enrolling a fleet would take the square of its size.
const MOST_PACE: Duration = Duration::from_secs(10);
const MAX_EDITS_PER_VERSION: usize = 10_000;
/// How long a version can wait for enough relays to answer a ping.
const AWAIT_STALLED_RELAYS: Duration = Duration::from_secs(6);

/// Removals are subjects of their own, which sort first. So no edit that a node asks for can keep one
/// from being saved, or out of the next version.
pub const HOST_REMOVAL: &str = "!host";
pub const RELAY_REMOVAL: &str = "!relay";
/// Extra paths for hosts that have no other. They wait for only a share of the time between versions.
pub const RESCUE: &str = "!paths";
const RESCUES_PER_PACE: u32 = 4;

#[derive(Serialize, Deserialize)]
pub struct Pending {
    pub edit: Edit,
    /// `by`, `action` and `subject` go to the audit log when the edit is applied.
    pub by: String,
    pub action: String,
    pub subject: String,
}

/// What the token behind an enrolment allows. It is checked again when the edit is applied.
#[derive(Default, Serialize, Deserialize)]
pub struct Grant {
    pub max_uses: Option<u32>,
    pub takes_over: Option<AgentId>,
    /// Saved with the version. A registered host is unheard until it has its credentials, so those
    /// must not wait for another write.
    pub hardware: Option<String>,
    /// The key that the machine gives up for this one. It is saved with the version too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub parts_from: Option<PublicKey>,
}

/// A row of the table. Only an enrolment by a token has a grant.
#[derive(Serialize, Deserialize)]
pub struct Queued {
    #[serde(flatten)]
    pub pending: Pending,
    pub grant: Option<Grant>,
    /// Of a host that is to be removed. It holds even if the version that numbered the host is lost.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<PublicKey>,
}

impl Queued {
    pub fn removal(id: AgentId, agent: &AgentEntry, by: String, action: &str) -> Self {
        let (edit, action, subject) = (Edit::RemoveAgent(id), action.into(), agent.host.clone());
        Self { pending: Pending { edit, by, action, subject }, grant: None, key: Some(agent.key) }
    }
}

pub struct Edits {
    ledger: Ledger,
    fleet: Arc<Fleet>,
    overlay: Arc<Overlay>,
    /// This querier's name, under which it makes edits of its own.
    pub own_name: String,
    /// Whether a whole version's worth of edits is already waiting.
    is_backlogged: AtomicBool,
}

/// What is known of one host, relay, store or other subject of edits. A subject can have only one
/// pending edit.
pub struct Subject {
    key: String,
    pub pending: Option<Edit>,
    /// A registry that includes every edit to the subject that is no longer pending.
    pub registry: Arc<Registry>,
    /// If the subject is a host, every agent that has had its name, oldest first.
    pub agents: Vec<AgentId>,
}

impl Subject {
    /// A ledger change that saves the edit, and conflicts if the subject already has a pending
    /// edit.
    pub fn change(&self, pending: &Pending) -> Change {
        self.put(pending)
    }

    fn put(&self, row: &impl Serialize) -> Change {
        let change = Change::new().expect(PENDING, &self.key, None);
        change.put(PENDING, &self.key, tables::encode(row))
    }
}

pub fn pending_key(kind: &str, name: &str) -> String {
    format!("{kind}/{name}")
}

impl Edits {
    pub fn new(ledger: Ledger, fleet: Arc<Fleet>, overlay: Arc<Overlay>, own_name: String) -> Self {
        Self { ledger, fleet, overlay, own_name, is_backlogged: Default::default() }
    }

    /// A number that no version so far is above, even one that a restore has forgotten.
    pub fn present_version(&self) -> u32 {
        least_version(&self.ledger).max(self.fleet.registry().version)
    }

    /// Has the next version end this agent's key, whatever its host has become by then.
    pub async fn revoke(&self, id: AgentId, agent: &AgentEntry, by: String) -> Result<(), Refusal> {
        let known = self.look_up(HOST_REMOVAL, &agent.host).await?;
        self.queue(&known, Queued::removal(id, agent, by, "host.revoke")).await
    }

    /// Goes by this querier's copy of the ledger.
    pub fn is_pending(&self, kind: &str, name: &str) -> Result<bool, Refusal> {
        Ok(self.ledger.get(PENDING, &pending_key(kind, name))?.is_some())
    }

    pub async fn look_up(&self, kind: &str, name: &str) -> Result<Subject, Refusal> {
        let key = pending_key(kind, name);
        // Most requests are repeats of a pending edit. Those are answered from the local copy,
        // without syncing with the leader.
        if !self.ledger.status().ready || self.ledger.get(PENDING, &key)?.is_none() {
            self.ledger.sync(ledger_deadline()).await?;
        }
        // Read the pending edit before the registry, so that an edit being applied right now
        // appears in at least one of them.
        let pending = tables::get(&self.ledger, PENDING, &key)?.map(|row: Pending| row.edit);
        let registry = self.fleet.current().await;
        let agents = match kind {
            "host" => {
                let (fleet, registry, host) =
                    (self.fleet.clone(), registry.clone(), name.to_owned());
                run_queued(move || fleet.agents_named(&registry, &host)).await
            }
            _ => Vec::new(),
        };
        Ok(Subject { key, pending, registry, agents })
    }

    /// Saves an edit for the next version, unless another is waiting. The caller's client repeats
    /// its request until it sees the outcome, so losing that race is no error.
    pub async fn submit(&self, known: &Subject, pending: Pending) -> Result<(), Refusal> {
        self.queue(known, Queued { pending, grant: None, key: None }).await
    }

    /// Returns the agent's ID if it is already enrolled as requested. Otherwise queues the edit and
    /// returns `None`. A host that is taken back after a restore has no grant.
    pub async fn admit(
        &self,
        known: &Subject,
        request: EnrolmentRequest,
        by: String,
        grant: Option<Grant>,
    ) -> Result<Option<AgentId>, Refusal> {
        let newest = self.fleet.newest();
        let (region, replaces) = match request.state(&self.fleet, &newest)? {
            EnrolmentState::Enrolled(id) => return Ok(Some(id)),
            EnrolmentState::New { region, replaces } => (region, replaces),
        };
        let EnrolmentRequest { host, store, key, .. } = request;
        if Barred::Key(key).refuses(&self.ledger, 0)? {
            return Err(Refusal::conflict(REVOKED));
        }
        let place = format!("{host} in {store}");
        let (action, subject) = match replaces.map(|id| &newest.registry.agents[id.index()]) {
            None => (if grant.is_some() { "host.enrol" } else { "host.readmit" }, place),
            Some(old) if old.key != key => ("host.reimage", place),
            Some(old) => {
                let was = &newest.registry.stores[old.store.index()].name;
                let action = if old.host == host { "host.move" } else { "host.rename" };
                (action, format!("{} in {was} to {place}, region {region}", old.host))
            }
        };
        let edit = Edit::AddAgent { host, store, region, key };
        let pending = Pending { edit, by, action: action.into(), subject };
        self.queue(known, Queued { pending, grant, key: None }).await.map(|()| None)
    }

    async fn queue(&self, known: &Subject, row: Queued) -> Result<(), Refusal> {
        if known.pending.is_some() {
            return Ok(());
        }
        // Refuse only enrolments during a backlog, so that a flood of them cannot block a
        // revocation.
        let joins = matches!(row.pending.edit, Edit::AddAgent { .. } | Edit::AddRelay { .. });
        if joins && self.is_backlogged.load(Ordering::Relaxed) {
            let reason = "many hosts are waiting to enrol: try again in a few seconds";
            return Err(Refusal::new(Ground::TooMany, reason));
        }
        once::commit(&self.ledger, known.put(&row)).await?;
        Ok(())
    }

    /// Turns pending edits into registry versions. Any querier could do this safely, but only the
    /// leader does, to avoid wasted work.
    pub async fn publish(self: Arc<Self>) {
        self.fleet.settled().await;
        let revisions = self.ledger.watch(PENDING);
        let mut empty_at = None;
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let revision = *revisions.borrow();
            if empty_at == Some(revision) {
                continue;
            }
            let scan = Scan { limit: MAX_EDITS_PER_VERSION, ..Scan::default() };
            let ledger = self.ledger.clone();
            let Ok(rows) = run_blocking(move || ledger.scan(PENDING, scan)).await else { continue };
            self.is_backlogged.store(rows.len() == MAX_EDITS_PER_VERSION, Ordering::Relaxed);
            if rows.is_empty() {
                empty_at = Some(revision);
            } else if (self.ledger.is_leader() && self.ledger.is_caught_up())
                && Instant::now() >= self.next_version_due(&rows)
                && let Err(refusal) = self.make_version(rows).await
            {
                tracing::warn!(refusal.reason, "cannot amend the registry yet");
            }
        }
    }

    fn next_version_due(&self, rows: &[Row]) -> Instant {
        let newest = self.fleet.newest();
        let relays = newest.registry.serving().count() as u32;
        let pace = (PACE_PER_RELAY * relays).max(PACE_PER_AGENT * newest.registered).min(MOST_PACE);
        let is_rescue = rows.iter().any(|row| row.key.starts_with(RESCUE));
        newest.arrived + (pace / if is_rescue { RESCUES_PER_PACE } else { 1 }).max(LEAST_PACE)
    }

    async fn make_version(self: &Arc<Self>, rows: Vec<Row>) -> Result<(), Refusal> {
        self.fleet.current().await;
        let (loaded, shared) = (self.fleet.newest(), self.clone());
        let ledger = self.ledger.clone();
        let read = move || {
            let (_, rows) = held_edits::divide(&ledger, rows)?;
            let waiting: Result<Vec<Queued>, _> = rows.iter().map(tables::decode).collect();
            waiting.map(|waiting| (rows, waiting))
        };
        let (rows, waiting) = run_blocking(read).await?;
        if rows.is_empty() {
            return Ok(());
        }
        let down = match lays_paths(&loaded.registry, &waiting) {
            true => self.relays_down(&loaded.registry).await?,
            false => Vec::new(),
        };
        let plan = run_blocking(move || shared.plan(&loaded, &rows, waiting, down)).await?;
        // After a conflict the rows are still there, or another querier has dealt with them.
        plan.commit(&self.ledger).await
    }

    /// The names of the relays that answer no ping now. Those that are known to be down are waited
    /// for only if a store would otherwise be given one.
    async fn relays_down(&self, registry: &Registry) -> Result<Vec<String>, Refusal> {
        let known: HashSet<_> = self.overlay.health().await?.down_relays.into_iter().collect();
        let name = |id: RelayId| &registry.relays[id.index()].name;
        let latest = Instant::now() + AWAIT_STALLED_RELAYS;
        let silent_among = async |mut relays: Vec<RelayId>, needed| {
            relays.sort_by_key(|&id| known.contains(name(id)));
            let wanted = relays.partition_point(|&id| !known.contains(name(id)));
            let running = self.overlay.running(relays.clone(), wanted, (needed, latest)).await?;
            let running: HashSet<_> = running.into_iter().collect();
            relays.retain(|id| !running.contains(id));
            Ok::<_, Refusal>(relays)
        };
        let (lowest, paths) = (registry.lowest_relays(), usize::from(registry.settings.paths));
        let placed = registry.serving().filter(|(_, it)| !it.is_waiting()).map(|(id, _)| id);
        let upper = Vec::from_iter(placed.filter(|id| lowest.binary_search(id).is_err()));
        let needed = if lowest.len() > paths { paths } else { 0 };
        let (lowest, upper) =
            tokio::try_join!(silent_among(lowest, needed), silent_among(upper, 0))?;
        let waiting =
            registry.serving().filter(|(_, it)| it.is_waiting() && known.contains(&it.name));
        let down = lowest.into_iter().chain(upper).chain(waiting.map(|(id, _)| id));
        Ok(down.map(|id| name(id).clone()).collect())
    }

    /// A removal from a damaged store may have a number from a version that was lost, which is
    /// nobody's or another's. Then this is the removal that its key calls for, or else its name.
    fn renumbered(
        &self,
        registry: &Registry,
        Queued { pending, key, .. }: &Queued,
    ) -> Option<Edit> {
        let name = &pending.subject;
        match pending.edit {
            Edit::RemoveAgent(_) if key.is_some() => {
                let id = key.and_then(|key| self.fleet.latest_with_key(registry, &key));
                Some(Edit::RemoveAgent(id.unwrap_or(AgentId(!0))))
            }
            Edit::RemoveAgent(id)
                if registry.agents.get(id.index()).is_none_or(|it| it.host != *name) =>
            {
                let named = self.fleet.agents_named(registry, name).pop();
                let named = named.filter(|id| registry.agents[id.index()].until.is_none());
                Some(Edit::RemoveAgent(named.unwrap_or(AgentId(!0))))
            }
            Edit::RemoveRelay(id)
                if registry.relays.get(id.index()).is_none_or(|it| it.name != *name) =>
            {
                Some(Edit::RemoveRelay(registry.relay_named(name).unwrap_or(RelayId(!0))))
            }
            _ => None,
        }
    }

    /// `down` names the relays that answer no pings.
    fn plan(
        &self,
        loaded: &LoadedRegistry,
        rows: &[Row],
        queued: Vec<Queued>,
        down: Vec<String>,
    ) -> Result<history::Plan, Refusal> {
        let registry = &*loaded.registry;
        let mut change = history::expect_newest(&self.ledger, registry)?;
        let joining: HashSet<_> = queued.iter().filter_map(|it| joins(&it.pending.edit)).collect();
        // People may have chosen while a keepsake's edit was waiting.
        let (is_regained, mut done) =
            (|row: &Row| row.key.starts_with(AGAIN), DoneSince::default());
        if rows.iter().any(is_regained) {
            change = done_since::expect_no_choice(&self.ledger, change)?;
            done = DoneSince::the_restore(&self.ledger)?;
            for Pending { by, action, subject, .. } in queued.iter().map(|it| &it.pending) {
                done.add(by, action, subject);
            }
        }
        let mut waiting = Vec::new();
        for (row, mut queued) in rows.iter().zip(queued) {
            if let Some(edit) = self.renumbered(registry, &queued) {
                // The entry that it meant may be about to be made again.
                let is_joining = queued.key.is_none() && joining.contains(&queued.pending.subject);
                if is_joining && !still_applies(registry, &edit) {
                    continue;
                }
                queued.pending.edit = edit;
            }
            change = change.expect(PENDING, &row.key, Some(row.revision)).delete(PENDING, &row.key);
            if is_regained(row) {
                let Some(edit) = done.spared(registry, queued.pending.edit) else { continue };
                queued.pending.edit = edit;
            }
            waiting.push(queued);
        }
        // Revocations go first, so that a host cannot escape one by changing its name.
        waiting.sort_by_key(|row| !matches!(row.pending.edit, Edit::RemoveAgent(_)));

        let (mut batch, mut spending) = (Batch::default(), Spending::default());
        let mut taken_back = HashSet::new();
        for Queued { pending: Pending { edit, by, action, subject }, grant, .. } in waiting {
            let mut is_barred = false;
            for barred in bars_against(&edit, grant.is_some()).into_iter().flatten() {
                change = barred.expect_unchanged(&self.ledger, change)?;
                is_barred |= barred.refuses(&self.ledger, u32::MAX)?;
            }
            if is_barred {
                continue;
            }
            if let Edit::AddAgent { key, .. } = edit
                && (grant.is_none() || action == "host.readmit")
            {
                taken_back.insert(key);
            }
            if let (Some(grant), &Edit::AddAgent { key, .. }) = (grant, &edit) {
                let uses = spending.of(&self.ledger, &by)?;
                let is_spent = grant.max_uses.is_some_and(|most| *uses >= most);
                if is_spent || !batch.add(&self.fleet, loaded, edit, grant.takes_over) {
                    continue;
                }
                *uses += 1;
                if let Some(old) = grant.parts_from {
                    change =
                        second_machines::note_parting(change, (&self.fleet, registry), &old, &key);
                }
                if let Some(it) = grant.hardware {
                    change = match self.fleet.latest_with_key(registry, &key) {
                        Some(_) => hardware::record_again(&self.ledger, change, &it, key)?,
                        None => hardware::record(change, &it, key),
                    };
                }
            } else if !batch.add(&self.fleet, loaded, edit, None) {
                continue;
            }
            change = tables::also_audited(change, &by, &action, &subject);
        }
        if batch.edits.is_empty() {
            return Ok(history::Plan::without_a_version(change));
        }
        for edit in &batch.edits {
            if let Edit::Rotate(step) = edit {
                change = keys::discard_unused(change, registry, *step);
            }
        }
        let taken_back = batch.entries(registry).filter(|it| taken_back.contains(&it.1));
        let change = builds::with_unknown(change, taken_back.map(|it| it.0));
        let unfit: HashSet<_> = quarantine::names(&self.ledger)?.into_iter().chain(down).collect();
        let unfit = registry.serving().filter(|(_, relay)| unfit.contains(&relay.name));
        let unfit: BTreeSet<RelayId> = unfit.map(|(id, _)| id).collect();
        let amendment = registry.amendment_from(least_version(&self.ledger), &unfit, &batch.edits);
        let change = relay_paths::audit(change, &self.own_name, registry, &amendment);
        history::Plan::appending(&self.ledger, spending.add_to(change), registry, &amendment)
    }
}

fn joins(edit: &Edit) -> Option<String> {
    match edit {
        Edit::AddAgent { host: name, .. } | Edit::AddRelay { name, .. } => Some(name.clone()),
        _ => None,
    }
}

/// Whether these edits can give a relay a new path, or a place at the top.
fn lays_paths(registry: &Registry, waiting: &[Queued]) -> bool {
    let stores: HashSet<_> = registry.stores.iter().map(|it| &it.name).collect();
    waiting.iter().any(|it| match &it.pending.edit {
        Edit::AddAgent { store, .. } => !stores.contains(store),
        Edit::AddRelay { .. }
        | Edit::PlaceRelay(_)
        | Edit::RemoveRelay(_)
        | Edit::SetZone(..)
        | Edit::MoveRelay(..) => true,
        _ => false,
    })
}

fn bars_against(edit: &Edit, has_token: bool) -> [Option<Barred<'_>>; 2] {
    match edit {
        Edit::AddAgent { host, key, .. } => {
            [Some(Barred::Key(*key)), (!has_token).then_some(Barred::Host(host))]
        }
        Edit::AddRelay { name, key, .. } => {
            [Some(Barred::RelayKey(*key)), Some(Barred::Relay(name))]
        }
        _ => [None, None],
    }
}

/// The edits that go into one version.
#[derive(Default)]
struct Batch {
    edits: Vec<Edit>,
    /// The keys of the agents and relays that these edits add or remove.
    keys: HashSet<PublicKey>,
    /// The region of each store to which these edits add a host.
    regions: HashMap<String, String>,
}

impl Batch {
    /// The IDs that its hosts will get, with their keys.
    fn entries(&self, registry: &Registry) -> impl Iterator<Item = (AgentId, PublicKey)> {
        let keys = self.edits.iter().filter_map(|edit| match edit {
            Edit::AddAgent { key, .. } => Some(*key),
            _ => None,
        });
        (registry.agents.len() as u32..).map(AgentId).zip(keys)
    }

    /// Returns false for an edit that is dropped. Its client will ask again, and be told why.
    fn add(
        &mut self,
        fleet: &Fleet,
        loaded: &LoadedRegistry,
        mut edit: Edit,
        takes_over: Option<AgentId>,
    ) -> bool {
        let registry = &*loaded.registry;
        if let Edit::RemoveAgent(id) = &mut edit {
            // The host may have moved since, and so have a new ID.
            let key = registry.agent_key(*id);
            *id = key.and_then(|key| fleet.latest_with_key(registry, &key)).unwrap_or(*id);
        }
        let Edit::AddAgent { host, store, region, key } = edit else {
            let key = match edit {
                Edit::RemoveAgent(id) => registry.agent_key(id),
                Edit::AddRelay { key, .. } => Some(key),
                _ => None,
            };
            // A rescue comes first, and is newer than any other set of paths that waits with it.
            let sets_paths = |it: &Edit| matches!(it, Edit::SetExtraPaths(_));
            let is_outdated = sets_paths(&edit) && self.edits.iter().any(sets_paths);
            let applies = !is_outdated
                && still_applies(registry, &edit)
                && key.is_none_or(|it| self.keys.insert(it));
            self.edits.extend(applies.then_some(edit));
            return applies;
        };
        let enrolment_request =
            EnrolmentRequest { host, store, region: Some(region), key, takes_over };
        let Ok(EnrolmentState::New { region, replaces }) = enrolment_request.state(fleet, loaded)
        else {
            return false;
        };
        let EnrolmentRequest { host, store, .. } = enrolment_request;
        let agreed = self.regions.entry(store.clone()).or_insert_with(|| region.clone());
        // A host that is being taken over may be changing its name in this same version.
        let keys = [key, replaces.map_or(key, |id| registry.agents[id.index()].key)];
        if *agreed != region || keys.iter().any(|key| self.keys.contains(key)) {
            return false;
        }
        self.keys.extend(keys);
        self.edits.extend(replaces.map(Edit::RemoveAgent));
        self.edits.push(Edit::AddAgent { host, store, region, key });
        true
    }
}

/// Checks an edit again, since another edit may have been applied after it was submitted.
fn still_applies(registry: &Registry, edit: &Edit) -> bool {
    match edit {
        Edit::AddAgent { .. } | Edit::Shun(..) | Edit::Renew => true,
        Edit::MoveStore(store, relays) => {
            let lowest = registry.lowest_relays();
            registry.stores[store.index()].relays != *relays
                && relays.iter().all(|relay| lowest.contains(relay))
        }
        Edit::Rotate(step) => registry.keys().allow(*step),
        Edit::SetZone(id, zone) => registry.zone_of(*id) != zone.as_deref(),
        Edit::SetExtraPaths(paths) => registry.extra_paths != *paths,
        Edit::UseLan(store, lan) => registry.without_lan.contains(store) == *lan,
        Edit::Configure(settings) => registry.settings != *settings,
        Edit::RemoveAgent(id) => registry.agents.get(id.index()).is_some_and(|a| a.until.is_none()),
        Edit::AddRelay { name, key, .. } => {
            registry.relays.iter().all(|relay| relay.name != *name && relay.key != *key)
        }
        Edit::RemoveRelay(id) => {
            registry.relays.get(id.index()).is_some_and(|relay| !relay.removed)
        }
        Edit::PlaceRelay(id) => {
            registry.serving().any(|(it, relay)| it == *id && relay.is_waiting())
        }
        Edit::MoveRelay(id, address) => registry.relays[id.index()].address != *address,
        Edit::MoveQuerier(id, address) => registry.queriers[id.index()].address != *address,
    }
}

/// The lowest number for a new version: the Unix time in seconds, which fits until 2106. One clock
/// that was ahead would leave nodes with a version above all that follow a restore.
fn least_version(ledger: &Ledger) -> u32 {
    u32::try_from(ledger.agreed_time_ms() / 1000).unwrap_or(0)
}
