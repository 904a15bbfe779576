//! Looks for a file that matches an indicator's YARA rules or hashes.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;
use std::{io, mem};

use anyhow::Result;

use super::budget::Budget;
use super::cleared::{Cleared, is_settled};
use super::collector::Collector;
use super::files::{self, Contents, Scope};
use super::pieces::LargeFile;
use super::rules::Rules;
use super::walk::{Entry, Visitor, walk};
use super::{Gap, Outcome, Scan, Scanned};
use crate::Match;
use crate::platform::{canonical, watch_for_writes};

/// The time limit for the rules, on a file that is read at once or for each piece of a larger one.
const MAX_TIME_PER_PIECE: Duration = Duration::from_secs(10);

struct Search<'a> {
    scope: &'a Scope,
    budget: &'a Budget,
    collector: &'a Collector,
    max_file_bytes: u64,
    rules: Option<Rules>,
    hashes: BTreeSet<Vec<u8>>,
    /// The lengths of `hashes`, which identify the hash functions to compute.
    hash_lengths: BTreeSet<usize>,
    cleared: Cleared,
    /// The files that were cleared, but may have changed unnoticed, and for how long.
    aged: Vec<(u32, Entry)>,
    outcome: Outcome,
    has_stopped: bool,
}

pub fn search(
    scan: &Scan,
    scope: &Scope,
    budget: &Budget,
    collector: &Collector,
) -> Result<Scanned> {
    let Scan { definition, limits, .. } = scan;
    let rules = definition.has_rules().then(|| Rules::published(&definition.yara)).transpose()?;
    let hashes: BTreeSet<_> =
        definition.hashes.iter().map(hex::decode).collect::<Result<_, _>>()?;
    let mut search = Search {
        scope,
        budget,
        collector,
        max_file_bytes: limits.max_file_bytes,
        rules: rules.map(|rules| rules.within(MAX_TIME_PER_PIECE)),
        hash_lengths: hashes.iter().map(Vec::len).collect(),
        hashes,
        cleared: Cleared::load(&scan.cleared),
        aged: Vec::new(),
        outcome: Outcome::Clean,
        has_stopped: false,
    };
    // A path that the kernel would follow out of the host's files cannot be searched. Its target is
    // not searched in its place, since `exclude` would not apply there.
    let (paths, astray): (Vec<_>, Vec<_>) =
        (limits.paths.iter().flat_map(|path| files::expand(&scope.locate(path))))
            .partition(|path| scope.resolve(path).ok() == canonical(path).ok());
    astray.first().inspect(|it| search.note(Outcome::OutsideLimits(scope.shown(it))));
    let absent = walk(&paths, limits.max_file_bytes, &mut search);
    // If none of the configured paths could be visited, the host must not be reported clean.
    if paths.iter().all(|path| absent.contains(&&**path) || scope.excludes(path)) {
        search.note(Outcome::OutsideLimits("/".into()));
    }
    let age_s = search.read_aged_files();
    search.cleared.save(&scan.cleared, !search.has_stopped);
    Ok(Scanned { outcome: search.outcome, age_s })
}

impl Visitor for Search<'_> {
    fn excludes(&self, path: &Path) -> bool {
        self.scope.excludes(path)
    }

    fn visit(&mut self, file: &Entry) -> io::Result<()> {
        match self.cleared.age_s(&file.path, &file.metadata) {
            Some(0) => {}
            Some(age_s) => self.aged.push((age_s, file.clone())),
            None => self.examine(file).map(|outcome| self.note(outcome))?,
        }
        Ok(())
    }

    fn cannot_read(&mut self, path: &Path, _: io::Error) {
        self.note(Outcome::Unreadable(self.scope.shown(path)));
    }

    fn may_go_on(&mut self) -> bool {
        if !self.has_stopped && (matches!(self.outcome, Outcome::Found(_)) || !self.budget.rest()) {
            self.note(Outcome::OutOfTime);
            self.has_stopped = true;
        }
        !self.has_stopped
    }
}

impl Search<'_> {
    fn note(&mut self, next: Outcome) {
        self.outcome = mem::replace(&mut self.outcome, Outcome::Clean).then(next);
    }

    /// Spends the time that is left on them, oldest first. Returns the age of the oldest that remains.
    fn read_aged_files(&mut self) -> u32 {
        self.aged.sort_by_key(|it| it.0);
        let mut oldest_s = 0;
        while let Some((age_s, file)) = self.aged.pop() {
            if matches!(self.outcome, Outcome::Found(_)) || !self.budget.rest() {
                return oldest_s.max(age_s);
            }
            match self.examine(&file) {
                Ok(Outcome::OutOfTime) | Err(_) => oldest_s = oldest_s.max(age_s),
                Ok(outcome) => self.note(outcome),
            }
        }
        oldest_s
    }

    fn examine(&mut self, entry: &Entry) -> io::Result<Outcome> {
        let ((file, metadata), now_s) = (entry.open()?, self.cleared.started_s);
        let shows_writes =
            is_settled(&metadata, now_s) && watch_for_writes(&file, &metadata, now_s);
        let contents = files::read(file, metadata.len(), self.max_file_bytes)?;
        let (rules, shown) = (self.matching_rules(&contents), || self.scope.shown(&entry.path));
        match &rules {
            Ok(rules) if rules.is_empty() => self.cleared.add(&entry.path, &metadata, shows_writes),
            Err(Gap::OutOfTime) if !self.budget.rest() => {}
            _ => self.cleared.forget(&entry.path, &entry.metadata),
        }
        Ok(match rules {
            Ok(rules) => (rules.into_iter())
                .map(|rule| self.collector.add(Match { rule, path: shown() }))
                .fold(Outcome::Clean, Outcome::then),
            Err(Gap::Unreadable) => Outcome::Unreadable(shown()),
            Err(Gap::TooLarge) => Outcome::TooLarge(shown()),
            Err(Gap::Undecided) => Outcome::Undecided(shown()),
            Err(Gap::OutOfTime) => Outcome::OutOfTime,
        })
    }

    fn matching_rules(&self, contents: &Contents) -> Result<Vec<String>, Gap> {
        for &length in &self.hash_lengths {
            if let Some(hash) = self.hashes.get(&self.hash(length, contents)?) {
                return Ok(vec![hex::encode(hash)]);
            }
        }
        let Some(rules) = &self.rules else { return Ok(Vec::new()) };
        let matches = rules.matching(contents, self.budget);
        match matches.gap {
            Some(gap) if matches.names.is_empty() => Err(gap),
            _ => Ok(rules.among(&matches.names)),
        }
    }

    fn hash(&self, length: usize, contents: &Contents) -> Result<Vec<u8>, Gap> {
        macro_rules! digest {
            ($library:ident::$function:ident) => {{
                use $library::Digest;
                let mut hasher = $library::$function::new();
                self.feed(contents, &mut |bytes| hasher.update(bytes))?;
                hasher.finalize().to_vec()
            }};
        }
        Ok(match length {
            16 => digest!(md5::Md5),
            20 => digest!(sha1::Sha1),
            _ => digest!(sha2::Sha256),
        })
    }

    fn feed(&self, contents: &Contents, take: &mut dyn FnMut(&[u8])) -> Result<(), Gap> {
        match *contents {
            Contents::Whole(ref bytes) => take(bytes),
            Contents::Large(ref file, bytes) => {
                LargeFile { file, bytes, budget: self.budget }.for_each_piece(take)?;
            }
        }
        Ok(())
    }
}
