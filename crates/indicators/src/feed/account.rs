//! Accounts for every word of a feed that could be an indicator, whichever reader ran.
//!
//! It searches the feed's own text, and knows nothing of keys, columns or comments. So whatever a
//! reader drops or misreads is still counted and shown.

use std::borrow::Cow;
use std::collections::HashSet;
use std::net::IpAddr;
use std::sync::LazyLock;

use anyhow::{Result, ensure};
use regex::Regex;
use tallyproof_question::list::ListKind;
use tallyproof_question::spelling::Addresses;

use super::room::{MAX_DOTS_IN_A_LINE, Room};
use super::signs::{signs_in, tidy};
use super::text::lines;
use super::{Entry, Kind, json, ranges, regex};
use crate::indicator::HASH_LENGTHS;
use crate::start_of;

static JSON_STRING: LazyLock<Regex> = LazyLock::new(|| regex(r#""(?:[^"\\]|\\.)*""#));
static DIGITS: LazyLock<Regex> = LazyLock::new(|| regex("[[:xdigit:]]{32,}"));

/// What is taken, or would be shown as left out.
#[derive(Default)]
struct Known {
    words: HashSet<String>,
    /// The start of each range that is taken, in order, and the furthest end of those up to it.
    ranges: Vec<(IpAddr, IpAddr)>,
}

/// An entry for each such word of `feed` that `entries` lack.
pub fn unread(feed: &str, entries: &[Entry]) -> Result<Vec<Entry>> {
    let (mut known, mut unread, room) = (Known::of(entries), Vec::new(), Room::of(feed));
    for (number, text) in texts(feed) {
        for word in known.learn(&text) {
            unread.push(Entry { kind: Kind::Unread, value: word, line: Some(number) });
        }
        room.check(entries.len() + unread.len())?;
    }
    Ok(unread)
}

/// One line or string is read in one go, so [`Room`] would be checked too late. Each of its entries
/// but a hash has a dot or a colon, or in a STIX pattern a quote.
pub fn check_lines(feed: &str) -> Result<()> {
    for (line, text) in texts(feed).filter(|it| it.1.len() > MAX_DOTS_IN_A_LINE) {
        ensure!(
            tidy(&text).matches(['.', ':', '。', '\'']).count() <= MAX_DOTS_IN_A_LINE,
            "line {line} has more entries than a list may have: split it"
        );
    }
    Ok(())
}

/// Each line, or each string of JSON, with its line's number.
fn texts(feed: &str) -> impl Iterator<Item = (usize, Cow<'_, str>)> {
    let is_json = json::is_json(feed);
    lines(feed).flat_map(move |(number, line)| {
        let strings = is_json.then(|| JSON_STRING.find_iter(line)).into_iter().flatten();
        let texts = strings.map(|it| unquoted(it.as_str())).chain((!is_json).then(|| line.into()));
        texts.map(move |it| (number, it))
    })
}

fn unquoted(string: &str) -> Cow<'_, str> {
    let unescaped = string.contains('\\').then(|| serde_json::from_str::<String>(string).ok());
    unescaped.flatten().map_or(string.into(), Cow::from)
}

impl Known {
    fn of(entries: &[Entry]) -> Self {
        let (mut known, mut shown) = (Self::default(), HashSet::new());
        for Entry { kind, value, .. } in entries.iter().filter(|it| it.kind != Kind::Text) {
            known.words.extend(DIGITS.find_iter(value).map(|it| it.as_str().to_lowercase()));
            match kind.list() {
                Some(_) => _ = known.words.insert(value.trim_start_matches('_').into()),
                None if shown.insert(value) => _ = known.learn(start_of(value)),
                None => {}
            }
        }
        let taken = entries.iter().filter(|it| it.kind == Kind::Address);
        let ranges = taken.filter_map(|it| Addresses::parse(&it.value));
        known.ranges = ranges.map(|it| (it.first, it.last)).collect();
        known.ranges.sort_unstable();
        for at in 1..known.ranges.len() {
            known.ranges[at].1 = known.ranges[at].1.max(known.ranges[at - 1].1);
        }
        known
    }

    /// Returns the words in `text` that could be indicators, and were not known.
    fn learn(&mut self, text: &str) -> Vec<String> {
        // Most strings of JSON are short words.
        if text.len() < 32
            && text.bytes().all(|it| it.is_ascii_alphanumeric() || b"\"_- ".contains(&it))
        {
            return Vec::new();
        }
        let text = tidy(text).replace(r"\.", ".");
        let (text, mut new) = (ranges::as_words(&text), Vec::new());
        for sign in signs_in(&text) {
            // A range is accounted for only as a whole, and not by its ends.
            let written = ranges::begun_by(&sign).unwrap_or_else(|| sign.written.into());
            let kind = if sign.is_address { ListKind::Addresses } else { ListKind::Domains };
            let is_taken =
                sign.is_address && Addresses::parse(&written).is_some_and(|it| self.covers(&it));
            if !is_taken
                && self.words.insert(kind.usual(&written).unwrap_or_else(|_| written.clone()))
            {
                new.push(written);
            }
        }
        for written in DIGITS.find_iter(&text).map(|it| it.as_str()) {
            let digits = written.to_lowercase();
            // An escape before a hash, such as `%3A`, ends in two digits.
            let is_escaped =
                HASH_LENGTHS.contains(&(digits.len() - 2)) && self.words.contains(&digits[2..]);
            let is_mixed = digits.contains(char::is_numeric);
            if is_mixed && !is_escaped && self.words.insert(digits) {
                new.push(written.into());
            }
        }
        new
    }

    fn covers(&self, range: &Addresses) -> bool {
        let begun = self.ranges.partition_point(|it| it.0 <= range.first);
        self.ranges[..begun].last().is_some_and(|it| it.1 >= range.last)
    }
}
