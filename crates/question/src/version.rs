//! `version(TEXT)`: a value that orders as dpkg does, so that 7.10 comes after 7.2.

use std::cmp::Ordering;

use crate::error::{Failure, Outcome};
use crate::meter::Meter;
use crate::value::Value;

/// How two versions order, or `None` if either is not a version.
pub fn compare_versions(left: &str, right: &str) -> Option<Ordering> {
    let (left, right) = (as_version(left.as_bytes())?, as_version(right.as_bytes())?);
    Some(deb_version::compare_versions(left, right))
}

pub fn parse<'a>(value: Value<'a>, meter: &Meter) -> Outcome<'a, Value<'a>> {
    text_of(value, meter).map(Value::Version)
}

/// A plain string next to a version is read as one, so that `version(patch) < "7.10"` is right.
pub fn order<'a>(left: Value<'a>, right: Value<'a>, meter: &Meter) -> Outcome<'a, Ordering> {
    let (left, right) = (text_of(left, meter)?, text_of(right, meter)?);
    meter.spend(4 + left.len() + right.len())?;
    Ok(deb_version::compare_versions(left, right))
}

fn text_of<'a>(value: Value<'a>, meter: &Meter) -> Outcome<'a, &'a str> {
    match value {
        Value::Version(text) => Ok(text),
        Value::Text(text) => {
            meter.spend(1 + text.len() / 4)?;
            as_version(text).ok_or(Failure::OutOfRange("version"))
        }
        other => Err(Failure::WrongType("version", other.kind(), None)),
    }
}

/// A version must start with a digit, so that "unknown" does not sort as a very new version. It
/// must be ASCII, because `deb_version` panics on other text.
fn as_version(text: &[u8]) -> Option<&str> {
    let is_version = text.first()?.is_ascii_digit() && text.iter().all(u8::is_ascii_graphic);
    str::from_utf8(text).ok().filter(|_| is_version)
}
