//! Each store's holidays. A notice of switching off grows no older while its store has one.

use std::collections::BTreeMap;
use std::ops::Range;

use tallyproof_registry::StoreId;

/// In Unix seconds, and in the order in which they begin.
#[derive(Debug, Default, PartialEq)]
pub struct Closures(BTreeMap<StoreId, Vec<Range<i64>>>);

impl Closures {
    pub fn add(&mut self, store: StoreId, holiday: Range<i64>) {
        let all = self.0.entry(store).or_default();
        all.insert(all.partition_point(|it| it.start < holiday.start), holiday);
    }

    pub fn covers(&self, store: StoreId, at_s: i64) -> bool {
        self.of(store).any(|it| it.contains(&at_s))
    }

    /// When a lease ends, if the store's holidays are left out of its time.
    pub fn prolong(&self, store: StoreId, lease: Range<i64>) -> i64 {
        let Range { start: mut reached, mut end } = lease;
        for holiday in self.of(store) {
            let from = holiday.start.max(reached);
            if from < end.min(holiday.end) {
                (reached, end) = (holiday.end, end + holiday.end - from);
            }
        }
        end
    }

    fn of(&self, store: StoreId) -> impl Iterator<Item = &Range<i64>> {
        self.0.get(&store).into_iter().flatten()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lease_stands_still_once_in_each_holiday_that_it_meets() {
        let mut closures = Closures::default();
        [40..50, 10..20, 12..15, 18..30].into_iter().for_each(|it| closures.add(StoreId(0), it));
        let ends = [6..10, 8..12, 25..29, 25..25, 32..36, 9..21, 60..64]
            .map(|lease| closures.prolong(StoreId(0), lease));
        assert_eq!(ends, [10, 32, 34, 25, 36, 51, 64]);
        assert_eq!(closures.prolong(StoreId(1), 8..12), 12);
    }
}
