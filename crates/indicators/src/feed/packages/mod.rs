//! Reads an advisory about packages: OSV records, or a table of names and versions.

mod origins;
mod osv;
mod table;
mod versions;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use tallyproof_question::list::{Affected, ListKind, Origin};

use super::{FeedList, FeedLists, Reading, json};
use crate::start_of;

/// Of those that are left out for one reason.
const MAX_NAMED: usize = 5;

#[derive(Default)]
struct Advisory {
    entries: Vec<Affected>,
    /// What is left out, by the reason.
    unchecked: BTreeMap<String, BTreeSet<String>>,
    remarks: Vec<String>,
}

/// Whether it is a record of a flaw, whose versions and commits are no indicators.
pub fn is_record(text: &str) -> bool {
    osv::records(text).is_ok_and(|it| !it.is_empty())
}

/// Whether it has a heading with a column of packages and one of versions.
pub fn is_table(text: &str) -> bool {
    !json::is_json(text) && table::has_heading(text)
}

/// The ecosystem or the release that OSV or a person would name so.
pub fn origin_named(written: &str) -> Result<Origin> {
    let named = origins::named(written).map(|it| it.0);
    named.context("give Maven, npm, PyPI, Go, or a release such as Debian:12")
}

/// It fails if an entry is damaged, unless told to skip those.
pub fn read(text: &str, skip_damaged: bool) -> Result<FeedLists> {
    let (mut advisory, records) = (Advisory::default(), osv::records(text)?);
    if records.is_empty() {
        table::read(text, skip_damaged, &mut advisory)?;
    }
    records.into_iter().try_for_each(|it| osv::read(it, skip_damaged, &mut advisory))?;
    let Advisory { entries, unchecked, mut remarks } = advisory;
    let mut left_out = Vec::new();
    for (why, all) in unchecked {
        let named = Vec::from_iter(all.iter().take(MAX_NAMED).map(String::as_str)).join(", ");
        let more = all.len().checked_sub(MAX_NAMED).filter(|it| *it > 0);
        let more = more.map(|it| format!(" and {it} more")).unwrap_or_default();
        remarks.push(format!("Not checked, since {why}: {named}{more}."));
        left_out.extend(all.into_iter().filter(|_| why != osv::WITHDRAWN));
    }
    ensure!(
        !entries.is_empty(),
        "it has no package that hosts can look for. {}",
        remarks.join(" ")
    );
    let entries = super::each_once(entries.iter().map(Affected::to_string).collect());
    let lists = vec![FeedList { kind: ListKind::Packages, entries }];
    Ok(FeedLists {
        lists,
        remarks,
        reading: Reading::default(),
        left_out,
        is_like_a_message: false,
    })
}

impl Advisory {
    fn add(&mut self, entry: Affected) -> Result<()> {
        let text = entry.to_string();
        let usual = Affected::parse(&text).filter(|it| it.bounds.len() == entry.bounds.len());
        ensure!(usual.is_some(), "{:?} is not a package and its versions", start_of(&text));
        self.entries.extend(usual);
        Ok(())
    }

    fn leave_out(&mut self, why: impl Into<String>, what: &str) {
        self.unchecked.entry(why.into()).or_default().insert(start_of(what).into());
    }

    fn leave_out_ecosystem(&mut self, ecosystem: &str, name: &str) {
        self.leave_out(format!("hosts list nothing of {}", start_of(ecosystem)), name);
    }

    /// `place` says where in the file the entry is.
    fn settle(&mut self, read: Result<()>, place: &str, skip_damaged: bool) -> Result<()> {
        let Err(error) = read else { return Ok(()) };
        ensure!(
            skip_damaged,
            "{place}: {error}: mend it, or skip damaged entries (`--skip-damaged`)"
        );
        self.leave_out("they are damaged", place);
        Ok(())
    }
}
