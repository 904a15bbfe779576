//! Feeds in JSON: STIX 2, MISP, and any other that has hashes in its strings.

use std::borrow::Cow;
use std::collections::HashSet;
use std::sync::LazyLock;

use anyhow::{Context, Result, ensure};
use regex::Regex;
use serde_json::Deserializer;

use super::doubts::{self, Field};
use super::labels::{Place, is_of_sources, may_hold_anything};
use super::lazy::{DAMAGED, Json};
use super::network::{Habit, found_in};
use super::room::Room;
use super::signs::{signs_in, tidy};
use super::text::{digests_in, is_comment, other_label};
use super::{Entry, Kind, column, ranges, regex};
use crate::start_of;

pub const ADVISORY: &str = "this is an advisory about packages, such as an OSV record, whose \
    versions and commits are no indicators: give its OSV record to `tallyproof advisory check`, \
    or name the JSON key that has its indicators (`--column`)";

/// Each level is scanned once more.
const MAX_DEPTH: u8 = 40;
/// No record that gives a range in parts has more entries.
const MAX_IN_A_RECORD: usize = 100;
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

/// As some databases keep their OSV records.
pub fn is_advisory_in_yaml(text: &str) -> bool {
    static AFFECTED: LazyLock<Regex> =
        LazyLock::new(|| regex(r"(?m)^affected: *\n *- +(?:package|ranges|versions):"));
    text.contains("affected:") && AFFECTED.is_match(text)
}

/// The text may have one value, or one on each line. With a `key`, only what is under that is read.
pub fn entries(text: &str, key: Option<&str>) -> Result<Vec<Entry>> {
    let (entries, fields, has_key, depth, lists) = Default::default();
    let mut reader =
        Reader { entries, fields, room: Room::of(text), only: key, has_key, depth, lists };
    for value in Deserializer::from_str(text).into_iter() {
        reader.collect(value.context(DAMAGED)?, "", false)?;
        reader.fields.clear();
    }
    ensure!(key.is_none() || reader.has_key, column::missing(key.unwrap_or_default()));
    Ok(reader.entries)
}

struct Reader<'k> {
    entries: Vec<Entry>,
    fields: Vec<Field>,
    room: Room,
    /// The key to look for, until the reader is under it.
    only: Option<&'k str>,
    has_key: bool,
    depth: u8,
    /// How many arrays it is in.
    lists: u8,
}

struct Object<'a>(Vec<(Cow<'a, str>, Json<'a>)>);

impl<'a> Object<'a> {
    fn get(&self, key: &str) -> Option<Json<'a>> {
        self.0.iter().rfind(|it| it.0 == key).map(|it| it.1)
    }

    fn text(&self, key: &str) -> Option<Cow<'a, str>> {
        self.get(key)?.text()
    }

    /// As a boolean, a number or a digit.
    fn is(&self, key: &str, truth: bool) -> bool {
        let spellings = if truth { ["true", "1", "\"1\""] } else { ["false", "0", "\"0\""] };
        self.get(key).is_some_and(|it| spellings.contains(&it.written()))
    }

    /// STIX has `revoked`, and MISP the other two.
    fn is_withdrawn(&self) -> bool {
        self.is("revoked", true) || self.is("deleted", true) || self.is("to_ids", false)
    }
}

impl Reader<'_> {
    /// Gives the value's members, if it is an object.
    fn collect<'a>(&mut self, value: Json<'a>, key: &str, is_item: bool) -> Result<Object<'a>> {
        ensure!(self.depth < MAX_DEPTH, "this JSON is nested over {MAX_DEPTH} deep");
        self.depth += 1;
        let mut object = Object(Vec::new());
        if value.is_array() {
            self.array(value, key, is_item)?;
        } else if value.is_object() {
            value.each(|key, value| {
                object.0.push((key, value));
                self.room.check(object.0.len())
            })?;
            self.object(&object, key)?;
        } else if value.is_text() && self.only.is_none() {
            self.string(&value.text().context(DAMAGED)?, key);
        }
        self.depth -= 1;
        self.room.check(self.entries.len().max(self.fields.len())).map(|()| object)
    }

    fn string(&mut self, text: &str, key: &str) {
        let mut digests = digests_in(text, None);
        if !digests.is_empty() {
            digests = digests_in(text, other_label(key).as_deref());
        }
        let mut found = network_in(text, key, || Place::under(key));
        if found.is_empty() && digests.is_empty() && OTHER_KEY.is_match(key) {
            found.push(Entry::new(Kind::Labelled(key.into()), text));
        }
        self.entries.append(&mut found);
        self.fields.extend(Field::new(Some(key), text, self.lists));
        // Under other keys, a run of hex digits is as likely to be an ID.
        let is_sure =
            |it: &Entry| it.kind != Kind::DamagedHash || key.is_empty() || holds_hashes(key);
        self.entries.extend(digests.into_iter().filter(is_sure));
    }

    fn array(&mut self, all: Json<'_>, key: &str, is_item: bool) -> Result<()> {
        // A bundle may hold several versions of an object, and STIX revokes it for good.
        let (mut revoked, mut versions) = (HashSet::new(), Vec::new());
        let (first, mut is_flat) = (self.entries.len(), true);
        self.lists += 1;
        all.each(|_, item| {
            let start = self.entries.len();
            let object = self.collect(item, key, true)?;
            is_flat &= !item.is_array() && !item.is_object();
            match object.text("id") {
                Some(id) if object.is("revoked", true) => _ = revoked.insert(id),
                Some(id) if start < self.entries.len() => {
                    versions.push((id, start..self.entries.len()))
                }
                _ => {}
            }
            Ok(())
        })?;
        self.lists -= 1;
        for (_, own) in versions.into_iter().filter(|it| revoked.contains(&it.0)) {
            withdraw(&mut self.entries[own]);
        }
        if is_flat {
            self.join(first, Vec::new, is_item);
        }
        Ok(())
    }

    fn object(&mut self, object: &Object<'_>, above: &str) -> Result<()> {
        let (first, first_field) = (self.entries.len(), self.fields.len());
        match self.only {
            Some(only) => self.look_for(only, object)?,
            None => self.record(object, above)?,
        }
        let found = &mut self.entries[first..];
        doubts::about_networks(found, &self.fields[first_field..], self.lists);
        if self.only.is_none() && object.0.iter().any(|it| it.1.is_text()) {
            let is_a_row = self.fields[first_field..].iter().all(|it| it.is_in(self.lists));
            let fields =
                || object.0.iter().filter_map(|(key, it)| Some((&**key, it.scalar()?))).collect();
            self.join(first, fields, is_a_row);
        } else if let [start, end] = &self.entries[first..]
            && let [(one, _), (other, _)] = &object.0[..]
            && ranges::are_ends(&[one.to_string(), other.to_string()])
        {
            // Each end is in an object of its own.
            let fields =
                vec![(&**one, start.value.clone().into()), (other, end.value.clone().into())];
            self.join(first, || fields, true);
        }
        if object.is_withdrawn() {
            withdraw(&mut self.entries[first..]);
        }
        Ok(())
    }

    /// Joins a range among the entries from `first` on.
    fn join<'a>(
        &mut self,
        first: usize,
        fields: impl FnOnce() -> Vec<(&'a str, Cow<'a, str>)>,
        is_a_row: bool,
    ) {
        let found = &self.entries[first..];
        if found.len() <= MAX_IN_A_RECORD && found.iter().any(|it| it.kind == Kind::Address) {
            let mut found = self.entries.split_off(first);
            ranges::join(&mut found, &fields(), is_a_row);
            self.entries.append(&mut found);
        }
    }

    fn look_for(&mut self, only: &str, object: &Object<'_>) -> Result<()> {
        for (key, value) in &object.0 {
            if key.eq_ignore_ascii_case(only.trim()) {
                // The operator has said that it holds entries, whatever its name suggests.
                let label =
                    if Place::under(key).is_some_and(Place::is_labelled) { key } else { "value" };
                let outer = self.only.take();
                self.collect(*value, label, false)?;
                (self.only, self.has_key) = (outer, true);
            } else {
                self.collect(*value, "", false)?;
            }
        }
        Ok(())
    }

    fn record(&mut self, object: &Object<'_>, above: &str) -> Result<()> {
        ensure!(!object.get("affected").is_some_and(lists_versions), ADVISORY);
        let (first, kind) = (self.entries.len(), object.text("type"));
        let value = object.text("value").or_else(|| object.text("indicator"));
        match (kind.as_deref(), object.text("pattern"), value) {
            (Some("indicator"), Some(pattern), _) => self.entries.extend(in_pattern(&pattern)),
            (Some(label), _, Some(value)) => self.entries.extend(labelled(label, &value)),
            (Some(label @ "x509-certificate"), ..) => {
                let hashes = object.get("hashes").map_or("null", Json::written);
                self.entries.push(Entry::new(Kind::Labelled(label.into()), hashes));
            }
            _ => {
                return object
                    .0
                    .iter()
                    .try_for_each(|(key, value)| self.member(key, *value, above));
            }
        }
        // A hash elsewhere in such an entry is a file's if its key says so. Any other is only named.
        let is_of_no_file = kind.as_deref().and_then(other_label).is_some();
        let own = self.entries[first..].iter().flat_map(|it| digests_in(&it.value, None));
        let own = HashSet::<String>::from_iter(own.map(|it| it.value));
        for (key, value) in &object.0 {
            let start = self.entries.len();
            self.member(key, *value, "")?;
            let mut found = self.entries.split_off(start);
            // A link beside an entry is usually to the page about it, and `our_ip` is not the attacker's.
            if !found.is_empty()
                && !value.is_object()
                && Place::after_cell(key) == Some(Place::Labelled)
            {
                self.entries.extend(found.extract_if(.., |it| it.kind != Kind::Hash));
            }
            found.retain(|it| it.kind == Kind::Hash && !own.contains(&it.value));
            if !found.is_empty() && (is_of_no_file || !holds_hashes(key)) {
                found.iter_mut().for_each(|it| it.kind = Kind::Labelled(start_of(key).into()));
            }
            self.entries.append(&mut found);
        }
        Ok(())
    }

    /// A feed may be a map from each entry to what is known of it.
    fn member(&mut self, key: &str, value: Json<'_>, above: &str) -> Result<()> {
        let mut named = digests_in(key, None);
        named.retain(|it| it.kind == Kind::Hash);
        if !FIELD_ENDINGS.iter().any(|it| key.ends_with(it)) {
            named.extend(found_in(key, None, Habit::Plain));
        }
        // The words in an entry say nothing of what is known of it.
        let label = match key {
            _ if !named.is_empty() => "about",
            key if PLAIN_KEYS.contains(&key)
                && Place::under(above).is_some_and(Place::is_labelled) =>
            {
                above
            }
            key => start_of(key),
        };
        let first = self.entries.len();
        self.entries.append(&mut named);
        let start = self.entries.len();
        if self.collect(value, label, false)?.is_withdrawn() {
            withdraw(&mut self.entries[first..]);
        }
        if start < self.entries.len() && value.is_array() && is_of_sources(key) {
            // `sources` may also be where attacks came from, or the feeds that this one joins.
            let are_references = key.to_lowercase().contains("ref");
            let is_link = |it: &Entry| {
                matches!(it.kind, Kind::HostOfLink { .. } | Kind::BareLink { has_path: true })
            };
            let found = self.entries[start..].iter_mut();
            found.filter(|it| are_references || is_link(it)).for_each(mention);
        }
        Ok(())
    }
}

/// As `affected` does in an OSV record, and in a CVE record.
fn lists_versions(affected: Json<'_>) -> bool {
    let mut found = false;
    let mut in_item = |item: Json<'_>| {
        item.each(|key, _| {
            found |= ["package", "ranges", "versions"].contains(&&*key);
            Ok(())
        })
    };
    _ = affected.each(|_, item| if item.is_object() { in_item(item) } else { Ok(()) });
    found
}

fn withdraw(entries: &mut [Entry]) {
    entries.iter_mut().for_each(|it| it.kind = Kind::Withdrawn);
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
    found.iter_mut().for_each(mention);
    found
}

fn mention(entry: &mut Entry) {
    if !matches!(entry.kind, Kind::Hash | Kind::DamagedHash | Kind::Withdrawn) {
        entry.kind = Kind::Mentioned;
    }
}

fn holds_hashes(key: &str) -> bool {
    key.starts_with("hash") || FILE_HASH.is_match(key)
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
                vec![Entry::new(Kind::Labelled(start_of(label).into()), value)]
            }
            found => found,
        },
    }
}
