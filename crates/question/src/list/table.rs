//! Sorted keys, searched where they lie.
//!
//! A table is its number of blocks, the end of each block, and the blocks. Numbers have four bytes,
//! lowest first. A key is stored as how many bytes it shares with the key before it, how many follow,
//! and those. The two lengths share a byte, and one of 15 or more has two further bytes. The first
//! key of a block shares nothing.

use smallvec::SmallVec;

/// A search reads half a block. Each block costs about six bytes.
const BLOCK_KEYS: usize = 16;
const LONG: usize = 15;

pub type Key = SmallVec<[u8; 64]>;

#[derive(Clone, Copy, Debug)]
pub struct Table<'a> {
    ends: &'a [[u8; 4]],
    blocks: &'a [u8],
}

/// `keys` are in order, and shorter than 64 KiB.
pub fn write(keys: &[Key], out: &mut Vec<u8>) {
    let mut blocks = Vec::new();
    out.extend((keys.len().div_ceil(BLOCK_KEYS) as u32).to_le_bytes());
    for block in keys.chunks(BLOCK_KEYS) {
        let mut last: &[u8] = &[];
        for key in block {
            let shared = last.iter().zip(key).take_while(|(a, b)| a == b).count();
            let lengths = [shared, key.len() - shared];
            blocks.push((lengths[0].min(LONG) << 4 | lengths[1].min(LONG)) as u8);
            for length in lengths.into_iter().filter(|&it| it >= LONG) {
                blocks.extend((length as u16).to_le_bytes());
            }
            blocks.extend(&key[shared..]);
            last = key;
        }
        out.extend((blocks.len() as u32).to_le_bytes());
    }
    out.append(&mut blocks);
}

impl<'a> Table<'a> {
    /// The table at the start of `bytes`, and what follows it.
    pub fn take(bytes: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let (count, rest) = bytes.split_first_chunk()?;
        let (ends, rest) = rest.split_at_checked(number(count).checked_mul(4)?)?;
        let ends = ends.as_chunks().0;
        let (blocks, rest) = rest.split_at_checked(ends.last().map_or(0, number))?;
        Some((Self { ends, blocks }, rest))
    }

    /// The greatest key that is not above `probe`.
    pub fn floor(self, probe: &[u8]) -> Option<Key> {
        let mut rest = self.block_for(probe);
        let mut key = Key::from_slice(next(&mut rest).filter(|it| it.1 <= probe)?.1);
        let alike = |a: &[u8], b: &[u8]| a.iter().zip(b).take_while(|(a, b)| a == b).count();
        let mut matched = alike(&key, probe);
        while let Some((shared, end)) = next(&mut rest) {
            // If it shares more, it has the byte at which the last key fell below the probe.
            if shared <= matched {
                matched = shared + alike(end, &probe[shared..]);
                if end.get(matched - shared) > probe.get(matched) {
                    break;
                }
            }
            key.truncate(shared);
            key.extend_from_slice(end);
        }
        Some(key)
    }

    /// The keys that begin with `start`, in order.
    pub fn starting_with(self, start: &[u8]) -> impl Iterator<Item = Key> {
        let (mut rest, mut key) = (self.block_for(start), Key::new());
        let keys = std::iter::from_fn(move || {
            let (shared, end) = next(&mut rest)?;
            key.truncate(shared);
            key.extend_from_slice(end);
            Some(key.clone())
        });
        keys.skip_while(move |it| it[..] < *start).take_while(move |it| it.starts_with(start))
    }

    /// The bytes from the last block whose first key is not above `probe`, or else from the first.
    fn block_for(self, probe: &[u8]) -> &'a [u8] {
        let after = |end: &[u8; 4]| self.blocks.get(number(end)..).unwrap_or_default();
        // Keys differ early, so a loop is quicker here than a call of `memcmp`.
        let is_passed =
            |end: &[u8; 4]| next(&mut after(end)).is_some_and(|it| it.1.iter().le(probe));
        let passed = self.ends.partition_point(is_passed);
        self.ends[..passed].last().map_or(self.blocks, after)
    }
}

/// Takes a key: how much it shares with the last, and its other bytes.
#[inline(always)]
fn next<'a>(bytes: &mut &'a [u8]) -> Option<(usize, &'a [u8])> {
    let both = usize::from(*bytes.split_off_first()?);
    let mut length = |short| match short {
        LONG => Some(u16::from_le_bytes(*bytes.split_off(..2)?.first_chunk()?).into()),
        _ => Some(short),
    };
    let (shared, own) = (length(both >> 4)?, length(both & LONG)?);
    Some((shared, bytes.split_off(..own)?))
}

fn number(bytes: &[u8; 4]) -> usize {
    u32::from_le_bytes(*bytes) as usize
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_set, vec};
    use proptest::prelude::*;

    use super::*;

    /// Runs of one byte make keys that share more than a short length holds.
    fn key() -> impl Strategy<Value = Key> {
        let run = (0..3_u8, prop_oneof![Just(1), Just(14)]).prop_map(|(it, n)| vec![it; n]);
        vec(run, 0..5).prop_map(|runs| runs.concat().into())
    }

    proptest! {
        #[test]
        fn a_table_answers_as_a_sorted_set_does(keys in btree_set(key(), 0..70), probe in key()) {
            let mut bytes = Vec::new();
            write(&Vec::from_iter(keys.iter().cloned()), &mut bytes);
            let (table, rest) = Table::take(&bytes).unwrap();
            prop_assert!(rest.is_empty() && Table::take(&bytes[..bytes.len() - 1]).is_none());
            for probe in keys.iter().chain([&probe]) {
                prop_assert_eq!(table.floor(probe), keys.iter().rfind(|it| *it <= probe).cloned());
                let expected = keys.iter().filter(|it| it.starts_with(probe)).cloned();
                prop_assert!(table.starting_with(probe).eq(expected));
            }
        }

        #[test]
        fn no_bytes_cause_a_panic(ends in vec(0..40_u32, 0..4), rest in vec(any::<u8>(), 40), probe in key()) {
            let numbers = [ends.len() as u32].into_iter().chain(ends).flat_map(u32::to_le_bytes);
            let bytes = Vec::from_iter(numbers.chain(rest));
            let table = Table::take(&bytes).unwrap().0;
            table.floor(&probe);
            prop_assert!(table.starting_with(&[]).count() <= 40);
        }
    }
}
