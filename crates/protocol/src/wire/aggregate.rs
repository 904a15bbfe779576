use serde::{Deserialize, Serialize};
use tallyproof_sketch::Receipt;

use super::Seats;

/// The receipts of some seats of one part, with their tags XORed into one.
///
/// Only a querier can check an aggregate, and only as a whole. A tag that is XORed in twice cancels
/// out, so aggregates that share a seat are never merged.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Packed", into = "Packed")]
pub struct Aggregate {
    seats: Seats,
    /// In order of seat.
    ciphertexts: Vec<u32>,
    pub tag: u64,
}

#[derive(Serialize, Deserialize)]
struct Packed {
    seats: Seats,
    /// How many bits each ciphertext takes in `bits`, which are filled lowest first.
    width: u8,
    bits: Vec<u8>,
    #[serde(with = "postcard::fixint::be")]
    tag: u64,
}

impl Aggregate {
    pub fn single(seat: u8, receipt: Receipt) -> Self {
        let mut aggregate = Self::default();
        aggregate.insert(seat, receipt);
        aggregate
    }

    pub fn seats(&self) -> Seats {
        self.seats
    }

    /// Each seat with its ciphertext, in order.
    pub fn iter(&self) -> impl Iterator<Item = (u8, u32)> {
        self.seats.iter().zip(self.ciphertexts.iter().copied())
    }

    /// Returns false, and changes nothing, if it has that seat already.
    pub fn insert(&mut self, seat: u8, receipt: Receipt) -> bool {
        let is_new = !self.seats.contains(seat);
        if is_new {
            self.ciphertexts.insert(self.seats.position(seat), receipt.ciphertext);
            self.seats.insert(seat);
            self.tag ^= receipt.tag;
        }
        is_new
    }

    /// Returns false, and changes nothing, if the two share a seat.
    pub fn merge(&mut self, other: &Self) -> bool {
        let is_disjoint = (self.seats & other.seats).is_empty();
        if is_disjoint {
            let mut by_seat = [0; 256];
            self.iter()
                .chain(other.iter())
                .for_each(|(seat, text)| by_seat[usize::from(seat)] = text);
            self.seats |= other.seats;
            self.ciphertexts = self.seats.iter().map(|seat| by_seat[usize::from(seat)]).collect();
            self.tag ^= other.tag;
        }
        is_disjoint
    }
}

impl From<Aggregate> for Packed {
    fn from(Aggregate { seats, ciphertexts, tag }: Aggregate) -> Self {
        let width = u32::BITS - ciphertexts.iter().fold(0, |all, text| all | text).leading_zeros();
        let mut bits = Vec::with_capacity((ciphertexts.len() * width as usize).div_ceil(8));
        let (mut buffer, mut filled) = (0_u64, 0);
        for text in ciphertexts {
            (buffer, filled) = (buffer | u64::from(text) << filled, filled + width);
            while filled >= 8 {
                bits.push(buffer as u8);
                (buffer, filled) = (buffer >> 8, filled - 8);
            }
        }
        bits.extend((filled > 0).then_some(buffer as u8));
        Self { seats, width: width as u8, bits, tag }
    }
}

impl TryFrom<Packed> for Aggregate {
    type Error = &'static str;

    fn try_from(Packed { seats, width, bits, tag }: Packed) -> Result<Self, Self::Error> {
        if width > 32 || bits.len() != (seats.len() * usize::from(width)).div_ceil(8) {
            return Err("an aggregate's bits do not fit its seats");
        }
        let (mut bytes, mut buffer, mut filled) = (bits.into_iter(), 0_u64, 0);
        let next = |_| {
            while filled < width {
                (buffer, filled) =
                    (buffer | u64::from(bytes.next().unwrap_or(0)) << filled, filled + 8);
            }
            let text = (buffer & ((1 << width) - 1)) as u32;
            (buffer, filled) = (buffer >> width, filled - width);
            text
        };
        Ok(Self { seats, ciphertexts: (0..seats.len()).map(next).collect(), tag })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    fn fold(receipts: &[(u8, u32, u64)]) -> Aggregate {
        let mut aggregate = Aggregate::default();
        for &(seat, ciphertext, tag) in receipts {
            aggregate.insert(seat, Receipt { ciphertext, tag });
        }
        aggregate
    }

    proptest! {
        #[test]
        fn any_aggregate_survives_the_wire(mut receipts: Vec<(u8, u32, u64)>, width in 0..=32_u32) {
            receipts.iter_mut().for_each(|receipt| receipt.1 = receipt.1.unbounded_shr(32 - width));
            let bytes = postcard::to_stdvec(&fold(&receipts)).unwrap();
            prop_assert_eq!(postcard::from_bytes(&bytes), Ok(fold(&receipts)));
        }

        #[test]
        fn no_receipt_is_folded_in_twice(receipts: Vec<(u8, u32, u64)>) {
            let whole = fold(&receipts);
            prop_assert_eq!(&fold(&receipts.repeat(2)), &whole);
            let (even, odd): (Vec<_>, Vec<_>) = receipts.iter().partition(|it| it.0 % 2 == 0);
            let mut merged = fold(&odd);
            prop_assert!(merged.merge(&fold(&even)));
            prop_assert_eq!(merged.merge(&fold(&even)), even.is_empty());
            prop_assert_eq!(merged, whole);
        }

        #[test]
        fn merging_gives_the_same_however_receipts_are_split_and_ordered(
            by_seat: BTreeMap<u8, (u32, u64, u8)>,
        ) {
            let (mut all, mut shares) = (Vec::new(), [const { Vec::new() }; 3]);
            for (seat, (ciphertext, tag, share)) in by_seat {
                all.push((seat, ciphertext, tag));
                shares[usize::from(share % 3)].push((seat, ciphertext, tag));
            }
            let [a, b, c] = shares.map(|share| fold(&share));
            let merged = |left: &Aggregate, right: &Aggregate| {
                let mut sum = left.clone();
                sum.merge(right);
                sum
            };
            prop_assert_eq!(merged(&merged(&a, &b), &c), fold(&all));
            prop_assert_eq!(merged(&merged(&c, &b), &a), fold(&all));
            prop_assert_eq!(merged(&a, &merged(&b, &c)), fold(&all));
        }
    }
}
