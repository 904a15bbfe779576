//! Feeds of lines and tables.
//!
//! A hash is known by its form, wherever it stands. Labels and columns matter only where they say
//! that something of that form is not the hash of a file.

use std::borrow::Cow;
use std::collections::{HashMap, HashSet};
use std::sync::LazyLock;

use anyhow::Result;
use regex::{Captures, Regex};

use super::room::Room;
use super::table::{Row, delimiter_of};
use super::{Entry, Kind, regex};
use crate::indicator::HASH_LENGTHS;

/// A shorter run of hex digits is taken for a number or a name.
const LEAST_DAMAGED_DIGITS: usize = 24;
const OTHER_DIGESTS: [(usize, &str); 4] =
    [(56, "SHA-224"), (70, "TLSH"), (96, "SHA-384"), (128, "SHA-512")];

/// Names of digests that have the form of a file's hash, and are not one.
const OTHER_LABELS: &str = r"imp_?hash|impfuzzy|authentihash|pehash|telfhash|gimphash|cdhash|vhash|rich_?(?:pe_?)?(?:header_?)?hash|ja3s?|jarm|hassh|x509|thumbprint|sha3|tlsh|ssdeep";
/// Those of them whose digests have other forms, and so follow their label.
const OF_OTHER_FORMS: [&str; 5] = ["ssdeep", "impfuzzy", "tlsh", "telfhash", "jarm"];
/// A label is looked for no further before its digest.
const LABEL_BYTES: usize = 60;

static OTHER_LABEL: LazyLock<Regex> =
    LazyLock::new(|| with_labels(r"(?:^|[^a-z0-9])(LABELS)(?:$|[^a-z0-9])"));
static LABEL_BEFORE: LazyLock<Regex> =
    LazyLock::new(|| with_labels(r"(?:^|[^a-z0-9])(LABELS)(?:[_-][\w-]*| hash| fingerprint)?\W*$"));
/// In the next cell, with no digest of its own after it.
static LABEL_AFTER: LazyLock<Regex> = LazyLock::new(|| {
    with_labels(
        r#"^"?\s*[,;|\t(]\s*"?(LABELS)(?:[_-][\w-]*)?["\s)]*(?:$|[,;|\t]["\s]*(?:$|[^[:xdigit:]"\s]|[[:xdigit:]]{1,15}(?:$|[[:^xdigit:]])))"#,
    )
});
/// A digest that has this before it takes no label from the next cell.
static FILE_LABEL_BEFORE: LazyLock<Regex> =
    LazyLock::new(|| regex(r"(?i)(?:md5|sha-?(?:1|256))(?:sum|[ _-]hash)?\W*$"));
/// As `certutil` and `openssl` print a digest.
static IN_PAIRS: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"\b(?:[[:xdigit:]]{2}[: -]){15,}[[:xdigit:]]{2}\b").expect("it is a constant")
});
/// A digest straight after an escape, as in a link or a program's string.
static AFTER_ESCAPE: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(
        r"(?:\\[nrt]|%[[:xdigit:]]{2})([[:xdigit:]]{64}|[[:xdigit:]]{40}|[[:xdigit:]]{32})\b",
    )
    .expect("it is a constant")
});
/// A SHA-256 whose halves are on two lines, after its label or in one cell.
static WRAPPED: LazyLock<Regex> = LazyLock::new(|| {
    regex(r#"(?:(?i:sha-?256)\W{1,20}|")([[:xdigit:]]{32}) *\n[ \t]*([[:xdigit:]]{32})\b"#)
});
static SHA256: LazyLock<Regex> = LazyLock::new(|| regex("(?i)sha-?256"));
static FILE_LABEL: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?i)md5|sha-?(?:1|256)|hash|indicator|value").expect("it is a constant")
});
/// The name of a column in which a run of hex digits need not have been meant as a hash.
static NAME_LABEL: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?i)(?:^|[ _-])(?:id|uuid|guid|serial|(?:file)?name)$").expect("it is a constant")
});
static WORD: LazyLock<Regex> =
    LazyLock::new(|| Regex::new("[[:alnum:]]{20,}").expect("it is a constant"));

/// The names of a table's columns.
struct Heading {
    delimiter: u8,
    columns: Vec<Column>,
}

enum Column {
    /// Digests of something other than a file, with the word for them.
    Other(String),
    /// Names or IDs, with the column's own name.
    Names(String),
    Any,
}

/// A line with no digest is plain text, unless another reader `has_read` it.
pub fn entries(text: &str, has_read: impl Fn(usize) -> bool) -> Result<Vec<Entry>> {
    let (mut entries, mut heading, room) = (Vec::new(), None::<Heading>, Room::of(text));
    for (number, line) in lines(text) {
        let (mut found, trimmed) = (digests_in(line, None), line.trim());
        if is_comment(line, heading.as_ref().map(|it| it.delimiter)) {
            heading = Heading::of(line).filter(|_| found.is_empty()).or(heading);
            found.iter_mut().for_each(|it| it.kind = Kind::Withdrawn);
        } else if found.is_empty() {
            heading = Heading::of(line).or(heading);
            let has_words = trimmed.contains(char::is_alphanumeric) && !has_read(number);
            found.extend(has_words.then(|| Entry::new(Kind::Text, trimmed)));
        } else if let Some(Heading { delimiter, columns }) = &heading {
            let cells = Row::first_in(line, *delimiter).cells;
            if cells.len() == columns.len() {
                found = in_row(columns, &cells, found);
            }
        }
        entries.extend(found.into_iter().map(|it| Entry { line: Some(number), ..it }));
        room.check(entries.len())?;
    }
    // The halves stay too, in case the label is wrong.
    let wrapped = SHA256.is_match(text).then(|| WRAPPED.captures_iter(text)).into_iter().flatten();
    let (mut line, mut counted) = (1, 0);
    let taken = HashSet::<_>::from_iter(
        entries.iter().filter(|it| it.kind == Kind::Hash).map(|it| it.line),
    );
    for found in wrapped {
        let start = found.get(1).map_or(counted, |it| it.start());
        (line, counted) = (line + text[counted..start].matches('\n').count(), start);
        let whole = Entry::new(Kind::Hash, &[&found[1], &found[2]].concat().to_lowercase());
        entries.extend(taken.contains(&Some(line)).then_some(Entry { line: Some(line), ..whole }));
    }
    Ok(entries)
}

/// Each line and its number.
pub fn lines(text: &str) -> impl Iterator<Item = (usize, &str)> {
    (1..).zip(text.lines())
}

/// As much of `text` as a row may take, from the start of `line`, which must be one of its [`lines`].
pub fn from_line<'a>(text: &'a str, line: &str) -> &'a str {
    const MAX_ROW_BYTES: usize = 1 << 20;
    let rest = &text[line.as_ptr().addr() - text.as_ptr().addr()..];
    let end = rest.floor_char_boundary(MAX_ROW_BYTES);
    if end == rest.len() {
        rest
    } else {
        &rest[..rest[..end].rfind('\n').unwrap_or(0).max(line.len())]
    }
}

/// `delimiter` is that of the table that the line is in.
pub fn is_comment(line: &str, delimiter: Option<u8>) -> bool {
    let line = line.trim_start();
    // A row whose first cell is empty starts as a comment does.
    line.starts_with('#')
        || line.starts_with("//")
        // An ad blocker's list has these before a comment, and before what it lets through.
        || line.starts_with("! ")
        || line.starts_with("@@|")
        // So has a resolver's policy zone.
        || line.contains("rpz-passthru")
        || line.starts_with(';') && delimiter != Some(b';')
}

pub fn without_invisibles(text: &str) -> String {
    text.replace(['\u{ad}', '\u{200b}', '\u{200c}', '\u{200d}', '\u{2060}', '\u{feff}'], "")
}

/// What `found` in a whole row becomes, now that its columns are known.
fn in_row(columns: &[Column], cells: &[Cow<str>], found: Vec<Entry>) -> Vec<Entry> {
    // With no column for other digests, a label in the next cell may still name one.
    let has_others = columns.iter().any(|it| matches!(it, Column::Other(_)));
    let labelled =
        found.into_iter().filter(|it| !has_others && matches!(it.kind, Kind::Labelled(_)));
    let labels = HashMap::<_, _>::from_iter(labelled.map(|it| (it.value.to_lowercase(), it.kind)));
    let in_cells = columns.iter().zip(cells).flat_map(|(column, cell)| column.digests_in(cell));
    in_cells
        .map(|it| Entry {
            kind: labels.get(&it.value.to_lowercase()).cloned().unwrap_or(it.kind),
            ..it
        })
        .collect()
}

/// The word in `text` that names a digest of something other than a whole file.
pub fn other_label(text: &str) -> Option<String> {
    Some(OTHER_LABEL.captures(text)?[1].to_lowercase())
}

/// Everything in `text` that has the form of a digest. `label` is that of its column or key.
pub fn digests_in(text: &str, label: Option<&str>) -> Vec<Entry> {
    if text.len() < LEAST_DAMAGED_DIGITS {
        return Vec::new();
    }
    let text = without_invisibles(text);
    let text = IN_PAIRS.replace_all(&text, |it: &Captures| it[0].replace([':', ' ', '-'], ""));
    let text = AFTER_ESCAPE.replace_all(&text, " $1");
    let (mut entries, mut done) = (Vec::new(), 0);
    for word in WORD.find_iter(&text) {
        let (before, after) = (&text[done..word.start()], &text[word.end()..]);
        let digits = word.as_str().strip_prefix("0x").unwrap_or(word.as_str());
        let is_part_of_name = before.ends_with(['/', '\\', '.', '-', '_'])
            || after.starts_with(['/', '\\', '-', '_', '@'])
            || after.strip_prefix('.').is_some_and(|it| it.starts_with(char::is_alphanumeric));
        let own = || {
            let before =
                &before[before.floor_char_boundary(before.len().saturating_sub(LABEL_BYTES))..];
            let after = &after[..after.floor_char_boundary(LABEL_BYTES)];
            let label = |found: Captures| found[1].to_lowercase();
            LABEL_BEFORE.captures(before).map(label).or_else(|| {
                let next = LABEL_AFTER.captures(after).map(label)?;
                (!FILE_LABEL_BEFORE.is_match(before) && !OF_OTHER_FORMS.contains(&&*next))
                    .then_some(next)
            })
        };
        let Some(kind) = kind_of(digits) else { continue };
        let kind = match (kind, label.map(String::from).or_else(own)) {
            (_, Some(label)) => Kind::Labelled(label),
            (Kind::DamagedHash, None) if is_part_of_name => continue,
            (kind, None) => kind,
        };
        let value = if kind == Kind::Hash { digits.to_lowercase() } else { digits.into() };
        entries.push(Entry::new(kind, &value));
        done = word.end();
    }
    entries
}

fn with_labels(pattern: &str) -> Regex {
    Regex::new(&format!("(?i){}", pattern.replace("LABELS", OTHER_LABELS)))
        .expect("it is a constant")
}

fn kind_of(word: &str) -> Option<Kind> {
    let strays = word.bytes().filter(|it| !it.is_ascii_hexdigit()).count();
    let other = OTHER_DIGESTS.iter().find(|it| it.0 == word.len());
    Some(match (strays, HASH_LENGTHS.contains(&word.len()), other) {
        (0, true, _) => Kind::Hash,
        (0, _, Some((_, name))) => Kind::Labelled(name.to_string()),
        (0, ..) if word.len() >= LEAST_DAMAGED_DIGITS => Kind::DamagedHash,
        (1 | 2, true, _) => Kind::DamagedHash,
        _ => return None,
    })
}

impl Heading {
    /// `None` unless all the line's cells could be names, and one is that of a digest.
    fn of(line: &str) -> Option<Self> {
        if other_label(line).is_none() && !FILE_LABEL.is_match(line) {
            return None;
        }
        let delimiter = delimiter_of(line);
        let cells = Row::first_in(line, delimiter).cells;
        let names = Vec::from_iter(cells.iter().map(|it| it.trim_matches(['#', '"', ' ', '\t'])));
        let is_name = |it: &&str| !it.starts_with(|it: char| it.is_ascii_digit());
        (names.len() > 1 && names.iter().all(is_name))
            .then(|| Self { delimiter, columns: names.into_iter().map(Column::named).collect() })
    }
}

impl Column {
    fn named(name: &str) -> Self {
        match other_label(name) {
            Some(label) => Self::Other(label),
            None if NAME_LABEL.is_match(name) && !FILE_LABEL.is_match(name) => {
                Self::Names(name.into())
            }
            None => Self::Any,
        }
    }

    fn digests_in(&self, cell: &str) -> Vec<Entry> {
        let label = if let Self::Other(label) = self { Some(label.as_str()) } else { None };
        let mut found = digests_in(cell, label);
        if let Self::Names(name) = self {
            let damaged = found.iter_mut().filter(|it| it.kind == Kind::DamagedHash);
            damaged.for_each(|it| it.kind = Kind::Labelled(name.clone()));
        }
        found
    }
}
