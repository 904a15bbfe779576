//! Looks for a file that matches an indicator's YARA rules.

use std::io;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;

use super::cleared::{Cleared, is_settled};
use super::parts::walk_containers;
use super::programs::{self, Reach, Wanted};
use super::rules::{Matches, Rules};
use super::search::{Progress, Search};
use super::skips::Skip;
use super::walk::{Entry, Visitor, walk};
use super::{Gap, Outcome, Scan, Scanned, files};
use crate::platform::watch_for_writes;
use crate::{HashScope, Match};

/// The time limit for the rules, on a file that is read at once or for each piece of a larger one.
const MAX_TIME_PER_PIECE: Duration = Duration::from_secs(10);

struct RuleSearch<'a> {
    progress: Progress<'a>,
    max_file_bytes: u64,
    rules: Rules,
    cleared: Cleared,
}

pub fn search(scan: &Scan, mut progress: Progress) -> Result<Scanned> {
    let Scan { definition, limits, .. } = scan;
    let rules = Rules::published(&definition.yara)?.within(MAX_TIME_PER_PIECE);
    let (paths, scope) = (progress.locate(&limits.paths), progress.scope.clone());
    let cleared = Cleared::load(scan.cleared());
    let mut search = RuleSearch { progress, max_file_bytes: limits.max_file_bytes, rules, cleared };
    let absent = walk(&paths, limits.max_file_bytes, &mut search);
    search.progress.note_absent(&paths, &absent);
    if limits.running_programs {
        walk_containers(
            HashScope::Under(&limits.paths),
            &paths,
            limits.max_file_bytes,
            &mut search,
        );
        programs::visit(&scope, Wanted::ForRules(&paths), Reach::Everywhere, &mut search);
    }
    let age_s = search.read_aged_files();
    search.cleared.save(scan.cleared(), !search.progress.has_stopped);
    Ok(Scanned { outcome: search.progress.outcome, age_s })
}

impl Visitor for RuleSearch<'_> {
    fn leaves_out(&self, path: &Path) -> Option<Skip> {
        self.progress.scope.leaves_out(path)
    }

    fn hangs(&self, path: &Path) -> bool {
        self.progress.scope.hangs(path)
    }

    fn visit(&mut self, file: &Entry) -> io::Result<()> {
        match self.cleared.age_s(&file.path, &file.metadata) {
            Some(0) => {}
            Some(age_s) => self.progress.aged.push((age_s, file.clone())),
            None => self.examine(file).map(|outcome| self.progress.note(outcome))?,
        }
        Ok(())
    }

    fn skip(&mut self, path: &Path, skip: Skip) {
        self.progress.skip(path, skip);
    }

    fn may_go_on(&mut self) -> bool {
        self.progress.may_go_on()
    }
}

impl<'a> Search<'a> for RuleSearch<'a> {
    fn progress(&mut self) -> &mut Progress<'a> {
        &mut self.progress
    }

    fn examine(&mut self, entry: &Entry) -> io::Result<Outcome> {
        let Progress { ref scope, budget, collector, .. } = self.progress;
        let ((file, metadata), now_s) = (entry.open()?, self.cleared.started_s);
        let shows_writes =
            is_settled(&metadata, now_s) && watch_for_writes(&file, &metadata, now_s);
        let contents = files::read(file, metadata.len(), self.max_file_bytes)?;
        let Matches { names, gap } = self.rules.matching(&contents, budget);
        let (rules, shown) = (Rules::among(&names), || entry.shown(scope));
        let gap = gap.filter(|_| rules.is_empty());
        match gap {
            None if rules.is_empty() => self.cleared.add(&entry.path, &metadata, shows_writes),
            Some(Gap::OutOfTime) if !budget.rest() => {}
            _ => self.cleared.forget(&entry.path, &entry.metadata),
        }
        Ok(match gap {
            None => (rules.into_iter())
                .map(|rule| collector.add(Match { rule, path: shown() }))
                .fold(Outcome::Clean, Outcome::then),
            Some(Gap::Unreadable) => Outcome::Unreadable(shown()),
            Some(Gap::TooLarge) => Outcome::TooLarge(shown()),
            Some(Gap::Undecided) => Outcome::Undecided(shown()),
            Some(Gap::OutOfTime) => Outcome::OutOfTime,
        })
    }
}
