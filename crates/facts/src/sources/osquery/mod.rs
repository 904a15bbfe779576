//! The current rows of each scheduled osquery query, rebuilt from osquery's logs.
//!
//! A snapshot query logs all its rows on every run. A differential query logs them once, as run 0,
//! and after that only what changed. If a run is missing, the rows that were added since are given,
//! and the query is named in `fact_gaps`, so that no other row is denied.

mod gap;
mod line;
mod table;

use std::collections::btree_map::Entry::Occupied;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use serde_json::Map;

use self::gap::Gap;
use self::line::{Line, Run};
use self::table::{Known, Table};
use super::process_names::complete_row;
use super::saved::Saved;
use super::{CLOCK_SLACK_S, Reader, cannot_read, facts, gaps};
use crate::tail::{Entry, MAX_LINE_BYTES, Position, Tail};
use crate::{Facts, OsqueryConfig};

/// Of each kind, since a differential query can keep its place long after it has left the schedule.
const MAX_QUERIES: usize = 256;
/// Nothing marks the end of a run that has a line for each row, but that the log stays still.
const STILL: Duration = Duration::from_secs(1);
/// How often one reading waits for that.
const MAX_WAITS: usize = 2;

pub struct Osquery {
    logs: Vec<Tail>,
    max_age_s: i64,
    tables: Tables,
    /// `tables` is saved at each rotation, since a restart can read the rest again.
    saved: Saved,
    /// The last result and its [`Tables::passing_gaps`], cached until another line is read.
    last: Option<(Vec<Option<Gap>>, Facts)>,
}

impl Osquery {
    pub fn new(config: &OsqueryConfig, data_dir: Option<&Path>) -> Self {
        let saved = Saved::new(data_dir, "osquery.json");
        let mut tables: Tables = saved.load().unwrap_or_default();
        tables.keep_only(&config.logs);
        let tail = |(log, at): &(PathBuf, Vec<_>)| {
            Tail::new(log, at.clone()).with_all_history().opened_for_each_write()
        };
        let logs = tables.logs.iter().map(tail).collect();
        Self { logs, max_age_s: config.max_age_s.into(), tables, saved, last: None }
    }

    /// Reads one log to its end. Returns the query whose run may have more lines to come.
    fn catch_up(&mut self, number: usize) -> Result<Option<String>> {
        let (log, mut waits) = (&mut self.logs[number], 0..MAX_WAITS);
        let mut mid_run = None;
        let is_new = !self.tables.last_logged_s.contains_key(&number) && !log.has_other_files();
        loop {
            let (mut before_seam, mut aside) = (Vec::new(), BTreeMap::new());
            let read = log.read(SystemTime::now(), |entry| {
                match entry {
                    Entry::Line(line) if line.trim_ascii().is_empty() => return,
                    Entry::Line(line) => match Line::parse(line) {
                        Ok(line) => {
                            mid_run = line.is_one_row.then(|| line.name.clone());
                            self.tables.outlive_loss(number, line.run, self.max_age_s);
                            self.tables.apply(number, line, is_new, self.max_age_s);
                        }
                        Err(error) => {
                            // Its query's next line will be too long as well.
                            if line.len() as u64 >= MAX_LINE_BYTES {
                                self.tables.lost_s.insert(number, i64::MAX);
                            }
                            self.tables.lose_line(number, &error);
                        }
                    },
                    Entry::Lost(_) => self.tables.lose_line(number, &"it went before it was read"),
                    Entry::Seam => before_seam = self.tables.differential_runs(number),
                    Entry::Aside(line) => {
                        if let Ok(Line { name, run, .. }) = Line::parse(line) {
                            let first: &mut Run = aside.entry(name).or_insert(run);
                            *first = std::cmp::min_by_key(*first, run, |it| it.time_s);
                        }
                    }
                }
                self.last = None;
            });
            self.tables.doubt_the_quiet(before_seam);
            for (name, run) in aside {
                match self.tables.by_name.get_mut(&name) {
                    Some(table) => table.note_unread(run),
                    None => self.tables.may_lack_queries(Gap::LacksRuns, false),
                }
            }
            let before = std::mem::replace(&mut self.tables.logs[number].1, log.positions());
            self.saved.keep(&self.tables, log.was_rotated_since(&before));
            // osquery creates each log only when it has something to put there.
            if read.as_ref().err().is_none_or(|error| error.kind() != ErrorKind::NotFound) {
                read.with_context(cannot_read(log.path()))?;
            }
            let still = log.written().and_then(|it| it.elapsed().ok()).unwrap_or_default();
            mid_run.take_if(|_| still >= STILL);
            if mid_run.is_none() || waits.next().is_none() {
                return Ok(mid_run);
            }
            thread::sleep(STILL.saturating_sub(still));
        }
    }
}

impl Reader for Osquery {
    fn read(&mut self) -> Result<Facts> {
        let mut mid_run = Vec::new();
        for number in 0..self.logs.len() {
            mid_run.extend(self.catch_up(number)?);
        }
        if mid_run.is_empty() && self.tables.spread_news() {
            self.last = None;
        }
        let now_s = Timestamp::now().as_second();
        self.tables.forget_times_after(now_s + CLOCK_SLACK_S);
        let oldest_s = now_s - self.max_age_s;
        ensure!(
            self.tables.last_logged_s.values().any(|time_s| *time_s >= oldest_s),
            "it has logged no results in {} s",
            self.max_age_s
        );
        let passing = self.tables.passing_gaps(oldest_s, &mid_run);
        let unchanged = self.last.take().filter(|last| last.0 == passing);
        let (_, facts) = self.last.insert(unchanged.unwrap_or_else(|| {
            let facts = self.tables.facts(&passing);
            (passing, facts)
        }));
        Ok(facts.clone())
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Tables {
    /// How far each log has been read. Elsewhere a log is known by its place here.
    logs: Vec<(PathBuf, Vec<Position>)>,
    by_name: BTreeMap<String, Table>,
    /// Why there may be other queries, apart from lost lines.
    gap: Option<Gap>,
    /// Whether `gap` is no sign that a differential query's runs in this epoch are missing.
    #[serde(default)]
    has_every_run: bool,
    /// The time of the latest snapshot that was dropped for lack of room.
    #[serde(default)]
    dropped_s: Option<i64>,
    /// The latest differential run, which has osquery's present epoch.
    latest: Option<Run>,
    /// The time in each log's latest line.
    last_logged_s: BTreeMap<usize, i64>,
    /// The logs whose latest line could not be read.
    after_loss: BTreeSet<usize>,
    /// For each log that lacks an earlier line, the time of the next.
    #[serde(default)]
    lost_s: BTreeMap<usize, i64>,
}

impl Tables {
    /// Follows these logs, and keeps what is known from those that were followed before.
    fn keep_only(&mut self, logs: &[PathBuf]) {
        let before = std::mem::take(&mut self.logs);
        let moved =
            |old: usize| logs.iter().position(|it| Some(it) == before.get(old).map(|it| &it.0));
        self.by_name.retain(|_, table| moved(table.log).inspect(|it| table.log = *it).is_some());
        for times in [&mut self.last_logged_s, &mut self.lost_s] {
            *times =
                times.iter().filter_map(|(log, time_s)| Some((moved(*log)?, *time_s))).collect();
        }
        self.after_loss = self.after_loss.iter().copied().filter_map(moved).collect();
        let mut before = BTreeMap::from_iter(before);
        self.logs =
            logs.iter().map(|it| (it.clone(), before.remove(it).unwrap_or_default())).collect();
    }

    fn gap(&self) -> Option<Gap> {
        let lacks_a_line = !(self.after_loss.is_empty() && self.lost_s.is_empty());
        lacks_a_line.then_some(Gap::LostLine).or(self.gap)
    }

    /// Call it once the latest run is whole. Returns whether that showed a new database.
    fn spread_news(&mut self) -> bool {
        let news = self.by_name.values_mut().find_map(Table::take_news);
        news.inspect(|times| self.by_name.values_mut().for_each(|it| it.doubt(times))).is_some()
    }

    /// A log of snapshots no longer misses a line once all its queries have had the time to run
    /// again, or in a new epoch.
    fn outlive_loss(&mut self, log: usize, run: Run, max_age_s: i64) {
        let Occupied(lost_s) = self.lost_s.entry(log) else { return };
        let runs = || self.by_name.values().filter(|it| it.log == log).map(|it| it.run);
        let is_over = run.time_s.saturating_sub(*lost_s.get()) > max_age_s
            || runs().all(|it| it.epoch != run.epoch) && !self.after_loss.contains(&log);
        if is_over && runs().chain([run]).all(|it| it.is_snapshot) {
            lost_s.remove();
        }
    }

    /// For each query, the gap that it has just now, whatever its own lines say.
    fn passing_gaps(&self, oldest_s: i64, mid_run: &[String]) -> Vec<Option<Gap>> {
        // A differential query logs nothing while nothing changes, so it counts as fresh as long as
        // osquery has logged any recent line. Nor does it log an empty first run in a new epoch.
        let gap = |(name, Table { run, .. }): (&String, &Table)| match run.is_snapshot {
            true if run.time_s < oldest_s => Some(Gap::Stale),
            false
                if self
                    .latest
                    .is_some_and(|it| it.epoch != run.epoch && it.time_s != run.time_s) =>
            {
                Some(Gap::OldEpoch)
            }
            _ => mid_run.contains(name).then_some(Gap::MidRun),
        };
        self.by_name.iter().map(gap).collect()
    }

    /// A query whose rows are outdated is still listed, or `has` would deny its present ones.
    fn facts(&self, passing_gaps: &[Option<Gap>]) -> Facts {
        let mut tables = Map::new();
        let mut incomplete = Vec::from_iter(self.gap().map(|why| ("osquery".into(), why.reason())));
        for ((name, table), &gap) in self.by_name.iter().zip(passing_gaps) {
            let Known { rows, gap } = match gap {
                None => table.known(),
                Some(Gap::MidRun) => Known { gap, ..table.known() },
                Some(_) => Known { gap, ..Known::default() },
            };
            tables.insert(
                name.clone(),
                rows.into_iter().map(|it| complete_row(it.columns)).collect(),
            );
            incomplete.extend(gap.map(|why| (format!("osquery.{name}"), why.reason())));
        }
        facts([("osquery", tables.into())]).into_iter().chain(gaps(incomplete)).collect()
    }

    /// What was logged while the clock was ahead is of unknown age.
    fn forget_times_after(&mut self, latest_s: i64) {
        self.last_logged_s.retain(|_, time_s| *time_s <= latest_s);
        let runs = self.by_name.values_mut().map(|table| &mut table.run);
        runs.filter(|run| run.time_s > latest_s).for_each(|run| run.time_s = 0);
    }

    /// A line that is malformed or too long may have changed any query in its log, or have been the
    /// only line of another.
    fn lose_line(&mut self, log: usize, error: &dyn Display) {
        if self.after_loss.insert(log) {
            tracing::warn!("{}: {error}", Gap::LostLine.reason());
        }
        self.by_name
            .values_mut()
            .filter(|it| it.log == log)
            .for_each(|it| it.forget(Gap::LostLine));
    }

    fn differential_runs(&self, log: usize) -> Vec<(String, Run)> {
        let tables = self.by_name.iter().filter(|it| it.1.log == log && !it.1.run.is_snapshot);
        tables.map(|(name, table)| (name.clone(), table.run)).collect()
    }

    /// Lines may be missing after these `runs`. Only a query that has logged since shows, by its
    /// counter, whether any were its own.
    fn doubt_the_quiet(&mut self, runs: Vec<(String, Run)>) {
        for (name, run) in runs {
            self.may_lack_queries(Gap::LacksRuns, false);
            if let Some(table) = self.by_name.get_mut(&name).filter(|it| it.run == run) {
                table.forget(Gap::LacksRuns);
            }
        }
    }

    fn may_lack_queries(&mut self, why: Gap, lacks_runs: bool) {
        self.has_every_run = !lacks_runs && (self.gap.is_none() || self.has_every_run);
        self.gap.get_or_insert(why);
    }

    /// Drops the query of its kind that logged longest before `run`, of those whose next run has all
    /// their rows.
    fn make_room(&mut self, run: Run) {
        let can_go =
            |it: &Run| it.is_snapshot || self.latest.is_some_and(|now| now.epoch != it.epoch);
        let runs = self.by_name.iter().map(|(name, table)| (name, table.run));
        let runs = runs.filter(|it| it.1.is_snapshot == run.is_snapshot);
        let spare = runs.filter(|it| it.1.time_s < run.time_s && can_go(&it.1));
        if let Some((name, last)) =
            spare.min_by_key(|it| it.1.time_s).map(|it| (it.0.clone(), it.1))
        {
            self.by_name.remove(&name);
            self.note_dropped(last, false);
        }
    }

    fn has_no_room_for(&self, run: Run) -> bool {
        self.by_name.values().filter(|it| it.run.is_snapshot == run.is_snapshot).count()
            >= MAX_QUERIES
    }

    fn note_dropped(&mut self, run: Run, lacks_runs: bool) {
        self.dropped_s = self.dropped_s.max(run.is_snapshot.then_some(run.time_s));
        self.may_lack_queries(Gap::TooMany, lacks_runs);
    }

    /// A log `is_new` if it is read for the first time, and shows no sign of rotation.
    fn apply(&mut self, log: usize, line: Line, is_new: bool, max_age_s: i64) {
        let Line { name, run, is_one_row, changes } = line;
        let follows_loss = self.after_loss.remove(&log);
        if follows_loss {
            let lost_s = self.lost_s.entry(log).or_default();
            *lost_s = run.time_s.max(*lost_s);
        }
        if !run.is_snapshot && self.by_name.get(&name).is_none_or(|it| it.run != run) {
            self.spread_news();
        }
        // With one row a line, the lost line may have been the first of this run.
        let may_lack_rows = follows_loss && is_one_row;
        let is_first_line = self.last_logged_s.insert(log, run.time_s).is_none();
        // In a new epoch every query logs all its rows again, so no earlier line is missed.
        if !run.is_snapshot
            && self.latest.replace(run).is_some_and(|it| it.epoch != run.epoch)
            && !follows_loss
        {
            (self.gap, self.lost_s) = Default::default();
            // An epoch makes no snapshot query run again.
            if self.dropped_s.is_some_and(|it| run.time_s.saturating_sub(it) <= max_age_s) {
                self.may_lack_queries(Gap::TooMany, false);
            }
            // A log that no query uses gets no next line.
            self.after_loss.retain(|it| self.last_logged_s.contains_key(it));
        }
        if let Some(kept) = self.by_name.get(&name).and_then(|it| it.counts_on(run)) {
            self.by_name.values_mut().for_each(|it| it.trust(&kept));
        }
        if !self.by_name.contains_key(&name) {
            if self.has_no_room_for(run) {
                self.make_room(run);
            }
            if self.has_no_room_for(run) {
                return self.note_dropped(run, !run.is_snapshot);
            }
            // Other queries' only lines may have gone with this one's earlier runs. Further into a
            // log, or in a new one, counter 1 more likely follows an empty run.
            if !run.is_snapshot && run.counter > u64::from(!is_first_line) {
                let follows_an_empty_run = run.counter == 1 && is_new && changes.removed.is_empty();
                self.may_lack_queries(Gap::LacksRuns, !follows_an_empty_run);
            }
        }
        let lacks_runs =
            self.gap.is_some() && !self.has_every_run || self.lost_s.contains_key(&log);
        let table = self.by_name.entry(name).or_insert_with(|| {
            let mut table = Table::new(log, run);
            // Where lines are missing, counter 0 may be a reset, and not the query's first run.
            if !run.is_snapshot && lacks_runs {
                table.forget(Gap::LacksRuns);
            }
            table
        });
        // A query that switched between snapshot and differential still has old lines in the other
        // log.
        if run.is_snapshot != table.run.is_snapshot && run.time_s < table.run.time_s {
            return;
        }
        if run != table.run || run.is_snapshot && !is_one_row {
            table.begin(run);
        }
        table.log = log;
        if may_lack_rows {
            table.forget(Gap::LostLine);
        }
        table.change(changes);
    }
}
