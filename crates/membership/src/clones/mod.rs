//! Hosts whose key is on more than one machine. See [`tallyproof_api::clones`].
//!
//! A clone's report is a lease in the ledger. While a host has one, its "no" speaks for only one of
//! the machines, so answers treat it as unheard, and as a likely match. A host with an
//! [open run](open_runs) may have left a machine behind.

mod doubts;
mod listening;
pub mod open_runs;
pub mod second_machines;
mod strays;
pub mod successors;
mod unjudged;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use tallyproof_api::clones::{CloneReport, ListedClone, REPORT_EVERY_S, Sign};
use tallyproof_api::notice::{LISTENING_LAPSES, longest_retry};
use tallyproof_ledger::{Change, Changed, Ledger, Revision, Scan};
use tallyproof_overlay::Overlay;
use tallyproof_protocol::{Querier, crowd_delay};
use tallyproof_registry::{AgentEntry, AgentId, PublicKey, Registry};
use tallyproof_serving::callers;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_serving::supervisor::Supervisor;
use tallyproof_tables::{self as tables, CLONES, NEWCOMERS, SECOND_MACHINES};

pub use self::doubts::Doubts;
use self::doubts::ListedHosts;
use self::listening::Listening;
pub use self::listening::{Finding, Newcomer};
use self::second_machines::{SecondMachine, replaced_row, seen_row};
use self::strays::Strays;
use self::unjudged::Unjudged;
use super::leases::Leases;
use super::registry::Fleet;

const RENEW_AFTER: SignedDuration = SignedDuration::from_secs(REPORT_EVERY_S as i64);
/// Only time for which a sweeper has been there to take reports counts.
const LEASE: Duration = Duration::from_secs(5 * REPORT_EVERY_S as u64);
/// One image may be on thousands of machines. This bounds the rows and the writes for one key.
const MAX_PER_HOST: usize = 20;
/// The time that an agent may need to try every querier, while some are frozen or have no sweeper.
const TRIES_ALL_WITHIN: Duration = Duration::from_secs(30);
/// Ample for a request to get from its route to the sweeper's judgement.
const ONE_REQUEST: Duration = Duration::from_secs(1);
const ROW: &str = "silent";

pub struct Clones {
    ledger: Ledger,
    fleet: Arc<Fleet>,
    overlay: Arc<Overlay>,
    own_name: String,
    notices: Arc<Leases>,
    pub strays: Arc<Strays>,
    listening: Mutex<Listening>,
    unjudged: Mutex<Unjudged>,
    /// How many of the changes to `listening` the ledger has, and the revision of its row.
    saved: tokio::sync::Mutex<(u64, Option<Revision>)>,
    /// The newcomers in this querier's copy of the ledger, as they were at this revision.
    listed: Mutex<(Revision, Vec<Newcomer>)>,
    /// Since when this querier has led with each lease as it is, by its row and revision.
    unrenewed: Mutex<HashMap<(String, Revision), Instant>>,
    /// The table, as it was at this revision.
    leases: Mutex<(Revision, Table)>,
    /// The hosts that these rows are about, in this version of the registry.
    listed_hosts: Mutex<(Rows, u32, Arc<ListedHosts>)>,
    second_machines: second_machines::Cache,
}

/// Each row's key and revision, in order of key.
type Rows = Arc<Vec<(String, Revision)>>;
type Table = (Rows, Arc<Vec<Lease>>);

/// What the sweeper's sweeps have shown of the run that a newcomer would replace.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Listened {
    pub finding: Finding,
}

#[derive(Serialize, Deserialize)]
struct Lease {
    /// The key, since the host's ID changes when it is moved.
    key: PublicKey,
    report: CloneReport,
    address: String,
    since: Timestamp,
    renewed: Timestamp,
}

impl Lease {
    /// Such a row never runs out.
    fn is_open_run(&self) -> bool {
        self.report.sign == Sign::OpenRun
    }
}

impl Clones {
    pub fn start(
        tasks: &Supervisor,
        ledger: Ledger,
        fleet: Arc<Fleet>,
        overlay: Arc<Overlay>,
        notices: Arc<Leases>,
        own_name: String,
    ) -> Self {
        let (listening, unjudged, saved, listed, unrenewed, leases) = Default::default();
        Self {
            strays: Strays::start(
                tasks,
                ledger.clone(),
                fleet.clone(),
                overlay.clone(),
                notices.clone(),
            ),
            ledger,
            fleet,
            overlay,
            own_name,
            notices,
            listening,
            unjudged,
            saved,
            listed,
            unrenewed,
            leases,
            listed_hosts: Mutex::default(),
            second_machines: <_>::default(),
        }
    }

    /// At the sweeper, judges whether another agent is answering with a newcomer's key. The next
    /// sweeper knows of the newcomer before this returns.
    pub async fn listen(&self, newcomer: Newcomer) -> Result<Listened, Refusal> {
        let (agent, registry) = (newcomer.agent, self.fleet.registry());
        let store = registry.agents.get(agent.index()).map(|it| it.store);
        let in_crowd = crowd_delay(store.map_or(0, |it| registry.stores[it.index()].seats));
        self.notices.read_new().await?;
        let own = self.overlay.own_sweep(|_| ()).await?;
        // A later sweep may have ended meanwhile, which only shows more than it is taken to.
        let is_heard = self.overlay.read(move |it| it.has_heard_with_leave(agent)).await?;
        let swept = own.map(|(began, ())| began).zip(is_heard);
        let now = Instant::now();
        // Questions that are in progress must stay in doubt, if it was there before this request.
        if self.unjudged().has_asked_before(newcomer, now - ONE_REQUEST) {
            self.listening().displaced(newcomer, now);
        }
        let first = self.listening().first_asked(newcomer, now);
        let other_started = self.notices.seen(agent).unwrap_or(first) + in_crowd;
        let finding = self.listening().judge(newcomer, other_started, swept, now);
        self.save_newcomers().await?;
        self.forget_unjudged(newcomer);
        Ok(Listened { finding })
    }

    /// Remembers an agent that asks for leave to answer, in case no sweeper can be told of it.
    pub fn note_unjudged(&self, newcomer: Newcomer) {
        let now = Instant::now();
        self.unjudged().note(newcomer, Some(now), now + longest_pause(newcomer) + TRIES_ALL_WITHIN);
    }

    /// Treats a clone whose report could not be saved as an agent that no sweeper has heard of.
    pub fn note_unsaved(&self, clone: Newcomer) {
        if !self.has_lease()(&clone) {
            self.note_unjudged(clone);
        }
    }

    pub fn forget_unjudged(&self, newcomer: Newcomer) {
        self.unjudged().forget(newcomer);
    }

    /// Returns the agents of which the sweeper must be told. None lapses while there is no sweeper.
    pub fn tidy_unjudged(&self) -> Vec<(Newcomer, Duration)> {
        let (now, has_lease) = (Instant::now(), self.has_lease());
        let is_settled = |it: &Newcomer| self.has_started(it) || has_lease(it);
        self.unjudged().tidy(self.ledger.status().ready.then_some(now), is_settled);
        self.unjudged().before(now).filter(|(it, _)| self.has_a_rival(it)).collect()
    }

    /// At the sweeper, takes what [`Self::tidy_unjudged`] returned at another querier.
    pub fn take_unjudged(&self, newcomers: Vec<(Newcomer, Duration)>) {
        let (mut unjudged, now) = (self.unjudged(), Instant::now());
        newcomers.into_iter().for_each(|(it, left)| unjudged.note(it, None, now + left));
    }

    /// Whether a run with this host's key was heard without leave, and no notice has dealt with that.
    pub fn has_a_stray(&self, agent: AgentId) -> bool {
        let key = self.fleet.registry().agents.get(agent.index()).map(|it| it.key);
        key.is_some_and(|key| self.strays.of(&key).is_ok_and(|it| !it.is_empty()))
    }

    /// Whether the host's latest notice is that another run is on.
    pub fn has_a_rival(&self, newcomer: &Newcomer) -> bool {
        let running = self.notices.latest(newcomer.agent).and_then(|it| it.running());
        running.is_some_and(|run| run != newcomer.run)
    }

    /// At the sweeper, doubts a host at once: a run that was taken for dead is still alive.
    pub async fn displaced(&self, agent: AgentId, run: u32) {
        self.listening().displaced(Newcomer { agent, run }, Instant::now());
        if self.overlay.role.is_mine() {
            self.save_newcomers().await.ok();
        }
    }

    /// Takes in the last sweeper's newcomers, from this querier's copy of the ledger.
    pub async fn take_over(&self) -> Result<(), Refusal> {
        let mut saved = self.saved.lock().await;
        let row = self.ledger.get(NEWCOMERS, ROW)?;
        let newcomers: Vec<_> = row.as_ref().map(tables::unpack).transpose()?.unwrap_or_default();
        // One that has given up waiting during an outage asks less often.
        for &it in &newcomers {
            self.unjudged().note(it, None, Instant::now() + longest_pause(it) + LISTENING_LAPSES);
        }
        self.listening().take_over(newcomers, |it| self.has_started(it), Instant::now());
        saved.1 = row.map(|row| row.revision);
        self.unrenewed.lock().expect("nothing panics while holding this").clear();
        Ok(())
    }

    /// At the sweeper, forgets the newcomers that have stopped asking and the leases that have run out.
    pub async fn tidy(&self) -> Result<(), Refusal> {
        self.remember_newcomers().await?;
        self.listening().forget_lapsed(Instant::now());
        self.save_newcomers().await?;
        let (rows, leases) = self.leases();
        let expired = expire(
            &mut self.unrenewed.lock().expect("nothing panics while holding this"),
            rows.iter().zip(&*leases).filter(|it| !it.1.is_open_run()).map(|it| it.0.clone()),
            Instant::now(),
        );
        if expired.is_empty() {
            return Ok(());
        }
        let change = expired.iter().fold(Change::new(), |change, (key, revision)| {
            change.expect(CLONES, key, Some(*revision)).delete(CLONES, key)
        });
        tables::commit(&self.ledger, change, "one has been renewed").await
    }

    /// Saves as second machines the newcomers whose rival has been heard since they asked. One that is
    /// stopped before it is told so never reports itself.
    async fn remember_newcomers(&self) -> Result<(), Refusal> {
        let mut found = self.listening().unswept();
        if found.is_empty() {
            return Ok(());
        }
        let Some((began, ())) = self.overlay.own_sweep(|_| ()).await? else { return Ok(()) };
        found.retain(|it| it.1 < began);
        let heard = move |querier: &Querier| {
            found.retain(|it| querier.has_heard_with_leave(it.0.agent) == Some(true));
            found
        };
        let mut found = self.overlay.read(heard).await?;
        found.retain(|(it, first)| {
            self.has_a_rival(it) && self.notices.seen(it.agent) < Some(*first)
        });
        let (registry, has_lease) = (self.fleet.registry(), self.has_lease());
        let unreported = found.iter().map(|it| it.0).filter(|it| !has_lease(it));
        let keys = unreported.filter_map(|it| registry.agent_key(it.agent));
        let rows = BTreeSet::from_iter(keys.map(|it| seen_row(&it)));
        if !rows.is_empty() {
            let change =
                rows.iter().fold(Change::new(), |all, it| all.put(SECOND_MACHINES, it, ""));
            tables::commit(&self.ledger, change, "try again").await?;
        }
        self.listening().swept(began);
        Ok(())
    }

    /// Callers that wait for their turn here share the next write.
    async fn save_newcomers(&self) -> Result<(), Refusal> {
        let needed = self.listening().changes;
        let mut saved = self.saved.lock().await;
        if saved.0 >= needed {
            return Ok(());
        }
        let (changes, newcomers) = {
            let listening = self.listening();
            (listening.changes, listening.all())
        };
        let change = Change::new().expect(NEWCOMERS, ROW, saved.1);
        let change = change.put(NEWCOMERS, ROW, tables::pack(&newcomers));
        if let Changed::Done(revision) = self.ledger.change(change, ledger_deadline()).await? {
            *saved = (changes, Some(revision));
            return Ok(());
        }
        // Another sweeper has written it, or a write that seemed to fail has.
        drop(saved);
        self.take_over().await?;
        Err(Refusal::unavailable("the sweeper is changing: try again"))
    }

    /// Begins, renews or ends a clone's lease. One that has ended stays as a row for a lease's
    /// length, so that a slow report cannot begin it again. `replaced` is the clone's own key, if another
    /// machine has taken its name.
    pub async fn record(
        &self,
        AgentEntry { host, key, .. }: &AgentEntry,
        (report, replaced): (CloneReport, Option<PublicKey>),
        address: String,
    ) -> Result<(), Refusal> {
        let (row_key, now) = (row_key(key, report.run), tables::now());
        if !report.running {
            // A lease that another querier has just written may not be in our copy yet.
            self.ledger.sync(ledger_deadline()).await?;
        }
        let mut held = self.rows_of(key)?;
        held.retain(|it| !it.1.is_open_run());
        let find = |row_key: &str| held.iter().find(|(key, _)| key == row_key).map(|it| &it.1);
        // All that find no room share one more lease, which none of them can end for the others.
        let is_crowded = report.running && held.len() >= MAX_PER_HOST && find(&row_key).is_none();
        let row_key = if is_crowded { format!("{}/more", key.0) } else { row_key };
        let (mut change, since) = match find(&row_key) {
            Some(own) if !own.report.running => return Ok(()),
            None if !report.running && held.len() >= MAX_PER_HOST => return Ok(()),
            _ if !report.running => {
                callers::count_change()?;
                (Change::new(), now)
            }
            Some(own) => {
                if now.duration_since(own.renewed).abs() < RENEW_AFTER {
                    return Ok(());
                }
                (Change::new(), own.since)
            }
            // A key that has made too many changes still puts its host in doubt, with no audit entry.
            // It cannot withdraw the report, so its rows bound its writes.
            _ if callers::count_change().is_err() => (Change::new(), now),
            _ => {
                let subject = format!("{host} on {}, at {address}", report.machine);
                (tables::audited(&self.own_name, "host.clone", &subject), now)
            }
        };
        // On other hardware, a copy has never answered for the host.
        if report.sign == Sign::HeardElsewhere {
            change = change.put(SECOND_MACHINES, &seen_row(key), "");
        }
        // It ran as the host and never handed over, which stopping it does not change.
        if let Some(replaced) = replaced
            && !self.second_machines()?.iter().any(|it| it.of == replaced && it.own_key.is_some())
        {
            let report = CloneReport { sign: Sign::OpenRun, running: true, ..report.clone() };
            let open = Lease { key: *key, report, address: address.clone(), since, renewed: now };
            let row = replaced_row(key, &replaced);
            change = change.put(CLONES, &row, tables::encode(&open));
        }
        let lease = Lease { key: *key, report, address, since, renewed: now };
        self.ledger
            .change(change.put(CLONES, &row_key, tables::encode(&lease)), ledger_deadline())
            .await?;
        Ok(())
    }

    /// Ends a host's open runs, and the leases of its clones. Any that is still running reports itself again.
    pub async fn dismiss(&self, host: &AgentEntry, by: &str) -> Result<(), Refusal> {
        let change = tables::audited(by, "host.dismiss-clones", &host.host);
        let change = change.delete(SECOND_MACHINES, &seen_row(&host.key));
        let rows = self.rows_of(&host.key)?;
        let change = rows.iter().fold(change, |change, (key, _)| change.delete(CLONES, key));
        self.strays.settle(self.strays.of(&host.key)?).await?;
        tables::commit(&self.ledger, change, "try again").await
    }

    /// The clones of hosts that are still enrolled, in order of host.
    pub fn list(&self) -> Vec<(AgentId, ListedClone)> {
        let (leases, registry) = (self.leases().1, self.fleet.registry());
        let listed = |Lease { key, report, address, since, .. }: &Lease| {
            let id = self.fleet.latest_with_key(&registry, key)?;
            let entry = Some(&registry.agents[id.index()]).filter(|entry| entry.until.is_none())?;
            let clone = ListedClone {
                host: entry.host.clone(),
                store: registry.stores[entry.store.index()].name.clone(),
                machine: report.machine.clone(),
                address: address.clone(),
                sign: report.sign,
                reason: report.sign.reason().into(),
                since: *since,
            };
            Some((id, clone))
        };
        // An open run that has turned up and reports itself is listed once.
        let running = || leases.iter().filter(|it| it.report.running);
        let reports = running().filter(|it| !it.is_open_run());
        let reports: HashSet<_> = reports.map(|it| (it.key, it.report.run)).collect();
        let is_shown =
            |it: &&Lease| !it.is_open_run() || !reports.contains(&(it.key, it.report.run));
        let mut clones: Vec<_> = running().filter(is_shown).filter_map(listed).collect();
        clones.sort_by_key(|(id, clone)| (*id, clone.since));
        clones
    }

    /// In order of revision.
    pub fn second_machines(&self) -> Result<Arc<[SecondMachine]>, Refusal> {
        self.second_machines.read(&self.ledger)
    }

    /// For a question that was put to the fleet at `asked`. A doubt is about a key, and the sweep may know
    /// a host that has just moved by an earlier ID.
    pub fn doubts(&self, asked: Instant) -> Doubts {
        let registry = self.fleet.registry();
        // The newcomers come first, since one that is found to be a clone goes on to report itself.
        let (mut listed, listening) = (self.listed(), self.listening());
        // No sweeper has let these in. One that has started all the same is beside the other agent.
        listed.retain(|it| !listening.came_after(it, asked));
        // The last sweeper's may have been let in since.
        let waiting = listening.waiting_since(asked, Instant::now());
        let waiting = waiting.filter(|it| !self.has_started(it));
        let mut newcomers: BTreeSet<_> = waiting.chain(listed).map(|it| it.agent).collect();
        drop(listening);
        let unjudged = Vec::from_iter(self.unjudged().before(asked).map(|(it, _)| it));
        newcomers.extend(unjudged.iter().filter(|it| self.has_a_rival(it)).map(|it| it.agent));
        let newcomers = self.every_id(&registry, newcomers);
        // A stray is listed before it is forgotten, so those come first too.
        let strays = self.strays.hosts();
        Doubts { newcomers, strays, listed: self.listed_hosts(&registry), registry }
    }

    fn every_id(&self, registry: &Registry, agents: BTreeSet<AgentId>) -> BTreeSet<AgentId> {
        let entries = agents.iter().filter_map(|it| registry.agents.get(it.index()));
        entries.flat_map(|it| self.fleet.agents_with_key(registry, &it.key)).collect()
    }

    /// Every question needs these, and a power cut can list thousands. So they are kept until they change.
    fn listed_hosts(&self, registry: &Registry) -> Arc<ListedHosts> {
        let (rows, leases) = self.leases();
        let mut cached = self.listed_hosts.lock().expect("nothing panics while holding the hosts");
        if !Arc::ptr_eq(&cached.0, &rows) || cached.1 != registry.version {
            let mut hosts = ListedHosts::default();
            for lease in leases.iter().filter(|it| it.report.running) {
                let ids = self.fleet.agents_with_key(registry, &lease.key);
                if ids.last().is_some_and(|it| registry.agents[it.index()].until.is_none()) {
                    let kind =
                        if lease.is_open_run() { &mut hosts.open } else { &mut hosts.cloned };
                    kind.extend(ids);
                }
            }
            *cached = (rows, registry.version, hosts.into());
        }
        cached.2.clone()
    }

    fn has_started(&self, newcomer: &Newcomer) -> bool {
        self.notices.latest(newcomer.agent).is_some_and(|notice| notice.run == newcomer.run)
    }

    /// Tells whether a run has a lease in this querier's copy of the ledger.
    fn has_lease(&self) -> impl Fn(&Newcomer) -> bool {
        let (rows, registry) = (self.leases().0, self.fleet.registry());
        move |it| {
            let entry = registry.agents.get(it.agent.index()).filter(|_| !rows.is_empty());
            let wanted = entry.map(|entry| row_key(&entry.key, it.run));
            wanted.is_some_and(|wanted| rows.binary_search_by(|row| row.0.cmp(&wanted)).is_ok())
        }
    }

    /// The newcomers that the ledger has here. They outlast an outage, in which none can ask.
    fn listed(&self) -> Vec<Newcomer> {
        let mut cached = self.listed.lock().expect("nothing panics while holding the newcomers");
        let revision = *self.ledger.watch(NEWCOMERS).borrow();
        if cached.0 != revision
            && let Ok(Some(row)) = self.ledger.get(NEWCOMERS, ROW)
            && let Ok(newcomers) = tables::unpack(&row)
        {
            *cached = (revision, newcomers);
        }
        cached.1.clone()
    }

    /// While the disk cannot be read, these are the leases that were last read.
    fn leases(&self) -> Table {
        let mut cached = self.leases.lock().expect("nothing panics while holding the leases");
        let revision = *self.ledger.watch(CLONES).borrow();
        if cached.0 != revision
            && let Ok(rows) = self.ledger.scan(CLONES, Scan::default())
            && let Ok(leases) = rows.iter().map(tables::decode).collect::<Result<Vec<_>, _>>()
        {
            let rows: Vec<_> = rows.into_iter().map(|row| (row.key, row.revision)).collect();
            *cached = (revision, (rows.into(), leases.into()));
        }
        cached.1.clone()
    }

    fn listening(&self) -> MutexGuard<'_, Listening> {
        self.listening.lock().expect("nothing panics while holding the newcomers")
    }

    fn unjudged(&self) -> MutexGuard<'_, Unjudged> {
        self.unjudged.lock().expect("nothing panics while holding the newcomers")
    }

    fn rows_of(&self, key: &PublicKey) -> Result<Vec<(String, Lease)>, Refusal> {
        let rows =
            self.ledger.scan(CLONES, Scan { prefix: format!("{}/", key.0), ..<_>::default() })?;
        rows.iter().map(|row| Ok((row.key.clone(), tables::decode(row)?))).collect()
    }
}

fn row_key(key: &PublicKey, run: u32) -> String {
    format!("{}/{run}/report", key.0)
}

/// Between an agent's notices while they fail, with its jitter.
fn longest_pause(newcomer: Newcomer) -> Duration {
    longest_retry(newcomer.agent.0).mul_f64(1.25)
}

/// Notes since when each row has been as it is, and returns those that have been so for a whole lease.
fn expire(
    unrenewed: &mut HashMap<(String, Revision), Instant>,
    rows: impl Iterator<Item = (String, Revision)>,
    now: Instant,
) -> Vec<(String, Revision)> {
    *unrenewed = rows.map(|row| unrenewed.remove_entry(&row).unwrap_or((row, now))).collect();
    unrenewed.iter().filter(|(_, since)| **since + LEASE <= now).map(|it| it.0.clone()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_older_disk_that_an_earlier_release_listed_for_ten_minutes_is_an_open_run() {
        let row = serde_json::json!({
            "key": tallyproof_registry::SecretKey::from_seed([1; 32]).public(),
            "report": { "run": 7, "sign": "older_disk", "machine": "a disk that is 9s behind", "running": true },
            "address": "192.0.2.1",
            "since": "2027-01-01T00:00:00Z",
            "renewed": "2027-01-01T00:00:00Z",
            "is_lasting": false,
        });
        assert!(serde_json::from_value::<Lease>(row).unwrap().is_open_run());
    }

    #[test]
    fn a_lease_runs_out_only_once_the_leader_has_watched_it_for_its_whole_length() {
        let (start, mut unrenewed) = (Instant::now(), HashMap::new());
        let mut expired = |revision, after| {
            expire(&mut unrenewed, [("a".into(), revision)].into_iter(), start + after).len()
        };
        assert_eq!([expired(1, LEASE), expired(2, 2 * LEASE), expired(2, 3 * LEASE)], [0, 0, 1]);
    }
}
