//! Looks for a file that matches an indicator's YARA rules or hashes.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use walkdir::{DirEntry, WalkDir};

use super::budget::Budget;
use super::cleared::Cleared;
use super::files::{self, Scope};
use super::rules::Rules;
use super::{Outcome, Scan};

/// The time limit for one file. The scanner pauses only between files, so this is also the longest
/// that it uses a whole core.
const MAX_TIME_PER_FILE: Duration = Duration::from_secs(10);

struct Search<'a> {
    scope: &'a Scope,
    max_file_bytes: u64,
    rules: Option<Rules>,
    hashes: BTreeSet<Vec<u8>>,
    /// The lengths of `hashes`, which identify the hash functions to compute.
    hash_lengths: BTreeSet<usize>,
    cleared: Cleared,
}

pub fn search(scan: &Scan, scope: &Scope, budget: &Budget) -> Result<Outcome> {
    let Scan { definition, limits, .. } = scan;
    let rules = definition.has_rules().then(|| Rules::published(&definition.yara)).transpose()?;
    let hashes: BTreeSet<_> =
        definition.hashes.iter().map(hex::decode).collect::<Result<_, _>>()?;
    let mut search = Search {
        scope,
        max_file_bytes: limits.max_file_bytes,
        rules: rules.map(|rules| rules.within(MAX_TIME_PER_FILE)),
        hash_lengths: hashes.iter().map(Vec::len).collect(),
        hashes,
        cleared: Cleared::load(&scan.cleared),
    };
    let walk = |path| {
        let walk = WalkDir::new(scope.locate(path)).same_file_system(true).into_iter();
        walk.filter_entry(|entry| !scope.excludes(entry.path()))
    };
    let (mut outcome, mut has_looked, mut is_whole_walk) = (Outcome::Clean, false, true);
    for entry in limits.paths.iter().map(AsRef::as_ref).flat_map(walk) {
        has_looked |= entry.is_ok();
        outcome = outcome.then(match entry {
            Ok(entry) => search.examine(&entry),
            Err(error) if error.io_error().is_some_and(files::is_gone) => Outcome::Clean,
            Err(error) => {
                Outcome::Unreadable(error.path().map_or(String::new(), |it| scope.shown(it)))
            }
        });
        if !budget.rest() || matches!(outcome, Outcome::Found(_)) {
            (outcome, is_whole_walk) = (outcome.then(Outcome::OutOfTime), false);
            break;
        }
    }
    search.cleared.save(&scan.cleared, is_whole_walk);
    // If none of the configured paths could be visited, the host must not be reported clean.
    Ok(if has_looked { outcome } else { outcome.then(Outcome::OutsideLimits("/".into())) })
}

impl Search<'_> {
    fn examine(&mut self, entry: &DirEntry) -> Outcome {
        if !files::is_file(entry) || entry.metadata().is_ok_and(|it| self.cleared.may_skip(&it)) {
            return Outcome::Clean;
        }
        let (metadata, contents) = match files::read(entry, self.max_file_bytes) {
            Ok(Some(file)) => file,
            Err(error) if !files::is_gone(&error) => {
                return Outcome::Unreadable(self.scope.shown(entry.path()));
            }
            _ => return Outcome::Clean,
        };
        match self.matches(&contents) {
            Ok(true) => Outcome::Found(self.scope.shown(entry.path())),
            Ok(false) => {
                self.cleared.add(&metadata);
                Outcome::Clean
            }
            Err(_) => Outcome::OutOfTime,
        }
    }

    fn matches(&self, contents: &[u8]) -> Result<bool> {
        if self.hash_lengths.iter().any(|&length| self.hashes.contains(&hash(length, contents))) {
            return Ok(true);
        }
        self.rules.as_ref().map_or(Ok(false), |rules| Ok(!rules.matching(contents)?.is_empty()))
    }
}

fn hash(length: usize, contents: &[u8]) -> Vec<u8> {
    match length {
        16 => <md5::Md5 as md5::Digest>::digest(contents).to_vec(),
        20 => <sha1::Sha1 as sha1::Digest>::digest(contents).to_vec(),
        _ => <sha2::Sha256 as sha2::Digest>::digest(contents).to_vec(),
    }
}
