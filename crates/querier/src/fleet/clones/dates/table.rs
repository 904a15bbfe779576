//! Every host's date, and the rows that add to them.

use std::iter::repeat_n;

use serde::{Deserialize, Serialize};
use tallyproof_protocol::CLOCKS_APART_S;
use tallyproof_registry::AgentId;

/// When the last sweep began that heard a host with leave, in Unix seconds. Postcard numbers the
/// variants by position, so add new ones at the end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum LastAnswer {
    #[default]
    Never,
    At(u32),
    /// It may have answered in a time of which there is no record, and has not been heard since.
    Unknown {
        not_before: Option<u32>,
    },
}

/// News of each host in order of ID, as stretches of hosts that have the same.
#[derive(Serialize, Deserialize)]
pub struct Stretches(Vec<(usize, LastAnswer)>);

/// By agent ID.
#[derive(Default)]
pub struct Table(pub Vec<LastAnswer>);

impl LastAnswer {
    /// The latest answer that is on record.
    pub fn recorded_s(self) -> Option<u32> {
        match self {
            Self::Never => None,
            Self::At(at_s) => Some(at_s),
            Self::Unknown { not_before } => not_before,
        }
    }

    /// What is known once `news` has followed this. A querier that was paused saves old news, so only a date
    /// that has yet to come can be from a clock that has since been set back.
    fn then(self, news: Self, now_s: u32) -> Self {
        match news {
            Self::Never => self,
            Self::At(at_s) => Self::At(match self.recorded_s() {
                Some(known_s) if known_s <= now_s.saturating_add(CLOCKS_APART_S) => {
                    known_s.max(at_s)
                }
                _ => at_s,
            }),
            Self::Unknown { not_before } => {
                Self::Unknown { not_before: not_before.or(self.recorded_s()) }
            }
        }
    }
}

impl Stretches {
    pub fn of(hosts: &[LastAnswer]) -> Self {
        Self(hosts.chunk_by(PartialEq::eq).map(|same| (same.len(), same[0])).collect())
    }
}

impl Table {
    pub fn add(&mut self, Stretches(stretches): Stretches, now_s: u32) {
        let hosts = stretches.iter().map(|it| it.0).sum();
        self.0.resize(self.0.len().max(hosts), LastAnswer::Never);
        let news = stretches.into_iter().flat_map(|(hosts, news)| repeat_n(news, hosts));
        self.0.iter_mut().zip(news).for_each(|(known, news)| *known = known.then(news, now_s));
    }

    /// For a key that has had these IDs, oldest first.
    pub fn of(&self, agents: &[AgentId], now_s: u32) -> LastAnswer {
        let each = agents.iter().filter_map(|it| self.0.get(it.index()).copied());
        each.fold(LastAnswer::Never, |known, news| known.then(news, now_s))
    }
}

#[cfg(test)]
mod tests {
    use super::LastAnswer::*;
    use super::*;

    #[test]
    fn a_gap_keeps_what_was_known_and_ends_with_the_hosts_next_answer() {
        let (mut table, gap) = (Table::default(), Unknown { not_before: None });
        for row in [&[At(100), At(100)][..], &[gap; 3], &[Never, At(200), Never, Never]] {
            table.add(Stretches::of(row), 300);
        }
        assert_eq!(table.0, [Unknown { not_before: Some(100) }, At(200), gap, Never]);
        assert_eq!(table.of(&[1, 3, 4].map(AgentId), 300), At(200));
    }

    #[test]
    fn a_date_goes_back_with_a_clock_and_not_for_old_news() {
        assert_eq!(
            [6400, 9990, 20_000].map(|now_s| At(10_000).then(At(6400), now_s)),
            [At(6400), At(10_000), At(10_000)]
        );
    }

    #[test]
    fn a_sweep_of_the_largest_fleet_takes_a_small_row() {
        for (absent, most_bytes) in [(0.0, 30), (0.01, 20_000), (0.5, 200_000)] {
            let date = |_| if rand::random_bool(absent) { Never } else { At(1_800_000_000) };
            let row = crate::tables::pack(&Stretches::of(&Vec::from_iter((0..400_000).map(date))));
            assert!(row.len() <= most_bytes, "{} at {absent}", row.len());
        }
    }
}
