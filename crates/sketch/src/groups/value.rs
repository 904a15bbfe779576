use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;

/// The value of `group_by` on one host: up to 64 bytes of its JSON, or empty if evaluation failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct GroupValue([u8; GroupValue::BYTES]);

/// A value as a group shows it.
pub(super) struct Shown {
    pub value: Value,
    pub cut: bool,
    pub failed: bool,
}

/// JSON as it is written. `Value` gives some keys a meaning of its own, and fails on others' use of
/// them, which would make the whole answer unreadable.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Literal {
    List(Vec<Literal>),
    Map(BTreeMap<String, Literal>),
    Single(Value),
}

const RESERVED_KEYS: &str = "$serde_json::private::";

/// The longest escape in JSON, `\u0000`, which a cut may have split.
const ESCAPE_BYTES: usize = 6;

impl GroupValue {
    /// Every value is padded to this size, so that its length tells a relay nothing.
    pub const BYTES: usize = 64;
    pub const EMPTY: Self = Self([0; Self::BYTES]);

    /// Cuts `json` off between two characters if it is too long.
    pub fn new(json: &str) -> Self {
        let (kept, mut padded) = (json.floor_char_boundary(Self::BYTES), Self::EMPTY);
        padded.0[..kept].copy_from_slice(&json.as_bytes()[..kept]);
        padded
    }

    /// `None` unless it is UTF-8 and then only zeros.
    pub(crate) fn from_padded(padded: [u8; Self::BYTES]) -> Option<Self> {
        let text = str::from_utf8(&padded).ok()?.trim_end_matches('\0');
        (!text.contains('\0')).then_some(Self(padded))
    }

    pub(crate) fn padded(self) -> [u8; Self::BYTES] {
        self.0
    }

    fn text(&self) -> &str {
        str::from_utf8(&self.0).expect("it is made only from text").trim_end_matches('\0')
    }

    /// Decodes the value. Text that is not valid JSON is a string, list or map that was truncated.
    pub(super) fn shown(&self) -> Shown {
        let text = self.text();
        if let Ok(literal) = serde_json::from_str::<Literal>(text) {
            return Shown { value: literal.to_value(), cut: literal.is_reserved(), failed: false };
        }
        if text.is_empty() {
            return Shown { value: Value::Null, cut: false, failed: true };
        }
        let close = |less| {
            let start = text.get(..text.len().checked_sub(less)?)?;
            serde_json::from_str::<String>(&format!("{start}\"")).ok()
        };
        let start = (0..ESCAPE_BYTES).find_map(close).unwrap_or_else(|| text.into());
        Shown { value: start.into(), cut: true, failed: false }
    }
}

impl Literal {
    fn is_reserved(&self) -> bool {
        match self {
            Self::List(items) => items.iter().any(Self::is_reserved),
            Self::Map(members) => {
                members.iter().any(|(key, it)| key.starts_with(RESERVED_KEYS) || it.is_reserved())
            }
            Self::Single(_) => false,
        }
    }

    /// Its JSON as a string, if a `Value` cannot hold it.
    fn to_value(&self) -> Value {
        let value = match self.is_reserved() {
            true => serde_json::to_string(self).map(Value::String),
            false => serde_json::to_value(self),
        };
        value.expect("it was read from JSON")
    }
}

/// Reads the value of a group. Release 0.2.0 saved reserved keys as they were.
pub(super) fn read<'de, D: Deserializer<'de>>(from: D) -> Result<Value, D::Error> {
    Ok(Literal::deserialize(from)?.to_value())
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
    use serde_json::json;

    use super::*;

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
    fn a_long_value_is_shown_as_its_start_and_marked() {
        let start = "x".repeat(62);
        for tail in ["é", "\\", "\u{1}"] {
            assert_eq!(shown(&json!(format!("{start}{tail}"))), (json!(start), true));
        }
        let list = json!(vec![100; 40]);
        assert_eq!(shown(&list), (json!(list.to_string()[..64]), true));
    }
}
