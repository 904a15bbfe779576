//! Which group each match is in, and how evidence holds that.

use std::collections::HashMap;

use base64::{Engine, prelude::BASE64_STANDARD};
use miniz_oxide::{deflate::compress_to_vec_zlib, inflate::decompress_to_vec_zlib_with_limit};
use serde::{Deserialize, Serialize};

use crate::{
    Fingerprint,
    values::{HostValue, Shown},
};

/// The asker waits for this, and higher levels gain little.
const ZLIB_LEVEL: u8 = 1;

/// Groups are numbered in the order of their values, and those without a text come last.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Grouping {
    pub values: Vec<HostValue>,
    /// How many more groups there are.
    pub unnamed: u32,
    /// Each match's group, in order of agent ID.
    pub of_matches: Vec<u32>,
}

/// A [`Grouping`] in evidence.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedGroups {
    values: Vec<String>,
    unnamed: u32,
    /// The lowest byte of every match's group, then the next byte of each, for as many as the
    /// highest number has. That compresses better than whole numbers. It is zlib, in Base64.
    hosts: String,
}

impl Grouping {
    /// Takes each match's fingerprint, in order of agent ID, and the texts that are known.
    pub fn of_fingerprints(
        matches: impl Iterator<Item = Fingerprint>,
        texts: &HashMap<Fingerprint, HostValue>,
    ) -> Self {
        Self::new(matches, |it| texts.get(&it).cloned())
    }

    /// Equal keys make a group, and different keys must have different values.
    pub(crate) fn new<K: Copy + Eq + std::hash::Hash>(
        matches: impl Iterator<Item = K>,
        value_of: impl Fn(K) -> Option<HostValue>,
    ) -> Self {
        let (mut first_seen, mut groups) = (HashMap::new(), Vec::new());
        let mut of_matches = Vec::from_iter(matches.map(|key| {
            *first_seen.entry(key).or_insert_with(|| {
                groups.push((value_of(key), groups.len()));
                groups.len() as u32 - 1
            })
        }));
        groups.sort_by(|a, b| (a.0.is_none(), &a.0).cmp(&(b.0.is_none(), &b.0)));
        let mut numbers = vec![0; groups.len()];
        (0..).zip(&groups).for_each(|(number, it)| numbers[it.1] = number);
        of_matches.iter_mut().for_each(|it| *it = numbers[*it as usize]);
        let values = Vec::from_iter(groups.into_iter().filter_map(|it| it.0));
        Self { unnamed: (numbers.len() - values.len()) as u32, values, of_matches }
    }

    pub fn groups(&self) -> usize {
        self.values.len() + self.unnamed as usize
    }

    /// Whether a value that was not fetched may be a list with a gap, going by those that were.
    pub fn may_hide_a_gap(&self) -> bool {
        self.unnamed > 0 && self.values.iter().any(HostValue::is_list)
    }

    /// By group.
    pub fn counts(&self) -> Vec<u64> {
        let mut counts = vec![0; self.groups()];
        self.of_matches.iter().for_each(|&it| counts[it as usize] += 1);
        counts
    }

    pub fn shown(&self, group: u32) -> Shown {
        self.values.get(group as usize).map_or_else(Shown::unnamed, HostValue::shown)
    }

    fn bytes_per_match(&self) -> usize {
        self.groups().saturating_sub(1).checked_ilog2().map_or(0, |bits| bits as usize / 8 + 1)
    }

    pub fn to_saved(&self) -> SavedGroups {
        let plane = |at: usize| self.of_matches.iter().map(move |it| it.to_le_bytes()[at]);
        let planes = Vec::from_iter((0..self.bytes_per_match()).flat_map(plane));
        SavedGroups {
            values: self.values.iter().map(HostValue::encoded).collect(),
            unnamed: self.unnamed,
            hosts: BASE64_STANDARD.encode(compress_to_vec_zlib(&planes, ZLIB_LEVEL)),
        }
    }
}

impl SavedGroups {
    /// `None` unless the values are canonical and in order, each of so many `matches` has a group,
    /// and each group has a match.
    pub fn open(&self, matches: usize) -> Option<Grouping> {
        let values = self
            .values
            .iter()
            .map(|it| HostValue::from_bytes(it.as_bytes()))
            .collect::<Option<_>>()?;
        let mut grouping = Grouping { values, unnamed: self.unnamed, of_matches: Vec::new() };
        (grouping.groups() <= matches).then_some(())?;
        let (width, compressed) =
            (grouping.bytes_per_match(), BASE64_STANDARD.decode(&self.hosts).ok()?);
        let planes = decompress_to_vec_zlib_with_limit(&compressed, width * matches + 1).ok()?;
        (planes.len() == width * matches).then_some(())?;
        let group =
            |host| (0..width).map(|at| u32::from(planes[at * matches + host]) << (8 * at)).sum();
        grouping.of_matches = (0..matches).map::<u32, _>(group).collect();
        let is_sound = grouping.values.is_sorted_by(|a, b| a < b)
            && grouping.of_matches.iter().all(|&it| (it as usize) < grouping.groups())
            && !grouping.counts().contains(&0);
        is_sound.then_some(grouping)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    /// Odd keys have no text.
    fn grouping(keys: impl IntoIterator<Item = u32>) -> Grouping {
        let value = |key: u32| HostValue::from_json(&key.to_string()).filter(|_| key & 1 == 0);
        Grouping::new(keys.into_iter(), value)
    }

    #[test]
    fn groups_are_numbered_by_value_and_come_back_whole_at_every_width() {
        let few = grouping([10, 7, 2, 10, 3, 7]);
        assert_eq!((&few.of_matches[..], few.unnamed), (&[1, 2, 0, 1, 3, 2][..], 2));
        for groups in [0, 1, 2, 256, 257, 65_536, 65_537] {
            let all = grouping((0..groups).chain(0..groups / 2));
            assert_eq!(all.to_saved().open(all.of_matches.len()), Some(all));
        }
    }

    #[test]
    fn groups_that_do_not_fit_their_matches_are_refused() {
        let changes: [fn(&mut Grouping); 6] = [
            |it| it.values[1] = it.values[0].clone(),
            |it| it.values.swap(0, 1),
            |it| it.of_matches[0] = 9,
            |it| it.of_matches.push(0),
            |it| it.unnamed += 1,
            |it| it.unnamed = u32::MAX - 2,
        ];
        for change in changes {
            let mut changed = grouping([10, 7, 2, 10, 3, 7]);
            change(&mut changed);
            assert_eq!(changed.to_saved().open(6), None);
        }
    }

    #[test]
    fn a_fleet_takes_under_two_bytes_a_host_and_next_to_nothing_if_nearly_all_are_alike() {
        let mut rng = StdRng::seed_from_u64(1);
        let uneven = grouping((0..400_000).map(|_| 10_000_f64.powf(rng.random()) as u32));
        let alike = grouping((0..400_000).map(|n| u32::from(n % 150_000 == 7)));
        let [uneven, alike] = [uneven, alike].map(|it| it.to_saved().hosts.len() * 3 / 4);
        assert!(uneven < 800_000 && alike < 5000, "{uneven} and {alike}");
    }
}
