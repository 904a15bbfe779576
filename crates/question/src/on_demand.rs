//! The facts that are put together for one question, since they are too large or too costly to
//! keep ready: `libraries`, `system_packages` and each process's `deleted_libraries`.

use std::collections::BTreeMap;

use crate::gaps::unread::UNREAD;
use crate::installed::VERSIONS;
use crate::marks::{self, items, member, text};
use crate::packed::extend::{Cell, Extended, ListWriter, write_map};
use crate::seen::{may_notice, other_gaps};
use crate::value::{Map, Value};
use crate::{Container, Covered, FACT_GAPS, Host, Question, Record, Rows, packed, shapes};

pub const LIBRARIES: &str = "libraries";
pub const SYSTEM_PACKAGES: &str = "system_packages";
pub const DELETED_LIBRARIES: &str = "deleted_libraries";
/// A member of a source rpm whose epoch, if its version has one, is only that of its packages.
pub(crate) const EPOCH: &str = "epoch";
/// Enough to compare the version of every library once.
const STEPS_PER_BYTE_OF_LIBRARIES: usize = 3;
const PROCESSES: &str = "processes";

/// Which of them a question reads.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Demand {
    libraries: bool,
    gaps: bool,
    system_packages: bool,
    deleted_libraries: bool,
}

impl Demand {
    pub fn of(question: &Question) -> Self {
        let names = |fact| question.names.iter().any(|it| it == fact);
        Self {
            libraries: names(LIBRARIES),
            gaps: names(FACT_GAPS),
            system_packages: names(SYSTEM_PACKAGES),
            deleted_libraries: names(PROCESSES)
                && question.needs_member(PROCESSES, DELETED_LIBRARIES),
        }
    }
}

impl Question {
    /// Whether it reads this member of a list's items, or could tell that they have it. A member
    /// that says how to read another is needed whenever that one is.
    pub(crate) fn needs_member(&self, list: &str, member: &str) -> bool {
        self.reads(&format!("{list}.{member}"))
            || may_notice(&self.plan, member)
            || member.strip_suffix("_is_cut").is_some_and(|it| self.needs_member(list, it))
    }

    pub(crate) fn with_demanded(&self, host: &Host, record: Option<&dyn Record>) -> Host {
        let (mut facts, mut gaps) = (Extended::new(host.facts(), 5), other_gaps(host));
        let (had, demand) = (Value::Map(Map::Packed(host.facts())), self.demand);
        let mut more_steps = host.more_steps();
        let mut coverage = Vec::new();
        let has_own = member(had, LIBRARIES).is_some();
        if let Some(record) = record.filter(|_| (demand.libraries || demand.gaps) && !has_own) {
            let out = facts.insert(LIBRARIES);
            let start = out.len();
            let is_needed = &|it: &str| it != "path" || self.needs_member(LIBRARIES, it);
            let list = demand.libraries.then_some(&mut *out);
            let covered = Rows::fill(list, shapes::of(LIBRARIES), is_needed, |rows| {
                record.libraries(demand.libraries.then_some(rows))
            });
            more_steps += STEPS_PER_BYTE_OF_LIBRARIES * (out.len() - start);
            if covered == Covered::Nothing || !demand.libraries {
                facts.remove(LIBRARIES);
            }
            coverage.push((LIBRARIES, covered));
        }
        if demand.system_packages {
            facts.remove(SYSTEM_PACKAGES);
            if let Some(release) = release(had).filter(|_| member(had, VERSIONS[0][0]).is_some()) {
                let out = facts.insert(SYSTEM_PACKAGES);
                let (start, mut list) = (out.len(), ListWriter::new(out));
                write_system_packages(had, &release, "/", &mut list);
                coverage.extend(record.map(|it| (SYSTEM_PACKAGES, write_contained(it, &mut list))));
                list.finish();
                more_steps += out.len() - start;
            }
        }
        if coverage.iter().any(|it| it.1.gap().is_some()) {
            let mut unread = serde_json::Map::new();
            for (list, covered) in coverage {
                gaps.extend(covered.gap().map(|it| (list.into(), it.into())));
                if let Covered::AllBut(ecosystems) = covered {
                    unread.insert(list.into(), serde_json::Value::from_iter(ecosystems));
                }
            }
            packed::write_value(&gaps.into(), facts.insert(FACT_GAPS));
            packed::write_value(&unread.into(), facts.insert(UNREAD));
        }
        if let Some((record, list)) =
            record.zip(member(had, PROCESSES)).filter(|_| demand.deleted_libraries)
        {
            let mut all = packed::to_json(list);
            record.add_deleted_libraries(all.as_array_mut().map_or(&mut [], Vec::as_mut_slice));
            packed::write_value(&all, facts.insert(PROCESSES));
        }
        let mut packed = facts.finish();
        marks::mark_demanded(&mut packed);
        Host::with_more_steps(packed, more_steps)
    }
}

impl Host {
    /// The first `limit` bytes of a JSON object of all the labels and facts, with the lists that are
    /// put together on demand. Then the same with gaps in their place, for when that is too long.
    pub fn all_facts_as_json(&self, limit: usize) -> impl Iterator<Item = String> {
        const LISTS: [&str; 2] = [LIBRARIES, SYSTEM_PACKAGES];
        let question = Question::compile(&format!("[{}]", LISTS.join(", "))).expect("it is a list");
        let whole = question.during(self, None);
        (0..=LISTS.len()).map(move |left_out| {
            let had = Value::Map(Map::Packed(whole.facts()));
            let (mut facts, mut gaps) = (Extended::new(whole.facts(), 4), other_gaps(&whole));
            facts.remove(UNREAD);
            for list in LISTS.into_iter().take(left_out).filter(|it| member(had, it).is_some()) {
                facts.remove(list);
                gaps.insert(list.into(), "it is too long to be given with all facts".into());
            }
            let scan = member(had, "library_scan").filter(|_| member(had, LIBRARIES).is_none());
            if let Some(state) = scan.and_then(|it| text(it, "state")) {
                gaps.insert(LIBRARIES.into(), format!("its scan for libraries is {state}").into());
            }
            if !gaps.is_empty() {
                packed::write_value(&gaps.into(), facts.insert(FACT_GAPS));
            }
            Self::with_more_steps(facts.finish(), 0).facts_as_json(limit)
        })
    }
}

/// Such as `debian:12`, or `arch` where there are no releases.
fn release(facts: Value<'_>) -> Option<String> {
    let os = member(facts, "os")?;
    let id = text(os, "id")?.to_ascii_lowercase();
    Some(match text(os, "version").filter(|it| !it.is_empty()) {
        Some(version) => format!("{id}:{version}"),
        None => id,
    })
}

/// A container whose packages were not read is a gap in its own release.
fn write_contained(record: &dyn Record, list: &mut ListWriter<'_>) -> Covered {
    let containers = match record.containers() {
        Ok(containers) => containers,
        Err(error) => return Covered::Part(format!("its containers cannot be read: {error}")),
    };
    let (mut unread, mut unknown) = (BTreeMap::new(), None);
    for Container { path, os, packages } in containers {
        let problem = packages
            .as_ref()
            .err()
            .map(|it| format!("it has not read the packages of the container at {path}: {it}"));
        let (mut facts, mut bytes) = (packages.unwrap_or_default(), Vec::new());
        facts.insert("os".into(), os);
        packed::write_value(&facts.into(), &mut bytes);
        let facts = packed::read_value(&bytes);
        match (release(facts), problem) {
            (Some(release), None) => write_system_packages(facts, &release, &path, list),
            (Some(release), Some(problem)) => _ = unread.insert(release, problem),
            (None, problem) => {
                unknown = problem.or(Some(format!("the container at {path} names no system")))
            }
        }
    }
    unknown.map_or(Covered::AllBut(unread), Covered::Part)
}

/// Every version of every source, and of each package that no source shares its name with.
fn write_system_packages(facts: Value<'_>, release: &str, path: &str, list: &mut ListWriter<'_>) {
    let [built, sources] = VERSIONS.map(|names| names.map(|it| member(facts, it)));
    let others = Vec::from_iter(items(member(facts, "other_packages")));
    for ([oldest, newer], unless_in) in [(sources, None), (built, sources[0])] {
        let Some(Value::Map(Map::Packed(oldest))) = oldest else { continue };
        for (name, version) in (0..oldest.len()).map(|at| oldest.entry(at)) {
            let name = str::from_utf8(name).unwrap_or_default();
            if unless_in.is_some_and(|it| member(it, name).is_some()) {
                continue;
            }
            let versions =
                [version].into_iter().chain(items(newer.and_then(|it| member(it, name))));
            for version in versions.filter_map(|it| str::from_utf8(it.text()?).ok()) {
                let is_this = |it: &&Value<'_>| {
                    text(**it, "name") == Some(name) && text(**it, "version") == Some(version)
                };
                let manager = others.iter().find(is_this).and_then(|it| text(*it, "manager"));
                // A snap is not the distribution's, whatever its name.
                let manager = manager.or(text(facts, "package_manager")).unwrap_or_default();
                let ecosystem = if manager == "snap" { manager } else { release };
                let members = [
                    ("ecosystem", ecosystem),
                    ("manager", manager),
                    ("name", name),
                    ("path", path),
                    ("version", version),
                ];
                // A source rpm's own name has no epoch, so only a package of that name settles it.
                let is_guess =
                    manager == "rpm" && built[0].is_some_and(|it| member(it, name).is_none());
                let doubt = is_guess.then_some((EPOCH, "unknown"));
                let mut members = Vec::from_iter(members.into_iter().chain(doubt));
                members.sort_unstable();
                write_map(members.into_iter(), |it, out| Cell::Text(it).write(out), list.item());
            }
        }
    }
}
