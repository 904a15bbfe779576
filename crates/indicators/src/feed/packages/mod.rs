//! Reads an advisory about packages: OSV records, or a table of names and versions.
//!
//! Each row is understood to its last character, or else it is damaged or is reported as not checked.

mod columns;
mod line;
mod origins;
mod osv;
mod table;
mod tree;
mod versions;

use std::collections::{BTreeMap, BTreeSet, HashSet};

use anyhow::{Context, Result, bail, ensure};
use tallyproof_question::list::{Affected, ListKind, Origin};

use self::line::Line;
use super::flaws::{Claims, Flaw};
use super::{FeedList, FeedLists, Reading, json};
use crate::start_of;

/// Of those that are left out for one reason.
const MAX_NAMED: usize = 5;
const NO_PACKAGES: &str = "they are no packages, and `list publish` takes indicators";

#[derive(Default)]
pub struct Advisory {
    /// Whose a package is, where its row does not say.
    origin: Option<Origin>,
    skip_damaged: bool,
    entries: Claims,
    /// What is left out, by the reason.
    unchecked: BTreeMap<String, BTreeSet<String>>,
    remarks: Vec<String>,
    /// The names for which a row gives no version.
    in_every_version: Vec<String>,
    /// The fix that a row has given for each package and flaw.
    fixes: BTreeMap<(Origin, String, String), String>,
    /// The numbers of a table's lines that are about packages.
    pub lines: HashSet<usize>,
}

/// Whether it is a record of a flaw, whose versions and commits are no indicators.
pub fn is_record(text: &str) -> bool {
    osv::records(text).is_ok_and(|it| !it.is_empty())
}

/// Whether it has a heading, with rows of packages under it.
pub fn is_table(text: &str) -> bool {
    !json::is_json(text) && table::has_packages(text)
}

/// The ecosystem or the release that OSV or a person would name so.
pub fn origin_named(written: &str) -> Result<Origin> {
    match &origins::named(written)[..] {
        [(origin, _)] => Ok(origin.clone()),
        _ => bail!("give Maven, npm, PyPI, Go, or a release such as Debian:12"),
    }
}

impl Advisory {
    /// It fails if an entry is damaged, unless told to skip those.
    pub fn read(text: &str, origin: Option<Origin>, skip_damaged: bool) -> Result<Self> {
        let mut advisory = Self { origin, skip_damaged, ..Self::default() };
        let records = osv::records(text)?;
        let records = if records.is_empty() { Vec::from_iter(osv::idle(text)) } else { records };
        if !records.is_empty() {
            records.into_iter().try_for_each(|it| osv::read(it, &mut advisory))?;
        } else if json::is_json(text) {
            tree::read(text, &mut advisory)?;
        } else {
            table::read(text, &mut advisory)?;
        }
        ensure!(
            advisory.entries.count() > 0 || !advisory.unchecked.is_empty(),
            "it has no package that hosts can look for"
        );
        Ok(advisory)
    }

    /// For when another reader takes the table's indicators.
    pub fn beside_indicators(mut self) -> Self {
        self.unchecked.remove(NO_PACKAGES);
        self
    }

    /// There is none if all that it has is left out.
    pub fn into_lists(self) -> FeedLists {
        let Self { entries, unchecked, mut remarks, in_every_version, .. } = self;
        if let Some(first) = in_every_version.first() {
            let (count, first) = (in_every_version.len(), start_of(first));
            remarks.push(format!(
                "Every version matches where none is given: {count} in all, such as {first}."
            ));
        }
        let mut left_out = Vec::new();
        for (why, all) in unchecked {
            let named = Vec::from_iter(all.iter().take(MAX_NAMED).map(String::as_str)).join(", ");
            let more = all.len().checked_sub(MAX_NAMED).filter(|it| *it > 0);
            let more = more.map(|it| format!(" and {it} more")).unwrap_or_default();
            remarks.push(format!("Not checked, since {why}: {named}{more}."));
            left_out.extend(all.into_iter().filter(|_| why != osv::WITHDRAWN));
        }
        FeedLists {
            lists: Vec::from_iter(FeedList::of(ListKind::Packages, entries.entries())),
            claims: entries,
            remarks,
            reading: Reading::default(),
            lacks_part: !left_out.is_empty(),
            left_out,
            is_like_a_message: false,
        }
    }

    fn take_line(&mut self, number: usize, line: Result<Line>) -> Result<()> {
        self.lines.extend((!line.as_ref().is_ok_and(|it| it.is_no_package)).then_some(number));
        self.take(&format!("line {number}"), line)
    }

    fn take(&mut self, place: &str, line: Result<Line>) -> Result<()> {
        let added = line.and_then(|line| {
            if line.is_no_package {
                self.leave_out(NO_PACKAGES, &line.name);
                return Ok(());
            }
            let (name, count) =
                (line.versions.is_empty().then(|| line.name.clone()), self.entries.count());
            line.add_to(self)?;
            self.in_every_version.extend(name.filter(|_| self.entries.count() > count));
            Ok(())
        });
        self.settle(added, place)
    }

    fn add(&mut self, entry: Affected, flaw: &Flaw) -> Result<()> {
        let text = entry.to_string();
        let is_whole =
            |it: &Affected| it.bounds.len() == entry.bounds.len() && it.origin.could_name(&it.name);
        let usual = Affected::parse(&text).filter(is_whole);
        let usual = usual
            .with_context(|| format!("{:?} is not a package and its versions", start_of(&text)))?;
        self.entries.add(usual, flaw.clone());
        Ok(())
    }

    fn leave_out(&mut self, why: impl Into<String>, what: &str) {
        self.unchecked.entry(why.into()).or_default().insert(start_of(what).into());
    }

    fn leave_out_ecosystem(&mut self, ecosystem: &str, name: &str) {
        self.leave_out(format!("hosts list nothing of {}", start_of(ecosystem)), name);
    }

    /// `place` says where in the file the entry is.
    fn settle(&mut self, read: Result<()>, place: &str) -> Result<()> {
        let Err(error) = read else { return Ok(()) };
        ensure!(
            self.skip_damaged,
            "{place}: {error:#}: mend it, or skip damaged entries (`--skip-damaged`)"
        );
        self.leave_out("they are damaged", place);
        Ok(())
    }
}
