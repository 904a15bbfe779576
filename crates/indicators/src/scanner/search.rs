//! What the searches of files' contents share: where they go, and how their outcome builds up.

use std::mem;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use super::Outcome;
use super::budget::Budget;
use super::collector::Collector;
use super::files::Scope;
use super::skips::Skip;
use super::walk::Entry;

pub struct Progress<'a> {
    /// The host's, or that of the container which is being searched.
    pub scope: Rc<Scope>,
    pub budget: &'a Budget,
    pub collector: &'a Collector,
    pub outcome: Outcome,
    pub has_stopped: bool,
    /// The files that were cleared, but may have changed unnoticed, and for how long.
    pub aged: Vec<(u32, Entry)>,
}

pub trait Search<'a> {
    fn progress(&mut self) -> &mut Progress<'a>;

    /// Reads the file, whatever is remembered of it.
    fn examine(&mut self, file: &Entry) -> std::io::Result<Outcome>;

    /// Spends the time that is left on them, oldest first. Returns the age of the oldest that remains.
    fn read_aged_files(&mut self) -> u32 {
        let (mut aged, mut oldest_s) = (mem::take(&mut self.progress().aged), 0);
        aged.sort_by_key(|it| it.0);
        while let Some((age_s, file)) = aged.pop() {
            if matches!(self.progress().outcome, Outcome::Found(_))
                || !self.progress().budget.rest()
            {
                return oldest_s.max(age_s);
            }
            match self.examine(&file) {
                Ok(Outcome::OutOfTime) | Err(_) => oldest_s = oldest_s.max(age_s),
                Ok(outcome) => self.progress().note(outcome),
            }
        }
        oldest_s
    }
}

impl<'a> Progress<'a> {
    pub fn new(scope: &Rc<Scope>, budget: &'a Budget, collector: &'a Collector) -> Self {
        Self {
            scope: scope.clone(),
            budget,
            collector,
            outcome: Outcome::Clean,
            has_stopped: false,
            aged: Vec::new(),
        }
    }

    pub fn note(&mut self, next: Outcome) {
        self.outcome = mem::replace(&mut self.outcome, Outcome::Clean).then(next);
    }

    pub fn skip(&mut self, path: &Path, skip: Skip) {
        if let Some(gap) = skip.gap() {
            self.note(gap(self.scope.shown(path)));
        }
    }

    pub fn may_go_on(&mut self) -> bool {
        if !self.has_stopped && (matches!(self.outcome, Outcome::Found(_)) || !self.budget.rest()) {
            self.note(Outcome::OutOfTime);
            self.has_stopped = true;
        }
        !self.has_stopped
    }

    /// Where to start walking, for these paths of the host's config.
    pub fn locate(&mut self, paths: &[PathBuf]) -> Vec<PathBuf> {
        let (paths, astray) = self.scope.starts(paths);
        match astray.first() {
            Some(path) if self.scope.leads_to_hang(path) => self.skip(path, Skip::Unreadable),
            Some(path) => self.note(Outcome::OutsideLimits(self.scope.shown(path))),
            None => {}
        }
        paths
    }

    /// The same in a container.
    pub fn locate_inside(&mut self, paths: &[PathBuf]) -> Vec<PathBuf> {
        let starts = self.scope.starts_inside(paths).into_iter();
        starts.filter_map(|(path, real)| real.map_err(|it| self.skip(&path, it)).ok()).collect()
    }

    /// If none of the paths could be visited, the host must not be reported clean.
    pub fn note_absent(&mut self, paths: &[PathBuf], absent: &[&Path]) {
        if paths.iter().all(|path| absent.contains(&&**path) || self.scope.excludes(path)) {
            self.note(Outcome::OutsideLimits("/".into()));
        }
    }
}
