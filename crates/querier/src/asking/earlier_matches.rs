//! Keeps the day's memory of earlier matches in the ledger, so that it outlives any querier.
//!
//! Relays remember for ever who testified. A querier that has just started reads only the last
//! saved answers, which at a busy hour cover a few minutes.
//!
//! A question that a full memory pushes out stays on the disk, where the same words find it again.
//! Other words cannot, so answers then carry a warning.

use std::sync::Arc;
use std::time::Duration;

use tallyproof_ledger::{Change, Ledger, Row, Scan};
use tallyproof_protocol::{Collected, EarlierMatches};

use crate::blocking::run_blocking;
use crate::deadlines::ledger_deadline;
use crate::fleet::registry::Fleet;
use crate::overlay::Overlay;
use crate::refusal::Refusal;
use crate::tables::{self, EARLIER_MATCHES, PUSHED_OUT};

/// What is newer than this is learned again from the saved answers.
const SAVE_EVERY: Duration = Duration::from_secs(10);
/// The whole memory may be more than one change can hold, and would hold up the saving of answers.
const ROWS_PER_CHANGE: usize = 256;

const DAY_MS: u64 = 24 * 3600 * 1000;
/// The row of `PUSHED_OUT` with the latest [`EarlierMatches::pushed_out_ms`]. It sorts last.
const LATEST: &str = "latest";

const MEMORY_IS_FULL: &str = "The queriers were asked too many different questions in the last day \
    to remember every outbreak. If this question rewords one of those, relays could hide its matches \
    among the unheard hosts unnoticed. Go by the interval, or ask in the first words.";

/// Whether the ledger says that an outbreak of the last day has been pushed out.
#[derive(Clone, Copy)]
pub struct Recalled {
    now_ms: u64,
    pushed_out_ms: Option<u64>,
}

impl Recalled {
    fn is_recent(self, pushed_out_ms: Option<u64>) -> bool {
        pushed_out_ms.is_some_and(|it| self.now_ms.saturating_sub(it) < DAY_MS)
    }

    pub fn warning(self, collected: &Collected) -> Option<String> {
        let has_forgotten = self.is_recent(self.pushed_out_ms.max(collected.pushed_out_ms()));
        (has_forgotten && collected.has_absent_in_scope()).then(|| MEMORY_IS_FULL.into())
    }
}

/// Hands the protocol what was pushed out of its memory about a question that it is about to ask.
/// A querier whose disk fails still counts, and its answer is not saved.
pub async fn recall(ledger: &Ledger, overlay: &Overlay, expression: &str) -> Recalled {
    let (recalled, row) = look_up(ledger, ledger.agreed_time_ms(), expression);
    if let Some(asked) = row.and_then(|row| tables::unpack(&row).ok()) {
        overlay.tell(move |querier, _, _| querier.recall_matches(recalled.now_ms, asked)).await;
    }
    recalled
}

fn look_up(ledger: &Ledger, now_ms: u64, expression: &str) -> (Recalled, Option<Row>) {
    let pushed_out_ms = tables::get(ledger, PUSHED_OUT, LATEST).ok().flatten();
    let recalled = Recalled { now_ms, pushed_out_ms };
    let mut days =
        [now_ms, now_ms - DAY_MS].into_iter().filter(|_| recalled.is_recent(pushed_out_ms));
    (
        recalled,
        days.find_map(|at_ms| ledger.get(PUSHED_OUT, &pushed_out_key(at_ms, expression)).ok()?),
    )
}

/// Hands the saved memory to the protocol, and returns it.
pub async fn restore(ledger: &Ledger, overlay: &Overlay) -> Result<EarlierMatches, Refusal> {
    let shared = ledger.clone();
    let read = move || {
        let rows = shared.scan(EARLIER_MATCHES, Scan::default())?;
        rows.iter().map(tables::unpack).collect::<Result<EarlierMatches, _>>()
    };
    let saved = run_blocking(read).await?;
    let (own, copy) = (overlay.read(|it| it.earlier_matches().clone()).await?, saved.clone());
    let (merged, own) = run_blocking(move || (own.merged(&copy), own)).await;
    overlay.tell(move |querier, _, _| querier.take_merged_matches(&own, merged)).await;
    Ok(saved)
}

/// Has the sweeper save the questions whose matches have changed, a row for each.
pub async fn save(ledger: Ledger, fleet: Arc<Fleet>, overlay: Arc<Overlay>) {
    fleet.settled().await;
    // What the ledger holds, for as long as nobody else can have written to it.
    let mut saved = None;
    loop {
        let agreed_ms = ledger.agreed_time_ms();
        overlay.tell(move |querier, _, _| querier.set_agreed_time(agreed_ms)).await;
        tokio::time::sleep(SAVE_EVERY).await;
        let epoch = overlay.role.epoch();
        let known = saved.take().filter(|(of, _)| *of == epoch).map(|(_, it)| it);
        if overlay.role.is_mine() {
            match save_changes(&ledger, &overlay, known).await {
                Ok(now) => saved = Some((epoch, now)),
                Err(refusal) => tracing::debug!(refusal.reason, "cannot save the earlier matches"),
            }
        }
    }
}

async fn save_changes(
    ledger: &Ledger,
    overlay: &Overlay,
    known: Option<EarlierMatches>,
) -> Result<EarlierMatches, Refusal> {
    let old = match known {
        Some(old) => old,
        None => restore(ledger, overlay).await?,
    };
    let new = overlay.read(|it| it.earlier_matches().clone()).await?;
    let now = new.clone();
    let (now_ms, shared) = (ledger.agreed_time_ms(), ledger.clone());
    let plan = move || {
        let pushed_out_ms = tables::get(&shared, PUSHED_OUT, LATEST)?;
        let changes = changes(&old, &new, Recalled { now_ms, pushed_out_ms });
        Ok::<_, Refusal>(changes.into_iter().chain(trim(&shared, now_ms)?))
    };
    for change in run_blocking(plan).await? {
        ledger.change(change, ledger_deadline()).await?;
    }
    Ok(now)
}

/// While the memory is full, every question that leaves it early is kept, even one that was cured.
/// Its hosts say no again when it is recalled.
fn changes(old: &EarlierMatches, new: &EarlierMatches, saved: Recalled) -> Vec<Change> {
    let [changed, gone] = new.changes_since(old);
    let latest_ms = new.pushed_out_ms().max(saved.pushed_out_ms);
    let mut changes = Vec::new();
    if latest_ms > saved.pushed_out_ms {
        changes.push(Change::new().put(PUSHED_OUT, LATEST, tables::encode(&latest_ms)));
    }
    for rows in changed.chunks(ROWS_PER_CHANGE) {
        changes.push(rows.iter().fold(Change::new(), |change, asked| {
            change.put(EARLIER_MATCHES, &row_key(asked.expression()), tables::pack(asked))
        }));
    }
    for rows in gone.chunks(ROWS_PER_CHANGE) {
        changes.push(rows.iter().fold(Change::new(), |change, asked| {
            let change = change.delete(EARLIER_MATCHES, &row_key(asked.expression()));
            let key = pushed_out_key(saved.now_ms, asked.expression());
            match saved.is_recent(latest_ms) && asked.is_current(saved.now_ms) {
                true => change.put(PUSHED_OUT, &key, tables::pack(asked)),
                false => change,
            }
        }));
    }
    changes
}

/// Deletes some of what was pushed out before yesterday.
fn trim(ledger: &Ledger, now_ms: u64) -> Result<Option<Change>, Refusal> {
    let kept_from = day_prefix(now_ms - DAY_MS);
    let mut rows = ledger.scan(PUSHED_OUT, Scan { limit: ROWS_PER_CHANGE, ..Scan::default() })?;
    rows.retain(|row| row.key < kept_from);
    let change = rows.iter().fold(Change::new(), |change, row| change.delete(PUSHED_OUT, &row.key));
    Ok((!rows.is_empty()).then_some(change))
}

fn row_key(expression: &str) -> String {
    blake3::hash(expression.as_bytes()).to_hex().to_string()
}

fn pushed_out_key(at_ms: u64, expression: &str) -> String {
    day_prefix(at_ms) + &row_key(expression)
}

fn day_prefix(at_ms: u64) -> String {
    format!("{:06}/", at_ms / DAY_MS)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ledger refuses a larger change.
    const MAX_CHANGE_BYTES: usize = 48 << 20;

    const NOTHING: Recalled = Recalled { now_ms: 0, pushed_out_ms: None };

    /// Rarer questions about the same hosts fill first the hosts' own room, and then the shared.
    #[tokio::test(flavor = "multi_thread")]
    async fn an_outbreak_that_is_pushed_out_is_found_on_the_disk_and_warned_of_for_a_day() {
        const NOON_MS: u64 = 20_000 * DAY_MS + DAY_MS / 2;
        let asked = |expression: String, at_ms: u64, matches: std::ops::Range<u32>| {
            let none = &[0_u32; 0][..];
            let asked = (expression, at_ms, Vec::from_iter(matches), none, 0, none, none, 0);
            postcard::from_bytes(&postcard::to_stdvec(&asked).unwrap()).unwrap()
        };
        let rare = |n: u32| {
            let first = n % 20_000;
            asked(format!("n == {n}"), NOON_MS + u64::from(n), first..first + 2 + n / 20_000)
        };
        let outbreak = || asked("infected".into(), NOON_MS + 20_000, 0..12);
        let before: EarlierMatches = [outbreak()].into_iter().collect();
        let after = before.merged(&(0..150_000).map(rare).collect());
        let now_ms = NOON_MS + 150_000;

        let directory = tempfile::tempdir().unwrap();
        let first =
            Change::new().put(EARLIER_MATCHES, &row_key("infected"), tables::pack(&outbreak()));
        let ledger = tables::tests::lone_ledger(directory.path(), first).await;
        let all = changes(&before, &after, Recalled { now_ms, pushed_out_ms: None });
        // Those in between save the questions that are still in memory.
        for change in [all.first(), all.last()].into_iter().flatten() {
            ledger.change(change.clone(), ledger_deadline()).await.unwrap();
        }
        let found = |hours: u64| {
            let (recalled, row) = look_up(&ledger, now_ms + hours * DAY_MS / 24, "infected");
            (recalled.is_recent(recalled.pushed_out_ms), row.map(|it| it.value.to_vec()))
        };
        let kept = (true, Some(tables::pack(&outbreak())));
        assert_eq!([0, 23, 25].map(found), [kept.clone(), kept, (false, None)]);
        assert!(ledger.get(EARLIER_MATCHES, &row_key("infected")).unwrap().is_none());
        assert_eq!(
            [1, 2].map(|days| trim(&ledger, now_ms + days * DAY_MS).unwrap().is_some()),
            [false, true]
        );
        ledger.shutdown().await;
    }

    #[test]
    fn a_memory_that_is_too_large_for_one_change_is_saved_in_several() {
        // As many hosts as a question's three lists hold, in an order that does not compress.
        let hosts = || Vec::from_iter((0..8192).map(|_| rand::random_range(0..400_000_u32)));
        let [matches, spoiled, excused] = [hosts(), hosts(), hosts()];
        let asked = |n| {
            let asked = (format!("n == {n}"), 0, &matches, &[0_u32][..], 0, &spoiled, &excused, 0);
            postcard::from_bytes(&postcard::to_stdvec(&asked).unwrap()).unwrap()
        };
        let changes = changes(&EarlierMatches::default(), &(0..1024).map(asked).collect(), NOTHING);
        let sizes = Vec::from_iter(changes.iter().map(|it| postcard::to_stdvec(it).unwrap().len()));
        assert!(sizes.iter().sum::<usize>() > MAX_CHANGE_BYTES, "{sizes:?}");
        assert!(sizes.iter().all(|&it| it < MAX_CHANGE_BYTES / 2), "{sizes:?}");
    }
}
