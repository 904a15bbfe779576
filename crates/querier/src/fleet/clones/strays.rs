//! *Strays*: runs that a sweep has heard although they had no leave.
//!
//! Their matches count, so each puts its host in doubt until the host's next notice. That ends it, by
//! showing its secret, or else lists it as an [open run](super::open_runs). Most are only waiting for
//! leave, and an outage can make one of every host, so they are written in batches and are not listed.
//!
//! A notice can overtake the receipt of the run that it ends, or that receipt's row. Whichever is second
//! in the ledger, its writer looks at the other, so their order makes no difference.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use tallyproof_api::handover::UNKNOWN_RUN;
use tallyproof_ledger::{Change, Ledger, Revision, Row, Scan};
use tallyproof_registry::AgentId;
use tokio::sync::oneshot;

use crate::blocking::run_blocking;
use crate::deadlines::ledger_deadline;
use crate::fleet::leases::Leases;
use crate::fleet::registry::Fleet;
use crate::overlay::Overlay;
use crate::refusal::Refusal;
use crate::tables::{self, STRAYS};
use crate::write_behind::WriteBehind;

/// For idle sweeps and late receipts, which no answer waits for.
const SAVE_EVERY: Duration = Duration::from_secs(1);
const ROWS_PER_CHANGE: usize = 4096;
/// A stolen agent can make up any number. Further ones share a row, which no secret ends.
const MAX_PER_HOST: usize = 16;

/// A host, and a run of its agent.
pub type Stray = (AgentId, u32);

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
    overlay: Arc<Overlay>,
    notices: Arc<Leases>,
    unsaved: Mutex<BTreeMap<Stray, News>>,
    /// The table, as it was at this revision.
    saved: Mutex<(Revision, Arc<BTreeSet<Stray>>)>,
    pub saves: WriteBehind,
}

impl Strays {
    pub fn start(
        ledger: Ledger,
        fleet: Arc<Fleet>,
        overlay: Arc<Overlay>,
        notices: Arc<Leases>,
    ) -> Arc<Self> {
        let (unsaved, saved, saves) = Default::default();
        let strays = Arc::new(Self { ledger, overlay, notices, unsaved, saved, saves });
        let shared = strays.clone();
        tokio::spawn(async move {
            fleet.settled().await;
            shared.saves.run("the runs without leave", SAVE_EVERY, || shared.save()).await
        });
        strays
    }

    /// The hosts that have one, other than the run that has since been given leave.
    pub fn hosts(&self) -> BTreeSet<AgentId> {
        // In this order, so that none is missed on its way from the one to the other.
        let unsaved = self.unsaved().clone().into_iter().filter(|it| self.row(it).is_some());
        let saved = self.saved();
        let all = unsaved.map(|it| it.0).chain(saved.iter().copied());
        all.filter(|it| !self.has_had_leave(it)).map(|it| it.0).collect()
    }

    /// Those of these hosts, in this querier's copy of the ledger. Each has the run that last had leave
    /// when it was heard.
    pub fn of(&self, agents: &[AgentId]) -> Result<BTreeMap<Stray, u32>, Refusal> {
        let mut strays = BTreeMap::new();
        for agent in agents {
            let own = Scan { prefix: format!("{}/", agent.0), ..Scan::default() };
            for row in self.ledger.scan(STRAYS, own)? {
                strays.extend(from_row(&row).zip(Some(tables::decode::<u32>(&row)?)));
            }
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
        self.overlay
            .tell(|querier, now, _| {
                let (strays, clock) = (querier.take_strays().into_iter(), Instant::now());
                reply
                    .send(Vec::from_iter(strays.map(|(it, asked)| (it, clock - (now - asked)))))
                    .ok();
            })
            .await;
        if let Some(heard) = heard.await.ok().filter(|it| !it.is_empty()) {
            let shared = self.clone();
            run_blocking(move || shared.note(heard)).await;
        }
        let mut unsaved = Vec::from_iter(self.unsaved().clone());
        while !unsaved.is_empty() {
            let batch = unsaved.split_off(unsaved.len().saturating_sub(ROWS_PER_CHANGE));
            let rows = Vec::from_iter(batch.iter().map(|it| (it.0, self.row(it))));
            let change = rows.iter().fold(Change::new(), |change, (stray, row)| match row {
                Some(beside) => change.put(STRAYS, &row_key(stray), tables::encode(beside)),
                None => change.delete(STRAYS, &row_key(stray)),
            });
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

    fn is_dealt_with(&self, stray: Stray, asked: Instant) -> bool {
        // In this order, so that a run is not missed as it hands over.
        self.has_had_leave(&stray) || self.notices.has_ended_since(stray, asked)
    }

    fn note(&self, heard: Vec<(Stray, Instant)>) {
        let (saved, mut unsaved) = (self.saved(), self.unsaved());
        for ((agent, run), asked) in heard {
            if self.is_dealt_with((agent, run), asked) {
                continue;
            }
            let own = (agent, 0)..=(agent, u32::MAX);
            let has_room =
                saved.range(own.clone()).count() + unsaved.range(own).count() < MAX_PER_HOST;
            let is_known =
                |run| unsaved.contains_key(&(agent, run)) || saved.contains(&(agent, run));
            let run = if has_room || is_known(run) { run } else { UNKNOWN_RUN };
            if !is_known(run) {
                let beside = self.notices.last_run(agent).unwrap_or(UNKNOWN_RUN);
                unsaved.insert((agent, run), News::Heard { beside, asked });
            } else if let Some(News::Heard { asked: latest, .. }) = unsaved.get_mut(&(agent, run)) {
                *latest = asked.max(*latest);
            }
        }
    }

    /// The next notice judges that run in any case.
    fn has_had_leave(&self, &(agent, run): &Stray) -> bool {
        run != UNKNOWN_RUN && self.notices.last_run(agent) == Some(run)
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

fn row_key((agent, run): &Stray) -> String {
    format!("{}/{run}", agent.0)
}

fn from_row(row: &Row) -> Option<Stray> {
    let (agent, run) = row.key.split_once('/')?;
    Some((AgentId(agent.parse().ok()?), run.parse().ok()?))
}
