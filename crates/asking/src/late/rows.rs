//! Late records in the ledger. Each has a row, and each change that saves some has a row in a log.
//! From that log the other queriers learn of late matches, and the leader finds what has expired.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyproof_ledger::{Change, Changed, Ledger, Scan};
use tallyproof_membership::registry::Fleet;
use tallyproof_overlay::Overlay;
use tallyproof_protocol::Terms;
use tallyproof_registry::AgentId;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_sketch::{LateRecord, QueryId};
use tallyproof_tables::{self as tables, LATE_BATCHES, LATE_RECORDS};
use tokio::sync::oneshot;

/// The least time between two changes, so that records never crowd out the saving of answers.
const BATCHES_APART: Duration = Duration::from_millis(100);
/// A batch takes no further record once it has this much.
const BATCH_BYTES: usize = 1 << 20;
const BATCHES_AT_ONCE: usize = 256;
const TRIM_EVERY: Duration = Duration::from_secs(2);

/// A signed record, ready to save.
pub struct Closed {
    id: QueryId,
    /// A draft is unsigned, takes the place of an earlier one, and gives way to the record itself.
    is_draft: bool,
    row: Bytes,
    matches: Option<LateMatches>,
}

/// For the memory of earlier matches.
#[derive(Clone, Serialize, Deserialize)]
pub struct LateMatches {
    pub expression: String,
    #[serde(default)]
    pub terms: Terms,
    pub asked_ms: u64,
    pub agents: Vec<AgentId>,
}

#[derive(Default, Serialize, Deserialize)]
struct Batch {
    answers: Vec<QueryId>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    matches: Vec<LateMatches>,
}

/// Each is told when a record for its answer is saved. The sender is dropped if none is.
type Waiting = Vec<(Closed, oneshot::Sender<()>)>;

#[derive(Clone)]
pub struct Rows {
    ledger: Ledger,
    /// `None` while no task is writing.
    waiting: Arc<Mutex<Option<Waiting>>>,
}

impl Closed {
    pub fn new(record: &LateRecord, matches: Option<LateMatches>) -> Self {
        Self {
            id: record.id,
            is_draft: false,
            row: tables::pack(&tables::encode(record)).into(),
            matches,
        }
    }

    pub fn draft(record: &LateRecord, matches: Option<LateMatches>) -> Self {
        Self { is_draft: true, ..Self::new(record, matches) }
    }
}

impl LateMatches {
    pub async fn remember(self, overlay: &Overlay) {
        let Self { expression, terms, asked_ms, agents } = self;
        overlay
            .tell(move |querier, _, _| querier.learn_late((&expression, terms), asked_ms, agents))
            .await;
    }
}

impl Rows {
    pub fn new(ledger: Ledger) -> Self {
        Self { ledger, waiting: Arc::default() }
    }

    /// The record's JSON, from this querier's copy.
    pub fn get(&self, answer: QueryId) -> Result<Option<Bytes>, Refusal> {
        let row = self.ledger.get(LATE_RECORDS, &answer.to_string())?;
        row.map(|row| tables::unpack::<Vec<u8>>(&row).map(Bytes::from)).transpose()
    }

    /// What the querier that listened had saved of a record that it never closed.
    pub fn draft(&self, answer: QueryId) -> Result<Option<LateRecord>, Refusal> {
        let row = self.ledger.get(LATE_RECORDS, &draft_key(&answer.to_string()))?;
        let json = row.as_ref().map(tables::unpack::<Vec<u8>>).transpose()?;
        Ok(json.and_then(|it| serde_json::from_slice(&it).ok()))
    }

    /// Succeeds once the ledger has a record for this answer, which may be an earlier one.
    pub async fn save(&self, record: Closed) -> Result<(), Refusal> {
        let (saved, outcome) = oneshot::channel();
        let start = || {
            tokio::spawn(self.clone().write());
            Vec::new()
        };
        self.waiting().get_or_insert_with(start).push((record, saved));
        outcome.await.map_err(|_| Refusal::unavailable("cannot save the late record: try again"))
    }

    /// Ends when no record is waiting.
    async fn write(self) {
        while let Some(batch) = self.next_batch() {
            let (records, callers): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
            match self.commit(&records).await {
                Ok(()) => callers.into_iter().for_each(|caller| _ = caller.send(())),
                Err(refusal) => tracing::debug!(refusal.reason, "cannot save late records"),
            }
            tokio::time::sleep(BATCHES_APART).await;
        }
    }

    fn next_batch(&self) -> Option<Waiting> {
        let mut waiting = self.waiting();
        waiting.take_if(|it| it.is_empty());
        let (all, mut bytes) = (waiting.as_mut()?, 0);
        let has_room = |it: &&(Closed, _)| {
            bytes += it.0.row.len();
            bytes - it.0.row.len() < BATCH_BYTES
        };
        let taken = all.iter().take_while(has_room).count();
        Some(all.drain(..taken).collect())
    }

    async fn commit(&self, records: &[Closed]) -> Result<(), Refusal> {
        let deadline = ledger_deadline();
        let (drafts, closed): (Vec<_>, Vec<_>) = records.iter().partition(|it| it.is_draft);
        let records = drafts.into_iter().chain(closed.into_iter().rev());
        let records = BTreeMap::from_iter(records.map(|it| (it.id.to_string(), it)));
        loop {
            let (mut change, mut batch) = (Change::new(), Batch::default());
            for (key, Closed { id, is_draft, row, matches }) in &records {
                if self.ledger.get(LATE_RECORDS, key)?.is_none() {
                    change = change.expect(LATE_RECORDS, key, None);
                    change = match is_draft {
                        true => change.put(LATE_RECORDS, &draft_key(key), row.clone()),
                        false => change.delete(LATE_RECORDS, &draft_key(key)).put(
                            LATE_RECORDS,
                            key,
                            row.clone(),
                        ),
                    };
                    batch.answers.push(*id);
                    batch.matches.extend(matches.clone());
                }
            }
            if batch.answers.is_empty() {
                return Ok(());
            }
            let change = change.append(LATE_BATCHES, tables::encode(&batch));
            match self.ledger.change(change, deadline).await? {
                Changed::Done(_) => return Ok(()),
                Changed::Conflict => self.ledger.sync(deadline).await?,
            }
        }
    }

    fn waiting(&self) -> MutexGuard<'_, Option<Waiting>> {
        self.waiting.lock().expect("nothing panics under this lock")
    }
}

fn draft_key(answer: &str) -> String {
    format!("{answer}/draft")
}

/// Learns the late matches that any querier saves, and deletes the records of expired answers.
pub async fn follow(ledger: Ledger, fleet: Arc<Fleet>, overlay: Arc<Overlay>) {
    fleet.settled().await;
    let (mut changes, mut newest) = (ledger.watch(LATE_BATCHES), None);
    let mut trims = tokio::time::interval(TRIM_EVERY);
    trims.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        let outcome = tokio::select! {
            _ = changes.changed() => Ok(()),
            _ = trims.tick() => trim(&ledger).await,
        };
        if let Err(refusal) = outcome.and(learn(&ledger, &overlay, &mut newest).await) {
            tracing::debug!(refusal.reason, "cannot follow the late records");
        }
    }
}

/// Reads the batches after `newest`, and advances it. The first time, it reads only the latest,
/// since the saved memory has the matches of the others.
async fn learn(
    ledger: &Ledger,
    overlay: &Overlay,
    newest: &mut Option<String>,
) -> Result<(), Refusal> {
    let (after, reverse) = (newest.clone(), newest.is_none());
    let scan = Scan { after, reverse, limit: BATCHES_AT_ONCE, ..Scan::default() };
    let mut rows = ledger.scan(LATE_BATCHES, scan)?;
    rows.sort_by(|a, b| a.key.cmp(&b.key));
    for row in rows {
        *newest = Some(row.key.clone());
        for matches in tables::decode::<Batch>(&row)?.matches {
            matches.remember(overlay).await;
        }
    }
    Ok(())
}

/// A record is saved only after its answer. So one without an answer has outlived it.
async fn trim(ledger: &Ledger) -> Result<(), Refusal> {
    if !ledger.is_leader() || !ledger.is_caught_up() {
        return Ok(());
    }
    let mut expired = None;
    'batches: for row in
        ledger.scan(LATE_BATCHES, Scan { limit: BATCHES_AT_ONCE, ..Scan::default() })?
    {
        let batch: Batch = tables::decode(&row)?;
        let keys = Vec::from_iter(batch.answers.iter().map(QueryId::to_string));
        for key in &keys {
            if ledger.summary(key).await?.is_some() {
                break 'batches;
            }
        }
        let change = expired.unwrap_or_else(Change::new).delete(LATE_BATCHES, &row.key);
        expired = Some(keys.iter().fold(change, |change, key| {
            change.delete(LATE_RECORDS, key).delete(LATE_RECORDS, &draft_key(key))
        }));
    }
    if let Some(change) = expired {
        ledger.change(change, ledger_deadline()).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;

    fn closed(number: u8, reason: &str) -> Closed {
        Closed::new(
            &LateRecord::closed(tallyproof_registry::Bytes([number; 16]), Some(reason)),
            None,
        )
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn records_share_changes_and_the_first_for_an_answer_stands_until_that_is_gone() {
        let directory = tempfile::tempdir().unwrap();
        let first = Change::new().put(tables::QUESTIONS, "row", "");
        let ledger = tallyproof_serving::testing::lone_ledger(directory.path(), first).await;
        let count = |table| ledger.scan(table, Scan::default()).unwrap().len();
        let writers = [(); 2].map(|()| Rows::new(ledger.clone()));
        let race = async |number: u8| {
            let rows = &writers[usize::from(number % 2)];
            rows.save(closed(number / 2, &number.to_string())).await.unwrap();
            ledger.sync(ledger_deadline()).await.unwrap();
            rows.get(closed(number / 2, "").id).unwrap().unwrap()
        };
        let shown = join_all((0..200).map(race)).await;
        assert!(shown.chunks(2).all(|pair| pair[0] == pair[1]));
        assert_eq!(count(LATE_RECORDS), 100);
        assert!(count(LATE_BATCHES) < 50, "{}", count(LATE_BATCHES));
        writers[0].save(closed(0, "later")).await.unwrap();
        assert_eq!(writers[0].get(closed(0, "").id).unwrap().unwrap(), shown[0]);

        // This ledger has no answers.
        trim(&ledger).await.unwrap();
        assert_eq!([LATE_RECORDS, LATE_BATCHES].map(count), [0, 0]);
        ledger.shutdown().await;
    }
}
