use serde::{Deserialize, Serialize};

use crate::values::{Literal, Shown};

/// The value of `group_by` as a host signed it before evidence version 4: up to 64 bytes of its JSON, or
/// empty if evaluation failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct GroupValue([u8; GroupValue::BYTES]);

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
            return Shown { cut: literal.is_reserved(), ..literal.to_value().into() };
        }
        if text.is_empty() {
            return Shown { failed: true, ..Shown::default() };
        }
        let close = |less| {
            let start = text.get(..text.len().checked_sub(less)?)?;
            serde_json::from_str::<String>(&format!("{start}\"")).ok()
        };
        let start = (0..ESCAPE_BYTES).find_map(close).unwrap_or_else(|| text.into());
        Shown { value: start.into(), cut: true, ..Shown::default() }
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

    use super::*;
    use crate::values::read;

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
