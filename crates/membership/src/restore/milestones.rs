//! Tells the keepers how far the answers have got, so that a rollback shows even if it loses nothing else.
//!
//! Each reply to a keeper has a *milestone*, which it shows in its next call. Relays of earlier releases
//! do not, and one that restarts forgets it. So new keepsakes are made now and then too.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tallyproof_ledger::{Change, Ledger};
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, RESTORE_MARK};
use tokio::time::sleep;

use super::handing_out::Keepsakes;
use super::keepsake::{read_stamp_for, stamp};
use super::knowledge::Moment;
use crate::registry::Fleet;

const MILESTONE_STAMP: &str = "tallyproof milestone stamp v1";
const ROW: &str = "answers-saved";
const LOOK_EVERY: Duration = Duration::from_secs(10);
/// Large keepsakes are made less often, so that each keeper fetches about this much at most.
const BYTES_PER_S: usize = 10_000;

pub struct Milestones {
    ledger: Ledger,
    fleet: Arc<Fleet>,
    /// How many answers had ever been saved at the last look, and when that was first seen.
    last: Mutex<Option<(u64, Moment)>>,
}

impl Milestones {
    pub fn new(ledger: Ledger, fleet: Arc<Fleet>) -> Self {
        Self { ledger, fleet, last: Mutex::default() }
    }

    /// The stamp of a moment that follows every answer which this querier has.
    pub async fn latest(&self) -> Result<Option<String>, Refusal> {
        let saved = self.ledger.answers_from(0, 0).await?.kept.end;
        if self.last().is_none_or(|it| it.0 != saved) {
            let ledger = self.ledger.clone();
            let terms = run_blocking(move || ledger.terms()).await?;
            *self.last() = terms.last().map(|it| (saved, Moment::end_of(it)));
        }
        Ok(self.last().map(|it| stamp(MILESTONE_STAMP, it.1, &self.fleet.files.querier_keys[0])))
    }

    /// The moment of one that a keeper shows, unless it is not sound, or this querier has passed it.
    pub fn read(&self, shown: &str) -> Option<Moment> {
        let shown = read_stamp_for(MILESTONE_STAMP, shown, &self.fleet.files.querier_keys)?;
        let has_passed = |own: Moment| own.term == shown.term && own.revision >= shown.revision;
        (!self.last().is_some_and(|it| has_passed(it.1))).then_some(shown)
    }

    fn last(&self) -> MutexGuard<'_, Option<(u64, Moment)>> {
        self.last.lock().expect("nothing panics under this lock")
    }
}

pub async fn follow(ledger: Ledger, keepsakes: Arc<Keepsakes>) {
    loop {
        sleep(LOOK_EVERY).await;
        if let Some(bytes) = keepsakes.size_bytes().filter(|_| ledger.is_leader())
            && let Ok(true) = note_new_answers(&ledger).await
        {
            sleep(Duration::from_secs((bytes / BYTES_PER_S) as u64)).await;
        }
    }
}

/// Returns whether there were any.
async fn note_new_answers(ledger: &Ledger) -> Result<bool, Refusal> {
    let saved = ledger.answers_from(0, 0).await?.kept.end;
    let is_news = saved != tables::get(ledger, RESTORE_MARK, ROW)?.unwrap_or(0);
    if is_news {
        let change = Change::new().put(RESTORE_MARK, ROW, tables::encode(&saved));
        ledger.change(change, ledger_deadline()).await?;
    }
    Ok(is_news)
}
