use serde::{Deserialize, Serialize};

use super::hashes;
use crate::values::{Literal, Shown};

/// The value of `group_by` as a host signed it before evidence version 5: its JSON, made to fit 64
/// bytes, or empty if evaluation failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct GroupValue([u8; GroupValue::BYTES]);

/// The longest escape in JSON, `\u0000`, which a cut may have split.
const ESCAPE_BYTES: usize = 6;

/// Comes between the start of a long value and its digest.
const CUT: char = '\u{3}';

impl GroupValue {
    /// Every value is padded to this size, so that its length tells a relay nothing.
    pub const BYTES: usize = 64;
    pub const EMPTY: Self = Self([0; Self::BYTES]);

    /// Its JSON, or as much of the start as it has. That is empty if it failed.
    fn json(&self) -> String {
        let start = self.text().split_once(CUT).map_or(self.text(), |(start, _)| start);
        hashes::unpack(start).unwrap_or_else(|| start.into())
    }

    /// The value with this text, which is cut off between two characters if it is too long.
    pub fn new(json: &str) -> Self {
        let (kept, mut padded) = (json.floor_char_boundary(Self::BYTES), Self::EMPTY);
        padded.0[..kept].copy_from_slice(&json.as_bytes()[..kept]);
        padded
    }

    pub(crate) fn padded(self) -> [u8; Self::BYTES] {
        self.0
    }

    fn text(&self) -> &str {
        str::from_utf8(&self.0).expect("it is made only from text").trim_end_matches('\0')
    }

    /// Whether two hosts that have it have the same value.
    pub(super) fn is_distinct(&self) -> bool {
        self.text().contains(CUT) || serde_json::from_str::<Literal>(&self.json()).is_ok()
    }

    /// Decodes the value. Text that is not valid JSON is a string, list or map that was truncated.
    pub(crate) fn shown(&self) -> Shown {
        let (text, digest) = (&*self.json(), self.text().split_once(CUT).map(|it| it.1.to_owned()));
        if let (Ok(literal), None) = (serde_json::from_str::<Literal>(text), &digest) {
            return Shown { cut: literal.is_reserved(), ..literal.to_value().into() };
        }
        if self.text().is_empty() {
            return Shown { failed: true, ..Shown::default() };
        }
        let close = |less| {
            let start = text.get(..text.len().checked_sub(less)?)?;
            serde_json::from_str::<String>(&format!("{start}\"")).ok()
        };
        let start = (0..ESCAPE_BYTES).find_map(close).unwrap_or_else(|| text.into());
        Shown { value: start.into(), cut: true, digest, ..Shown::default() }
    }
}

impl TryFrom<String> for GroupValue {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let fits = text.len() <= Self::BYTES && !text.contains('\0');
        fits.then(|| Self::new(&text)).ok_or("a value has at most 64 bytes, and none is zero")
    }
}

impl From<GroupValue> for String {
    fn from(value: GroupValue) -> Self {
        value.text().into()
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};
    use sha2::{Digest, Sha256};

    use super::*;
    use crate::values::read;

    /// What agents of 0.2.1 made of this JSON: itself if it fits, or does with its hashes packed.
    /// Otherwise its start, and a digest that tells it from other values with that start.
    fn signed(json: &str) -> GroupValue {
        let fits = |it: &String| it.len() <= GroupValue::BYTES;
        GroupValue::new(&[json.into(), hashes::pack(json)].into_iter().find(fits).unwrap_or_else(
            || {
                let end = format!("{CUT}{}", hex::encode(&Sha256::digest(json)[..6]));
                json[..json.floor_char_boundary(GroupValue::BYTES - end.len())].to_owned() + &end
            },
        ))
    }

    fn shown(value: &Value) -> (Value, bool) {
        let Shown { value, cut, .. } = GroupValue::new(&value.to_string()).shown();
        (value, cut)
    }

    #[test]
    fn a_value_that_fits_keeps_its_type() {
        for value in [json!("x".repeat(62)), json!(7), json!(true), json!(null), json!([1, "a"])] {
            assert_eq!(shown(&value), (value, false));
        }
    }

    #[test]
    fn a_value_with_a_key_that_the_json_library_reserves_is_shown_as_text() {
        for (signed, text) in [
            (r#"{"a":1,"$serde_json::private::RawValue":1}"#, r#"{"KEY":1,"a":1}"#),
            (r#"{"$serde_json::private::RawValue":"7"}"#, r#"{"KEY":"7"}"#),
            (r#"[{"b":{"\u0024serde_json::private::RawValue":[]}}]"#, r#"[{"b":{"KEY":[]}}]"#),
        ] {
            let text = json!(text.replace("KEY", "$serde_json::private::RawValue"));
            let Shown { value, cut, .. } = GroupValue::new(signed).shown();
            assert_eq!((&value, cut), (&text, true));
            assert_eq!(read(&mut serde_json::Deserializer::from_str(signed)).unwrap(), text);
        }
    }

    #[test]
    fn a_sha_256_is_shown_whole_in_either_case_and_wherever_it_is() {
        for hash in ["0f", "0F", "12"].map(|it| it.repeat(32)) {
            for value in
                [json!(hash), json!([hash]), json!(format!("sha256:{hash}")), json!({ "é": hash })]
            {
                let Shown { value: shown, cut, .. } = signed(&value.to_string()).shown();
                assert_eq!((shown, cut), (value, false));
            }
        }
    }

    proptest::proptest! {
        #[test]
        fn different_values_are_shown_differently(start in "[0-9a-f]{0,70}.{0,70}", ends: [char; 2]) {
            let [one, other] = ends.map(|end| {
                let whole = format!("{start}{end}");
                let Shown { value, digest, .. } = signed(&json!(whole).to_string()).shown();
                assert!(whole.starts_with(value.as_str().unwrap()));
                (value, digest)
            });
            assert_eq!(one == other, ends[0] == ends[1]);
        }
    }

    #[test]
    fn a_long_value_is_shown_as_its_start_and_marked() {
        let start = "x".repeat(62);
        for tail in ["é", "\\", "\u{1}"] {
            assert_eq!(shown(&json!(format!("{start}{tail}"))), (json!(start), true));
        }
        let list = json!(vec![100; 40]);
        assert_eq!(shown(&list), (json!(list.to_string()[..64]), true));
    }
}
