use std::ops::{BitAnd, BitOr, BitOrAssign, Sub, SubAssign};

use arrayvec::ArrayVec;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use tallyproof_registry::StoreId;

const BITMAP_BYTES: usize = 32;

/// Up to 256 of a store's seats, which are asked and reported together. A seat is an agent's
/// position in its store, and is the same in every version of the registry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PartId {
    pub store: StoreId,
    pub number: u32,
}

impl PartId {
    /// The part that a store's seat is in, and its position there.
    pub fn of(store: StoreId, seat: u32) -> (Self, u8) {
        (Self { store, number: seat >> u8::BITS }, seat as u8)
    }
}

/// A set of the seats in one part.
///
/// On the wire it is a list of the seats at which membership flips, or a 32-byte bitmap if the list
/// would be as long or longer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Seats([u64; 4]);

impl Seats {
    pub fn only(seat: u8) -> Self {
        [seat].into_iter().collect()
    }

    pub fn insert(&mut self, seat: u8) {
        self.0[usize::from(seat / 64)] |= 1 << (seat % 64);
    }

    pub fn contains(self, seat: u8) -> bool {
        (self.0[usize::from(seat / 64)] >> (seat % 64)) & 1 == 1
    }

    pub fn len(self) -> usize {
        // Most sets are empty, and the oldest processors that we run on cannot count bits at once.
        if self.is_empty() { 0 } else { self.0.iter().map(|word| word.count_ones() as usize).sum() }
    }

    pub fn is_empty(self) -> bool {
        self == Self::default()
    }

    /// How many of these seats come before `seat`.
    pub fn position(self, seat: u8) -> usize {
        (self - Self::starting_at(seat)).len()
    }

    /// In order.
    pub fn iter(mut self) -> impl Iterator<Item = u8> {
        std::iter::from_fn(move || {
            let (at, word) = self.0.iter_mut().enumerate().find(|(_, word)| **word != 0)?;
            let seat = 64 * at as u8 + word.trailing_zeros() as u8;
            *word &= *word - 1;
            Some(seat)
        })
    }

    fn starting_at(seat: u8) -> Self {
        Self(
            [0, 64, 128, 192]
                .map(|first| u64::MAX.unbounded_shl(seat.saturating_sub(first).into())),
        )
    }

    fn combine(self, other: Self, how: impl Fn(u64, u64) -> u64) -> Self {
        Self(std::array::from_fn(|at| how(self.0[at], other.0[at])))
    }
}

impl BitOr for Seats {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        self.combine(other, |a, b| a | b)
    }
}

impl BitAnd for Seats {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        self.combine(other, |a, b| a & b)
    }
}

impl Sub for Seats {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.combine(other, |a, b| a & !b)
    }
}

impl BitOrAssign for Seats {
    fn bitor_assign(&mut self, other: Self) {
        *self = *self | other;
    }
}

impl SubAssign for Seats {
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}

impl FromIterator<u8> for Seats {
    fn from_iter<I: IntoIterator<Item = u8>>(seats: I) -> Self {
        let mut all = Self::default();
        seats.into_iter().for_each(|seat| all.insert(seat));
        all
    }
}

impl From<Seats> for ArrayVec<u8, BITMAP_BYTES> {
    fn from(Seats(words): Seats) -> Self {
        let carry = |at: usize| at.checked_sub(1).map_or(0, |before| words[before] >> 63);
        let changes = Seats(std::array::from_fn(|at| words[at] ^ (words[at] << 1 | carry(at))));
        match changes.len() {
            ..BITMAP_BYTES => changes.iter().collect(),
            _ => words.into_iter().flat_map(u64::to_le_bytes).collect(),
        }
    }
}

impl Serialize for Seats {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(&ArrayVec::from(*self))
    }
}

impl<'de> Deserialize<'de> for Seats {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(from)?.try_into().map_err(de::Error::custom)
    }
}

impl TryFrom<&[u8]> for Seats {
    type Error = &'static str;

    /// Every host of a segment decodes a set for every poll, so this must be fast.
    fn try_from(bytes: &[u8]) -> Result<Self, Self::Error> {
        if bytes.len() >= BITMAP_BYTES {
            let bitmap = <&[u8; BITMAP_BYTES]>::try_from(bytes).or(Err("too many seats"))?;
            return Ok(Self(std::array::from_fn(|at| {
                u64::from_le_bytes(bitmap.as_chunks().0[at])
            })));
        }
        let (mut words, mut carry) = ([0_u64; 4], 0);
        bytes.iter().for_each(|change| words[usize::from(change / 64)] ^= 1 << (change % 64));
        // A seat is a member if an odd number of flips come at or before it, which is a prefix XOR.
        for word in &mut words {
            *word = [1, 2, 4, 8, 16, 32].iter().fold(*word, |odd, by| odd ^ (odd << by)) ^ carry;
            carry = (*word >> 63).wrapping_neg();
        }
        Ok(Self(words))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn any_set_survives_the_wire(members in prop::collection::btree_set(any::<u8>(), 0..200)) {
            let seats: Seats = members.iter().copied().collect();
            prop_assert!(seats.iter().eq(members.iter().copied()));
            prop_assert!(seats.iter().enumerate().all(|(at, seat)| seats.position(seat) == at));
            for set in [seats, Seats::starting_at(0) - seats] {
                let bytes = postcard::to_stdvec(&set).unwrap();
                prop_assert_eq!(postcard::from_bytes(&bytes), Ok(set));
            }
        }
    }

    #[test]
    fn a_store_with_one_host_missing_takes_five_bytes() {
        let seats: Seats = (0..190).filter(|&seat| seat != 70).collect();
        assert_eq!(postcard::to_stdvec(&seats).unwrap(), [4, 0, 70, 71, 190]);
    }
}
