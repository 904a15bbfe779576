//! Feeds in JSON: STIX 2, MISP, and any other that has hashes in its strings.

use std::collections::HashSet;
use std::sync::LazyLock;

use anyhow::{Context, Result};
use regex::Regex;
use serde_json::{Deserializer, Map, Value};

use super::text::{digests_in, other_label};
use super::{Entry, Kind};

static JSON_START: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r#"^\s*(?:\{\s*["}]|\[\s*[\[\]{"])"#).expect("it is a constant"));
/// One comparison in a STIX pattern: an object's path, an operator, and a string or a set of them.
static COMPARISON: LazyLock<Regex> = LazyLock::new(|| {
    let string = r"'(?:[^'\\]|\\.)*'";
    let path = r#"[a-z][\w-]*:(?:[\w.\[\]*"-]|'[^']*')+"#;
    let operator = r"(?:NOT\s+)?(?:[!<>]?=|<>|[A-Z]+)";
    let pattern = format!(r"({path})\s*({operator})\s*({string}|\((?:\s*{string}\s*,?)*\s*\))");
    Regex::new(&pattern).expect("it is a constant")
});
/// The names that MISP, STIX and others give the hash of a whole file.
static FILE_HASH: LazyLock<Regex> = LazyLock::new(|| {
    let prefix = r"filename\||filehash-|file:|(?:file|process|artifact):(?:\w+_ref\.)*hashes\.";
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
        Value::String(text) if OTHER_KEY.is_match(key) && digests_in(text, None).is_empty() => {
            entries.push(Entry::new(Kind::Labelled(key.into()), text));
        }
        Value::String(text) => {
            // A link or a domain may have a digest in it.
            if OTHER_KEY.is_match(key) && text.contains('.') {
                entries.push(Entry::new(Kind::Labelled(key.into()), text));
            }
            // Under other keys, a run of hex digits is as likely to be an ID.
            let is_sure =
                |it: &Entry| it.kind != Kind::DamagedHash || key.is_empty() || holds_hashes(key);
            entries
                .extend(digests_in(text, other_label(key).as_deref()).into_iter().filter(is_sure));
        }
        Value::Array(all) => all.iter().for_each(|it| collect(it, key, entries)),
        Value::Object(object) => {
            let first = entries.len();
            collect_object(object, entries);
            if is_withdrawn(object) {
                entries[first..].iter_mut().for_each(|it| it.kind = Kind::Withdrawn);
            }
        }
        _ => {}
    }
}

fn collect_object(object: &Map<String, Value>, entries: &mut Vec<Entry>) {
    let text = |key: &str| object.get(key).and_then(Value::as_str);
    let first = entries.len();
    match (text("type"), text("pattern"), text("value").or(text("indicator"))) {
        (Some("indicator"), Some(pattern), _) => entries.extend(in_pattern(pattern)),
        (Some(label), _, Some(value)) => entries.extend(labelled(label, value)),
        (Some(label @ "x509-certificate"), ..) => {
            let hashes = object.get("hashes").unwrap_or(&Value::Null);
            entries.push(Entry::new(Kind::Labelled(label.into()), &hashes.to_string()));
        }
        _ => return object.iter().for_each(|member| collect_member(member, entries)),
    }
    // A hash elsewhere in such an entry is a file's if its key says so. Any other is only named.
    let is_of_no_file = text("type").and_then(other_label).is_some();
    let own = entries[first..].iter().flat_map(|it| digests_in(&it.value, None));
    let own = HashSet::<String>::from_iter(own.map(|it| it.value));
    for member @ (key, _) in object {
        let mut found = Vec::new();
        collect_member(member, &mut found);
        found.retain(|it| it.kind == Kind::Hash && !own.contains(&it.value));
        if is_of_no_file || !holds_hashes(key) {
            found.iter_mut().for_each(|it| it.kind = Kind::Labelled(key.clone()));
        }
        entries.append(&mut found);
    }
}

/// A feed may be a map from each entry to what is known of it.
fn collect_member((key, value): (&String, &Value), entries: &mut Vec<Entry>) {
    let mut named = digests_in(key, None);
    named.retain(|it| it.kind == Kind::Hash);
    named.extend(key.contains('.').then(|| Entry::new(Kind::Labelled(String::new()), key)));
    if value.as_object().is_some_and(is_withdrawn) {
        named.iter_mut().for_each(|it| it.kind = Kind::Withdrawn);
    }
    entries.append(&mut named);
    let first = entries.len();
    collect(value, key, entries);
    // STIX lists its sources so.
    if key == "external_references" {
        let labelled =
            entries[first..].iter_mut().filter(|it| matches!(it.kind, Kind::Labelled(_)));
        labelled.for_each(|it| it.kind = Kind::Mentioned);
    }
}

/// Whether a key says no more of its value than that it is to be looked for.
pub fn may_hold_anything(key: &str) -> bool {
    let key = key.to_lowercase();
    let is_general = |word| key.trim_end_matches('s').rsplit('_').next() == Some(word);
    ["", "ioc", "indicator", "value"].into_iter().any(is_general)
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
        if !matches!(operator, "=" | "IN") {
            entries.push(Entry::new(Kind::Labelled(format!("{path} {operator}")), whole));
            continue;
        }
        entries.extend(values.split('\'').skip(1).step_by(2).flat_map(|it| labelled(path, it)));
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
        false => vec![Entry::new(Kind::Labelled(label.into()), value)],
    }
}
