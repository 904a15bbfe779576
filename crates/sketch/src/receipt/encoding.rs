//! A receipt on the wire, where a run that is not named takes no room.
//!
//! The first byte has the verdicts' lowest six bits, and says whether their other bits follow, and
//! whether the run does. If those bits are given as 0, extensions follow, and then the real bits.
//! So a receipt without any pays nothing for them. The tag comes last.

use std::fmt;

use serde::de::{SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Ciphertext, Fingerprint, Receipt, next};
use crate::More;

const LOW_BITS: u32 = 6;
const HAS_RUN: u8 = 1 << LOW_BITS;
const HAS_HIGH_BITS: u8 = HAS_RUN << 1;
const MOST_FIELDS: usize = 6;

/// The extension that has the fingerprints.
const FINGERPRINTS: u8 = 1;

impl Serialize for Receipt {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Ciphertext { verdicts, fingerprints } = self.ciphertext;
        let high = Some(verdicts >> LOW_BITS).filter(|&it| it > 0 || !fingerprints.is_empty());
        let flags = high.map_or(0, |_| HAS_HIGH_BITS) | self.run.map_or(0, |_| HAS_RUN);
        let mut fields = to.serialize_tuple(MOST_FIELDS)?;
        fields.serialize_element(&(flags | (verdicts as u8 % HAS_RUN)))?;
        if !fingerprints.is_empty() {
            fields
                .serialize_element(&(0_u8, More::default().with(FINGERPRINTS, &&*fingerprints)))?;
        }
        high.map_or(Ok(()), |it| fields.serialize_element(&it))?;
        self.run.map_or(Ok(()), |it| fields.serialize_element(&it.to_be_bytes()))?;
        fields.serialize_element(&self.tag.to_be_bytes())?;
        fields.end()
    }
}

impl<'de> Deserialize<'de> for Receipt {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_tuple(MOST_FIELDS, Fields)
    }
}

struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = Receipt;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a receipt")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Receipt, A::Error> {
        let first: u8 = next(&mut fields)?;
        let mut high = (first & HAS_HIGH_BITS > 0).then(|| next(&mut fields)).transpose()?;
        let mut fingerprints = Vec::<Fingerprint>::new();
        if high == Some(0_u128) {
            fingerprints = next::<More, _>(&mut fields)?.get(FINGERPRINTS).unwrap_or_default();
            high = Some(next(&mut fields)?);
        }
        let verdicts = high.unwrap_or(0) << LOW_BITS | u128::from(first % HAS_RUN);
        let run = (first & HAS_RUN > 0).then(|| next(&mut fields)).transpose()?;
        Ok(Receipt {
            ciphertext: Ciphertext { verdicts, fingerprints: fingerprints.into_iter().collect() },
            run: run.map(u32::from_be_bytes),
            tag: u64::from_be_bytes(next(&mut fields)?),
        })
    }
}

#[cfg(test)]
mod tests {
    use tallyproof_registry::Bytes;

    use super::*;

    #[test]
    fn any_number_of_fingerprints_comes_back_whole() {
        for (count, verdicts) in (1..=8).flat_map(|it| [(it, 0), (it, u128::MAX)]) {
            let fingerprints = (0..count).map(|n| Bytes([n; 8])).collect();
            let ciphertext = Ciphertext { verdicts, fingerprints };
            let sent = (Receipt { ciphertext, tag: 7, run: Some(1) }, 9_u8);
            assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&sent).unwrap()), Ok(sent));
        }
    }

    #[test]
    fn an_unknown_extension_of_a_receipt_is_skipped() {
        let sent = (HAS_HIGH_BITS | 5, 0_u8, More::default().with(99, &"later"), 0_u8, [0_u8; 8]);
        let read = postcard::from_bytes(&postcard::to_stdvec(&sent).unwrap());
        assert_eq!(read, Ok(Receipt { ciphertext: 5.into(), tag: 0, run: None }));
    }

    #[test]
    fn a_receipt_of_any_width_comes_back_whole_and_only_a_named_run_takes_room() {
        for width in 0..=u128::BITS {
            let ciphertext = u128::MAX.unbounded_shr(u128::BITS - width).into();
            let [bare, named] = [None, Some(0)].map(|run| {
                let receipt = Receipt { ciphertext, tag: 7, run };
                let bytes = postcard::to_stdvec(&(receipt, 9_u8)).unwrap();
                assert_eq!(postcard::from_bytes(&bytes), Ok((receipt, 9_u8)));
                assert!(postcard::from_bytes::<Receipt>(&bytes[..bytes.len() - 2]).is_err());
                bytes.len() - 1
            });
            let high_bytes = width.saturating_sub(LOW_BITS).div_ceil(7) as usize;
            assert_eq!([bare, named], [9 + high_bytes, 13 + high_bytes]);
        }
    }
}
