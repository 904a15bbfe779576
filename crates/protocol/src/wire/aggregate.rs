use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyproof_sketch::{Ciphertext, Fingerprint, Fingerprints, Halves, Receipt};

use super::{More, Seats};

/// The ciphertexts and runs of one aggregate take at most this, so that it fits a datagram.
const MAX_BITS: usize = 8 * 1024;

/// A seat, and its run.
const RUN_BYTES: usize = 5;

const FINGERPRINT_BYTES: usize = size_of::<Fingerprint>();

/// The most that a set of seats takes on the wire.
const SEATS_BYTES: usize = 33;

/// As a width, it says that the bits begin with the real width and with extensions.
const EXTENDED: u8 = u8::MAX;

/// The extension that has the seats with no fingerprints, and then the fingerprints of the others.
const FINGERPRINTS: u8 = 1;

/// The receipts of some seats of one part, with their tags XORed into one.
///
/// Only a querier can check an aggregate, and only as a whole. A tag that is XORed in twice cancels
/// out, so aggregates that share a seat are never merged.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Packed", into = "Packed")]
pub struct Aggregate {
    seats: Seats,
    /// In order of seat.
    verdicts: Vec<u128>,
    /// The seats that have fingerprints. Each has as many, and an agent that is too old has none.
    grouped: Seats,
    fingerprints: Vec<Fingerprint>,
    /// The seats whose receipts name their runs, in order.
    runs: Vec<(u8, u32)>,
    pub tag: u64,
}

/// An aggregate as it travels. A dozen bytes can unpack to 4 KiB, so a querier unpacks only those that
/// it has reason to check.
#[derive(Clone, Serialize, Deserialize)]
pub struct Packed {
    pub seats: Seats,
    /// How many bits each host's verdicts take in `bits`, which are filled lowest first. The runs follow
    /// them there, and so take no room if there are none. Or it is [`EXTENDED`].
    width: u8,
    bits: Bytes,
    #[serde(with = "postcard::fixint::be")]
    tag: u64,
}

impl Aggregate {
    pub fn single(seat: u8, receipt: Receipt) -> Self {
        let mut aggregate = Self::default();
        aggregate.insert(seat, receipt);
        aggregate
    }

    /// How many receipts of so many bits one aggregate holds.
    pub fn capacity(receipt_bits: usize) -> usize {
        MAX_BITS / receipt_bits.max(1)
    }

    pub fn seats(&self) -> Seats {
        self.seats
    }

    /// Each seat with its ciphertext, in order.
    pub fn iter(&self) -> impl Iterator<Item = (u8, Ciphertext)> {
        self.halves().map(|(seat, (verdicts, words))| {
            (seat, Ciphertext { verdicts, fingerprints: words.iter().copied().collect() })
        })
    }

    /// The same, with no copies.
    pub fn halves(&self) -> impl Iterator<Item = (u8, Halves<'_>)> {
        let all = self.seats.iter().zip(&self.verdicts);
        all.map(|(seat, &verdicts)| (seat, (verdicts, self.fingerprints_of(seat))))
    }

    fn fingerprints_of(&self, seat: u8) -> &[Fingerprint] {
        if !self.grouped.contains(seat) {
            return &[];
        }
        let each = self.fingerprints.len() / self.grouped.len();
        &self.fingerprints[each * self.grouped.position(seat)..][..each]
    }

    pub fn run_of(&self, seat: u8) -> Option<u32> {
        self.runs.binary_search_by_key(&seat, |it| it.0).ok().map(|at| self.runs[at].1)
    }

    /// Returns false, and changes nothing, if it has that seat already or is full.
    pub fn insert(&mut self, seat: u8, receipt: Receipt) -> bool {
        let Ciphertext { verdicts, fingerprints } = receipt.ciphertext;
        let grouped = Seats::from_iter((!fingerprints.is_empty()).then_some(seat));
        let is_taken = !self.seats.contains(seat)
            && self.has_room_for(&[verdicts], (grouped, &fingerprints), receipt.run.iter().len());
        if is_taken {
            self.add_runs(receipt.run.map(|run| (seat, run)));
            self.verdicts.insert(self.seats.position(seat), verdicts);
            let start = self.grouped.position(seat) * fingerprints.len();
            self.fingerprints.splice(start..start, fingerprints.iter().copied());
            self.grouped |= grouped;
            self.seats.insert(seat);
            self.tag ^= receipt.tag;
        }
        is_taken
    }

    /// Returns false, and changes nothing, if the two share a seat or are too large together.
    pub fn merge(&mut self, other: &Self) -> bool {
        let is_taken = (self.seats & other.seats).is_empty()
            && self.has_room_for(
                &other.verdicts,
                (other.grouped, &other.fingerprints),
                other.runs.len(),
            );
        if is_taken {
            self.add_runs(other.runs.iter().copied());
            let (seats, mut taken) = (self.seats | other.seats, [0, 0]);
            let (mut verdicts, mut fingerprints) = (Vec::with_capacity(seats.len()), Vec::new());
            for seat in seats.iter() {
                let side = usize::from(other.seats.contains(seat));
                let from = [&*self, other][side];
                verdicts.push(from.verdicts[taken[side]]);
                fingerprints.extend(from.fingerprints_of(seat));
                taken[side] += 1;
            }
            (self.seats, self.verdicts, self.fingerprints) = (seats, verdicts, fingerprints);
            self.grouped |= other.grouped;
            self.tag ^= other.tag;
        }
        is_taken
    }

    fn add_runs(&mut self, runs: impl IntoIterator<Item = (u8, u32)>) {
        self.runs.extend(runs);
        self.runs.sort_unstable();
    }

    /// Receipts with another number of fingerprints are a stolen agent's, and find no room.
    fn has_room_for(
        &self,
        more: &[u128],
        (grouped, fingerprints): (Seats, &[Fingerprint]),
        runs: usize,
    ) -> bool {
        let (hosts, width) =
            (self.verdicts.len() + more.len(), width(&self.verdicts).max(width(more)));
        let is_mixed = (1..hosts).contains(&(self.grouped | grouped).len());
        let bytes = (self.fingerprints.len() + fingerprints.len()) * FINGERPRINT_BYTES
            + (self.runs.len() + runs) * RUN_BYTES
            + if is_mixed { SEATS_BYTES } else { 0 };
        hosts * width as usize + 8 * bytes <= MAX_BITS
            && self.fingerprints.len() * grouped.len() == fingerprints.len() * self.grouped.len()
    }
}

fn width(verdicts: &[u128]) -> u32 {
    u128::BITS - verdicts.iter().fold(0, |all, text| all | text).leading_zeros()
}

/// A host's verdicts are packed in two halves, so that each fits a buffer beside part of a byte.
fn halves(width: u32) -> [u32; 2] {
    [width.min(64), width.saturating_sub(64)]
}

impl From<Aggregate> for Packed {
    fn from(Aggregate { seats, verdicts, grouped, fingerprints, runs, tag }: Aggregate) -> Self {
        let width = width(&verdicts);
        let mut bits = Vec::with_capacity((verdicts.len() * width as usize).div_ceil(8));
        if !grouped.is_empty() {
            let more = More::default().with(FINGERPRINTS, &(seats - grouped, fingerprints));
            bits = postcard::to_extend(&(width as u8, more), bits).expect("bytes always encode");
        }
        let (mut buffer, mut filled) = (0_u128, 0);
        for text in verdicts {
            for (half, width) in [text as u64, (text >> 64) as u64].into_iter().zip(halves(width)) {
                (buffer, filled) = (buffer | u128::from(half) << filled, filled + width);
                while filled >= 8 {
                    bits.push(buffer as u8);
                    (buffer, filled) = (buffer >> 8, filled - 8);
                }
            }
        }
        bits.extend((filled > 0).then_some(buffer as u8));
        bits.extend(
            runs.iter().flat_map(|(seat, run)| [*seat].into_iter().chain(run.to_be_bytes())),
        );
        let width = if grouped.is_empty() { width as u8 } else { EXTENDED };
        Self { seats, width, bits: bits.into(), tag }
    }
}

impl TryFrom<Packed> for Aggregate {
    type Error = &'static str;

    fn try_from(Packed { seats, width, bits, tag }: Packed) -> Result<Self, Self::Error> {
        const MISFIT: &str = "an aggregate's bits do not fit its seats";
        let ((width, more), bits) = match width {
            EXTENDED => postcard::take_from_bytes(&bits).or(Err(MISFIT))?,
            _ => ((width, More::default()), &bits[..]),
        };
        let (bare, fingerprints): (_, Vec<_>) = more.get(FINGERPRINTS).unwrap_or((seats, vec![]));
        let grouped = seats - bare;
        let each = (fingerprints.len() / grouped.len().max(1)).clamp(1, Fingerprints::MAX_WORDS);
        let (bits, runs) =
            bits.split_at_checked((seats.len() * usize::from(width)).div_ceil(8)).ok_or(MISFIT)?;
        if u32::from(width) > u128::BITS || fingerprints.len() != each * grouped.len() {
            return Err(MISFIT);
        }
        let (runs, rest) = runs.as_chunks::<RUN_BYTES>();
        let runs =
            Vec::from_iter(runs.iter().map(|&[seat, run @ ..]| (seat, u32::from_be_bytes(run))));
        if !rest.is_empty()
            || !runs.is_sorted_by(|a, b| a.0 < b.0)
            || runs.iter().any(|it| !seats.contains(it.0))
        {
            return Err("an aggregate's runs do not fit its seats");
        }
        let (mut bytes, mut buffer, mut filled) = (bits.iter().copied(), 0_u128, 0);
        let mut half = |width: u32| {
            while filled < width {
                (buffer, filled) =
                    (buffer | u128::from(bytes.next().unwrap_or(0)) << filled, filled + 8);
            }
            let text = buffer & ((1_u128 << width) - 1);
            (buffer, filled) = (buffer >> width, filled - width);
            text
        };
        let [low, high] = halves(width.into());
        let verdicts = Vec::from_iter((0..seats.len()).map(|_| half(low) | half(high) << 64));
        let fits = Self::default().has_room_for(&verdicts, (grouped, &fingerprints), runs.len());
        fits.then_some(Self { seats, verdicts, grouped, fingerprints, runs, tag }).ok_or(MISFIT)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use tallyproof_registry::Bytes;

    use super::*;

    fn fold(receipts: &[(u8, u128, u64)]) -> Aggregate {
        let mut aggregate = Aggregate::default();
        for &(seat, ciphertext, tag) in receipts {
            aggregate.insert(seat, Receipt { ciphertext: ciphertext.into(), tag, run: None });
        }
        aggregate
    }

    #[test]
    fn an_aggregate_takes_receipts_up_to_its_capacity_and_no_wider_one_is_read() {
        for queries in 17..=64 {
            let receipts =
                Vec::from_iter((0..=255).map(|seat| (seat, !0 >> (128 - 2 * queries), 1)));
            let mut full = fold(&receipts);
            assert_eq!(full.seats().len(), Aggregate::capacity(2 * queries));
            assert!(!full.merge(&fold(&receipts[255..])));

            full.seats.insert(255);
            full.verdicts.push(0);
            assert!(Aggregate::try_from(Packed::from(full)).is_err());
        }
    }

    #[test]
    fn each_seat_keeps_its_fingerprints_through_merging_and_the_wire_up_to_the_capacity() {
        let receipt = |seat: u8, each: u8| {
            let fingerprints = (0..each).map(|n| Bytes([seat, n, 0, 0, 0, 0, 0, 1])).collect();
            Receipt { ciphertext: Ciphertext { verdicts: 3, fingerprints }, tag: 1, run: None }
        };
        for each in 1..=Fingerprints::MAX as u8 {
            let capacity = Aggregate::capacity(2 + 64 * usize::from(each)) as u8;
            let [mut whole, mut odd] = <[Aggregate; 2]>::default();
            for seat in (0..capacity).rev() {
                if seat % 2 == 0 { &mut whole } else { &mut odd }.insert(seat, receipt(seat, each));
            }
            assert!(!whole.insert(255, receipt(255, each % 8 + 1)) && whole.merge(&odd));
            assert!(!whole.insert(255, receipt(255, each)));
            let read = Aggregate::try_from(Packed::from(whole)).unwrap();
            assert!(
                read.iter().eq((0..capacity).map(|seat| (seat, receipt(seat, each).ciphertext)))
            );
        }
    }

    #[test]
    fn the_widest_verdicts_have_their_width_in_one_byte() {
        let bytes = postcard::to_stdvec(&fold(&[(0, u128::MAX, 0)])).unwrap();
        let (_, rest) = postcard::take_from_bytes::<Seats>(&bytes).unwrap();
        assert_eq!(rest[..3], [128, 16, 0xff]);
    }

    proptest! {
        #[test]
        fn receipts_with_and_without_fingerprints_fold_together_and_fit_a_datagram(
            hosts: BTreeMap<u8, (bool, bool)>, each in 1..=Fingerprints::MAX, pad: [bool; 256],
        ) {
            let [mut whole, mut other] = <[Aggregate; 2]>::default();
            let text = |seat: u8| {
                let count = each * usize::from(hosts.get(&seat).is_none_or(|it| it.0));
                Ciphertext { verdicts: 3, fingerprints: vec![Bytes([seat; 8]); count].into_iter().collect() }
            };
            let receipt = |seat| Receipt { ciphertext: text(seat), tag: 1, run: None };
            for (&seat, &(_, is_other)) in hosts.iter().take(15) {
                let half = if is_other { &mut other } else { &mut whole };
                prop_assert!(half.insert(seat, receipt(seat)));
            }
            prop_assert!(whole.merge(&other));
            (0..=255).filter(|&it| pad[usize::from(it)]).for_each(|it| _ = whole.insert(it, receipt(it)));
            let read: Aggregate = postcard::from_bytes(&postcard::to_stdvec(&whole).unwrap()).unwrap();
            prop_assert!(read == whole && read.iter().all(|(seat, own)| own == text(seat)));
            // The rest of a reply takes under 60 bytes.
            prop_assert!(crate::wire::fits(&read, 60));
        }

        #[test]
        fn runs_survive_merging_and_the_wire_and_take_room_only_where_they_are_named(
            runs in prop::collection::btree_map(any::<u8>(), any::<Option<u32>>(), 0..256),
        ) {
            let [mut whole, mut odd, mut bare] = <[Aggregate; 3]>::default();
            for (&seat, &run) in runs.iter().rev() {
                let receipt = Receipt { ciphertext: 3.into(), tag: 1, run };
                if seat % 2 == 0 { &mut whole } else { &mut odd }.insert(seat, receipt);
                bare.insert(seat, Receipt { run: None, ..receipt });
            }
            let named = runs.values().flatten().count();
            prop_assume!(whole.merge(&odd));
            let [bytes, bare] = [whole, bare].map(|it| Packed::from(it).bits);
            prop_assert_eq!(bytes.len(), bare.len() + RUN_BYTES * named);
            let seats = runs.keys().copied().collect();
            let read = Aggregate::try_from(Packed { seats, width: 2, bits: bytes, tag: 0 }).unwrap();
            prop_assert!(runs.iter().all(|(&seat, &run)| read.run_of(seat) == run));
        }

        #[test]
        fn any_aggregate_survives_the_wire(mut receipts: Vec<(u8, u128, u64)>, width in 0..=128_u32) {
            receipts.iter_mut().for_each(|receipt| receipt.1 = receipt.1.unbounded_shr(128 - width));
            let bytes = postcard::to_stdvec(&fold(&receipts)).unwrap();
            prop_assert_eq!(postcard::from_bytes(&bytes), Ok(fold(&receipts)));
        }

        #[test]
        fn no_receipt_is_folded_in_twice(receipts: Vec<(u8, u32, u64)>) {
            let receipts = Vec::from_iter(receipts.into_iter().map(|it| (it.0, it.1.into(), it.2)));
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
                all.push((seat, ciphertext.into(), tag));
                shares[usize::from(share % 3)].push((seat, ciphertext.into(), tag));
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
