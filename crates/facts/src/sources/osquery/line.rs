//! One line of an osquery log.

use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer};
use serde_json::Value;

/// Covers all four formats: snapshot or differential, and one row a line or one run a line.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Fields {
    name: String,
    #[serde(deserialize_with = "number")]
    unix_time: i64,
    #[serde(default)]
    action: String,
    columns: Option<Value>,
    snapshot: Option<Vec<Value>>,
    #[serde(default)]
    diff_results: Changes,
}

pub struct Line {
    /// The query's.
    pub name: String,
    pub time_s: i64,
    pub holds: Holds,
    pub changes: Changes,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Holds {
    AllRows,
    /// Nothing marks the last row of a snapshot that has a line for each.
    RowOfASnapshot,
    Changes,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Changes {
    pub added: Vec<Value>,
    pub removed: Vec<Value>,
}

impl Line {
    pub fn parse(bytes: &[u8]) -> serde_json::Result<Self> {
        // A snapshot has a file's name byte for byte, whether or not that is UTF-8.
        let fields: Fields = serde_json::from_str(&String::from_utf8_lossy(bytes))?;
        let Fields { name, unix_time: time_s, action, columns, snapshot, .. } = fields;
        let holds = match (action == "snapshot", &snapshot) {
            (true, Some(_)) => Holds::AllRows,
            (true, None) => Holds::RowOfASnapshot,
            (false, _) => Holds::Changes,
        };
        let mut changes = fields.diff_results;
        changes.added.extend(snapshot.into_iter().flatten());
        if action == "removed" { &mut changes.removed } else { &mut changes.added }.extend(columns);
        let rows = changes.added.iter_mut().chain(&mut changes.removed);
        for cell in rows.filter_map(Value::as_object_mut).flat_map(|row| row.values_mut()) {
            if let Value::String(text) = cell
                && holds == Holds::Changes
                && text.contains(r"\x")
            {
                *text = unescaped(text);
            }
        }
        Ok(Self { name, time_s, holds, changes })
    }
}

/// Some versions of osquery write numbers as strings.
fn number<'de, D: Deserializer<'de>, T: DeserializeOwned>(from: D) -> Result<T, D::Error> {
    match Value::deserialize(from)? {
        Value::String(digits) => serde_json::from_str(&digits),
        other => serde_json::from_value(other),
    }
    .map_err(D::Error::custom)
}

/// A differential row has `\xNN` for each control character, and before osquery 5.22 for each byte
/// above ASCII. A backslash is not itself escaped, so whatever osquery would not have written, as in
/// `C:\x64`, or is not UTF-8, stays as it is.
fn unescaped(mut text: &str) -> String {
    // In a path such as `C:\Xming\x11`, a folder is likelier than a rare control character.
    let is_windows_path = text.contains(r":\");
    let escaped_byte = |text: &str| {
        let digits = text.strip_prefix(r"\x")?.get(..2)?;
        let is_hex = digits.bytes().all(|it| matches!(it, b'0'..=b'9' | b'A'..=b'F'));
        u8::from_str_radix(digits, 16).ok().filter(|byte| match byte {
            b'\t' | b'\n' | b'\r' | 0x80.. => is_hex,
            _ => is_hex && *byte < b' ' && !is_windows_path,
        })
    };
    let mut bytes = Vec::with_capacity(text.len());
    while let Some(letter) = text.chars().next() {
        let (plain, escaped) = (&text.as_bytes()[..letter.len_utf8()], escaped_byte(text));
        bytes.extend(escaped.as_ref().map_or(plain, std::slice::from_ref));
        text = &text[if escaped.is_some() { 4 } else { plain.len() }..];
    }
    let chunks = bytes.utf8_chunks().flat_map(|chunk| {
        let invalid = chunk.invalid().iter().map(|byte| format!(r"\x{byte:02X}"));
        [chunk.valid().to_owned()].into_iter().chain(invalid)
    });
    chunks.collect()
}
