//! Looks for a path that an indicator names. It opens no file.
//!
//! The `glob` crate's own walk treats an unreadable directory as empty, which would make the host
//! look clean. So only its pattern matching is used.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, HashMap, HashSet};
use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::{fs, io};

use super::budget::Budget;
use super::collector::Collector;
use super::containers::{self, Contained};
use super::disks::Disks;
use super::files::Scope;
use super::mounts::{Kind, Source};
use super::moves::{Moves, Round};
use super::parts::is_only_a_mask;
use super::search::Progress;
use super::skips::{Skip, is_gone};
use super::times::Times;
use super::walk::{MAX_LISTINGS, each_listed, is_listed};
use super::{Outcome, Scan};
use crate::paths::{Name, Sought, check, meanings};
use crate::start_of;
use crate::{Match, platform};

#[derive(Clone, Copy)]
struct Search<'a> {
    scope: &'a Scope,
    budget: &'a Budget,
    collector: &'a Collector,
    /// The config's `name_paths`, with their links resolved.
    allowed: &'a [PathBuf],
    /// Each path as the indicator has it, with one of its meanings.
    rules: &'a [(&'a str, Sought)],
    /// Rules that are alike up to a `**` share one walk. The first has them all here, and the others none.
    fellows: &'a [Vec<usize>],
    /// The one that is looked for.
    rule: usize,
    /// Unless just one name is looked for, since a match could be moved from one to another.
    watched: Option<&'a RefCell<Watched>>,
    searched: &'a Searched,
}

/// The search in one file tree after another.
struct Trees<'a> {
    scan: &'a Scan,
    progress: Progress<'a>,
    searched: Searched,
}

/// A place, with an indicator's path and the patterns of it that were left there.
type Step = (Source, String, Vec<String>);

/// The steps that come out the same in any tree. Most of what a sandboxed service sees is the host's.
#[derive(Default)]
struct Searched {
    in_earlier_trees: HashSet<Step>,
    in_this_tree: RefCell<Vec<Step>>,
    /// A link may lead elsewhere in another tree.
    links_followed: Cell<u64>,
}

struct Watched {
    moves: Option<Moves>,
    times: Times,
    /// For each directory, the rules that led there, and how many of their patterns were left.
    sought: HashMap<PathBuf, BTreeSet<(usize, usize)>>,
}

pub fn search<'a>(scan: &'a Scan, progress: Progress<'a>) -> Outcome {
    let mut trees = Trees { scan, progress, searched: Searched::default() };
    trees.search_inside();
    trees.leave(true);
    if scan.limits.running_programs && !scan.definition.paths.is_empty() {
        containers::search_each(&mut trees);
    }
    trees.progress.outcome
}

impl<'a> Contained<'a> for Trees<'a> {
    fn progress(&mut self) -> &mut Progress<'a> {
        &mut self.progress
    }

    fn search_inside(&mut self) {
        let outcome = search_with(Times::new, self.scan, &self.progress, &self.searched);
        self.progress.note(outcome);
    }

    fn leave(&mut self, was_in_reach: bool) {
        let steps = self.searched.in_this_tree.take().into_iter();
        self.searched.in_earlier_trees.extend(steps.filter(|_| was_in_reach));
    }
}

fn search_with(
    new_times: fn(&[PathBuf]) -> Times,
    scan: &Scan,
    Progress { scope, budget, collector, .. }: &Progress,
    searched: &Searched,
) -> Outcome {
    let resolve = |path: &PathBuf| {
        let path = scope.locate(path);
        scope.resolve(&path).unwrap_or(path)
    };
    let allowed: &Vec<_> = &scan.limits.name_paths.iter().map(resolve).collect();
    let (mut rules, mut unclear) = (Vec::new(), Outcome::Clean);
    for path in &scan.definition.paths {
        // An earlier release let such a path be published. It can still match as it is written.
        let all = meanings(path, &scope.accounts);
        if all.is_err() || check(path).is_err() {
            unclear = unclear.then(Outcome::OutsideLimits(start_of(path).into()));
        }
        let all = all.unwrap_or_else(|_| Vec::from_iter(Sought::as_written(path)));
        let all = all.into_iter().flat_map(|it| match it.names[0].is_any_depth {
            // On Windows, `/**/` is on every disk.
            true if it.top == Path::new("/") && !it.top.is_absolute() => {
                let on = |top| Sought { top, ..it.clone() };
                Disks::of(scope).tops.into_iter().map(on).collect()
            }
            _ => vec![it],
        });
        // A path of another platform's form cannot exist here.
        rules.extend(all.filter(|it| it.top.is_absolute()).map(|it| (&**path, it)));
    }
    let has_many_names =
        rules.len() > 1 || rules.iter().any(|it| it.1.names.iter().any(Name::is_wild));
    let watched = has_many_names.then(|| {
        let (moves, times) = (Moves::new(platform::max_watches()), new_times(&[]));
        RefCell::new(Watched { moves, times, sought: HashMap::new() })
    });
    let mut fellows = vec![Vec::new(); rules.len()];
    for (rule, (_, sought)) in rules.iter().enumerate() {
        let start = sought.at_any_depth().map(|it| it.0);
        let starts_alike = |(_, other): &(_, Sought)| {
            start.is_some()
                && other.top == sought.top
                && other.at_any_depth().map(|it| it.0) == start
        };
        fellows[rules.iter().position(starts_alike).unwrap_or(rule)].push(rule);
    }
    let search = Search {
        fellows: &fellows,
        scope,
        budget,
        collector,
        allowed,
        rules: &rules,
        rule: 0,
        watched: watched.as_ref(),
        searched,
    };
    let outcome = rules.iter().enumerate().filter(|it| !fellows[it.0].is_empty()).fold(
        unclear,
        |outcome, (rule, (_, sought))| {
            outcome.then(Search { rule, ..search }.under(&scope.locate(&sought.top), &sought.names))
        },
    );
    let followed = match &watched {
        Some(watched) if outcome == Outcome::Clean => search.follow_moves(watched).and_then(|()| {
            let mut directories = watched.borrow().times.spot_checks();
            directories.try_for_each(|it| search.again(watched, &it, None).map(drop))
        }),
        _ => return outcome,
    };
    followed.err().unwrap_or(Outcome::Clean)
}

impl Search<'_> {
    /// Looks wherever something has been moved to during the search, if a rule fits its new name.
    /// This and the next two fail with any outcome but `Clean`.
    fn follow_moves(&self, watched: &RefCell<Watched>) -> Result<(), Outcome> {
        let (mut restless, mut listings) = (None, 0);
        self.search_until_still(watched)?;
        for _ in 0..MAX_LISTINGS {
            let round = {
                let Watched { moves: Some(moves), times, .. } = &mut *watched.borrow_mut() else {
                    return Ok(());
                };
                match moves.next_round() {
                    Some(round) => round,
                    None if moves.take_lost_track()
                        && !times.changed(|it| moves.unwatched().contains(it)).is_empty() =>
                    {
                        Round::LISTING
                    }
                    None => return Ok(()),
                }
            };
            // A directory, and the one name in it to look at, unless events were lost.
            let places = match round.lists_changed {
                true => {
                    let Watched { times, sought, .. } = &mut *watched.borrow_mut();
                    times.begin(&sought.keys().cloned().collect());
                    Vec::from_iter(sought.keys().map(|it| (it.clone(), None)))
                }
                false => Vec::from_iter(
                    round.paths.iter().filter_map(|it| Some((it.parent()?.into(), it.file_name()))),
                ),
            };
            // A listing makes up for events that are lost now and then.
            listings += usize::from(round.lists_changed);
            for (directory, name) in places {
                if self.again(watched, &directory, name)?
                    && (name.is_some() || listings > MAX_LISTINGS / 2)
                {
                    restless = Some(self.scope.shown(&directory));
                }
            }
            if round.lists_changed {
                // With little CPU, events may be lost in every round. The times can do without them.
                if watched.borrow_mut().times.have_all_kept_still() {
                    return Ok(());
                }
                self.search_until_still(watched)?;
            }
        }
        restless.map_or(Ok(()), |it| Err(Outcome::Unreadable(it)))
    }

    /// Does that in the directories without a watch.
    fn search_until_still(&self, watched: &RefCell<Watched>) -> Result<(), Outcome> {
        let mut restless = PathBuf::new();
        for _ in 0..MAX_LISTINGS {
            let changed = {
                let Watched { moves, times, .. } = &mut *watched.borrow_mut();
                moves.iter_mut().for_each(|it| _ = it.take_lost_track());
                times
                    .next_pass(|path| moves.as_ref().is_none_or(|it| it.unwatched().contains(path)))
            };
            let Some(changed) = changed else { return Ok(()) };
            for directory in changed {
                self.again(watched, &directory, None)?;
                restless = directory;
            }
        }
        Err(Outcome::Unreadable(self.scope.shown(&restless)))
    }

    /// Searches a directory again, or only one name in it, for each rule that led there.
    /// Says whether any of them fits that name.
    fn again(
        &self,
        watched: &RefCell<Watched>,
        directory: &Path,
        name: Option<&OsStr>,
    ) -> Result<bool, Outcome> {
        // It may have given way to a link since. Its parent has then changed, and leads on from there.
        if self.scope.resolve(directory).is_ok_and(|it| it != directory && it.parent().is_some()) {
            return Ok(true);
        }
        let mut fits = false;
        let sought = watched.borrow().sought.get(directory).cloned().unwrap_or_default();
        for (rule, left) in sought {
            let all = &self.rules[rule].1.names;
            let (search, patterns) = (Search { rule, ..*self }, &all[all.len() - left..]);
            let outcome = match name {
                None => search.under(directory, patterns),
                Some(it) if patterns[0].is_any_depth => {
                    let path = directory.join(it);
                    let is_directory = self.scope.metadata(&path).is_ok_and(|it| it.is_dir());
                    if !is_directory && !search.ends(patterns).any(|(_, rest)| rest[0].matches(it))
                    {
                        continue;
                    }
                    search.at_any_depth(&path, is_directory, patterns)
                }
                Some(it) if patterns[0].matches(it) => {
                    search.at(&directory.join(it), &patterns[1..])
                }
                Some(_) => continue,
            };
            if outcome != Outcome::Clean || !self.budget.rest() {
                return Err(outcome.then(Outcome::OutOfTime));
            }
            fits = true;
        }
        Ok(fits)
    }

    /// `directory` must be canonical, so that a symbolic link cannot lead outside the allowed
    /// paths.
    fn under(&self, directory: &Path, patterns: &[Name]) -> Outcome {
        let search = || self.list(directory, patterns);
        let is_made_up =
            self.scope.mounts.holding(directory).is_some_and(|it| it.kind == Kind::MadeUp);
        match self.scope.mounts.below(directory).next() {
            // The host's own `/proc` and `/sys` have shown it all.
            _ if is_made_up && self.scope.is_contained() => self.skip(directory, Skip::NoContents),
            None if patterns.iter().any(Name::is_wild) => self.once(directory, patterns, search),
            _ => search(),
        }
    }

    /// Takes a step unless an earlier tree had the very same.
    fn once(&self, place: &Path, patterns: &[Name], take: impl FnOnce() -> Outcome) -> Outcome {
        let Searched { in_earlier_trees, in_this_tree, links_followed } = self.searched;
        let (rule, sought) = &self.rules[self.rule];
        // Which rules share a walk depends on how it was come to.
        let way = sought.names.iter().filter(|_| patterns.iter().any(|it| it.is_any_depth));
        let (rule, left) = (*rule, way.chain(patterns).map(|it| it.text.clone()));
        let step = self.scope.mounts.source_of(place).map(|it| (it, rule.into(), left.collect()));
        if step.as_ref().is_some_and(|it| in_earlier_trees.contains(it)) {
            return self.skip(place, Skip::ReadElsewhere);
        }
        let (links, outcome) = (links_followed.get(), take());
        in_this_tree.borrow_mut().extend(step.filter(|_| links == links_followed.get()));
        outcome
    }

    fn list(&self, directory: &Path, patterns: &[Name]) -> Outcome {
        let Some((pattern, rest)) = patterns.split_first() else { return Outcome::Clean };
        let metadata = match fs::metadata(directory) {
            Ok(it) if platform::is_masked(directory, &it) => {
                // The agent's own mask hides the host's files. A container has nothing there.
                let is_empty = self.scope.is_contained() && is_only_a_mask(directory);
                return self
                    .skip(directory, if is_empty { Skip::NoContents } else { Skip::Unreadable });
            }
            metadata => metadata.ok(),
        };
        if let Some(watched) = self.watched
            && metadata.as_ref().is_some_and(|it| it.is_dir())
        {
            let Watched { moves, times, sought } = &mut *watched.borrow_mut();
            if let Some(moves) = moves {
                moves.watch(directory);
                moves.hear();
            }
            times.note(directory);
            let sought = sought.entry(directory.into()).or_default();
            sought.insert((self.rule, patterns.len()));
            if sought.len() > 1 {
                times.note_steps(directory);
            }
        }
        if !pattern.is_wild() {
            return self.at(&directory.join(&pattern.text), rest);
        }
        if !self.allows(directory) {
            let is_below = |it: &&PathBuf| {
                pattern.is_any_depth && it.starts_with(directory) && *it != directory
            };
            let below = self.allowed.iter().filter(is_below);
            return below
                .fold(self.outside(directory), |all, it| all.then(self.under(it, patterns)));
        }
        let (mut outcome, mut has_stopped) = (Outcome::Clean, false);
        let list = || platform::list(directory, metadata.as_ref().and_then(platform::id));
        let listed = each_listed(list, |entry| {
            if has_stopped || !pattern.matches(&entry.name) {
                return true;
            }
            let path = directory.join(&entry.name);
            let before = self.scope.metadata(&path);
            let is_directory = before.as_ref().is_ok_and(|it| it.is_dir());
            let next = match rest {
                _ if pattern.is_any_depth => match &before {
                    // It could be a directory.
                    Err(error) if !is_gone(error) && self.is_walked(&path).is_ok() => {
                        self.skip(&path, Skip::Unreadable)
                    }
                    _ => Outcome::Clean,
                }
                .then(self.at_any_depth(&path, is_directory, patterns)),
                [] if self.allows(&path) => self.found(&path),
                _ => self.at(&path, rest),
            };
            outcome = outcome.clone().then(next);
            // It may have been away for a moment, which shows only in the times of `directory`.
            if let Some(watched) = self.watched
                && !rest.is_empty()
                && before
                    .as_ref()
                    .is_ok_and(|it| it.is_dir() || it.is_symlink() && !pattern.is_any_depth)
                && !watched.borrow().times.has_noted(&path)
            {
                watched.borrow_mut().times.note_steps(directory);
            }
            has_stopped = matches!(outcome, Outcome::Found(_)) || !self.budget.rest();
            // Otherwise it was renamed while it was searched.
            let is_there = |it: io::Result<_>| {
                it.map_or_else(|it| !is_gone(&it), |it| is_listed(entry.id, &path, &it))
            };
            let was_entered = is_directory || !pattern.is_any_depth;
            rest.is_empty()
                || is_there(before) && (!was_entered || is_there(self.scope.metadata(&path)))
        });
        let stop = if has_stopped { Outcome::OutOfTime } else { Outcome::Clean };
        outcome.then(listed.map_or_else(|error| self.failed(directory, error), |()| stop))
    }

    /// For each rule that the `**` at the start of `patterns` is of, the names after it.
    fn ends<'p>(&'p self, patterns: &'p [Name]) -> impl Iterator<Item = (usize, &'p [Name])> {
        let after_first = |rule: usize| Some((rule, self.rules[rule].1.at_any_depth()?.1));
        let is_first = after_first(self.rule).is_some_and(|it| it.1.len() + 1 == patterns.len());
        let shared = self.fellows[self.rule].iter().filter(move |_| is_first);
        let others = shared.filter(|it| **it != self.rule).filter_map(move |it| after_first(*it));
        [(self.rule, &patterns[1..])].into_iter().chain(others)
    }

    /// `**` may stand for the directories above `path`, and if that is one, for it too.
    fn at_any_depth(&self, path: &Path, is_directory: bool, patterns: &[Name]) -> Outcome {
        let name = path.file_name().unwrap_or_default();
        let fitting = Vec::from_iter(self.ends(patterns).filter(|it| it.1[0].matches(name)));
        if fitting.is_empty() && !is_directory {
            return Outcome::Clean;
        }
        if let Some(skip) = self.scope.leaves_out(path) {
            return self.skip(path, skip);
        }
        let here =
            fitting.into_iter().map(|(rule, rest)| Search { rule, ..*self }.at(path, &rest[1..]));
        match (here.fold(Outcome::Clean, Outcome::then), self.is_walked(path)) {
            (here, _) if matches!(here, Outcome::Found(_)) || !is_directory => here,
            (here, Ok(())) => here.then(self.under(path, patterns)),
            (here, Err(skip)) => here.then(self.skip(path, skip)),
        }
    }

    /// `**` follows no link, and enters no share and nothing that the kernel makes up.
    fn is_walked(&self, directory: &Path) -> Result<(), Skip> {
        match self.scope.mounts.at(directory).map(|it| &it.kind) {
            Some(Kind::Share) => Err(Skip::NotLocal),
            Some(Kind::MadeUp) => Err(Skip::NoContents),
            _ => self.scope.leaves_out(directory).map_or(Ok(()), Err),
        }
    }

    fn at(&self, path: &Path, rest: &[Name]) -> Outcome {
        let outside = || self.outside(path);
        if !rest.is_empty() {
            // Outside the allowed paths, the outcome must not even reveal whether a directory
            // exists.
            let leads_inside = self.allowed.iter().any(|allowed| allowed.starts_with(path));
            return match self.scope.resolve(path) {
                _ if !self.allows(path) && !leads_inside => outside(),
                resolved => {
                    let is_link = self.scope.metadata(path).is_ok_and(|it| it.is_symlink());
                    self.searched.links_followed.update(|it| it + u64::from(is_link));
                    resolved.map_or_else(|it| self.failed(path, it), |it| self.under(&it, rest))
                }
            };
        }
        match self.allows(path).then(|| self.scope.metadata(path)) {
            None => outside(),
            Some(Ok(_)) => self.found(path),
            Some(Err(error)) => self.failed(path, error),
        }
    }

    fn found(&self, path: &Path) -> Outcome {
        let rule = self.rules[self.rule].0.into();
        self.once(path, &[], || self.collector.add(Match { path: self.scope.shown(path), rule }))
    }

    /// An indicator has not asked for what a host excludes under another name than a container's.
    fn outside(&self, path: &Path) -> Outcome {
        let skip = self.scope.left_out_by_host(path);
        skip.map_or_else(
            || Outcome::OutsideLimits(self.scope.shown(path)),
            |it| self.skip(path, it),
        )
    }

    fn allows(&self, path: &Path) -> bool {
        self.allowed.iter().any(|allowed| path.starts_with(allowed)) && !self.scope.excludes(path)
    }

    fn failed(&self, path: &Path, error: io::Error) -> Outcome {
        self.skip(path, error.into())
    }

    fn skip(&self, path: &Path, skip: Skip) -> Outcome {
        skip.gap().map_or(Outcome::Clean, |gap| gap(self.scope.shown(path)))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::super::times::{Stamp, TICK};
    use super::*;
    use crate::{Definition, Limits};

    fn look_for(path: &str, root: &Path, new_times: fn(&[PathBuf]) -> Times) -> Outcome {
        let definition = Definition { paths: vec![path.into()], ..<_>::default() };
        let scan = Scan { definition, limits: Limits::default(), root: root.into(), memory: None };
        let scope = Scope::new(&scan.root, &scan.limits, <_>::default()).unwrap();
        let (budget, collector) = (Budget::endless(), Collector::of(1));
        let progress = Progress::new(&scope.into(), &budget, &collector);
        search_with(new_times, &scan, &progress, &Searched::default())
    }

    /// Another client of the file server moves it, which neither a watch nor the times show.
    #[test]
    fn a_file_that_dodges_the_first_listings_is_found_where_directories_keep_no_times() {
        static LOOKS: AtomicUsize = AtomicUsize::new(0);
        let new_times = |_: &[PathBuf]| {
            Times::frozen().stamped_by(|_, directory| {
                if directory.ends_with("share") && LOOKS.fetch_add(1, Relaxed) == 15 {
                    fs::write(directory.join("skimmer"), "").unwrap();
                }
                Some(Stamp { version: [0; 5], changed_at: TICK })
            })
        };
        let root = tempfile::tempdir().unwrap();
        fs::create_dir(root.path().join("share")).unwrap();
        let found = Match { path: "/share/skimmer".into(), rule: "/share/skim*".into() };
        assert_eq!(look_for("/share/skim*", root.path(), new_times), Outcome::Found(found));
    }

    #[test]
    fn a_stored_path_that_seems_to_have_a_placeholder_still_matches_and_is_never_clean() {
        for stored in ["~/{a-name}", "/home/<user>/{a-name}", "'/home/*/{a-name}'\n"] {
            let root = tempfile::tempdir().unwrap();
            let look = || look_for(stored, root.path(), Times::new);
            assert!(matches!(look(), Outcome::OutsideLimits(_)), "{stored}");
            fs::create_dir_all(root.path().join("home/ann/{a-name}")).unwrap();
            assert!(matches!(look(), Outcome::Found(_)), "{stored}");
        }
    }
}
