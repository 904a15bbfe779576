//! One query's rows, as its runs leave them.

use std::collections::{HashSet, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::gap::Gap;
use super::line::{Changes, Run};

const MAX_ROWS: usize = 5_000;
/// Before 5.19, osquery deletes a query's counter once it is this old, and keeps its rows.
const COUNTER_LIFETIME_S: i64 = 592_200;
/// Most queries run within this long, so one soon shows a new database.
const USUAL_INTERVAL_S: i64 = 3600;

#[derive(Clone, Serialize, Deserialize)]
pub struct Table {
    /// The log that holds its latest line.
    pub log: usize,
    pub run: Run,
    known: Known,
    /// When the counter was last 0, if that was seen.
    counted_from_s: Option<i64>,
    /// Set while the latest run is one that may hold either all the rows or only the changes.
    restart: Option<Restart>,
    /// The rows from before such a run, and its time. They stand if osquery kept its database.
    in_doubt: Option<(Known, i64)>,
    #[serde(default)]
    database: Database,
}

/// What is known of the database that a query's earlier rows were in.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
struct Database {
    /// When the query was first logged, if it has not started again since.
    first_logged_s: i64,
    /// Whether it is taken to have been kept, so that the rows in doubt are given.
    is_presumed: bool,
    /// It was still there at this time.
    kept_until_s: i64,
    /// The query's counter shows nothing about it before this time.
    renewed_by_s: i64,
    /// Whether another query has shown a new one since this one last ran.
    is_gone: bool,
}

/// osquery has had the same database from `since_s` until the end of `times`.
pub struct Kept {
    /// Between the two runs that show it.
    times: Range<i64>,
    since_s: i64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Known {
    pub rows: VecDeque<Row>,
    /// Why there may be more.
    pub gap: Option<Gap>,
}

/// The hash comes first, so that a search among thousands compares little else.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Value", into = "Value")]
pub struct Row {
    hash: u64,
    pub columns: Value,
}

impl From<Value> for Row {
    fn from(columns: Value) -> Self {
        Self { hash: BuildHasherDefault::<DefaultHasher>::new().hash_one(&columns), columns }
    }
}

impl From<Row> for Value {
    fn from(row: Row) -> Self {
        row.columns
    }
}

/// A run with counter 0, in an epoch that has had others. Its rows are in the table's `known`.
#[derive(Clone, Serialize, Deserialize)]
struct Restart {
    earlier: Known,
    /// Whether osquery can have deleted the counter by now.
    is_counter_old: bool,
    /// Whether other queries have yet to learn what it shows.
    #[serde(default)]
    is_news: bool,
}

impl Table {
    pub fn new(log: usize, run: Run) -> Self {
        let mut table = Self {
            log,
            run,
            known: Known::default(),
            counted_from_s: None,
            restart: None,
            in_doubt: None,
            database: Database { first_logged_s: run.time_s, ..Database::default() },
        };
        table.start_afresh();
        table
    }

    pub fn known(&self) -> Known {
        let mut ended = self.clone();
        ended.end_restart();
        let Self { known, in_doubt, database, .. } = ended;
        match in_doubt {
            Some((earlier, _)) if database.is_presumed || earlier.rows.is_empty() => {
                earlier.followed_by(&known)
            }
            Some(_) => Known { gap: known.gap.or(Some(Gap::WasReset)), ..known },
            None => known,
        }
    }

    /// What was known may have been removed since.
    pub fn forget(&mut self, why: Gap) {
        self.known = Known { rows: VecDeque::new(), gap: Some(why) };
        (self.restart, self.in_doubt) = (None, None);
    }

    /// A `run` that was not read may have rows that still stand, if it is older than all that were.
    pub fn note_unread(&mut self, run: Run) {
        let is_older = run.epoch == self.run.epoch && run.time_s < self.database.first_logged_s;
        if is_older && !self.run.is_snapshot {
            self.known.gap.get_or_insert(Gap::LacksRuns);
        }
    }

    /// The times between which osquery got a new database, if the latest run is the first to show
    /// that. Only then does it log a row again: after an edit or a reset it logs changes.
    pub fn take_news(&mut self) -> Option<Range<i64>> {
        let restart = self.restart.as_mut().filter(|it| it.is_news)?;
        restart.is_news = false;
        let is_new = restart.repeated_in(&self.known) > 0
            && (!restart.is_counter_old || restart.is_whole(&self.known));
        is_new.then_some(self.database.kept_until_s..self.run.time_s)
    }

    /// Sets aside the rows of the database that went in these `times`. A query that is empty in the
    /// new one logs nothing.
    pub fn doubt(&mut self, times: &Range<i64>) {
        // A query that first logs shortly before the news is taken to have run in the new one.
        let shortly_s = (times.end.saturating_sub(times.start) / 2).min(USUAL_INTERVAL_S);
        let is_in_new = self.database.renewed_by_s > times.start
            || self.database.first_logged_s > times.end.saturating_sub(shortly_s);
        if !self.run.is_snapshot && !is_in_new {
            self.in_doubt = Some((self.known(), times.end));
            (self.known, self.restart) = Default::default();
            (self.database.kept_until_s, self.database.is_gone) = (times.start, true);
        }
        self.database.is_presumed = false;
    }

    /// What `run` shows of osquery's database, by counting on.
    pub fn counts_on(&self, run: Run) -> Option<Kept> {
        let is_next =
            run.epoch == self.run.epoch && run.counter.checked_sub(1) == Some(self.run.counter);
        let times = self.run.time_s.saturating_add(1)..run.time_s;
        // A new database gives counter 1 too, after an empty run.
        (is_next && run.counter > 1).then_some(Kept { times, since_s: self.database.renewed_by_s })
    }

    /// A counter that went back to 0 while the database was kept was only deleted, so its run held
    /// changes.
    pub fn trust(&mut self, Kept { times, since_s }: &Kept) {
        if *since_s > self.database.kept_until_s {
            return;
        }
        if times.contains(&self.run.time_s) {
            self.end_restart();
        }
        if let Some((earlier, _)) = self.in_doubt.take_if(|it| times.contains(&it.1)) {
            self.bring_back(earlier);
        }
    }

    fn bring_back(&mut self, earlier: Known) {
        (self.known, self.database) = (earlier.followed_by(&self.known), Database::default());
    }

    fn end_restart(&mut self) {
        if let Some(restart) = self.restart.take().filter(|it| !it.is_whole(&self.known)) {
            // As many rows as before may have replaced them all.
            self.database.is_presumed &= self.known.rows.len() < restart.earlier.rows.len();
            match restart.is_counter_old && restart.repeated_in(&self.known) == 0 {
                true => self.in_doubt = Some((restart.earlier, self.run.time_s)),
                false => self.known.gap = Some(Gap::WasReset),
            }
        }
    }

    pub fn begin(&mut self, run: Run) {
        self.end_restart();
        let last = std::mem::replace(&mut self.run, run);
        let was_gone = std::mem::take(&mut self.database.is_gone);
        if run.is_snapshot || last.is_snapshot || run.epoch != last.epoch {
            self.start_afresh();
        } else if run.counter == 0 {
            let counted_from_s = self.counted_from_s.replace(run.time_s);
            let is_counter_old =
                counted_from_s.is_none_or(|it| run.time_s.saturating_sub(it) >= COUNTER_LIFETIME_S);
            let set_aside = self.in_doubt.take_if(|_| was_gone);
            let is_news = set_aside.is_none();
            let (earlier, renewed_by_s) = set_aside.unwrap_or_else(|| (self.known(), run.time_s));
            (self.known, self.in_doubt) = Default::default();
            self.restart = Some(Restart { earlier, is_counter_old, is_news });
            self.database = Database {
                is_presumed: is_news,
                kept_until_s: last.time_s,
                renewed_by_s,
                ..Database::default()
            };
        } else if run.counter - 1 != last.counter {
            self.forget(Gap::LacksRuns);
            if run.counter <= last.counter {
                self.database.renewed_by_s = run.time_s;
            }
        }
    }

    /// A first line with counter 1 may follow an empty run, which logs nothing. But it may also
    /// follow one that has been rotated away.
    fn start_afresh(&mut self) {
        let has_all_rows = self.run.is_snapshot || self.run.counter == 0;
        self.known =
            Known { rows: VecDeque::new(), gap: (!has_all_rows).then_some(Gap::LacksRuns) };
        self.in_doubt = None;
        self.counted_from_s = has_all_rows.then_some(self.run.time_s);
    }

    pub fn change(&mut self, Changes { added, removed }: Changes) {
        // Only a list of changes removes anything.
        if let Some(restart) = self.restart.take_if(|_| !removed.is_empty()) {
            self.bring_back(restart.earlier);
        }
        for row in removed.into_iter().map(Row::from) {
            // Only the database that had a row removes it.
            if let Some((earlier, _)) = self.in_doubt.take_if(|_| !self.known.rows.contains(&row)) {
                self.bring_back(earlier);
            }
            match self.known.rows.iter().position(|it| *it == row) {
                Some(at) => _ = self.known.rows.remove(at),
                None => _ = self.known.gap.get_or_insert(Gap::LacksRuns),
            }
        }
        self.known.add(added.into_iter().map(Row::from));
    }
}

impl Known {
    fn add(&mut self, rows: impl IntoIterator<Item = Row>) {
        self.rows.extend(rows);
        if self.rows.len() > MAX_ROWS {
            self.rows.drain(..self.rows.len() - MAX_ROWS);
            self.gap = Some(Gap::TooLong);
        }
    }

    fn followed_by(mut self, later: &Self) -> Self {
        self.gap = self.gap.or(later.gap);
        self.add(later.rows.iter().cloned());
        self
    }
}

impl Restart {
    /// A run of changes seldom repeats a row, and is never empty. So one that repeats most rows is
    /// whole.
    fn is_whole(&self, run: &Known) -> bool {
        run.rows.is_empty()
            || 2 * self.repeated_in(run) > self.earlier.rows.len()
            || self.earlier.rows.is_empty() && !self.is_counter_old
    }

    fn repeated_in(&self, run: &Known) -> usize {
        let rows = HashSet::<&Row>::from_iter(&run.rows);
        self.earlier.rows.iter().filter(|it| rows.contains(it)).count()
    }
}
