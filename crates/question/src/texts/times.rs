//! The times that a host gives as text, which are compared as times.

use std::cmp::Ordering;

use chrono::{DateTime, FixedOffset};

use crate::error::{Failure, Outcome};
use crate::marks::Mark;
use crate::meter::Meter;
use crate::value::Value;

/// What completes the start of a time, such as a date.
const EARLIEST: &[u8] = b"0000-01-01T00:00:00Z";
const READING_STEPS: usize = 8;
const NO_TIME: Failure<'static> = Failure::Incomplete(
    b"a time is compared with a text that is none; write it as 2026-06-01T09:30:00+09:00",
);

/// Whether one is a host's time, and the other may be a time too.
#[inline(always)]
pub fn are_compared(left: Value<'_>, right: Value<'_>) -> bool {
    let may_be_one = |it: Value<'_>| {
        matches!(it, Value::Timestamp(_)) || it.text().is_some_and(|it| !it.is_empty())
    };
    (matches!(left, Value::Marked(_, Mark::Time)) || matches!(right, Value::Marked(_, Mark::Time)))
        && may_be_one(left)
        && may_be_one(right)
}

/// The start of a time, such as a date, stands for its first moment in UTC.
pub fn order(left: Value<'_>, right: Value<'_>, meter: &Meter) -> Outcome<'static, Ordering> {
    meter.spend(2 * READING_STEPS)?;
    let [left, right] = [left, right].map(|it| whole(it).or_else(|| completed(it.text()?)));
    Ok(left.ok_or(NO_TIME)?.cmp(&right.ok_or(NO_TIME)?))
}

/// It fails for a date, which may mean any moment of that day.
pub fn equal(left: Value<'_>, right: Value<'_>, meter: &Meter) -> Outcome<'static, bool> {
    meter.spend(2 * READING_STEPS)?;
    Ok(whole(left).ok_or(NO_TIME)? == whole(right).ok_or(NO_TIME)?)
}

pub fn whole(value: Value<'_>) -> Option<DateTime<FixedOffset>> {
    const MAX_BYTES: usize = 64;
    if let Value::Timestamp(time) = value {
        return Some(*time);
    }
    let text = value.text().filter(|it| it.len() <= MAX_BYTES)?;
    DateTime::parse_from_rfc3339(str::from_utf8(text).ok()?).ok()
}

fn completed(start: &[u8]) -> Option<DateTime<FixedOffset>> {
    let start = start.strip_suffix(b"Z").unwrap_or(start);
    let rest = EARLIEST.get(start.len()..).filter(|_| start.len() >= "2026".len())?;
    whole(Value::Text(&[start, rest].concat()))
}
