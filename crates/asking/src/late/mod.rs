//! Late records: the verdicts that come for an answer after it.
//!
//! The querier that swept listens on, and then signs and saves the record. If it is lost, the first
//! querier that is asked for the overdue record closes it instead, with what had come by the last match.
//! The ledger takes only the first record for an answer, so all queriers show the same one.

mod followed;
pub mod rows;

use std::collections::HashSet;
use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tallyproof_ledger::Ledger;
use tallyproof_membership::clones::Clones;
use tallyproof_membership::registry::{Fleet, KeptRegistry};
use tallyproof_overlay::Overlay;
use tallyproof_protocol::{LATE_WITHIN, Late};
use tallyproof_registry::AgentId;
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_sketch::{AgentSet, Answer, LateRecord, QueryId};
use tokio::sync::{broadcast, oneshot};
use tokio::time::{sleep, timeout};

pub use self::followed::Followed;
use self::rows::{Closed, LateMatches, Rows};

/// Counted from the question. It leaves a sweep that began at once time to save its records.
const OVERDUE_AFTER: Duration = Duration::from_secs(14);
const FIRST_EVIDENCE_WITH_RECORDS: u64 = 4;

/// Counted from the answer. After this, the other queriers are told that its record is not coming.
const COMING_FOR: Duration = LATE_WITHIN.saturating_add(Duration::from_millis(1500));
/// An answer that is not in a working ledger this long after its record closed is not being saved. A
/// monitor saves one only then, if a late match causes an event.
const SAVED_WITHIN: Duration = Duration::from_secs(10);
/// How long a record waits for a ledger that cannot take it.
const GIVE_UP_AFTER: Duration = Duration::from_secs(120);
/// How often an open record is searched for new matches.
const DRAFT_EVERY: Duration = Duration::from_millis(500);
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

const LOST: &str = "the querier that was listening for late hosts was lost";
const REROUTED: &str = "the registry changed while the querier listened for late hosts or shortly \
    before, as when a host or a store is moved, so a late verdict may have been lost";
const NEVER_KEPT: &str = "the answer is from a release that did not listen for late hosts";

/// The most records that wait for the monitors to read them.
const MAX_UNREAD: usize = 4096;

/// What an answer's record says, whether or not that is saved.
pub struct LateVerdicts {
    pub answer: QueryId,
    pub matched: AgentSet,
    pub failed: AgentSet,
    pub not_matched: AgentSet,
}

impl LateVerdicts {
    pub fn has(&self, agent: AgentId) -> bool {
        [&self.matched, &self.failed, &self.not_matched].iter().any(|it| it.contains(agent))
    }
}

pub struct LateRecords {
    ledger: Ledger,
    fleet: Arc<Fleet>,
    overlay: Arc<Overlay>,
    clones: Arc<Clones>,
    rows: Rows,
    /// The answers whose records this querier is about to close.
    open: Mutex<HashSet<QueryId>>,
    verdicts: broadcast::Sender<Arc<LateVerdicts>>,
}

impl LateRecords {
    pub fn new(
        ledger: Ledger,
        fleet: Arc<Fleet>,
        overlay: Arc<Overlay>,
        clones: Arc<Clones>,
    ) -> Self {
        Self {
            rows: Rows::new(ledger.clone()),
            ledger,
            fleet,
            overlay,
            clones,
            open: Mutex::default(),
            verdicts: broadcast::Sender::new(MAX_UNREAD),
        }
    }

    /// Each record that this querier closes from now on, unless it names no host.
    pub fn verdicts(&self) -> broadcast::Receiver<Arc<LateVerdicts>> {
        self.verdicts.subscribe()
    }

    /// Returns at once. The record is saved only if the answer is.
    pub fn follow(self: &Arc<Self>, answer: Followed, late: oneshot::Receiver<Box<Late>>) {
        let (records, id) = (self.clone(), answer.id);
        self.open().insert(id);
        tokio::spawn(async move {
            let mut closing = std::pin::pin!(records.close(answer, late));
            let is_done = timeout(COMING_FOR, &mut closing).await.is_ok();
            records.open().remove(&id);
            if !is_done {
                closing.await;
            }
        });
    }

    async fn close(&self, mut answer: Followed, late: oneshot::Receiver<Box<Late>>) {
        let (id, answered) = (answer.id, Instant::now());
        let late = tokio::select! {
            late = late => late,
            never = self.save_drafts(&answer) => match never {},
        };
        let Ok(mut late) = late else { return };
        if !late.not_matched.is_empty() || !late.failed.is_empty() {
            // A clone may have come to light since the answer, at any querier.
            if self.ledger.sync(ledger_deadline()).await.is_err() {
                late.not_matched.clear();
                late.failed.clear();
            }
            answer.distrust(&late, &self.clones.doubts(answer.asked));
        }
        let now_ms = self.ledger.agreed_time_ms();
        let (record, verdicts, matches, late) = run_blocking(move || {
            let record = answer.record(&mut late);
            let [matched, failed, not_matched] = [&late.matched, &late.failed, &late.not_matched]
                .map(|hosts| hosts.iter().copied().collect());
            let verdicts = LateVerdicts { answer: id, matched, failed, not_matched };
            (record, verdicts, answer.to_remember(late.matched.clone(), now_ms), late)
        })
        .await;
        if record.heard > 0 {
            timeout(LONGEST_PAUSE, self.clones.strays.saves.flush()).await.ok();
            self.verdicts.send(verdicts.into()).ok();
        }
        if let Some(matches) = matches.clone() {
            matches.remember(&self.overlay).await;
        }
        let (mut pause, closed_at) = (FIRST_PAUSE, Instant::now());
        while answered.elapsed() < GIVE_UP_AFTER {
            let is_in_touch =
                self.ledger.is_caught_up() && self.ledger.watch_leader().borrow().is_some();
            match self.ledger.summary(&id.to_string()).await {
                Ok(None) if is_in_touch && closed_at.elapsed() > SAVED_WITHIN => return,
                Ok(Some(_)) => {
                    if self.save(record.clone(), &late, matches.clone()).await.is_ok() {
                        return;
                    }
                }
                Ok(None) | Err(_) => {}
            }
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
        tracing::warn!(%id, "a late record was not saved");
    }

    /// A record that lacks a host is complete only if the leader shows that no route to it has changed.
    async fn save(
        &self,
        mut record: LateRecord,
        late: &Late,
        matches: Option<LateMatches>,
    ) -> Result<(), Refusal> {
        if record.complete && !late.silent.is_empty() {
            self.ledger.sync(ledger_deadline()).await?;
            if !late.is_undisturbed_by(&*self.fleet.current().await) {
                (record.complete, record.reason) = (false, Some(REROUTED.into()));
            }
        }
        self.rows.save(Closed::new(&self.sign(record), matches)).await
    }

    /// Saves the open record whenever it has gained a match, in case this querier is lost.
    async fn save_drafts(&self, answer: &Followed) -> Infallible {
        let (id, mut saved) = (answer.id, 0);
        loop {
            sleep(DRAFT_EVERY).await;
            if let Ok(Some(mut late)) = self.overlay.read(move |it| it.late_so_far(id, saved)).await
                && let Ok(Some(_)) = self.ledger.summary(&id.to_string()).await
            {
                let (mut answer, count) = (answer.clone(), late.matched.len());
                answer.distrust(&late, &self.clones.doubts(answer.asked));
                let now_ms = self.ledger.agreed_time_ms();
                let draft =
                    move || (answer.record(&mut late), answer.to_remember(late.matched, now_ms));
                let (record, matches) = run_blocking(draft).await;
                timeout(LONGEST_PAUSE, self.clones.strays.saves.flush()).await.ok();
                let record = LateRecord { reason: Some(LOST.into()), ..record };
                if self.rows.save(Closed::draft(&record, matches)).await.is_ok() {
                    saved = count;
                }
            }
        }
    }

    pub fn is_listening(&self, answer: QueryId) -> bool {
        self.open().contains(&answer)
    }

    /// The record of a saved answer, as JSON. A question that waited long for its sweep has its
    /// record later, so an overdue one stays open if `is_coming` says so.
    pub async fn read(
        &self,
        answer: &Answer,
        is_coming: impl Future<Output = bool>,
    ) -> Result<Bytes, Refusal> {
        let id = answer.id;
        if answer.evidence_version < Some(FIRST_EVIDENCE_WITH_RECORDS) {
            return Ok(json(&LateRecord::closed(id, Some(NEVER_KEPT))));
        }
        if let Some(saved) = self.rows.get(id)? {
            return Ok(saved);
        }
        // Without this, a record that another querier shows as closed could be open here.
        self.ledger.sync(ledger_deadline()).await?;
        if self.is_overdue(id).await? && self.rows.get(id)?.is_none() && !is_coming.await {
            let reason = (answer.unheard_count + answer.dormant > 0).then_some(LOST);
            let record = self.rows.draft(id)?.unwrap_or_else(|| LateRecord::closed(id, reason));
            let record = match self.fleet.kept_with(&id.to_string()).await? {
                // Its evidence is checked against that registry, which may lack the present key.
                Some(KeptRegistry { registry, key: Some(key) }) => {
                    record.signed(registry.version, &key)
                }
                _ => self.sign(record),
            };
            self.rows.save(Closed::new(&record, None)).await?;
            // It is closed now, though this querier's copy may have yet to show that.
            let behind = || Refusal::unavailable("this querier is catching up: try again");
            return self.rows.get(id)?.ok_or_else(behind);
        }
        Ok(self.rows.get(id)?.unwrap_or_else(|| json(&LateRecord::open(id))))
    }

    async fn is_overdue(&self, answer: QueryId) -> Result<bool, Refusal> {
        let summary = self.ledger.summary(&answer.to_string()).await?;
        let summary = summary.ok_or_else(|| Refusal::unavailable("the answer has just expired"))?;
        let age_ms = self.ledger.agreed_time_ms().saturating_sub(summary.asked_at_ms);
        Ok(Duration::from_millis(age_ms) >= OVERDUE_AFTER)
    }

    fn sign(&self, record: LateRecord) -> LateRecord {
        let newest = self.fleet.newest();
        record.signed(newest.registry.version, &newest.secrets.in_force)
    }

    fn open(&self) -> MutexGuard<'_, HashSet<QueryId>> {
        self.open.lock().expect("nothing panics under this lock")
    }
}

fn json(record: &LateRecord) -> Bytes {
    tallyproof_tables::encode(record).into()
}
