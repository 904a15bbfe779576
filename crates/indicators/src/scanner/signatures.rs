//! Lists every rule in the host's own rule files that matches any file.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};

use super::budget::Budget;
use super::rules::{Matches, Rules};
use super::skips::Skip;
use super::walk::{Entry, Visitor, walk};
use super::{OwnMatches, Signatures, files};
use crate::Match;

const MAX_TIME_PER_FILE: Duration = Duration::from_secs(60);
const MAX_KEPT: usize = 10_000;

struct Search<'a> {
    rules: Rules,
    budget: &'a Budget,
    max_file_bytes: u64,
    found: Result<OwnMatches>,
}

pub fn scan(job: &Signatures, budget: &Budget) -> Result<OwnMatches> {
    let rules = Rules::in_files(&job.rules)?.within(MAX_TIME_PER_FILE);
    let found = Ok(OwnMatches {
        names: BTreeSet::new(),
        mentions: BTreeSet::new(),
        matches: Some(Vec::new()),
    });
    let mut search = Search { rules, budget, max_file_bytes: job.max_file_bytes, found };
    if let Some(path) = walk(&job.paths, u64::MAX, &mut search).first() {
        bail!("there is no {path:?} to scan");
    }
    search.found
}

impl Visitor for Search<'_> {
    fn leaves_out(&self, _: &Path) -> Option<Skip> {
        None
    }

    fn visit(&mut self, entry: &Entry) -> io::Result<()> {
        let (file, metadata) = entry.open()?;
        let contents = files::read(file, metadata.len(), self.max_file_bytes)?;
        let Matches { names, gap } = self.rules.matching(&contents, self.budget);
        if let Some(gap) = gap {
            return Err(io::Error::other(format!("{gap:?}")));
        }
        if let Ok(found) = &mut self.found {
            if let Some(matches) = &mut found.matches {
                let here = |rule| Match { rule, path: entry.path.display().to_string() };
                matches.extend(Rules::among(&names).into_iter().map(here));
            }
            found.matches.take_if(|it| it.len() > MAX_KEPT);
            for name in names {
                let Some((key, value)) = name.split_once('=') else {
                    found.names.insert(name);
                    continue;
                };
                found.names.extend(key.eq_ignore_ascii_case("cve").then(|| value.into()));
                found.mentions.insert(name);
            }
        }
        Ok(())
    }

    fn skip(&mut self, path: &Path, skip: Skip) {
        if skip.gap().is_some() && self.found.is_ok() {
            self.found = Err(anyhow!("cannot scan {path:?}"));
        }
    }

    fn cannot_read(&mut self, path: &Path, error: io::Error) {
        self.found = Err(anyhow!("cannot scan {path:?}: {error}"));
    }

    fn may_go_on(&mut self) -> bool {
        if self.found.is_ok() && !self.budget.rest() {
            self.found = Err(anyhow!("the scan took too long"));
        }
        self.found.is_ok()
    }
}
