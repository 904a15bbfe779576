//! Late records: the verdicts that come for an answer after it.
//!
//! The querier that swept listens on, and then signs and saves the record. If it is lost, the first
//! querier that is asked for the overdue record closes it instead. The ledger takes only the first
//! record for an answer, so all queriers show the same one.

mod listening;
pub mod rows;

use std::collections::HashSet;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use tallyproof_ledger::Ledger;
use tallyproof_sketch::{Answer, LateRecord, QueryId};

pub use self::listening::Followed;
use self::rows::{Closed, Rows};
use crate::deadlines::ledger_deadline;
use crate::fleet::clones::Clones;
use crate::fleet::registry::{Fleet, KeptRegistry};
use crate::overlay::Overlay;
use crate::refusal::Refusal;

/// Counted from the question. It leaves a sweep that began at once time to save its records.
const OVERDUE_AFTER: Duration = Duration::from_secs(14);
const FIRST_EVIDENCE_WITH_RECORDS: u64 = 4;

const LOST: &str = "the querier that was listening for late hosts was lost";
const NEVER_KEPT: &str = "the answer is from a release that did not listen for late hosts";

pub struct LateRecords {
    ledger: Ledger,
    fleet: Arc<Fleet>,
    overlay: Arc<Overlay>,
    clones: Arc<Clones>,
    rows: Rows,
    /// The answers whose records this querier is about to close.
    open: Mutex<HashSet<QueryId>>,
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
            let record = LateRecord::closed(id, (answer.unheard_count > 0).then_some(LOST));
            let record = match self.fleet.kept_with(&id.to_string()).await? {
                // Its evidence is checked against that registry, which may lack the present key.
                Some(KeptRegistry { registry, key: Some(key) }) => {
                    record.signed(registry.version, &key)
                }
                _ => self.sign(record),
            };
            self.rows.save(Closed::new(&record, None)).await?;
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
    crate::tables::encode(record).into()
}
