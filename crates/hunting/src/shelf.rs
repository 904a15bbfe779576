//! The hunts whose results this querier has in memory, and the saving of their new answers.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use tallyproof_hunts::{
    Answer, Batch, Counts, Hosts, HuntId, Limits, Outcome, Results, Standing, Taken, Wait,
};
use tallyproof_ledger::{Change, Changed, Ledger, Revision, Scan};
use tallyproof_membership::builds::{Builds, Needed};
use tallyproof_membership::clones::Clones;
use tallyproof_membership::leases::Leases;
use tallyproof_membership::outsiders::Outsiders;
use tallyproof_membership::registry::Fleet;
use tallyproof_registry::AgentId;
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::freshness;
use tallyproof_serving::refusal::Refusal;
use tallyproof_serving::supervisor::Supervisor;
use tallyproof_tables as tables;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use super::batches::with_batch;
use super::matched;
use super::stored::{self, Definition, batch_key, now_s};

/// A hunt leaves the memory once it has not been used for this long, or so many closed ones have since.
const KEPT_FOR: Duration = Duration::from_secs(120);
const CLOSED_KEPT: usize = 4;
/// The open hunts take no further elements while theirs take this much memory.
const OPEN_TEXT_BYTES: usize = 1 << 30;
const BYTES_PER_TEXT: usize = 100;

/// The pause between two changes, while a hunt that has answers is new, and later. Hosts then come a
/// few at a time, and each batch is a row.
const SAVE_EVERY: (Duration, Duration) = (Duration::from_millis(150), Duration::from_secs(2));
/// While so many hosts are pending, the others leave the leader this long between their own batches. Its
/// drafts take the longest, and would otherwise lose every race once it is behind.
const LEFT_TO_THE_LEADER: (u64, Duration) = (1000, Duration::from_millis(1500));
const NEW_FOR_S: i64 = 120;
/// A change takes no further hunt's batch once it has this much. The next then follows at once.
const CHANGE_BYTES: usize = 256 << 10;
const ROWS_AT_ONCE: usize = 32;
/// A no that slips through in this time is taken back by the leader's next review.
const DOUBTS_KEPT_FOR: Duration = Duration::from_millis(100);
/// Work for hunts is tried again and again, so each of its faults is logged only this often.
const COMPLAIN_EVERY: Duration = Duration::from_secs(60);

pub struct Shelf {
    pub ledger: Ledger,
    pub fleet: Arc<Fleet>,
    pub leases: Arc<Leases>,
    pub outsiders: Arc<Outsiders>,
    pub clones: Arc<Clones>,
    builds: Arc<Builds>,
    started: Instant,
    doubted: Mutex<Option<(Instant, Hosts)>>,
    loaded: Mutex<HashMap<HuntId, Entry>>,
    /// As of a revision of their table.
    definitions: tokio::sync::Mutex<(Revision, Arc<[Definition]>)>,
    complaints: Mutex<HashMap<(String, &'static str), Instant>>,
    unsaved: Notify,
    saved: watch::Sender<()>,
}

struct Entry {
    hunt: Arc<Loaded>,
    used_at: Instant,
    is_closed: bool,
}

pub struct Loaded {
    pub id: HuntId,
    name: String,
    /// For the `where` of the terms with this ID.
    needed: Mutex<Option<(HuntId, Needed)>>,
    results: Mutex<Results>,
    /// The results have every batch up to this revision of their table.
    read_to: Arc<tokio::sync::Mutex<Revision>>,
}

impl Loaded {
    /// As it started.
    pub fn new(definition: &Definition, hosts: Hosts) -> Self {
        let Definition { name, terms, tags, patience, .. } = definition.clone();
        let (id, results) = (terms.id(), Mutex::new(Results::new(terms, tags, patience, hosts)));
        Self { id, name, needed: Mutex::default(), results, read_to: Arc::default() }
    }

    /// The oldest agent whose no counts, as its `results` ask now.
    pub fn needed(&self, results: &Results) -> Needed {
        let mut known = self.needed.lock().expect("nothing panics while holding this");
        known.take_if(|it| it.0 != results.asked_id());
        known
            .get_or_insert_with(|| (results.asked_id(), Needed::by([&*results.terms.expression])))
            .1
    }

    /// It may be held for a while, so call this only where blocking is allowed.
    pub fn results(&self) -> MutexGuard<'_, Results> {
        self.results.lock().expect("nothing panics while holding a hunt's results")
    }

    pub async fn read<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(&Results) -> T + Send + 'static,
    ) -> T {
        let hunt = Arc::clone(self);
        run_blocking(move || read(&hunt.results())).await
    }

    /// Adds the batches that follow those that it has, up to a revision.
    fn add_batches(&self, ledger: &Ledger, until: Revision) -> Result<(), Refusal> {
        loop {
            let next = self.results().next_batch();
            let after = next.checked_sub(1).map(|it| batch_key(self.id, it));
            let scan =
                Scan { prefix: self.id.to_string(), after, reverse: false, limit: ROWS_AT_ONCE };
            let mut rows = ledger.scan(tables::HUNT_BATCHES, scan)?;
            rows.retain(|row| row.revision <= until);
            for (number, row) in (next..).zip(&rows) {
                if row.key != batch_key(self.id, number) {
                    return Err(Refusal::unavailable("some of this hunt's answers are missing"));
                }
                let batch = tables::unpack(row)?;
                self.results().add(batch);
            }
            if rows.len() < ROWS_AT_ONCE {
                return Ok(());
            }
        }
    }
}

impl Shelf {
    pub fn start(
        tasks: &Supervisor,
        standing: &tallyproof_asking::standing::Standing,
    ) -> Arc<Self> {
        let (doubted, loaded, definitions, complaints, unsaved, saved) = Default::default();
        let shelf = Arc::new(Self {
            ledger: standing.ledger.clone(),
            fleet: standing.fleet.clone(),
            leases: standing.leases.clone(),
            outsiders: standing.outsiders.clone(),
            clones: standing.clones.clone(),
            builds: standing.builds.clone(),
            started: Instant::now(),
            doubted,
            loaded,
            definitions,
            complaints,
            unsaved,
            saved,
        });
        tasks.spawn(Arc::clone(&shelf).keep_saving());
        shelf
    }

    /// All that this querier's copy has, in order of name.
    pub async fn definitions(&self) -> Result<Arc<[Definition]>, Refusal> {
        let (revision, ledger) = (*self.ledger.watch(tables::HUNTS).borrow(), self.ledger.clone());
        let mut known = self.definitions.lock().await;
        if known.0 < revision || revision == 0 {
            *known = (revision, run_blocking(move || Definition::all(&ledger)).await?.into());
        }
        Ok(Arc::clone(&known.1))
    }

    /// Newest first. One that cannot be read is left out, so that the others go on.
    pub async fn open(&self) -> Result<Vec<(Definition, Arc<Loaded>)>, Refusal> {
        let mut open = Vec::new();
        for definition in self.definitions().await?.iter().filter(|it| it.closed.is_none()) {
            let loaded = self.load(definition).await;
            let loaded = self.or_complain(&definition.name, "cannot read a hunt", loaded);
            open.extend(loaded.map(|it| (definition.clone(), it)));
        }
        open.sort_by_key(|it| std::cmp::Reverse(it.0.revision));
        Ok(open)
    }

    /// If some of its batches cannot be read, it counts those before them, and the reply is in doubt.
    pub async fn counts(&self, definition: &Definition) -> Result<Counts, Refusal> {
        let hunt = self.load(definition).await.or_else(|refusal| {
            freshness::doubt();
            self.loaded().get(&definition.id()).map(|it| Arc::clone(&it.hunt)).ok_or(refusal)
        });
        Ok(hunt?.read(Results::counts).await)
    }

    /// Tells the operator of a failure. `hunt` is empty if it is of them all.
    pub fn or_complain<T>(
        &self,
        hunt: &str,
        what: &'static str,
        done: Result<T, Refusal>,
    ) -> Option<T> {
        let complain = |refusal: Refusal| {
            let mut said = self.complaints.lock().expect("nothing panics while complaining");
            said.retain(|_, at| at.elapsed() < COMPLAIN_EVERY);
            said.entry((hunt.into(), what)).or_insert_with(|| {
                tracing::warn!(hunt, reason = refusal.reason, "{what}");
                Instant::now()
            });
        };
        done.map_err(complain).ok()
    }

    /// The hunt, with all the batches that this querier has and that are on three disks.
    pub async fn load(&self, definition: &Definition) -> Result<Arc<Loaded>, Refusal> {
        let (id, is_closed) = (definition.id(), definition.closed.is_some());
        let known = self.loaded().get(&id).map(|it| Arc::clone(&it.hunt));
        let hunt = known.map_or_else(|| self.begin(definition), Ok)?;
        let hunt = {
            let (mut loaded, used_at) = (self.loaded(), Instant::now());
            let entry = loaded.entry(id).or_insert(Entry { hunt, used_at, is_closed });
            (entry.used_at, entry.is_closed) = (used_at, is_closed);
            Arc::clone(&entry.hunt)
        };
        if is_closed {
            self.tidy();
        }
        self.catch_up(&hunt).await?;
        Ok(hunt)
    }

    fn begin(&self, definition: &Definition) -> Result<Arc<Loaded>, Refusal> {
        let row = self.ledger.get(tables::HUNT_HOSTS, &definition.id().to_string())?;
        let hosts =
            tables::unpack(&row.ok_or_else(|| Refusal::not_found("the hunt has just expired"))?)?;
        Ok(Arc::new(Loaded::new(definition, hosts)))
    }

    async fn catch_up(&self, hunt: &Arc<Loaded>) -> Result<(), Refusal> {
        let mut until = *self.ledger.watch(tables::HUNT_BATCHES).borrow();
        let mut read_to = Arc::clone(&hunt.read_to).lock_owned().await;
        if *read_to >= until && until > 0 {
            return Ok(());
        }
        let scan = Scan { prefix: hunt.id.to_string(), reverse: true, limit: 1, after: None };
        let Some(last) = self.ledger.scan(tables::HUNT_BATCHES, scan)?.pop() else { return Ok(()) };
        until = until.max(last.revision);
        if last.revision <= *read_to {
            *read_to = until;
            return Ok(());
        }
        // Nobody drafts a batch before the one before it is known to be on three disks.
        if self.ledger.await_saved(last.revision, ledger_deadline()).await.is_err() {
            tracing::warn!(hunt = hunt.name, "its latest answers are not on three disks yet");
            freshness::doubt();
            until = last.revision - 1;
        }
        let (hunt, ledger) = (Arc::clone(hunt), self.ledger.clone());
        run_blocking(move || hunt.add_batches(&ledger, until).map(|()| *read_to = until)).await
    }

    /// Takes an answer from this run of a host's agent, which was asked no earlier than `asked_s`, and
    /// has it saved soon.
    pub fn take(
        &self,
        hunts: &[Arc<Loaded>],
        (agent, run): (AgentId, u32),
        asked_s: i64,
        Answer { hunt: asked, outcome }: Answer,
    ) -> Taken {
        let Some(hunt) = hunts.iter().find(|it| it.results().asked_id() == asked) else {
            return Taken::Done;
        };
        // In this order, a run that has just begun is not taken for as old as the one before.
        let has_leave = self.leases.latest(agent).map_or(0, |it| it.run) == run;
        let host = self.standing(agent, asked_s);
        let needed = hunt.needed(&hunt.results());
        let outcome = match outcome {
            _ if !has_leave => Outcome::Waiting(Wait::Leave),
            Outcome::NoMatch if self.builds.is_too_old(agent, needed) => {
                Outcome::Waiting(Wait::Upgrade)
            }
            outcome => outcome,
        };
        // Its lists may have been revised just now.
        self.change(hunt, |it| {
            if it.asked_id() == asked { it.take(agent, outcome, host) } else { Taken::Later }
        })
    }

    /// Has whatever `change` leaves unsaved saved soon.
    pub fn change<T>(&self, hunt: &Loaded, change: impl FnOnce(&mut Results) -> T) -> T {
        let mut results = hunt.results();
        let outcome = change(&mut results);
        if results.has_unsaved() {
            self.unsaved.notify_one();
        }
        outcome
    }

    pub fn standing(&self, agent: AgentId, now_s: i64) -> Standing {
        let mut doubted = self.doubted.lock().expect("nothing panics while holding the doubts");
        doubted.take_if(|it| it.0.elapsed() >= DOUBTS_KEPT_FOR);
        let (_, doubted) = doubted.get_or_insert_with(|| (Instant::now(), self.doubted()));
        // A host that answers while it counts as switched off is just back.
        let on_since_s = self.leases.latest(agent).map_or(0, |it| match it.lease_s {
            0 => it.at_s,
            _ => now_s.max(it.at_s),
        });
        let watched_since_s = stored::now_s(&self.ledger) - self.started.elapsed().as_secs() as i64;
        Standing { now_s, on_since_s, watched_since_s, is_doubted: doubted.contains(agent.0) }
    }

    /// The hosts whose no cannot be believed just now.
    pub fn doubted(&self) -> Hosts {
        self.clones.doubts(Instant::now()).hosts().map(|it| it.0).collect()
    }

    /// Changes whenever this querier has saved some answers.
    pub fn watch_saves(&self) -> watch::Receiver<()> {
        self.saved.subscribe()
    }

    async fn keep_saving(self: Arc<Self>) {
        loop {
            self.tidy();
            match self.or_complain("", "cannot save hunts' answers yet", self.save_some().await) {
                Some(Some(pause)) => sleep(pause).await,
                Some(None) => drop(timeout(KEPT_FOR / 4, self.unsaved.notified()).await),
                None => sleep(SAVE_EVERY.0).await,
            }
        }
    }

    /// Makes one change. Returns the pause before the next, or `None` if there was nothing to save.
    async fn save_some(self: &Arc<Self>) -> Result<Option<Duration>, Refusal> {
        let shelf = Arc::clone(self);
        let (change, hunts, pause) = run_blocking(move || shelf.draft()).await;
        if hunts.is_empty() {
            return Ok(None);
        }
        let changed = self.ledger.change(change, ledger_deadline()).await;
        if !matches!(changed, Ok(Changed::Done(_))) {
            self.ledger.sync(ledger_deadline()).await?;
        }
        for hunt in &hunts {
            let caught_up = self.catch_up(hunt).await;
            if self.or_complain(&hunt.name, "cannot read a hunt", caught_up).is_none() {
                // Its next draft would have a number that is taken, and fail the others' with it.
                hunt.results().drop_unsaved();
            }
        }
        self.saved.send_replace(());
        // Queriers that have raced must not do so again in step.
        let soon = || SAVE_EVERY.0.mul_f64(rand::random());
        Ok(Some(if changed? == Changed::Conflict { soon() } else { pause }))
    }

    /// A change with the next batch of some hunts, those hunts, and the pause after it.
    fn draft(&self) -> (Change, Vec<Arc<Loaded>>, Duration) {
        let open = |it: &Entry| (!it.is_closed).then(|| Arc::clone(&it.hunt));
        let mut hunts = Vec::from_iter(self.loaded().values().filter_map(open));
        rand::seq::SliceRandom::shuffle(&mut hunts[..], &mut rand::rng());
        let memory = |it: &Results| it.texts.bytes() + BYTES_PER_TEXT * it.texts.count();
        let limits = match hunts.iter().map(|it| memory(&it.results())).sum::<usize>() {
            ..OPEN_TEXT_BYTES => Limits::ONE_HUNT,
            _ => Limits { different: 0, ..Limits::ONE_HUNT },
        };
        let (registry, now_s) = (self.fleet.registry(), now_s(&self.ledger));
        let (mut change, mut drafted, mut bytes) = (Change::new(), Vec::new(), 0);
        let (mut pause, mut least_pause) = (SAVE_EVERY.1, Duration::ZERO);
        for hunt in hunts.into_iter().filter(|it| it.results().has_unsaved()) {
            let is_open = |it: &Definition| it.id() == hunt.id && it.closed.is_none();
            let named = Definition::named(&self.ledger, &hunt.name);
            let named = self.or_complain(&hunt.name, "cannot read a hunt", named);
            let Some(definition) = named.flatten().filter(is_open) else {
                hunt.results().drop_unsaved();
                continue;
            };
            let (number, batch, earlier) = {
                let results = hunt.results();
                if results.pending.len() > LEFT_TO_THE_LEADER.0 && !self.ledger.is_leader() {
                    least_pause = LEFT_TO_THE_LEADER.1;
                }
                let batch = results.draft(now_s, limits, |it| registry.agent_key(it));
                let batch = Batch { oldest_believed: Some(hunt.needed(&results).0), ..batch };
                (results.next_batch(), batch, results.row_count())
            };
            let row = tables::pack(&batch);
            let row_bytes = row.len();
            let more = matched::log(
                &self.ledger,
                change.clone(),
                (&definition, &registry),
                &batch,
                earlier,
            )
            .and_then(|it| with_batch(&self.ledger, it, (&definition, number), row));
            let Some(more) = self.or_complain(&hunt.name, "cannot save a hunt's answers", more)
            else {
                hunt.results().drop_unsaved();
                continue;
            };
            (change, bytes) = (more, bytes + row_bytes);
            if now_s - definition.terms.started_s < NEW_FOR_S || row_bytes > CHANGE_BYTES / 8 {
                pause = SAVE_EVERY.0;
            }
            drafted.push(hunt);
            if bytes >= CHANGE_BYTES {
                return (change, drafted, Duration::ZERO);
            }
        }
        (change, drafted, pause.max(least_pause))
    }

    fn tidy(&self) {
        let mut loaded = self.loaded();
        let mut closed =
            Vec::from_iter(loaded.values().filter(|it| it.is_closed).map(|it| it.used_at));
        closed.sort_unstable_by(|a, b| b.cmp(a));
        let too_old = closed.get(CLOSED_KEPT).copied();
        loaded.retain(|_, it| {
            let is_wanted = !it.is_closed || Some(it.used_at) > too_old;
            Arc::strong_count(&it.hunt) > 1 || is_wanted && it.used_at.elapsed() < KEPT_FOR
        });
    }

    fn loaded(&self) -> MutexGuard<'_, HashMap<HuntId, Entry>> {
        self.loaded.lock().expect("nothing panics while holding the hunts")
    }
}
