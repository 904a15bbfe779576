//! Records in the [OSV format](https://ossf.github.io/osv-schema/), in JSON or YAML.

use std::cmp::Ordering;
use std::collections::VecDeque;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::value::RawValue;
use tallyproof_question::list::{Affected, Bound};
use tallyproof_question::{Scheme, compare_versions};

use super::super::flaws::Flaw;
use super::super::json;
use super::super::spans::{Span, dotted, next_series, numbers, unknown};
use super::{Advisory, origins};

pub const WITHDRAWN: &str = "they are withdrawn";
const HAS_INDICATORS: &str = "It also has indicators. Publish those under another name, from its \
    key `iocs` (`--column iocs`).";
const DAMAGED: &str = "this is no whole OSV record";

#[derive(Deserialize)]
pub struct Record {
    #[serde(default)]
    id: String,
    aliases: Option<Vec<String>>,
    upstream: Option<Vec<String>>,
    related: Option<Vec<String>>,
    withdrawn: Option<IgnoredAny>,
    modified: Option<IgnoredAny>,
    /// A reply of OSV's API has this if there are more records.
    next_page_token: Option<IgnoredAny>,
    affected: Option<Vec<Item>>,
    /// The records in a reply of OSV's API.
    vulns: Option<Vec<Self>>,
    database_specific: Option<Extras>,
}

/// Reports of malicious packages also say where those call home.
#[derive(Deserialize)]
struct Extras {
    iocs: Option<IgnoredAny>,
}

#[derive(Deserialize)]
struct Item {
    package: Option<Package>,
    ranges: Option<Vec<Range>>,
    versions: Option<Vec<String>>,
    ecosystem_specific: Option<Specific>,
}

#[derive(Deserialize)]
struct Specific {
    /// Go's, in a product's own numbers, where those are no versions of its module.
    custom_ranges: Option<Vec<Range>>,
}

#[derive(Deserialize)]
struct Package {
    ecosystem: String,
    name: String,
}

#[derive(Deserialize)]
struct Range {
    #[serde(default, rename = "type")]
    kind: String,
    events: Vec<Event>,
}

/// A `limit` is left out, since without it no fewer versions are meant.
#[derive(Deserialize)]
struct Event {
    introduced: Option<String>,
    fixed: Option<String>,
    last_affected: Option<String>,
}

/// One record, a list of them, or one on each line. There are none in a file of another kind.
pub fn records(text: &str) -> Result<Vec<Record>> {
    let mut all = Vec::new();
    if json::is_advisory_in_yaml(text) && !json::is_json(text) {
        for document in serde_norway::Deserializer::from_str(text) {
            all.push(Record::deserialize(document).context(DAMAGED)?);
        }
    } else if json::is_json(text) && text.contains(r#""affected""#) && text.contains(r#""id""#) {
        for value in serde_json::Deserializer::from_str(text).into_iter::<&RawValue>() {
            match value.context(DAMAGED)?.get() {
                list if list.starts_with('[') => {
                    all.extend(serde_json::from_str::<Vec<_>>(list).context(DAMAGED)?)
                }
                one => all.push(serde_json::from_str(one).context(DAMAGED)?),
            }
        }
    }
    let replies = all.iter_mut().filter_map(|it: &mut Record| it.vulns.as_mut());
    let inner = Vec::from_iter(replies.flat_map(std::mem::take));
    all.extend(inner);
    Ok(if all.iter().any(|it| it.affected.is_some()) { all } else { Vec::new() })
}

/// The file's one record, if that says nothing of what is affected.
pub fn idle(text: &str) -> Option<Record> {
    let record: Record = match json::is_json(text) {
        true => serde_json::from_str(text).ok()?,
        false => text.contains("modified:").then(|| serde_norway::from_str(text).ok())??,
    };
    let has_packages = ["\"package", "\"version"].iter().any(|it| text.contains(it));
    (!record.id.is_empty() && record.modified.is_some() && !has_packages).then_some(record)
}

pub fn read(record: Record, advisory: &mut Advisory) -> Result<()> {
    if record.next_page_token.is_some() {
        advisory.leave_out("the reply has more pages", "next_page_token");
    }
    if record.vulns.is_some() && record.affected.is_none() {
        return Ok(());
    }
    let own = Some(record.id.clone()).filter(|it| !it.is_empty());
    let names = [record.aliases, record.upstream].into_iter().flatten().flatten().chain(own);
    let flaw = Flaw::new(names.collect(), &record.related.unwrap_or_default());
    let id = if record.id.is_empty() { "one with no `id`".into() } else { record.id };
    let items = record.affected.unwrap_or_default();
    if record.withdrawn.is_some() {
        advisory.leave_out(WITHDRAWN, &id);
        return Ok(());
    }
    let has_indicators = record.database_specific.is_some_and(|it| it.iocs.is_some());
    if has_indicators && !advisory.remarks.iter().any(|it| it == HAS_INDICATORS) {
        advisory.remarks.push(HAS_INDICATORS.into());
    }
    if items.is_empty() || items.iter().any(|it| it.package.is_none()) {
        advisory.leave_out("they name no package for some or all of what is affected", &id);
    }
    for item in items {
        let read = read_item(item, &flaw, advisory);
        advisory.settle(read, &id)?;
    }
    Ok(())
}

fn read_item(item: Item, flaw: &Flaw, advisory: &mut Advisory) -> Result<()> {
    let Item { package, ranges, versions, ecosystem_specific } = item;
    let Some(Package { ecosystem, name }) = package else { return Ok(()) };
    let [(ref origin, scheme)] = origins::named(&ecosystem)[..] else {
        advisory.leave_out_ecosystem(&ecosystem, &name);
        return Ok(());
    };
    if name == "*" {
        advisory.leave_out("they are about every package of a release", &ecosystem);
        return Ok(());
    }
    let entry = |bounds: Vec<_>| {
        let bounds = bounds.into_iter().map(|it| as_one_release(it, scheme)).collect();
        Affected { origin: origin.clone(), name: name.clone(), bounds }
    };
    let mut entries = Vec::new();
    for range in ranges.into_iter().flatten().filter(|it| it.kind != "GIT") {
        entries.extend(spans(range.events, scheme)?.into_iter().map(entry));
    }
    // Beside those, a record's own range is every version.
    let custom = ecosystem_specific.and_then(|it| in_a_products_numbers(it.custom_ranges?, scheme));
    if let Some(spans) = custom {
        entries.retain(|it| !it.bounds.is_empty());
        entries.extend(spans.into_iter().map(entry));
    }
    let is_new =
        |version: &String| entries.iter().all(|it| it.holds(scheme, version) != Some(true));
    let others = Vec::from_iter(versions.into_iter().flatten().filter(is_new));
    entries.extend(others.into_iter().map(|it| entry(vec![(Bound::Exactly, it)])));
    if entries.is_empty() {
        advisory.leave_out("they give commits or nothing in place of versions", &name);
    }
    entries.into_iter().try_for_each(|it| advisory.add(it, flaw))
}

/// A module's version may be a commit on top of any earlier tag. So one that is below an affected span
/// is mended only if it is in the series of a fix. `None` unless there are spans, in plain numbers.
fn in_a_products_numbers(ranges: Vec<Range>, scheme: Scheme) -> Option<Vec<Span>> {
    let mut all = Vec::new();
    for range in ranges {
        all.extend(spans(range.events, scheme).ok()?);
    }
    let numbers_of = |it: &(Bound, String)| numbers(it.1.split('-').next()?);
    all.iter().flatten().try_for_each(|it| numbers_of(it).map(drop))?;
    let start = |it: &Span| it.first().filter(|it| it.0 == Bound::From).cloned();
    all.sort_by_cached_key(|it| start(it).as_ref().and_then(numbers_of));
    let (mut between, mut after) = (Vec::new(), None);
    for span in &all {
        if let Some(own) = start(span).filter(|it| after < numbers_of(it)) {
            let from = after.as_deref().map(|it| (Bound::From, dotted(it)));
            between.push(unknown(from.into_iter().chain([(Bound::Before, own.1)])));
        }
        let end = span.last().and_then(numbers_of);
        after = after.max(end.map(|it| [next_series(&it), vec![0]].concat()));
    }
    all.extend(between);
    Some(all).filter(|it| !it.is_empty())
}

/// A record's `1.4` is one release. In an entry it could be a series too, so it is written `1.4.0`.
fn as_one_release((bound, version): (Bound, String), scheme: Scheme) -> (Bound, String) {
    let matters =
        matches!(scheme, Scheme::Library(_)) && matches!(bound, Bound::UpTo | Bound::Exactly);
    let count = numbers(&version).filter(|_| matters).map_or(3, |it| it.len());
    (bound, version + &".0".repeat(3_usize.saturating_sub(count)))
}

/// The spans of versions between a range's events, which may come in any order.
fn spans(events: Vec<Event>, scheme: Scheme) -> Result<Vec<Span>> {
    let bounds = |Event { introduced, fixed, last_affected }| {
        let all = [(Bound::From, introduced), (Bound::Before, fixed), (Bound::UpTo, last_affected)];
        all.into_iter().filter_map(|(bound, version)| Some((bound, version?)))
    };
    let is_first = |it: &(Bound, String)| it.0 == Bound::From && it.1 == "0";
    // At one version, a fix comes before a new flaw, and that before a last affected version.
    let turn = |it: &(Bound, String)| (it.0 != Bound::Before, it.0 == Bound::UpTo);
    let mut sorted = Vec::<(Bound, String)>::new();
    let written = Vec::from_iter(events.into_iter().flat_map(bounds));
    for event in written.iter().cloned() {
        let is_later = |other: &(Bound, String)| {
            let order = compare_versions(scheme, &other.1, &event.1);
            let order = order.map(|it| it.then(turn(other).cmp(&turn(&event))));
            is_first(&event) || !is_first(other) && order == Some(Ordering::Greater)
        };
        sorted.insert(
            sorted.len() - sorted.iter().rev().take_while(|it| is_later(it)).count(),
            event,
        );
    }
    ensure!(sorted.iter().any(|it| it.0 == Bound::From), "a range has no `introduced`");
    let (mut spans, mut open, mut spare_fix) = (Vec::new(), VecDeque::new(), None::<String>);
    let is_at = |a: &str, b: &str| compare_versions(scheme, a, b) == Some(Ordering::Equal);
    // For each event, the most ends from there on that no start from there on accounts for.
    let mut spare_ends = vec![0_usize; sorted.len() + 1];
    for (at, event) in sorted.iter().enumerate().rev() {
        let later = spare_ends[at + 1];
        spare_ends[at] = if event.0 == Bound::From { later.saturating_sub(1) } else { later + 1 };
    }
    for (at, event) in sorted.iter().enumerate() {
        if event.0 == Bound::From {
            // A flaw that is fixed where it is introduced is in no version.
            let is_empty = spare_fix.take().is_some_and(|it| is_at(&it, &event.1));
            // Within another span, it needs an end of its own, or to be written as that one's sequel.
            let is_a_sequel = |it: &[(Bound, String)]| {
                it[0].0 == Bound::UpTo && it[1] == *event && is_at(&it[0].1, &event.1)
            };
            let is_its_own = open.is_empty()
                || spare_ends[at + 1] > open.len()
                || written.windows(2).any(is_a_sequel);
            if is_its_own && !is_empty {
                open.push_back(Vec::from_iter(Some(event.clone()).filter(|it| !is_first(it))));
            }
        } else if let Some(start) = open.pop_front() {
            spans.push([start, vec![event.clone()]].concat());
        } else {
            spare_fix = Some(event.1.clone());
        }
    }
    spans.extend(open.pop_front());
    Ok(spans)
}
