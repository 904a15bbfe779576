//! One query's rows, as its runs leave them.

use std::collections::{HashSet, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use serde_json::Value;

use super::line::{Changes, Run};

const MAX_ROWS: usize = 5_000;
/// Before 5.19, osquery deletes a query's counter once it is this old, and keeps its rows.
const COUNTER_LIFETIME_S: i64 = 592_200;

const LACKS_RUNS: &str = "osquery's log lacks earlier runs; make it a snapshot query";
const WAS_RESET: &str = "osquery's counter was reset; make it a snapshot query";
const TOO_LONG: &str = "the osquery query has over 5,000 rows; narrow it";
pub const LOST_LINE: &str = "a line of osquery's log is lost, malformed or over 1 MiB";

pub struct Table {
    /// The log that holds its latest line.
    pub log: usize,
    pub run: Run,
    known: Known,
    /// When the counter was last 0, if that was seen.
    counted_from_s: Option<i64>,
    /// Set while the latest run is one that may hold either all the rows or only the changes.
    restart: Option<Restart>,
}

#[derive(Clone, Default)]
pub struct Known {
    pub rows: VecDeque<Row>,
    /// Why there may be more.
    pub gap: Option<&'static str>,
}

/// The hash comes first, so that a search among thousands compares little else.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Row {
    hash: u64,
    pub columns: Value,
}

impl From<Value> for Row {
    fn from(columns: Value) -> Self {
        Self { hash: BuildHasherDefault::<DefaultHasher>::new().hash_one(&columns), columns }
    }
}

/// A run with counter 0, in an epoch that has had others. Its rows are in the table's `known`.
struct Restart {
    earlier: Known,
    /// Whether osquery can have deleted the counter by now.
    is_counter_old: bool,
}

impl Table {
    pub fn new(log: usize, run: Run) -> Self {
        let mut table =
            Self { log, run, known: Known::default(), counted_from_s: None, restart: None };
        table.start_afresh();
        table
    }

    pub fn known(&self) -> Known {
        match &self.restart {
            Some(restart) => restart.outcome(&self.known),
            None => self.known.clone(),
        }
    }

    /// What was known may have been removed since.
    pub fn forget(&mut self, why: &'static str) {
        (self.known, self.restart) = (Known { rows: VecDeque::new(), gap: Some(why) }, None);
    }

    pub fn begin(&mut self, run: Run) {
        if let Some(restart) = self.restart.take() {
            self.known = restart.outcome(&self.known);
        }
        let last = std::mem::replace(&mut self.run, run);
        if run.is_snapshot || last.is_snapshot || run.epoch != last.epoch {
            self.start_afresh();
        } else if run.counter == 0 {
            let counted_from_s = self.counted_from_s.replace(run.time_s);
            let is_counter_old =
                counted_from_s.is_none_or(|it| run.time_s.saturating_sub(it) >= COUNTER_LIFETIME_S);
            self.restart =
                Some(Restart { earlier: std::mem::take(&mut self.known), is_counter_old });
        } else if run.counter - 1 != last.counter {
            self.forget(LACKS_RUNS);
        }
    }

    /// A first line with counter 1 may follow an empty run, which logs nothing. But it may also
    /// follow one that has been rotated away.
    fn start_afresh(&mut self) {
        let has_all_rows = self.run.is_snapshot || self.run.counter == 0;
        self.known = Known { rows: VecDeque::new(), gap: (!has_all_rows).then_some(LACKS_RUNS) };
        self.counted_from_s = has_all_rows.then_some(self.run.time_s);
    }

    pub fn change(&mut self, Changes { added, removed }: Changes) {
        // Only a list of changes removes anything.
        if let Some(restart) = self.restart.take_if(|_| !removed.is_empty()) {
            self.known = restart.earlier.followed_by(&self.known);
        }
        for row in removed.into_iter().map(Row::from) {
            match self.known.rows.iter().position(|it| *it == row) {
                Some(at) => _ = self.known.rows.remove(at),
                None => _ = self.known.gap.get_or_insert(LACKS_RUNS),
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
            self.gap = Some(TOO_LONG);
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
    /// whole, and one that repeats none, when the counter was due to be deleted, has only changes.
    /// Of any other, just its own rows are known.
    fn outcome(&self, run: &Known) -> Known {
        let earlier = &self.earlier;
        let rows = HashSet::<&Row>::from_iter(&run.rows);
        let repeated = earlier.rows.iter().filter(|it| rows.contains(it)).count();
        let is_whole = run.rows.is_empty()
            || 2 * repeated > earlier.rows.len()
            || earlier.rows.is_empty() && !self.is_counter_old;
        if is_whole {
            run.clone()
        } else if repeated == 0 && self.is_counter_old {
            earlier.clone().followed_by(run)
        } else {
            Known { gap: Some(WAS_RESET), ..run.clone() }
        }
    }
}
