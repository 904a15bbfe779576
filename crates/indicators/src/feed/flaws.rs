//! What records say together. A list's entries do not name their flaws, so that is worked out here.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};

use regex::Regex;
use tallyproof_question::list::{Affected, Bound, Origin};
use tallyproof_question::{Scheme, compare_versions};

use super::spans::{Span, dotted, next_series, numbers, unknown};
use crate::regex;

static CVE: LazyLock<Regex> = LazyLock::new(|| regex(r"CVE-[0-9]{4}-[0-9]+"));
/// In the release of every rpm that is built for a module's stream.
const MODULE: &str = ".module";

/// What one record or row is about. Two that share a name are about the same.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Flaw {
    names: Arc<[String]>,
    /// Only these are the same from one vendor to the next.
    are_cves: bool,
}

/// Entries, each with its flaw.
#[derive(Debug, Default)]
pub struct Claims(Vec<(Affected, Flaw)>);

impl Flaw {
    /// By the CVEs in its `names`, or else in those `related` to it, or else by the names themselves.
    pub fn new(names: Vec<String>, related: &[String]) -> Self {
        let cves = |all: &[String]| {
            let each = all.iter().flat_map(|it| CVE.find_iter(it));
            Vec::from_iter(each.map(|it| it.as_str().to_owned()))
        };
        let cves = [&names, related].into_iter().map(cves).find(|it| !it.is_empty());
        Self { are_cves: cves.is_some(), names: cves.unwrap_or(names).into() }
    }
}

impl Claims {
    pub fn add(&mut self, entry: Affected, flaw: Flaw) {
        self.0.push((entry, flaw));
    }

    /// Takes in those of another file.
    pub fn extend(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// The entries of one list for them all. Some may be there twice.
    pub fn entries(&self) -> Vec<String> {
        let streams = self.streams();
        let own = self.0.iter().flat_map(|(entry, flaw)| {
            let spans = within_its_stream(entry, flaw, &streams);
            let spans = spans.unwrap_or_else(|| vec![entry.bounds.clone()]);
            spans.into_iter().map(|bounds| Affected { bounds, ..entry.clone() })
        });
        own.chain(self.left_out()).map(|it| it.to_string()).collect()
    }

    /// A host fails if the list names its package only for other releases. One flaw's entry would hide
    /// that another flaw's are only for those, so the release then gets an entry that says so.
    fn left_out(&self) -> Vec<Affected> {
        let mut judged = BTreeMap::<&str, BTreeSet<&Origin>>::new();
        let mut packages = BTreeMap::<&str, BTreeMap<&Origin, BTreeSet<&Flaw>>>::new();
        for (Affected { origin, name, .. }, flaw) in &self.0 {
            if !matches!(origin, Origin::Library(_)) {
                flaw.names.iter().for_each(|it| _ = judged.entry(it).or_default().insert(origin));
                packages.entry(name).or_default().entry(origin).or_default().insert(flaw);
            }
        }
        let mut entries = Vec::new();
        for (name, origins) in &packages {
            for (&origin, own) in origins {
                let Origin::System(release) = origin else { continue };
                // A line that names no flaw speaks for them all.
                let is_for_all = |all: &BTreeSet<&Flaw>| all.contains(&Flaw::default());
                if origins.iter().any(|it| it.0.covers(release) && is_for_all(it.1)) {
                    continue;
                }
                let are_cves = own.iter().all(|it| it.are_cves);
                let leaves_it_out = |other: &Origin, flaw: &Flaw| {
                    let mut releases = flaw.names.iter().flat_map(|it| &judged[it.as_str()]);
                    !flaw.names.is_empty()
                        && (flaw.are_cves && are_cves || other.system() == origin.system())
                        && !releases.any(|it| it.covers(release))
                };
                if origins.iter().any(|it| it.1.iter().any(|flaw| leaves_it_out(it.0, flaw))) {
                    let (origin, name) = (origin.clone(), name.to_string());
                    entries.push(Affected { origin, name, bounds: unknown([]) });
                }
            }
        }
        entries
    }

    fn streams(&self) -> Streams<'_> {
        let fixes =
            || self.0.iter().filter_map(|(entry, flaw)| Some((entry, flaw, fix_in(entry)?)));
        let modules = fixes().filter(|it| it.2.contains(MODULE));
        let modules = BTreeSet::from_iter(modules.map(|it| (&it.0.origin, &it.0.name)));
        let mut all = Streams::new();
        for (entry, flaw, fix) in fixes().filter(|it| modules.contains(&(&it.0.origin, &it.0.name)))
        {
            for name in flaw.names.iter() {
                all.entry((&entry.origin, &entry.name, name)).or_default().push(fix);
            }
        }
        all.values_mut().for_each(|it| it.sort_by(|a, b| order(a, b)));
        all
    }
}

/// The fixes of one flaw in one release's package that is in a module, from the lowest on.
type Streams<'a> = BTreeMap<(&'a Origin, &'a str, &'a str), Vec<&'a str>>;

fn fix_in(entry: &Affected) -> Option<&str> {
    let [(Bound::Before, fix)] = &entry.bounds[..] else { return None };
    let is_rpms = entry.origin.system().is_some() && fix.contains('-');
    (is_rpms && compare_versions(Scheme::Rpm, fix, fix).is_some()).then_some(fix)
}

fn order(left: &str, right: &str) -> Ordering {
    compare_versions(Scheme::Rpm, left, right).unwrap_or(Ordering::Equal)
}

/// A module's record means every version below its fix, and does not name its stream. But a release
/// mends a flaw once in each stream as a rule, so a lower fix of the same flaw may be another stream's.
fn within_its_stream(entry: &Affected, flaw: &Flaw, streams: &Streams<'_>) -> Option<Vec<Span>> {
    let fix = fix_in(entry)?;
    let lower = flaw.names.iter().filter_map(|name| {
        let all = streams.get(&(&entry.origin, &*entry.name, &**name))?;
        all[..all.partition_point(|it| order(it, fix).is_lt())].last().copied()
    });
    let other = lower.max_by(|a, b| order(a, b))?;
    if ![other, fix].iter().any(|it| it.contains(MODULE)) {
        return None;
    }
    let end = (Bound::Before, fix.to_owned());
    // Several streams may each have a build of the very same source.
    if other.split(MODULE).next() == fix.split(MODULE).next() {
        return Some(vec![unknown([(Bound::After, other.to_string()), end])]);
    }
    let starts = Rpm::of(other).zip(Rpm::of(fix)).and_then(|(theirs, ours)| {
        let shared = theirs.numbers.iter().zip(&ours.numbers).take_while(|it| it.0 == it.1).count();
        let own = ours.numbers.get(..=shared).filter(|it| it.len() < ours.numbers.len())?;
        // Within one major version, this may instead be a second fix in the same stream.
        let next = match shared {
            0 => theirs.first_of(&next_series(&theirs.numbers)),
            _ => other.to_string(),
        };
        Some([next, ours.first_of(own)])
    });
    Some(match starts.filter(|it| order(other, &it[1]).is_lt()) {
        Some([next, own]) => {
            let has_room = order(&next, &own).is_lt();
            let between = unknown([(Bound::From, next), (Bound::Before, own.clone())]);
            has_room.then_some(between).into_iter().chain([vec![(Bound::From, own), end]]).collect()
        }
        None => vec![unknown([(Bound::From, other.to_string()), end])],
    })
}

struct Rpm<'a> {
    /// With its colon, if there is one.
    epoch: &'a str,
    /// Those of upstream's version.
    numbers: Vec<u64>,
}

impl<'a> Rpm<'a> {
    fn of(version: &'a str) -> Option<Self> {
        let (epoch, rest) = version.split_at(version.find(':').map_or(0, |it| it + 1));
        Some(Self { epoch, numbers: numbers(rest.split('-').next()?)? })
    }

    /// A whole version that is below all of this series.
    fn first_of(&self, series: &[u64]) -> String {
        format!("{}{}-0", self.epoch, dotted(series))
    }
}
