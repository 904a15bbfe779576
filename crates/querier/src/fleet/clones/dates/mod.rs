//! When each host last answered, which is what its next run's disk is held against.
//!
//! Whichever querier sweeps adds a row to a log in the ledger before it gives the answer. So any
//! querier can judge a disk, whatever has become of the one that swept.

mod table;
mod without_leave;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tallyproof_ledger::{Change, HistoryFilter, Ledger, Scan};
use tallyproof_registry::AgentId;
use tallyproof_sketch::{Evidence, Verdict};
use tokio::sync::oneshot;

pub use self::table::LastAnswer;
use self::table::Stretches;
use self::without_leave::{AllDates, News};
use crate::blocking::{run_blocking, run_queued};
use crate::deadlines::ledger_deadline;
use crate::fleet::bars::last_restore;
use crate::fleet::registry::Fleet;
use crate::overlay::Overlay;
use crate::refusal::Refusal;
use crate::tables::{self, ANSWER_DATES, ANSWER_DATES_SINCE};
use crate::write_behind::WriteBehind;

/// For idle sweeps and late receipts, which no answer waits for.
const SAVE_EVERY: Duration = Duration::from_secs(1);
/// This many rows are replaced by one with every host's date.
const MAX_ROWS: usize = 128;
const ANSWERS_AT_FIRST: usize = 1000;
/// A fast clock can date a saved answer up to this long after its sweep.
const SAVED_WITHIN_S: u32 = 10;
const SINCE: &str = "restore";
const LOST_UNTIL: &str = "lost-until";

pub struct Dates {
    ledger: Ledger,
    fleet: Arc<Fleet>,
    overlay: Arc<Overlay>,
    read: Mutex<Read>,
    /// The dates that the ledger has yet to take, and their row.
    unsaved: tokio::sync::Mutex<Option<(AllDates, Vec<u8>)>>,
    /// The term in which this querier last looked for undated answers as the leader, and the newest that it saw.
    looked: tokio::sync::Mutex<(u64, u32)>,
    pub saves: WriteBehind,
}

#[derive(Default)]
struct Read {
    table: AllDates,
    last_key: Option<String>,
    /// How many rows have been read since this querier last looked at the log's length.
    rows: usize,
}

impl Dates {
    pub fn start(ledger: Ledger, fleet: Arc<Fleet>, overlay: Arc<Overlay>) -> Arc<Self> {
        let (read, unsaved, looked, saves) = Default::default();
        let dates = Arc::new(Self { ledger, fleet, overlay, read, unsaved, looked, saves });
        let shared = dates.clone();
        tokio::spawn(async move {
            shared.fleet.settled().await;
            let saves = shared.saves.run("the hosts' dates", SAVE_EVERY, || shared.save());
            tokio::join!(saves, shared.follow())
        });
        dates
    }

    /// For a key that has had these IDs, oldest first: its last answer with leave, and any later one by
    /// another run than this. The first is `None` until the leader has begun the log.
    pub async fn of(
        self: &Arc<Self>,
        agents: Vec<AgentId>,
        run: u32,
    ) -> Result<(Option<LastAnswer>, Option<u32>), Refusal> {
        self.ledger.sync(ledger_deadline()).await?;
        let shared = self.clone();
        let look_up = move || {
            let has_begun = shared.beginning()?.is_none();
            shared.read_new(|Read { table, .. }| {
                let last = has_begun.then(|| table.with_leave.of(&agents, shared.now_s()));
                Ok((last, table.without_leave(&agents, run)))
            })
        };
        // In a task of its own, so that reading everybody's dates is not charged to this caller.
        tokio::spawn(run_queued(look_up)).await.map_err(|_| Refusal::not_ready(None))?
    }

    /// Whether a restore may have lost the answers of this date. Call it after [`Self::of`].
    pub fn may_have_lost(&self, date_s: u32) -> Result<bool, Refusal> {
        Ok(tables::get(&self.ledger, ANSWER_DATES_SINCE, LOST_UNTIL)? >= Some(date_s))
    }

    async fn save(self: &Arc<Self>) -> Result<(), Refusal> {
        let shared = self.clone();
        if let Some(change) = run_blocking(move || shared.beginning()).await? {
            self.begin(change).await?;
        }
        self.date_undated_answers().await?;
        if let Some(row) = self.unsaved_row().await {
            self.append(row.clone()).await?;
            self.unsaved.lock().await.take_if(|it| it.1 == row);
        }
        Ok(())
    }

    /// All the dates that this querier's sweeps have given, and that the ledger may lack.
    pub async fn unsaved_row(&self) -> Option<Vec<u8>> {
        let mut unsaved = self.unsaved.lock().await;
        let (reply, dates) = oneshot::channel();
        self.overlay
            .tell(|querier, _, _| {
                _ = reply.send((querier.take_dates(), querier.take_dates_without_leave()))
            })
            .await;
        if let Some((dates, runs)) =
            dates.await.ok().filter(|it| !it.0.is_empty() || !it.1.is_empty())
        {
            let news = dates.into_iter().map(|it| it.map_or(LastAnswer::Never, LastAnswer::At));
            let (mut table, now_s) = (unsaved.take().unwrap_or_default().0, self.now_s());
            let add = move || {
                table.add(News(Stretches::of(&Vec::from_iter(news)), runs), now_s);
                let row = tables::pack(&table.as_news());
                (table, row)
            };
            *unsaved = Some(run_blocking(add).await);
        }
        unsaved.as_ref().map(|it| it.1.clone())
    }

    async fn append(&self, row: Vec<u8>) -> Result<(), Refusal> {
        self.ledger.change(Change::new().append(ANSWER_DATES, row), ledger_deadline()).await?;
        Ok(())
    }

    /// A leader of an earlier release saves answers and no dates, and any may be lost between the two.
    /// So followers make up for that, and a new leader does before its first row.
    async fn date_undated_answers(self: &Arc<Self>) -> Result<(), Refusal> {
        let (mut looked, term) = (self.looked.lock().await, self.ledger.status().term);
        let leads = self.ledger.is_leader();
        if leads && looked.0 == term {
            return Ok(());
        }
        let newest = self.ledger.history(HistoryFilter { limit: 1, ..<_>::default() }).await?;
        let newest_s = newest.items.first().map_or(0, |it| (it.summary.asked_at_ms / 1000) as u32);
        if newest_s != looked.1 {
            let shared = self.clone();
            let latest = |read: &mut Read| {
                Ok(read.table.with_leave.0.iter().filter_map(|it| it.recorded_s()).max())
            };
            let dated_s = run_blocking(move || shared.read_new(latest)).await?;
            if Some(newest_s.saturating_sub(SAVED_WITHIN_S)) > dated_s {
                let nothing = vec![LastAnswer::Never; self.fleet.current().await.agents.len()];
                // A match may be from a run without leave.
                let date = |verdict, asked_s: u32| {
                    (verdict == Verdict::NoMatch).then(|| asked_s.saturating_sub(SAVED_WITHIN_S))
                };
                let dates =
                    self.with_saved_answers(nothing, dated_s.max(Some(looked.1)), date).await?;
                let row = run_blocking(move || tables::pack(&Stretches::of(&dates))).await;
                self.append(row).await?;
            }
        }
        *looked = (if leads { term } else { 0 }, newest_s);
        Ok(())
    }

    /// The change that begins the log, unless it has been kept since the last restore.
    fn beginning(&self) -> Result<Option<Change>, Refusal> {
        let since = tables::encode(&last_restore(&self.ledger)?);
        let row = self.ledger.get(ANSWER_DATES_SINCE, SINCE)?;
        Ok(row.as_ref().is_none_or(|it| it.value != since).then(|| {
            let change = Change::new().expect(ANSWER_DATES_SINCE, SINCE, row.map(|it| it.revision));
            change.put(ANSWER_DATES_SINCE, SINCE, since)
        }))
    }

    /// Has the leader note that every host may have given answers that the log lacks.
    async fn begin(&self, mut change: Change) -> Result<(), Refusal> {
        if !self.ledger.is_leader() {
            return Err(Refusal::unavailable("the leader has yet to begin their log"));
        }
        let hosts = self.fleet.current().await.agents.len();
        let mut dates = vec![LastAnswer::Unknown { not_before: None }; hosts];
        if self.ledger.get(ANSWER_DATES_SINCE, SINCE)?.is_none() {
            let date = |verdict, asked_s| {
                matches!(verdict, Verdict::Match | Verdict::NoMatch).then_some(asked_s)
            };
            dates = self.with_saved_answers(dates, None, date).await?;
        }
        if last_restore(&self.ledger)?.is_some() {
            change = change.put(ANSWER_DATES_SINCE, LOST_UNTIL, tables::encode(&self.now_s()));
            dates
                .iter_mut()
                .for_each(|it| *it = LastAnswer::Unknown { not_before: it.recorded_s() });
        }
        let row = run_blocking(move || tables::pack(&Stretches::of(&dates))).await;
        tables::commit(&self.ledger, change.append(ANSWER_DATES, row), "another has begun it").await
    }

    /// With the `date` of each host's latest verdict that has one, in the answers since `after_s`.
    async fn with_saved_answers(
        &self,
        mut dates: Vec<LastAnswer>,
        after_s: Option<u32>,
        date: fn(Verdict, u32) -> Option<u32>,
    ) -> Result<Vec<LastAnswer>, Refusal> {
        let newest = HistoryFilter { limit: ANSWERS_AT_FIRST, ..HistoryFilter::default() };
        let mut undated = Vec::from_iter((0..dates.len() as u32).map(AgentId));
        for summary in self.ledger.history(newest).await?.items.into_iter().map(|it| it.summary) {
            // In one from a kept store, the hosts may have other numbers.
            if !undated.is_empty()
                && Some((summary.asked_at_ms / 1000) as u32) > after_s
                && self.ledger.kept_with(&summary.id)?.is_none()
                && let Some(json) = self.ledger.evidence(&summary.id, ledger_deadline()).await?
            {
                let registry = self.fleet.registry();
                let read = move || {
                    if let Ok(Evidence { statement, .. }) = serde_json::from_slice(&json) {
                        let asked_s = (summary.asked_at_ms / 1000) as u32;
                        undated.retain(|&it| {
                            let was_member =
                                registry.agents[it.index()].counts_in(statement.registry_version);
                            let verdict = statement.hosts.verdict(it).filter(|_| was_member);
                            let Some(at_s) = verdict.and_then(|it| date(it, asked_s)) else {
                                return true;
                            };
                            dates[it.index()] = LastAnswer::At(at_s);
                            false
                        });
                    }
                    (dates, undated)
                };
                (dates, undated) = run_queued(read).await;
            }
        }
        Ok(dates)
    }

    /// Reads the log as it grows, so that no notice waits for that. The leader keeps it short.
    async fn follow(self: &Arc<Self>) {
        loop {
            tokio::time::sleep(SAVE_EVERY).await;
            let shared = self.clone();
            // One that fails is made good by the next.
            let plan = move || shared.read_new(|read| shared.compaction(read));
            if let Ok(Some(change)) = run_blocking(plan).await {
                self.ledger.change(change, ledger_deadline()).await.ok();
            }
        }
    }

    /// The last row that was read comes to hold all, so a querier that missed the others misses nothing.
    fn compaction(&self, read: &mut Read) -> Result<Option<Change>, Refusal> {
        let is_due = read.rows >= MAX_ROWS && self.ledger.is_leader();
        let Some(last) = read.last_key.as_ref().filter(|_| is_due) else { return Ok(None) };
        read.rows = 0;
        let all = Change::new().put(ANSWER_DATES, last, tables::pack(&read.table.as_news()));
        let rows = self.ledger.scan(ANSWER_DATES, Scan::default())?;
        let earlier = rows.iter().filter(|row| row.key < *last);
        Ok(Some(earlier.fold(all, |change, row| change.delete(ANSWER_DATES, &row.key))))
    }

    pub fn now_s(&self) -> u32 {
        (self.ledger.agreed_time_ms() / 1000) as u32
    }

    fn read_new<T>(
        &self,
        then: impl FnOnce(&mut Read) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        let mut read = self.read.lock().expect("nothing panics while holding the dates");
        let new = Scan { after: read.last_key.clone(), ..Scan::default() };
        for row in self.ledger.scan(ANSWER_DATES, new)? {
            read.table.add(tables::unpack(&row)?, self.now_s());
            (read.last_key, read.rows) = (Some(row.key), read.rows + 1);
        }
        then(&mut read)
    }
}
