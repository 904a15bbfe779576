//! Keeps the day's memory of earlier matches in the ledger, so that it outlives any querier.
//!
//! Relays remember for ever who testified. A querier that has just started reads only the last
//! saved answers, which at a busy hour cover a few minutes.
//!
//! A question that a full memory pushes out stays on the disk, where the same words find it again.
//! Other words cannot, so answers then carry a warning.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use tallyproof_ledger::{Change, Changed, Ledger, Revision, Row, Scan};
use tallyproof_membership::registry::Fleet;
use tallyproof_overlay::Overlay;
use tallyproof_protocol::{Asked, Collected, EarlierMatches, Prompt, Terms};
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_serving::write_behind::WriteBehind;
use tallyproof_sketch::{Doubt, Warning};
use tallyproof_tables::{
    self as tables, EARLIER_MATCHES, HANDED_IN_MATCHES, MATCHES_VERSION, PUSHED_OUT,
};
use tokio::sync::{Mutex, MutexGuard};

/// The sweeper also saves with each answer. The others read what it has saved this often.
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

    pub fn warning(self, collected: &Collected) -> Option<Warning> {
        let has_forgotten = self.is_recent(self.pushed_out_ms.max(collected.pushed_out_ms()));
        (has_forgotten && collected.has_absent_in_scope())
            .then(|| Doubt::MatchesForgotten.saying(MEMORY_IS_FULL))
    }
}

/// Hands the protocol what was pushed out of its memory about a question that it is about to ask.
/// A querier whose disk fails still counts, and its answer is not saved.
pub async fn recall(ledger: &Ledger, overlay: &Overlay, prompt: &Prompt) -> Recalled {
    let question = (&*prompt.expression, Terms::from(&prompt.options));
    let (recalled, row) = look_up(ledger, tell_the_time(ledger, overlay).await, question);
    if let Some(asked) = row.and_then(|row| tables::unpack(&row).ok()) {
        overlay.tell(move |querier, _, _| querier.recall_matches(recalled.now_ms, asked)).await;
    }
    recalled
}

/// Call it between a question's sweep and the saving of its matches.
pub async fn note_asker(overlay: &Overlay, prompt: &Prompt, asker: String) {
    let (expression, terms) = (prompt.expression.clone(), Terms::from(&prompt.options));
    overlay.tell(move |querier, _, _| querier.note_asker((&expression, terms), &asker)).await;
}

/// Tells the protocol the time by most queriers' clocks, and returns the time by which matches expire.
async fn tell_the_time(ledger: &Ledger, overlay: &Overlay) -> u64 {
    let (agreed_ms, passed_ms) = (ledger.agreed_time_ms(), ledger.passed_time_ms());
    overlay.tell(move |querier, _, _| querier.set_agreed_time(agreed_ms, passed_ms)).await;
    passed_ms
}

fn look_up(ledger: &Ledger, now_ms: u64, question: (&str, Terms)) -> (Recalled, Option<Row>) {
    let pushed_out_ms = tables::get(ledger, PUSHED_OUT, LATEST).ok().flatten();
    let recalled = Recalled { now_ms, pushed_out_ms };
    let mut days =
        [now_ms, now_ms - DAY_MS].into_iter().filter(|_| recalled.is_recent(pushed_out_ms));
    (
        recalled,
        days.find_map(|at_ms| ledger.get(PUSHED_OUT, &pushed_out_key(at_ms, question)).ok()?),
    )
}

/// Keeps the protocol's memory and the ledger's in step. Each question has a row.
pub struct SavedMatches {
    ledger: Ledger,
    overlay: Arc<Overlay>,
    read: Mutex<Read>,
    /// What the ledger holds, for as long as it has this version. Two queriers may both take
    /// themselves for the sweeper, so each write expects the version that its writer knows.
    written: Mutex<Written>,
    news: AtomicU64,
    pub saves: WriteBehind,
}

type Written = Option<(Option<Revision>, EarlierMatches)>;

/// The rows that the protocol has been handed, as they were at this revision of the table.
#[derive(Default)]
struct Read {
    revision: Option<Revision>,
    rows: Arc<HashMap<String, (Revision, Arc<Asked>)>>,
}

impl SavedMatches {
    pub fn new(ledger: Ledger, overlay: Arc<Overlay>) -> Self {
        let (read, written, news, saves) = Default::default();
        Self { ledger, overlay, read, written, news, saves }
    }

    /// Grows whenever the protocol has been handed matches that another querier may have heard.
    pub fn news(&self) -> u64 {
        self.news.load(SeqCst)
    }

    /// Hands the protocol what other queriers have written to this one's copy of the ledger. That is
    /// two small reads while this one is the only writer.
    pub async fn take_news(&self) -> Result<(), Refusal> {
        let written = self.written().await?;
        if written.is_none() {
            self.catch_up().await?;
        }
        self.take_handed_in().await.map(drop)
    }

    fn version(&self) -> Result<Option<Revision>, Refusal> {
        Ok(self.ledger.get(MATCHES_VERSION, LATEST)?.map(|it| it.revision))
    }

    /// Also keeps this querier from writing meanwhile.
    async fn written(&self) -> Result<MutexGuard<'_, Written>, Refusal> {
        let mut written = self.written.lock().await;
        let version = self.version()?;
        written.take_if(|it| it.0 < version);
        Ok(written)
    }

    /// Hands the protocol all that has changed in this querier's copy of the ledger.
    pub async fn catch_up(&self) -> Result<(), Refusal> {
        let mut read = self.read.lock().await;
        let revision = Some(*self.ledger.watch(EARLIER_MATCHES).borrow());
        if read.revision == revision {
            return Ok(());
        }
        let (ledger, old) = (self.ledger.clone(), read.rows.clone());
        let compare = move || {
            let (mut rows, mut changed) = (HashMap::new(), Vec::new());
            for row in ledger.scan(EARLIER_MATCHES, Scan::default())? {
                let asked = match old.get(&row.key) {
                    Some((revision, asked)) if *revision == row.revision => asked.clone(),
                    _ => {
                        let asked = Arc::new(tables::unpack::<Asked>(&row)?);
                        changed.push(asked.clone());
                        asked
                    }
                };
                rows.insert(row.key, (row.revision, asked));
            }
            changed.sort_by_key(|it| it.unix_ms());
            let deleted = old.iter().filter(|(key, _)| !rows.contains_key(*key));
            Ok::<_, Refusal>((Vec::from_iter(deleted.map(|(_, it)| it.1.clone())), changed, rows))
        };
        let (deleted, changed, rows) = run_blocking(compare).await?;
        for some in deleted.chunks(ROWS_PER_CHANGE) {
            let some = some.to_vec();
            self.overlay
                .tell(move |querier, _, _| some.iter().for_each(|it| querier.forget_matches(it)))
                .await;
        }
        for some in changed.chunks(ROWS_PER_CHANGE) {
            let some = some.into();
            self.overlay.tell(|querier, _, _| querier.restore_matches(some)).await;
        }
        self.news.fetch_add(1, SeqCst);
        *read = Read { revision, rows: rows.into() };
        Ok(())
    }

    /// Has the sweeper save the questions whose matches have changed, and the others read them.
    pub async fn follow(self: Arc<Self>, fleet: Arc<Fleet>) {
        fleet.settled().await;
        let mut handed_in = self.ledger.watch(HANDED_IN_MATCHES);
        let hurry = async {
            while handed_in.changed().await.is_ok() {
                self.saves.flush().await;
            }
        };
        tokio::join!(
            self.saves.run("the earlier matches", SAVE_EVERY, || self.save_or_read()),
            hurry
        );
    }

    /// What this querier remembers of a question, for the sweeper.
    pub async fn to_hand_in(&self, prompt: Prompt) -> Option<Vec<u8>> {
        let terms = Terms::from(&prompt.options);
        let asked =
            self.overlay.read(move |it| it.earlier_matches().of((&prompt.expression, terms)));
        Some(tables::pack(&*asked.await.ok()??))
    }

    /// Returns the change that deletes the rows which the protocol now has.
    async fn take_handed_in(&self) -> Result<Option<Change>, Refusal> {
        let (ledger, some) =
            (self.ledger.clone(), Scan { limit: ROWS_PER_CHANGE, ..Scan::default() });
        let read = move || {
            let rows = ledger.scan(HANDED_IN_MATCHES, some)?;
            Ok::<_, Refusal>((Vec::from_iter(rows.iter().flat_map(tables::unpack)), rows))
        };
        let (asked, rows) = run_blocking(read).await?;
        if rows.is_empty() {
            return Ok(None);
        }
        self.overlay
            .tell(|querier, _, _| asked.into_iter().for_each(|it| querier.add_matches(it)))
            .await;
        self.news.fetch_add(1, SeqCst);
        Ok(Some(rows.iter().fold(Change::new(), |all, it| all.delete(HANDED_IN_MATCHES, &it.key))))
    }

    async fn save_or_read(&self) -> Result<(), Refusal> {
        let Self { ledger, overlay, .. } = self;
        let now_ms = tell_the_time(ledger, overlay).await;
        if !overlay.role.is_mine() {
            return self.catch_up().await;
        }
        let mut written = self.written().await?;
        let (mut version, old) = match written.take() {
            Some(written) => written,
            None => {
                ledger.sync(ledger_deadline()).await?;
                let version = self.version()?;
                self.catch_up().await?;
                let rows = self.read.lock().await.rows.clone();
                (version, Vec::from_iter(rows.values().map(|it| it.1.clone()))[..].into())
            }
        };
        let taken = self.take_handed_in().await?;
        let new = overlay.read(|it| it.earlier_matches().clone()).await?;
        let (now, shared) = (new.clone(), ledger.clone());
        let plan = move || {
            let pushed_out_ms = tables::get(&shared, PUSHED_OUT, LATEST)?;
            let changes = changes(&old, &new, Recalled { now_ms, pushed_out_ms });
            Ok::<_, Refusal>(changes.into_iter().chain(trim(&shared, now_ms)?).chain(taken))
        };
        for change in run_blocking(plan).await? {
            let change = change.expect(MATCHES_VERSION, LATEST, version);
            match ledger.note(change.put(MATCHES_VERSION, LATEST, ""), ledger_deadline()).await? {
                Changed::Done(revision) => version = Some(revision),
                Changed::Conflict => return Err(Refusal::unavailable("another has saved matches")),
            }
        }
        *written = Some((version, now));
        Ok(())
    }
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
            change.put(EARLIER_MATCHES, &row_key(asked.question()), tables::pack(asked))
        }));
    }
    for rows in gone.chunks(ROWS_PER_CHANGE) {
        changes.push(rows.iter().fold(Change::new(), |change, asked| {
            let change = change.delete(EARLIER_MATCHES, &row_key(asked.question()));
            let key = pushed_out_key(saved.now_ms, asked.question());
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

fn row_key((expression, terms): (&str, Terms)) -> String {
    let words = blake3::hash(expression.as_bytes());
    match terms {
        Terms(0) => words.to_string(),
        Terms(terms) => format!("{words}/{terms:016x}"),
    }
}

fn pushed_out_key(at_ms: u64, question: (&str, Terms)) -> String {
    day_prefix(at_ms) + &row_key(question)
}

fn day_prefix(at_ms: u64) -> String {
    format!("{:06}/", at_ms / DAY_MS)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ledger refuses a larger change.
    const MAX_CHANGE_BYTES: usize = 48 << 20;

    const INFECTED: (&str, Terms) = ("infected", Terms(0));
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
        let mut after = EarlierMatches::default();
        let in_order = (0..20_000).map(rare).chain([outbreak()]).chain((20_000..150_000).map(rare));
        after.take_in(&in_order.collect());
        let now_ms = NOON_MS + 150_000;

        let directory = tempfile::tempdir().unwrap();
        let first =
            Change::new().put(EARLIER_MATCHES, &row_key(INFECTED), tables::pack(&outbreak()));
        let ledger = tallyproof_serving::testing::lone_ledger(directory.path(), first).await;
        let all = changes(&before, &after, Recalled { now_ms, pushed_out_ms: None });
        // Those in between save the questions that are still in memory.
        for change in [all.first(), all.last()].into_iter().flatten() {
            ledger.change(change.clone(), ledger_deadline()).await.unwrap();
        }
        let found = |hours: u64| {
            let (recalled, row) = look_up(&ledger, now_ms + hours * DAY_MS / 24, INFECTED);
            (recalled.is_recent(recalled.pushed_out_ms), row.map(|it| it.value.to_vec()))
        };
        let kept = (true, Some(tables::pack(&outbreak())));
        assert_eq!([0, 23, 25].map(found), [kept.clone(), kept, (false, None)]);
        assert!(ledger.get(EARLIER_MATCHES, &row_key(INFECTED)).unwrap().is_none());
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
