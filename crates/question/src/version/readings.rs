//! A library whose files give several versions has them all, as in `160 or 1.60.0`. A test of it
//! stands only if it comes out the same for each.

use super::{Origin, Rules, Scheme};
use crate::error::{Failure, Outcome};
use crate::marks::Mark;
use crate::value::Value;

pub const BETWEEN_READINGS: &str = " or ";
/// The reading that says that the others may all be wrong.
pub const UNKNOWN_READING: &str = "unknown";

const DISAGREE: Failure<'static> =
    Failure::Incomplete(b"it has a library whose files do not settle which version it is");

/// `None` unless `value` has several.
#[inline]
pub fn readings_in<'a>(value: Value<'a>) -> Option<(&'a str, Rules)> {
    let (text, rules) = match value {
        Value::Marked(text, Mark::Version(rules)) => (text, rules),
        Value::Version(text, Origin::Installed(rules)) => (text.as_bytes(), rules),
        _ => return None,
    };
    let may_be = matches!(rules.scheme, Scheme::Library(_)) && text.contains(&b' ');
    let text = may_be.then(|| str::from_utf8(text).ok())??;
    text.contains(BETWEEN_READINGS).then_some((text, rules))
}

pub fn in_each_reading<'a, 'b>(
    (text, rules): (&'a str, Rules),
    test: &dyn Fn(Value<'a>) -> Outcome<'b, bool>,
) -> Outcome<'b, bool> {
    let mut verdict = None;
    for reading in text.split(BETWEEN_READINGS) {
        let holds = match reading {
            UNKNOWN_READING => return Err(DISAGREE),
            _ => test(Value::Marked(reading.as_bytes(), Mark::Version(rules)))?,
        };
        if verdict.replace(holds) == Some(!holds) {
            return Err(DISAGREE);
        }
    }
    verdict.ok_or(DISAGREE)
}
