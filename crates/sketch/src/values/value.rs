//! One host's value, as it is compared, sent, saved and shown.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use serde_json::{Number, Value};
use sha2::{Digest as _, Sha256};
use tallyproof_registry::Bytes;
use utoipa::ToSchema;

use super::Literal;

/// JSON that is nested deeper than this is shown as text, since some readers would refuse the whole
/// answer for it.
const MAX_DEPTH: usize = 32;

const DIGEST_DIGITS: usize = 32;

/// Equal JSON gives equal values, and any other JSON different ones, however long it is.
///
/// They sort as numbers, then strings, then other JSON by its text, then open lists, then [`Self::failed`], and last
/// [`Self::too_old`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct HostValue {
    kind: Kind,
    /// A string as it is, and anything else as canonical JSON.
    text: Box<str>,
    /// Of the whole text, if that was cut.
    digest: Option<Bytes<16>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Kind {
    Number,
    String,
    Other,
    /// A list that may lack items, since its host has a gap in it. Its JSON lacks the `]`.
    OpenList,
    Failed,
    TooOld,
}

/// How an encoded value starts, by its kind and whether it is cut.
const PREFIXES: [(&str, Kind, bool); 9] = [
    ("n:", Kind::Number, false),
    ("s:", Kind::String, false),
    ("S:", Kind::String, true),
    ("j:", Kind::Other, false),
    ("J:", Kind::Other, true),
    ("g:", Kind::OpenList, false),
    ("G:", Kind::OpenList, true),
    ("f:", Kind::Failed, false),
    ("o:", Kind::TooOld, false),
];

/// A value as the API gives it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Shown {
    /// Any JSON value.
    #[serde(deserialize_with = "super::read")]
    pub value: Value,
    /// `value` is only how the value starts, as a string. That is so for one of over 1,024 bytes, or
    /// of over 64 before evidence version 5. One that is nested over 32 deep, or has a key that
    /// starts with `$serde_json::private::`, is given in the same way, whole. So is a list in which its
    /// host has a gap.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub cut: bool,
    /// The start of the SHA-256 of a value that was cut, which tells apart those that start alike.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub digest: Option<String>,
    /// The expression failed on these hosts, so `value` is null.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub failed: bool,
    /// It `failed` because their agents are too old to send a value.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub too_old: bool,
    /// These hosts have one value, whose text was not fetched, so `value` is null.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unnamed: bool,
}

/// The different elements of a list, in order, or else the value alone. `None` if it is not JSON.
pub fn elements(json: &str) -> Option<Vec<HostValue>> {
    let mut all = match Literal::canonical(json)? {
        Literal::List(items) => items.iter().map(HostValue::of).collect(),
        other => vec![HostValue::of(&other)],
    };
    all.sort_unstable();
    all.dedup();
    Some(all)
}

impl HostValue {
    /// A string is whole up to this many bytes, and so is the JSON of anything else.
    pub const WHOLE_BYTES: usize = 1024;
    /// The most that [`Self::to_bytes`] gives.
    pub const MAX_BYTES: usize = 2 + Self::WHOLE_BYTES + DIGEST_DIGITS;

    /// The value of a host on which the expression failed.
    pub fn failed() -> Self {
        Self::new(Kind::Failed, "")
    }

    /// Stands for the value of a host whose agent is too old to send one.
    pub fn too_old() -> Self {
        Self::new(Kind::TooOld, "")
    }

    pub fn string(text: &str) -> Self {
        Self::new(Kind::String, text)
    }

    /// `None` if it is not JSON.
    pub fn from_json(json: &str) -> Option<Self> {
        Literal::canonical(json).as_ref().map(Self::of)
    }

    /// `None` unless it is the JSON of a list, less the closing bracket.
    pub fn from_open_list(json: &str) -> Option<Self> {
        let whole = Literal::canonical(&format!("{json}]"))?.to_json();
        Some(Self::new(Kind::OpenList, whole.strip_suffix(']')?))
    }

    /// Whether all the hosts that have it are known to have the same.
    pub fn is_known(&self) -> bool {
        self.kind < Kind::OpenList
    }

    pub fn is_open_list(&self) -> bool {
        self.kind == Kind::OpenList
    }

    /// With or without a gap.
    pub fn is_list(&self) -> bool {
        self.kind != Kind::String && self.text.starts_with('[')
    }

    fn of(canonical: &Literal) -> Self {
        match canonical {
            Literal::Single(Value::String(text)) => Self::string(text),
            Literal::Single(Value::Number(_)) => Self::new(Kind::Number, &canonical.to_json()),
            _ => Self::new(Kind::Other, &canonical.to_json()),
        }
    }

    fn new(kind: Kind, whole: &str) -> Self {
        let text = &whole[..whole.floor_char_boundary(Self::WHOLE_BYTES)];
        let digest = (text.len() < whole.len()).then(|| Bytes::truncated(&Sha256::digest(whole)));
        Self { kind, text: text.into(), digest }
    }

    /// A prefix for its kind, its text, and any digest.
    pub fn encoded(&self) -> String {
        let own = PREFIXES.iter().find(|it| (it.1, it.2) == (self.kind, self.digest.is_some()));
        let digest = self.digest.map(|it| it.to_string()).unwrap_or_default();
        [own.expect("no number is long enough to be cut").0, &self.text, &digest].concat()
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        self.encoded().into()
    }

    /// What [`Self::encoded`] takes as a string in JSON.
    pub fn saved_bytes(&self) -> usize {
        Value::from(self.encoded()).to_string().len()
    }

    /// `None` for bytes that no JSON gives. Otherwise a stolen agent could respell a value, and so
    /// add a second group that looks just like an honest one.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (prefix, rest) = str::from_utf8(bytes).ok()?.split_at_checked(2)?;
        let &(_, kind, is_cut) = PREFIXES.iter().find(|it| it.0 == prefix)?;
        let value = match kind {
            _ if is_cut => {
                let (text, digest) =
                    rest.split_at_checked(rest.len().checked_sub(DIGEST_DIGITS)?)?;
                (Self::WHOLE_BYTES.checked_sub(text.len())? < char::MAX_LEN_UTF8).then_some(())?;
                Self { kind, text: text.into(), digest: Some(digest.parse().ok()?) }
            }
            Kind::Failed | Kind::TooOld => Self::new(kind, ""),
            Kind::String => Self::string(rest),
            Kind::OpenList => Self::from_open_list(rest)?,
            Kind::Number | Kind::Other => Self::from_json(rest)?,
        };
        (value.to_bytes() == bytes).then_some(value)
    }

    pub fn number(&self) -> Option<Number> {
        (self.kind == Kind::Number).then(|| self.text.parse().ok())?
    }

    pub fn shown(&self) -> Shown {
        let as_text = |cut| Shown {
            value: (*self.text).into(),
            cut,
            digest: self.digest.map(|it| it.to_string()),
            ..Shown::default()
        };
        match self.kind {
            Kind::Failed => Shown { failed: true, ..Shown::default() },
            Kind::TooOld => Shown { failed: true, too_old: true, ..Shown::default() },
            _ if self.digest.is_some() => as_text(true),
            Kind::String => as_text(false),
            Kind::OpenList => as_text(true),
            Kind::Number | Kind::Other => (Literal::canonical(&self.text))
                .filter(|it| !it.is_reserved() && it.depth() <= MAX_DEPTH)
                .map_or_else(|| as_text(true), |it| it.to_value().into()),
        }
    }
}

impl Ord for HostValue {
    fn cmp(&self, other: &Self) -> Ordering {
        let size = |it: &Self| it.number().map(|it| (it.as_f64(), it.as_i128()));
        (self.kind.cmp(&other.kind))
            .then_with(|| size(self).partial_cmp(&size(other)).unwrap_or(Ordering::Equal))
            .then_with(|| (&self.text, self.digest).cmp(&(&other.text, other.digest)))
    }
}

impl PartialOrd for HostValue {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl From<Value> for Shown {
    fn from(value: Value) -> Self {
        Self { value, ..Self::default() }
    }
}

impl Shown {
    pub fn unnamed() -> Self {
        Self { unnamed: true, ..Self::default() }
    }

    /// For a cell of a table, which must still make it harmless.
    pub fn label(&self) -> String {
        match (&self.value, &self.digest) {
            _ if self.too_old => "(agent too old)".into(),
            _ if self.failed => "(failed)".into(),
            _ if self.unnamed => "(unnamed)".into(),
            (Value::String(text), Some(digest)) => format!("{text}… #{digest:.12}"),
            (Value::String(text), _) if self.cut => format!("{text}…"),
            // Other strings are shown in quotes, so that none passes for "(failed)", or for the same
            // without its spaces.
            (Value::String(text), _)
                if text.starts_with(char::is_alphanumeric) && text.trim_end() == text =>
            {
                text.clone()
            }
            (other, _) => other.to_string(),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use serde_json::json;

    use super::*;

    fn value(json: &str) -> HostValue {
        HostValue::from_json(json).unwrap()
    }

    #[test]
    fn equal_json_is_one_value_and_other_json_is_not() {
        for (one, same) in [
            ("7", "7.0"),
            ("0", "-0.0"),
            ("[1000]", "[ 1e3 ]"),
            (r#""é""#, r#""\u00e9""#),
            (r#"{"a":1,"b":{"c":2,"d":3}}"#, r#"{"b":{"d":3,"c":2.0},"a":1}"#),
        ] {
            assert_eq!(value(one), value(same));
        }
        for (one, other) in [("7", r#""7""#), ("9007199254740993", "9007199254740992.0")] {
            assert_ne!(value(one), value(other));
        }
    }

    #[test]
    fn a_value_is_whole_up_to_1_kib_however_its_json_is_escaped() {
        for text in ["\\".repeat(1024), "\u{1}".repeat(1024), "é".repeat(512), String::new()] {
            assert_eq!(value(&json!(text).to_string()).shown(), json!(text).into());
        }
    }

    #[test]
    fn longer_values_are_cut_marked_and_told_apart() {
        let start = "x".repeat(1023);
        let [a, b] = ["éa", "éb"].map(|end| HostValue::string(&format!("{start}{end}")));
        assert_eq!((a.shown().value, a.shown().cut), (json!(start), true));
        assert!(a != b && a.shown().label() != b.shown().label());
    }

    #[test]
    fn a_list_with_a_gap_is_marked_and_is_not_the_list_of_its_known_items() {
        let open = HostValue::from_open_list("[1.0, 2").unwrap();
        assert_eq!((open.shown().value, open.shown().cut), (json!("[1,2"), true));
        assert!(open != value("[1,2]") && !open.is_known());
        assert_eq!(HostValue::from_bytes(&open.to_bytes()), Some(open));
        assert_eq!(HostValue::from_open_list("\"a"), None);
    }

    #[test]
    fn no_value_can_make_an_answer_unreadable() {
        let deep = format!("{}{}", "[".repeat(127), "]".repeat(127));
        for json in [r#"{"$serde_json::private::RawValue":1}"#, &deep] {
            let shown = value(json).shown();
            assert_eq!((shown.value.as_str(), shown.cut), (Some(json), true));
        }
    }

    #[test]
    fn a_value_in_another_spelling_is_refused() {
        let (short_cut, long) = (format!("S:a{:032}", 0), format!("s:{:01025}", 0));
        for text in ["n:7.0", "j:7", "j:\"a\"", "j:[ 1]", "f:a", "é", "", &short_cut, &long] {
            assert_eq!(HostValue::from_bytes(text.as_bytes()), None, "{text}");
        }
    }

    #[test]
    fn the_elements_of_a_list_come_once_each_and_numbers_sort_by_size() {
        let all = elements(r#"["b", 10, [], 9.5, "a", -1, 10.0, "b"]"#).unwrap();
        assert_eq!(all, ["-1", "9.5", "10", r#""a""#, r#""b""#, "[]"].map(value));
        assert_eq!(elements("7"), Some(vec![value("7")]));
    }

    proptest! {
        #[test]
        fn every_value_comes_back_from_its_bytes(text in ".{0,600}", number: f64, whole: i64) {
            let all = [json!(text), json!(number), json!(whole), json!({&text: [number, whole]})];
            for it in all.map(|it| value(&it.to_string())).into_iter().chain([HostValue::failed()]) {
                prop_assert!(it.to_bytes().len() <= HostValue::MAX_BYTES);
                prop_assert_eq!(HostValue::from_bytes(&it.to_bytes()), Some(it));
            }
        }
    }
}
