//! *Strays*: runs that a sweep has heard although they had no leave.
//!
//! Their matches count, so each puts its host in doubt until the host's next notice. That ends it, by
//! showing its secret, or else lists it as an [open run](super::open_runs). Most are only waiting for
//! leave, and an outage can make one of every host, so they are written in batches and are not listed.
//! They go by their host's key, since a restore brings them back and may give the host another ID.
//!
//! A notice can overtake the receipt of the run that it ends, or that receipt's row. Whichever is second
//! in the ledger, its writer looks at the other, so their order makes no difference.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use tallyproof_api::handover::UNKNOWN_RUN;
use tallyproof_ledger::{Change, Ledger, Revision, Row, Scan};
use tallyproof_overlay::Overlay;
use tallyproof_protocol::{Outbox, Querier, Time};
use tallyproof_registry::{AgentId, Bytes, PublicKey};
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_serving::supervisor::Supervisor;
use tallyproof_serving::write_behind::WriteBehind;
use tallyproof_tables::{self as tables, STRAYS};
use tokio::sync::oneshot;

use crate::leases::Leases;
use crate::registry::Fleet;

/// For idle sweeps and late receipts, which no answer waits for.
const SAVE_EVERY: Duration = Duration::from_secs(1);
const ROWS_PER_CHANGE: usize = 4096;
/// A stolen agent can make up any number. Further ones share a row, which no secret ends.
const MAX_PER_HOST: usize = 16;

/// A host's key, and a run of its agent.
pub type Stray = (Bytes<32>, u32);

#[derive(Clone, Copy, PartialEq)]
enum News {
    /// With the run that last had leave at the time, and the start of the latest sweep that heard it.
    Heard {
        beside: u32,
        asked: Instant,
    },
    Settled,
}

pub struct Strays {
    ledger: Ledger,
    fleet: Arc<Fleet>,
    overlay: Arc<Overlay>,
    notices: Arc<Leases>,
    unsaved: Mutex<BTreeMap<Stray, News>>,
    /// The table, as it was at this revision.
    saved: Mutex<(Revision, Arc<BTreeSet<Stray>>)>,
    pub saves: WriteBehind,
}

impl Strays {
    pub fn start(
        tasks: &Supervisor,
        ledger: Ledger,
        fleet: Arc<Fleet>,
        overlay: Arc<Overlay>,
        notices: Arc<Leases>,
    ) -> Arc<Self> {
        let (unsaved, saved, saves) = Default::default();
        let strays = Arc::new(Self { ledger, fleet, overlay, notices, unsaved, saved, saves });
        let shared = strays.clone();
        tasks.spawn(async move {
            shared.fleet.settled().await;
            shared.saves.run("the runs without leave", SAVE_EVERY, || shared.save()).await
        });
        strays
    }

    /// Every ID of the hosts that have one, other than the run that has since been given leave.
    pub fn hosts(&self) -> BTreeSet<AgentId> {
        // In this order, so that none is missed on its way from the one to the other.
        let unsaved = self.unsaved().clone().into_iter().filter(|it| self.row(it).is_some());
        let saved = self.saved();
        let all = unsaved.map(|it| it.0).chain(saved.iter().copied());
        all.filter(|it| !self.has_had_leave(it)).flat_map(|it| self.agents(it.0)).collect()
    }

    /// Those with this key, in this querier's copy of the ledger. Each has the run that last had leave
    /// when it was heard.
    pub fn of(&self, key: &PublicKey) -> Result<BTreeMap<Stray, u32>, Refusal> {
        let mut strays = BTreeMap::new();
        let own = Scan { prefix: format!("{}/", key.0), ..Scan::default() };
        for row in self.ledger.scan(STRAYS, own)? {
            strays.extend(from_row(&row).zip(Some(tables::decode::<u32>(&row)?)));
        }
        Ok(strays)
    }

    /// Forgets these. One that is still running is heard again.
    pub async fn settle(&self, strays: BTreeMap<Stray, u32>) -> Result<(), Refusal> {
        if strays.is_empty() {
            return Ok(());
        }
        self.unsaved().extend(strays.into_keys().map(|it| (it, News::Settled)));
        let saved = tokio::time::timeout_at(ledger_deadline().into(), self.saves.flush()).await;
        saved.map_err(|_| Refusal::unavailable("the ledger is slow: try again"))
    }

    async fn save(self: &Arc<Self>) -> Result<(), Refusal> {
        let (reply, heard) = oneshot::channel();
        let take = |querier: &mut Querier, now: Time, _: &mut Outbox| {
            let (strays, clock) = (querier.take_strays().into_iter(), Instant::now());
            _ = reply.send(Vec::from_iter(strays.map(|(it, at)| (it, clock - (now - at)))));
        };
        self.overlay.tell(take).await;
        if let Some(heard) = heard.await.ok().filter(|it| !it.is_empty()) {
            let shared = self.clone();
            run_blocking(move || shared.note(heard)).await;
        }
        let mut unsaved = Vec::from_iter(self.unsaved().clone());
        while !unsaved.is_empty() {
            let batch = unsaved.split_off(unsaved.len().saturating_sub(ROWS_PER_CHANGE));
            let rows = Vec::from_iter(batch.iter().map(|it| (it.0, self.row(it))));
            let change = rows.iter().fold(Change::new(), |all, it| write(all, it.0, it.1));
            self.ledger.change(change, ledger_deadline()).await?;
            self.notices.read_new().await?;
            let mut left = self.unsaved();
            for (stray, row) in rows {
                match left.get(&stray).map(|&news| (stray, news)) {
                    Some(now) if self.row(&now) != row => unsaved.push(now),
                    _ => _ = left.remove(&stray),
                }
            }
        }
        Ok(())
    }

    /// What the ledger should have for it, going by the notices that have been read.
    fn row(&self, &(stray, news): &(Stray, News)) -> Option<u32> {
        let News::Heard { beside, asked } = news else { return None };
        (!self.is_dealt_with(stray, asked)).then_some(beside)
    }

    fn is_dealt_with(&self, (key, run): Stray, asked: Instant) -> bool {
        // In this order, so that a run is not missed as it hands over.
        self.has_had_leave(&(key, run))
            || self.agents(key).iter().any(|&it| self.notices.has_ended_since((it, run), asked))
    }

    fn note(&self, heard: Vec<((AgentId, u32), Instant)>) {
        let registry = self.fleet.registry();
        let (saved, mut unsaved) = (self.saved(), self.unsaved());
        for ((agent, run), asked) in heard {
            let Some(key) = registry.agents.get(agent.index()).map(|it| it.key.0) else { continue };
            if self.is_dealt_with((key, run), asked) {
                continue;
            }
            let own = (key, 0)..=(key, u32::MAX);
            let has_room =
                saved.range(own.clone()).count() + unsaved.range(own).count() < MAX_PER_HOST;
            let is_known = |run| unsaved.contains_key(&(key, run)) || saved.contains(&(key, run));
            let run = if has_room || is_known(run) { run } else { UNKNOWN_RUN };
            if !is_known(run) {
                let beside = self.last_run(key).unwrap_or(UNKNOWN_RUN);
                unsaved.insert((key, run), News::Heard { beside, asked });
            } else if let Some(News::Heard { asked: latest, .. }) = unsaved.get_mut(&(key, run)) {
                *latest = asked.max(*latest);
            }
        }
    }

    /// The next notice judges that run in any case.
    fn has_had_leave(&self, &(key, run): &Stray) -> bool {
        run != UNKNOWN_RUN && self.last_run(key) == Some(run)
    }

    fn last_run(&self, key: Bytes<32>) -> Option<u32> {
        self.agents(key).into_iter().rev().find_map(|it| self.notices.last_run(it))
    }

    fn agents(&self, key: Bytes<32>) -> Vec<AgentId> {
        self.fleet.agents_with_key(&self.fleet.registry(), &PublicKey(key))
    }

    /// While the disk cannot be read, these are the ones that were last read.
    fn saved(&self) -> Arc<BTreeSet<Stray>> {
        let mut cached = self.saved.lock().expect("nothing panics while holding the strays");
        let revision = *self.ledger.watch(STRAYS).borrow();
        if cached.0 != revision
            && let Ok(rows) = self.ledger.scan(STRAYS, Scan::default())
        {
            *cached = (revision, Arc::new(rows.iter().filter_map(from_row).collect()));
        }
        cached.1.clone()
    }

    fn unsaved(&self) -> MutexGuard<'_, BTreeMap<Stray, News>> {
        self.unsaved.lock().expect("nothing panics while holding the strays")
    }
}

/// With the run that had leave when it was heard. `None` deletes its row.
pub fn write(change: Change, (key, run): Stray, beside: Option<u32>) -> Change {
    let row = format!("{key}/{run}");
    match beside {
        Some(beside) => change.put(STRAYS, &row, tables::encode(&beside)),
        None => change.delete(STRAYS, &row),
    }
}

fn from_row(row: &Row) -> Option<Stray> {
    let (key, run) = row.key.split_once('/')?;
    Some((key.parse().ok()?, run.parse().ok()?))
}
