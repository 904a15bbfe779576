//! Has new keepsakes made now and then while answers are saved, so that a rollback shows even if it loses
//! nothing else.

use std::sync::Arc;
use std::time::Duration;

use tallyproof_ledger::{Change, Ledger};
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, RESTORE_MARK};
use tokio::time::sleep;

use super::handing_out::Keepsakes;

const ROW: &str = "answers-saved";
const LOOK_EVERY: Duration = Duration::from_secs(10);
/// Large keepsakes are made less often, so that each keeper fetches about this much at most.
const BYTES_PER_S: usize = 10_000;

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
