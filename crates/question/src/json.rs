//! The start of a value's JSON, at a cost that does not depend on the value's size.

use std::io;

use serde::ser::{Error, Serialize, SerializeMap, Serializer};

use crate::error::{Failure, Outcome};
use crate::value::Value;

const NO_NUMBER: Failure<'static> =
    Failure::Incomplete(b"the value is infinite or no number, as after a division by zero");

/// At most `limit` bytes, ending between two characters. It fails on a number that JSON lacks.
pub fn start_of(value: Value<'_>, limit: usize) -> Outcome<'static, String> {
    let mut start = Start { bytes: Vec::new(), limit };
    // Writing fails once `limit` is reached, which is the intended truncation.
    match serde_json::to_writer(&mut start, &Json { value, limit }) {
        Err(error) if !error.is_io() => Err(NO_NUMBER),
        _ => Ok(whole_characters(&start.bytes).into()),
    }
}

struct Start {
    bytes: Vec<u8>,
    limit: usize,
}

impl io::Write for Start {
    fn write(&mut self, more: &[u8]) -> io::Result<usize> {
        self.bytes.write(&more[..more.len().min(self.limit - self.bytes.len())])
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct Json<'a> {
    value: Value<'a>,
    limit: usize,
}

impl Serialize for Json<'_> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self { value, limit } = *self;
        let json = |value| Json { value, limit };
        // Keep a few bytes more than `limit`, so that a truncated string never gets a closing
        // quote.
        let enough = |length: usize| length.min(limit + char::MAX_LEN_UTF8);
        match value {
            Value::Null => to.serialize_unit(),
            Value::Bool(truth) => to.serialize_bool(truth),
            Value::Int(number) => to.serialize_i64(number),
            Value::Uint(number) => to.serialize_u64(number),
            Value::Double(number) if number.is_finite() => to.serialize_f64(number),
            Value::Double(number) => Err(S::Error::custom(number)),
            Value::Text(text) => to.serialize_str(whole_characters(&text[..enough(text.len())])),
            Value::Bytes(bytes) => to.collect_str(&bytes[..enough(bytes.len())].escape_ascii()),
            Value::Marked(..) | Value::Spelled(_) => json(value.plain()).serialize(to),
            Value::Version(text, _) => json(Value::Text(text.as_bytes())).serialize(to),
            Value::Timestamp(time) => to.collect_str(&format_args!("{time:?}")),
            Value::Duration(span) => to.collect_str(&format_args!("{}s", span.as_seconds_f64())),
            Value::Type(kind) => to.serialize_str(kind.name()),
            Value::List(list) => to.collect_seq(list.items().map(json)),
            Value::Map(map) => {
                let mut entries = to.serialize_map(None)?;
                for (index, key) in map.keys().items().enumerate() {
                    entries.serialize_entry(&json(key), &json(map.value(index)))?;
                }
                entries.end()
            }
        }
    }
}

fn whole_characters(text: &[u8]) -> &str {
    text.utf8_chunks().next().map_or("", |chunk| chunk.valid())
}
