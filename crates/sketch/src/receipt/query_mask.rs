//! A set of a sweep's queries.
//!
//! On the wire it is a number with a bit for each query, the first query lowest. A set that is empty or
//! does not fit 64 bits is a zero, and then a list.

use std::{
    fmt,
    ops::{BitAnd, BitOr, BitOrAssign, Sub, SubAssign},
};

use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::next;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct QueryMask(pub(super) [u128; 2]);

impl QueryMask {
    pub fn only(query: u8) -> Self {
        [query].into_iter().collect()
    }

    pub fn contains(self, query: u8) -> bool {
        (self.0[usize::from(query / 128)] >> (query % 128)) & 1 == 1
    }

    pub fn insert(&mut self, query: u8) {
        self.0[usize::from(query / 128)] |= 1 << (query % 128);
    }

    pub fn remove(&mut self, query: u8) {
        *self -= Self::only(query);
    }

    pub fn len(self) -> usize {
        self.0.iter().map(|half| half.count_ones() as usize).sum()
    }

    pub fn is_empty(self) -> bool {
        self == Self::default()
    }

    /// In order.
    pub fn iter(mut self) -> impl Iterator<Item = u8> {
        std::iter::from_fn(move || {
            let (half, first) = self.0.iter_mut().zip([0, 128]).find(|it| *it.0 != 0)?;
            let query = first + half.trailing_zeros() as u8;
            *half &= *half - 1;
            Some(query)
        })
    }
}

impl From<u64> for QueryMask {
    fn from(bits: u64) -> Self {
        Self([bits.into(), 0])
    }
}

impl FromIterator<u8> for QueryMask {
    fn from_iter<I: IntoIterator<Item = u8>>(queries: I) -> Self {
        let mut all = Self::default();
        queries.into_iter().for_each(|query| all.insert(query));
        all
    }
}

impl BitOr for QueryMask {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self([0, 1].map(|at| self.0[at] | other.0[at]))
    }
}

impl BitAnd for QueryMask {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self([0, 1].map(|at| self.0[at] & other.0[at]))
    }
}

impl Sub for QueryMask {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self([0, 1].map(|at| self.0[at] & !other.0[at]))
    }
}

impl BitOrAssign for QueryMask {
    fn bitor_assign(&mut self, other: Self) {
        *self = *self | other;
    }
}

impl SubAssign for QueryMask {
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}

impl Serialize for QueryMask {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match (u64::try_from(self.0[0]), self.0[1]) {
            (Ok(bits @ 1..), 0) => bits.serialize(to),
            _ => (0_u64, Vec::from_iter(self.iter())).serialize(to),
        }
    }
}

impl<'de> Deserialize<'de> for QueryMask {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_tuple(2, Fields)
    }
}

struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = QueryMask;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a set of queries")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<QueryMask, A::Error> {
        Ok(match next::<u64, _>(&mut fields)? {
            0 => next::<Vec<u8>, _>(&mut fields)?.into_iter().collect(),
            bits => bits.into(),
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn any_set_of_queries_survives_the_wire(queries: BTreeSet<u8>) {
            let mask = QueryMask::from_iter(queries.iter().copied());
            prop_assert!(mask.iter().eq(queries.iter().copied()) && mask.len() == queries.len());
            let bytes = postcard::to_stdvec(&(mask, 9_u8)).unwrap();
            prop_assert_eq!(postcard::from_bytes(&bytes), Ok((mask, 9_u8)));
        }

        #[test]
        fn a_set_of_the_first_64_queries_is_the_number_that_older_agents_read(bits in 1_u64..) {
            prop_assert_eq!(postcard::to_stdvec(&QueryMask::from(bits)), postcard::to_stdvec(&bits));
        }
    }
}
