//! Tells a feed from what its server sends in its place, such as a page about maintenance.

use std::sync::LazyLock;

use anyhow::{Result, ensure};
use regex::Regex;
use serde_json::{Map, Value};

use super::labels::Place;
use super::signs::{signs_in, tidy};
use super::table::{Row, delimiter_of};
use super::text::{digests_in, is_comment, lines};
use super::{json, regex};
use crate::start_of;

/// No message is longer, unless it is a page. A page shows itself within as much.
const MAX_MESSAGE_BYTES: usize = 8 << 10;
/// A longer text that speaks of an error may be a report.
const MAX_ERROR_LINES: usize = 5;
/// Such as the caller's address, a link and a request's ID.
const MAX_MESSAGE_ENTRIES: usize = 3;

static PAGE: LazyLock<Regex> = LazyLock::new(|| {
    let before = r"(?:\s|<\?xml[^>]*>|<!--(?s:.*?)-->)*";
    let whole = r"!doctype\s+html|html|head|body|title|meta|script|errors?|errorresponse";
    let part = "h[1-6]|div|center|p|br|b|a|span|pre|style|link";
    regex(&format!(
        r"(?i)\A(?:.*\n){{0,5}}\s*<(?:!doctype\s+)?html[\s>]|\A(?:HTTP/[0-9](?s:.*?)\n\n)?{before}<(?:(?:{whole})[\s>]|(?:{part})[\s/>](?s:.*)>\s*\z)"
    ))
});
static ERROR: LazyLock<Regex> = LazyLock::new(|| {
    regex(
        r"(?im)^\W*(?:error\s*(?::|code|[0-9]|$)|(?:HTTP\S* )?[45][0-9]{2}:? [a-z]|(?:forbidden|unauthori[sz]ed)\W*$)|not found|access denied|too many requests|rate limit|(?:quota|limit) exceeded|try again|(?:for|under|scheduled) maintenance|(?:service|temporarily) unavailable|bad gateway|gateway time|server error|(?:invalid|missing|expired) (?:api.?key|auth|token)",
    )
});
/// Its encoding may break a word anywhere, or hide it.
static ENCODED_MAIL: LazyLock<Regex> = LazyLock::new(|| {
    let quoted = r"(?i:quoted-printable)(?s:.*?)=(?:\n|[0-9A-F]{2})";
    let base64 = r"(?i:base64)[ \t]*\n(?:.+\n)*\n[A-Za-z0-9+/]{4,}={0,2}$";
    regex(&format!(r"(?m)^(?i:content-transfer-encoding):\s*(?:{quoted}|{base64})"))
});
static MESSAGE_MEMBER: LazyLock<Regex> =
    LazyLock::new(|| regex(r#"(?i)"(?:message|error\w*)"\s*:\s*\[?\s*"[^"]"#));
static DATE_OR_TIME: LazyLock<Regex> =
    LazyLock::new(|| regex(r"^\W?(?:[0-9]+[-/]\w+[-/][0-9]|[0-9]{2}:[0-9]{2})"));
static SENTENCE: LazyLock<Regex> =
    LazyLock::new(|| regex(r"^\s*<|(?:^|\s)[^\W\d]+[,:]? [^\W\d]+(?:$|[,:.!]?\s|[.!]$)"));

/// Fails if `text` is plainly no feed. One that `has_sentences` for its entries may speak of errors,
/// so a message must start with one, or have one in every line.
pub fn refuse(text: &str, has_sentences: bool) -> Result<()> {
    let start = &text[..text.floor_char_boundary(MAX_MESSAGE_BYTES)];
    ensure!(
        !PAGE.is_match(start),
        "this is a web page, and not a feed: check where it came from, or save an advisory's page as text"
    );
    ensure!(
        has_sentences || !ENCODED_MAIL.is_match(text) && !has_soft_break(text),
        "this is an encoded e-mail, in which an entry may be broken or hidden: open it, and save its text or its attachment"
    );
    let is_error = match object(text) {
        Some(object) => tells_of_failure(&object),
        None => {
            could_be_one(text, usize::MAX)
                && ERROR.find(text.trim()).is_some_and(|it| {
                    !has_sentences || it.start() == 0 || content(text).all(|it| ERROR.is_match(it))
                })
                && content(text).count() <= MAX_ERROR_LINES
                && !content(text).any(starts_with_entry)
        }
    };
    ensure!(!is_error, "this is a server's error, and not a feed: {:?}", start_of(text.trim()));
    Ok(())
}

/// Whether `text`, which gave so many `entries`, could be a message in any words: it is short, has
/// sentences, defangs nothing, and is no table or list of records.
pub fn could_be_one(text: &str, entries: usize) -> bool {
    let has_few = entries <= MAX_MESSAGE_ENTRIES;
    if text.len() > MAX_MESSAGE_BYTES || tidy(text).contains("[.]") {
        return false;
    }
    if json::is_json(text) {
        return object(text).is_some_and(|it| !it.values().any(has_list))
            || has_few && (ERROR.is_match(text) || MESSAGE_MEMBER.is_match(text));
    }
    let delimiter = content(text).next().map_or(b',', delimiter_of);
    let widths = Vec::from_iter(content(text).map(|it| Row::first_in(it, delimiter).cells.len()));
    let is_table = widths.len() > 1 && widths.iter().all(|it| *it > 1 && *it == widths[0]);
    let is_prose =
        |it: &str| (SENTENCE.is_match(it) || ERROR.is_match(it)) && !starts_with_entry(it);
    let has_words = |line: &str| {
        let words = line.split('#').next().unwrap_or_default().split_whitespace();
        let is_plain = |it: &&str| {
            it.contains(char::is_alphabetic) && !(it.is_ascii() && starts_with_entry(it))
        };
        // Some scripts put no spaces between their words.
        words
            .filter(is_plain)
            .map(|it| if it.contains(|it| it >= '\u{e00}') { 3 } else { 1 })
            .sum::<usize>()
            > 2
    };
    !is_table
        && content(text).any(|it| is_prose(it) || has_few && (has_words(it) || ERROR.is_match(it)))
}

/// The same for a list of text, whose entries may be sentences too.
pub fn could_be_one_among_sentences(text: &str, entries: usize) -> bool {
    !json::is_json(text) && could_be_one(text, entries) && ERROR.is_match(text)
}

/// As the body of a quoted-printable e-mail has: a sentence that fills its line is cut with `=`.
fn has_soft_break(text: &str) -> bool {
    text.match_indices("=\n").any(|(at, _)| {
        let line = text[..at].rsplit('\n').next().unwrap_or_default();
        let word = line.rsplit(' ').next().unwrap_or_default();
        (72..=75).contains(&line.len())
            && word.len() < line.len()
            && word.contains('.')
            && !word.contains(['?', '/'])
    })
}

fn content(text: &str) -> impl Iterator<Item = &str> {
    lines(text).map(|it| it.1).filter(|it| !it.trim().is_empty() && !is_comment(it, None))
}

fn starts_with_entry(line: &str) -> bool {
    let mut words = line.split_whitespace().skip_while(|it| DATE_OR_TIME.is_match(it));
    let word = words.find(|it| it.contains(char::is_alphanumeric)).unwrap_or_default();
    let is_entry = !signs_in(word).is_empty() || !digests_in(word, None).is_empty();
    is_entry && !word.contains("://")
}

fn object(text: &str) -> Option<Map<String, Value>> {
    (text.len() <= MAX_MESSAGE_BYTES).then(|| serde_json::from_str(text).ok())?
}

fn has_list(value: &Value) -> bool {
    match value {
        Value::Array(all) => !all.is_empty(),
        Value::Object(object) => object.values().any(has_list),
        _ => false,
    }
}

fn tells_of_failure(object: &Map<String, Value>) -> bool {
    // A record may give the status that its link answered with.
    let is_record = object.keys().any(|it| Place::after_cell(it).is_some_and(Place::is_labelled))
        && !object.contains_key("message");
    object.iter().any(|(key, value)| {
        let said = value.as_str().map_or_else(|| value.to_string(), str::to_lowercase);
        match &*key.to_lowercase().replace('_', "") {
            "error" | "errors" | "errormessage" | "errorcode" => {
                !["", "null", "false", "0", "[]", "{}", "none", "ok"].contains(&&*said)
            }
            "success" | "ok" => said == "false",
            "status" | "statuscode" | "code" | "querystatus" if !is_record => {
                said.parse().is_ok_and(|it: u16| (400..600).contains(&it))
                    || ["error", "fail"].iter().any(|it| said.starts_with(it))
            }
            "message" | "detail" => ERROR.is_match(&said) && !object.values().any(has_list),
            _ => false,
        }
    })
}
