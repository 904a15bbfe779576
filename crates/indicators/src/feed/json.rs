//! Feeds in JSON: STIX 2, MISP, and any other that has hashes in its strings.

use std::borrow::Cow;
use std::collections::HashSet;
use std::sync::LazyLock;

use anyhow::{Context, Result};
use regex::Regex;
use serde_json::{Deserializer, Map, Value};
use tallyproof_question::spelling::Addresses;

use super::labels::{Place, is_of_sources, may_hold_anything};
use super::network::{Habit, found_in};
use super::signs::{signs_in, tidy};
use super::text::{digests_in, is_comment, other_label};
use super::{Entry, Kind, ranges, regex};
use crate::indicator::start_of;

/// In a STIX pattern.
const STRING: &str = r"'(?:[^'\\]|\\.)*'";
/// These say no more of a value than the key above them does.
const PLAIN_KEYS: [&str; 6] = ["name", "value", "values", "data", "items", "list"];
/// A key such as `host.name` is a field's, though it ends as a domain may.
const FIELD_ENDINGS: [&str; 4] = [".name", ".id", ".email", ".data"];

static JSON_START: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r#"^\s*(?:\{\s*["}]|\[\s*[\[\]{"])"#).expect("it is a constant"));
/// One comparison in a STIX pattern: an object's path, an operator, and a string or a set of them.
static COMPARISON: LazyLock<Regex> = LazyLock::new(|| {
    let path = r#"[a-z][\w-]*:(?:[\w.\[\]*"-]|'[^']*')+"#;
    let operator = r"(?:NOT\s+)?(?:[!<>]?=|<>|[A-Z]+)";
    let pattern = format!(r"({path})\s*({operator})\s*({STRING}|\((?:\s*{STRING}\s*,?)*\s*\))");
    Regex::new(&pattern).expect("it is a constant")
});
static STRINGS: LazyLock<Regex> = LazyLock::new(|| regex(STRING));
/// The names that MISP, STIX and others give the hash of a whole file.
static FILE_HASH: LazyLock<Regex> = LazyLock::new(|| {
    let prefix = r"filename\||filehash-|file:|(?:file:|process:|artifact:|email-message:body_multipart\[[*\d]+\]\.)(?:\w+_ref\.)*hashes\.";
    Regex::new(&format!(
        r#"(?i)^(?:(?:{prefix})?['"]?(?:md5|sha-?1|sha-?256)['"]?|malware-sample)$"#
    ))
    .expect("it is a constant")
});

/// Keys under which feeds list other things to look for.
static OTHER_KEY: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?i)^$|(?:^|_)(?:ip(?:v[46])?|(?:ip)?address(?:e)?|domain|host(?:name)?|fqdn|cidr|ur[li]|path|ioc|indicator|value)s?$")
        .expect("it is a constant")
});

pub fn is_json(text: &str) -> bool {
    JSON_START.is_match(text)
}

/// The one JSON value in `text`, if a fence or comments that name no indicator stand round it.
pub fn unwrapped(text: &str) -> Option<String> {
    let is_wrapping = |line: &&str| {
        (line.trim().is_empty() || line.starts_with("```") || is_comment(line, None))
            && signs_in(&tidy(line)).is_empty()
            && digests_in(line, None).is_empty()
    };
    let start: usize = text.split_inclusive('\n').take_while(is_wrapping).map(str::len).sum();
    let rest = Some(&text[start..]).filter(|it| !is_json(text) && is_json(it))?;
    let mut values = Deserializer::from_str(rest).into_iter::<serde::de::IgnoredAny>();
    values.next()?.ok()?;
    let (value, after) = rest.split_at(values.byte_offset());
    // Remarks give lines' numbers.
    let blank = "\n".repeat(text[..start].lines().count());
    after.lines().all(|it| is_wrapping(&it)).then(|| blank + value)
}

/// The text may have one value, or one on each line.
pub fn entries(text: &str) -> Result<Vec<Entry>> {
    let mut entries = Vec::new();
    for value in Deserializer::from_str(text).into_iter() {
        collect(&value.context("this JSON is damaged or cut short")?, "", &mut entries);
    }
    Ok(entries)
}

fn collect(value: &Value, key: &str, entries: &mut Vec<Entry>) {
    match value {
        Value::String(text) => {
            let digests = digests_in(text, other_label(key).as_deref());
            let mut found = network_in(text, key, || Place::under(key));
            if found.is_empty() && digests.is_empty() && OTHER_KEY.is_match(key) {
                found.push(Entry::new(Kind::Labelled(key.into()), text));
            }
            entries.append(&mut found);
            // Under other keys, a run of hex digits is as likely to be an ID.
            let is_sure =
                |it: &Entry| it.kind != Kind::DamagedHash || key.is_empty() || holds_hashes(key);
            entries.extend(digests.into_iter().filter(is_sure));
        }
        Value::Array(all) => {
            let mut found = Vec::new();
            // A bundle may hold several versions of an object, and STIX revokes it for good.
            let revoked = all.iter().filter(|it| it["revoked"] == true);
            let revoked = HashSet::<_>::from_iter(revoked.filter_map(|it| it["id"].as_str()));
            for item in all {
                let first = found.len();
                collect(item, key, &mut found);
                if item["id"].as_str().is_some_and(|it| revoked.contains(it)) {
                    withdraw(&mut found[first..]);
                }
            }
            if all.iter().all(|it| scalar(it).is_some()) {
                ranges::join(&mut found, std::iter::empty());
            }
            entries.append(&mut found);
        }
        Value::Object(object) => {
            let (first, mut found) = (entries.len(), Vec::new());
            collect_object(object, key, &mut found);
            if object.values().any(Value::is_string)
                && found.iter().all(|it| it.kind != Kind::PerhapsRange)
            {
                let fields = object.iter().filter_map(|(key, it)| Some((&**key, scalar(it)?)));
                ranges::join(&mut found, fields.chain(inner_networks(object)));
            }
            entries.append(&mut found);
            if is_withdrawn(object) {
                withdraw(&mut entries[first..]);
            }
        }
        _ => {}
    }
}

/// The networks in the objects within a record, where it tells of its host's network.
fn inner_networks(record: &Map<String, Value>) -> impl Iterator<Item = (&str, Cow<'_, str>)> {
    let inner = record.iter().filter(|(key, it)| it.is_object() && !may_hold_anything(key));
    let mut left = Vec::from_iter(inner.map(|it| it.1));
    let values = std::iter::from_fn(move || {
        left.pop().inspect(|it| left.extend(it.as_object().into_iter().flat_map(Map::values)))
    });
    let is_one = |it: &&str| it.contains(['/', '-']) && Addresses::parse(it).is_some();
    values.filter_map(Value::as_str).filter(is_one).map(|it| ("", it.into()))
}

fn withdraw(entries: &mut [Entry]) {
    entries.iter_mut().for_each(|it| it.kind = Kind::Withdrawn);
}

fn scalar(value: &Value) -> Option<Cow<'_, str>> {
    value.as_str().map(Cow::from).or_else(|| Some(value.as_number()?.to_string().into()))
}

/// The addresses and domains in a string, which has this key or type.
fn network_in(text: &str, label: &str, place: impl Fn() -> Option<Place>) -> Vec<Entry> {
    if !text.contains(['.', ':', '。', '[', '(', '{']) {
        return Vec::new();
    }
    match place() {
        Some(Place::Aside) => in_passing(found_in(text, Some(Place::Aside), Habit::Plain)),
        Some(place) => found_in(text, Some(place), Habit::Plain),
        None if may_hold_anything(label) => found_in(text, None, Habit::Plain),
        // A whole domain may be a source or a file's name here, and a sentence may be about anything.
        None => match found_in(text, Some(Place::AmongWords), Habit::Defangs) {
            found
                if text.trim().contains(' ') || found.iter().any(|it| it.kind.list().is_none()) =>
            {
                in_passing(found)
            }
            found => found,
        },
    }
}

fn in_passing(mut found: Vec<Entry>) -> Vec<Entry> {
    let is_digest =
        |it: &Entry| matches!(it.kind, Kind::Hash | Kind::DamagedHash | Kind::Withdrawn);
    found.iter_mut().filter(|it| !is_digest(it)).for_each(|it| it.kind = Kind::Mentioned);
    found
}

fn collect_object(object: &Map<String, Value>, above: &str, entries: &mut Vec<Entry>) {
    let text = |key: &str| object.get(key).and_then(Value::as_str);
    let first = entries.len();
    match (text("type"), text("pattern"), text("value").or(text("indicator"))) {
        (Some("indicator"), Some(pattern), _) => entries.extend(in_pattern(pattern)),
        (Some(label), _, Some(value)) => entries.extend(labelled(label, value)),
        (Some(label @ "x509-certificate"), ..) => {
            let hashes = object.get("hashes").unwrap_or(&Value::Null);
            entries.push(Entry::new(Kind::Labelled(label.into()), &hashes.to_string()));
        }
        _ => return object.iter().for_each(|member| collect_member(member, above, entries)),
    }
    // A hash elsewhere in such an entry is a file's if its key says so. Any other is only named.
    let is_of_no_file = text("type").and_then(other_label).is_some();
    let own = entries[first..].iter().flat_map(|it| digests_in(&it.value, None));
    let own = HashSet::<String>::from_iter(own.map(|it| it.value));
    for member @ (key, value) in object {
        let mut found = Vec::new();
        collect_member(member, "", &mut found);
        // A link beside an entry is usually to the page about it, and `our_ip` is not the attacker's.
        if !found.is_empty()
            && !value.is_object()
            && Place::after_cell(key) == Some(Place::Labelled)
        {
            entries.extend(found.extract_if(.., |it| it.kind != Kind::Hash));
        }
        found.retain(|it| it.kind == Kind::Hash && !own.contains(&it.value));
        if is_of_no_file || !holds_hashes(key) {
            found.iter_mut().for_each(|it| it.kind = Kind::Labelled(key.clone()));
        }
        entries.append(&mut found);
    }
}

/// A feed may be a map from each entry to what is known of it.
fn collect_member((key, value): (&String, &Value), above: &str, entries: &mut Vec<Entry>) {
    let mut named = digests_in(key, None);
    named.retain(|it| it.kind == Kind::Hash);
    if !FIELD_ENDINGS.iter().any(|it| key.ends_with(it)) {
        named.extend(found_in(key, None, Habit::Plain));
    }
    if value.as_object().is_some_and(is_withdrawn) {
        withdraw(&mut named);
    }
    // The words in an entry say nothing of what is known of it.
    let label = match &**key {
        _ if !named.is_empty() => "about",
        key if PLAIN_KEYS.contains(&key) && Place::under(above).is_some_and(Place::is_labelled) => {
            above
        }
        key => start_of(key),
    };
    entries.append(&mut named);
    let mut found = Vec::new();
    collect(value, label, &mut found);
    if !found.is_empty() && value.is_array() && is_of_sources(key) {
        // `sources` may also be where attacks came from, or the feeds that this one joins.
        let are_references = key.to_lowercase().contains("ref");
        let links =
            found.extract_if(.., |it| are_references || matches!(it.kind, Kind::HostOfLink { .. }));
        entries.extend(in_passing(links.collect()));
    }
    entries.append(&mut found);
}

fn holds_hashes(key: &str) -> bool {
    key.starts_with("hash") || FILE_HASH.is_match(key)
}

/// STIX has `revoked`, and MISP the other two, as a boolean, a number or a digit.
fn is_withdrawn(object: &Map<String, Value>) -> bool {
    let is = |key: &str, truth: bool| {
        let (number, digit) = if truth { (1, "1") } else { (0, "0") };
        object.get(key).is_some_and(|it| *it == truth || *it == number || *it == digit)
    };
    is("revoked", true) || is("deleted", true) || is("to_ids", false)
}

/// A hash names one file, so whatever else the pattern asks of that file is not needed.
fn in_pattern(pattern: &str) -> Vec<Entry> {
    let mut entries = Vec::new();
    for (whole, [path, operator, values]) in
        COMPARISON.captures_iter(pattern).map(|it| it.extract())
    {
        // Some of the other operators deny the value.
        if !matches!(operator, "=" | "IN" | "ISSUBSET") {
            entries.push(Entry::new(Kind::Labelled(format!("{path} {operator}")), whole));
            continue;
        }
        let strings = STRINGS.find_iter(values).map(|it| &values[it.start() + 1..it.end() - 1]);
        entries.extend(strings.flat_map(|it| labelled(path, it)));
    }
    if entries.is_empty() {
        entries.push(Entry::new(Kind::Labelled("pattern".into()), pattern));
    }
    entries
}

fn labelled(label: &str, value: &str) -> Vec<Entry> {
    let found = digests_in(value.rsplit('|').next().unwrap_or(value), None);
    let has_hash = found.iter().any(|it| it.kind == Kind::Hash);
    let may_be_files = || {
        let label = label.to_lowercase();
        other_label(&label).is_none()
            && (label.ends_with("file")
                || ["hash", "md5", "sha"].iter().any(|it| label.contains(it)))
            && !label.contains(':')
    };
    match FILE_HASH.is_match(label) {
        is_files if has_hash && (is_files || may_be_files()) => found,
        true => vec![Entry::new(Kind::DamagedHash, value)],
        false => match network_in(value, label, || Place::of_type(label)) {
            found if found.iter().all(|it| it.kind == Kind::Mentioned) => {
                vec![Entry::new(Kind::Labelled(label.into()), value)]
            }
            found => found,
        },
    }
}
