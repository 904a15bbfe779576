//! A monitor's past checks. Most differ from the one before only in their time and their figures, so a
//! run of those shares one row, under the number of its first.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tallyproof_api::monitor::Check;
use tallyproof_ledger::{Change, Ledger, Scan};

use super::state::State;
use super::stored::{CHECKS, KEPT_CHECKS, numbered, rows_of};
use crate::refusal::Refusal;
use crate::tables;

/// A new row begins at least at every multiple of this.
const LONGEST_RUN: u64 = 32;

#[derive(Serialize, Deserialize)]
struct Run {
    #[serde(flatten)]
    first: Check,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    later: Vec<Figures>,
}

/// Milliseconds since the first check of the run, `count`, `at_most`, `unconfirmed` and `new_matches`.
type Figures = (i64, Option<u64>, Option<u64>, u64, u64);

impl Run {
    /// `None` if the check differs in more than its figures.
    fn with(mut self, check: &Check) -> Option<Self> {
        let after_ms = check.at.as_millisecond() - self.first.at.as_millisecond();
        let figures = (after_ms, check.count, check.at_most, check.unconfirmed, check.new_matches);
        self.later.push(figures);
        (self.check(figures) == *check).then_some(self)
    }

    fn check(&self, (after_ms, count, at_most, unconfirmed, new_matches): Figures) -> Check {
        let at_ms = self.first.at.as_millisecond() + after_ms;
        let at = Timestamp::from_millisecond(at_ms).unwrap_or_default();
        Check { at, count, at_most, unconfirmed, new_matches, ..self.first.clone() }
    }
}

/// Makes `change` save the next check and drop those that are too old, and counts it in `state`.
pub fn append(
    ledger: &Ledger,
    mut change: Change,
    name: &str,
    state: &mut State,
    check: &Check,
) -> Result<Change, Refusal> {
    let (number, mut run) = (state.checks, None::<Run>);
    if !number.is_multiple_of(LONGEST_RUN) {
        run = tables::get(ledger, CHECKS, &numbered(name, state.run_began))?;
    } else if let Some(oldest) = number.checked_sub(KEPT_CHECKS.next_multiple_of(LONGEST_RUN)) {
        let rows =
            ledger.scan(CHECKS, Scan { limit: 2 * LONGEST_RUN as usize, ..rows_of(name) })?;
        for row in rows.iter().filter(|row| row.key < numbered(name, oldest)) {
            change = change.delete(CHECKS, &row.key);
        }
    }
    let is_last = |run: &Run| state.run_began + run.later.len() as u64 + 1 == number;
    let run = run.filter(is_last).and_then(|it| it.with(check)).unwrap_or_else(|| {
        state.run_began = number;
        Run { first: check.clone(), later: Vec::new() }
    });
    state.checks += 1;
    Ok(change.put(CHECKS, &numbered(name, state.run_began), tables::encode(&run)))
}

/// Newest first.
pub fn newest(ledger: &Ledger, name: &str, limit: usize) -> Result<Vec<Check>, Refusal> {
    let mut checks = Vec::new();
    for row in ledger.scan(CHECKS, Scan { reverse: true, limit, ..rows_of(name) })? {
        let run: Run = tables::decode(&row)?;
        let all = run.later.iter().rev().map(|&it| run.check(it)).chain([run.first.clone()]);
        checks.extend(all.take(limit - checks.len()));
    }
    Ok(checks)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::deadlines::ledger_deadline;

    fn check(number: u64) -> Check {
        Check {
            at: Timestamp::from_millisecond(60_007 * number as i64).unwrap(),
            count: Some(number % 7),
            at_most: Some(20_000 + number),
            answer_id: (number % 500 == 3).then(|| "saved".into()),
            ..Check::default()
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_day_of_checks_comes_back_whole_from_few_rows_that_follow_an_earlier_releases() {
        let directory = tempfile::tempdir().unwrap();
        let old =
            |change: Change, n| change.put(CHECKS, &numbered("m", n), tables::encode(&check(n)));
        let ledger =
            tables::tests::lone_ledger(directory.path(), (0..1400).fold(Change::new(), old)).await;
        let mut state = State { checks: 1400, ..State::default() };
        for number in 1400..1540 {
            let change = append(&ledger, Change::new(), "m", &mut state, &check(number)).unwrap();
            while ledger.change(change.clone(), ledger_deadline()).await.is_err() {}
        }
        assert!(newest(&ledger, "m", 1440).unwrap().into_iter().eq((100..1540).rev().map(check)));
        let keys = ledger.scan(CHECKS, rows_of("m")).unwrap().into_iter().map(|it| it.key);
        let runs = [1400, 1408, 1440, 1472, 1503, 1504, 1536];
        assert!(keys.eq((96..1400).chain(runs).map(|it| numbered("m", it))));
    }
}
