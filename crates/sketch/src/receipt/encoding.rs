//! A receipt on the wire, where a run that is not named takes no room.
//!
//! The first byte has the ciphertext's lowest six bits, and says whether its other bits follow, and
//! whether the run does. The tag comes last.

use std::fmt;

use serde::de::{self, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Ciphertext, Receipt};

const LOW_BITS: u32 = 6;
const HAS_RUN: u8 = 1 << LOW_BITS;
const HAS_HIGH_BITS: u8 = HAS_RUN << 1;
const MOST_FIELDS: usize = 4;

impl Serialize for Receipt {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let high = Some(self.ciphertext >> LOW_BITS).filter(|&it| it > 0);
        let flags = high.map_or(0, |_| HAS_HIGH_BITS) | self.run.map_or(0, |_| HAS_RUN);
        let mut fields = to.serialize_tuple(MOST_FIELDS)?;
        fields.serialize_element(&(flags | (self.ciphertext as u8 % HAS_RUN)))?;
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
        let high: Ciphertext = if first & HAS_HIGH_BITS > 0 { next(&mut fields)? } else { 0 };
        let run = (first & HAS_RUN > 0).then(|| next(&mut fields)).transpose()?;
        Ok(Receipt {
            ciphertext: high << LOW_BITS | Ciphertext::from(first % HAS_RUN),
            run: run.map(u32::from_be_bytes),
            tag: u64::from_be_bytes(next(&mut fields)?),
        })
    }
}

fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| de::Error::custom("a receipt is cut short"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_receipt_of_any_width_comes_back_whole_and_only_a_named_run_takes_room() {
        for width in 0..=Ciphertext::BITS {
            let ciphertext = Ciphertext::MAX.unbounded_shr(Ciphertext::BITS - width);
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
