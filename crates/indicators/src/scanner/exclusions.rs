//! What a host's `exclude` covers, by whichever name a scan comes to it.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Component, Path, PathBuf};

use anyhow::Result;
use glob::Pattern;

use super::mounts::{Kind, Mount, Mounts};
use crate::paths::{Account, MATCHING, with_start_filled_in};
use crate::platform;

const ANY_DEPTH: &str = "**";
/// How far down a pattern for any depth is searched for among links. Every scan pays for this.
const LINK_LEVELS: usize = 4;

pub struct Exclusions(Vec<Pattern>);

/// Follows patterns through the host's directories, and writes each again wherever a link or a mount
/// gives a directory another name.
struct Tracer<'a> {
    root: &'a Path,
    mounts: &'a Mounts,
    patterns: BTreeSet<PathBuf>,
}

impl Exclusions {
    pub fn new(
        root: &Path,
        mounts: &Mounts,
        written: &[String],
        accounts: &[Account],
    ) -> Result<Self> {
        let mut tracer = Tracer { root, mounts, patterns: BTreeSet::new() };
        let people = Vec::from_iter(accounts.iter().filter(|it| !it.is_a_services).cloned());
        let filled_in = |written: &String| {
            let pattern = format!("{written}/");
            let names_one = pattern.starts_with('~') && !pattern.starts_with("~/");
            with_start_filled_in(&pattern, if names_one { accounts } else { &people })
        };
        for pattern in written.iter().filter(|it| !it.is_empty()).flat_map(filled_in) {
            let pattern = tidy(&pattern);
            match pattern.ancestors().last().filter(|it| it.has_root()) {
                Some(top) => tracer.add(&platform::locate(root, top), pattern.strip_prefix(top)?),
                None if pattern.as_os_str().is_empty() => {}
                None => {
                    let mut links = Tracer { root, mounts, patterns: BTreeSet::new() };
                    links.trace_below(root, &pattern, LINK_LEVELS);
                    let own = BTreeSet::from([Path::new(ANY_DEPTH).join(pattern)]);
                    // Every path is held against every pattern, and most of these add nothing.
                    let covered = Self::of(&own)?;
                    links.patterns.retain(|it| !covered.cover(it));
                    tracer.patterns.extend(own.into_iter().chain(links.patterns));
                }
            }
        }
        let named = Self::of(&tracer.patterns)?;
        let is_named = |it: &PathBuf| named.cover(&platform::on_host(root, it));
        for mount in
            mounts.all().filter(|it| !named.is_empty() && it.path != root && !is_named(&it.path))
        {
            // A later mount may be excluded just so that it is not read twice.
            let is_real = |it: &Mount| !is_named(&it.path) || mounts.is_part_of(mount, it);
            let is_secret = |it: &PathBuf| is_named(it) && mounts.holding(it).is_some_and(is_real);
            if mounts.sources_of(&mount.path).iter().any(is_secret)
                || mounts.original_of(mount).is_some_and(is_named)
            {
                tracer.add(&mount.path, "".as_ref());
            }
        }
        Self::of(&tracer.patterns)
    }

    fn of(patterns: &BTreeSet<PathBuf>) -> Result<Self> {
        let with_contents = patterns.iter().flat_map(|it| [it.join(ANY_DEPTH), it.clone()]);
        let patterns = with_contents.map(|it| Pattern::new(&it.to_string_lossy()));
        Ok(Self(patterns.collect::<Result<_, _>>()?))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether the host's `path`, or a directory above it, is excluded.
    pub fn cover(&self, path: &Path) -> bool {
        let path = path.to_string_lossy();
        self.0.iter().any(|it| it.matches_with(&path, MATCHING))
    }
}

/// Without `.`, `..`, or a doubled or final slash.
fn tidy(pattern: &str) -> PathBuf {
    let mut tidy = PathBuf::new();
    for name in Path::new(pattern).components() {
        match name {
            Component::CurDir => {}
            Component::ParentDir => _ = tidy.pop(),
            _ => tidy.push(name),
        }
    }
    tidy
}

/// Whether the pattern names nothing in particular, and so stands for its directory.
fn is_everything(rest: &Path) -> bool {
    rest.iter().all(|it| it == "*" || it == ANY_DEPTH)
}

impl Tracer<'_> {
    /// Excludes the pattern `rest` under the real path `place`.
    fn add(&mut self, place: &Path, rest: &Path) {
        let start = Pattern::escape(&platform::on_host(self.root, place).to_string_lossy());
        if self.patterns.insert(Path::new(&start).iter().chain(rest).collect()) {
            self.trace(place, rest);
        }
    }

    /// Traces `rest` from each of root's local directories in the top `levels` of `place`.
    fn trace_below(&mut self, place: &Path, rest: &Path, levels: usize) {
        let is_local = self.mounts.holding(place).is_some_and(|it| it.kind == Kind::Local);
        let is_admins = || place.symlink_metadata().is_ok_and(|it| platform::is_admins(&it));
        if rest.as_os_str().is_empty() || !is_local || !is_admins() {
            return;
        }
        self.trace(place, rest);
        let entries = (levels > 1).then(|| fs::read_dir(place).ok()).flatten();
        for entry in entries.into_iter().flatten().flatten() {
            if entry.file_type().is_ok_and(|it| it.is_dir()) {
                self.trace_below(&entry.path(), rest, levels - 1);
            }
        }
    }

    fn trace(&mut self, place: &Path, rest: &Path) {
        let mut names = rest.iter();
        let Some(name) = names.next().and_then(|it| it.to_str()) else { return };
        if !(is_everything(rest) && self.mounts.is_a_copy(place)) {
            for other in [self.mounts.of_directory(place), self.mounts.sources_of(place)].concat() {
                self.add(&other, rest);
            }
        }
        if name == ANY_DEPTH {
            return self.trace_below(place, names.as_path(), LINK_LEVELS);
        }
        // A share may be excluded because it hangs, and the kernel's links lead all over the host.
        if self
            .mounts
            .holding(place)
            .is_some_and(|it| matches!(it.kind, Kind::Share | Kind::MadeUp))
        {
            return;
        }
        let (rest, is_plain) = (names.as_path(), Pattern::escape(name) == name);
        let paths = match is_plain {
            true => vec![place.join(name)],
            // The links among a directory's contents exclude nothing outside it.
            false if name == "*" && rest.as_os_str().is_empty() => Vec::new(),
            false => matching(place, name),
        };
        for path in paths {
            match (!self.mounts.is_shared(&path)).then(|| path.symlink_metadata()) {
                Some(Ok(link)) if link.is_symlink() => {
                    // Or any user could blind the scanner with a link to `/`.
                    if platform::is_admins(&link)
                        && let Ok(target) = self.mounts.resolve_locally(&path)
                        && !(target == self.root && is_everything(rest))
                    {
                        self.add(&target, rest);
                    }
                }
                Some(Err(_)) => {}
                _ => self.trace(&path, rest),
            }
        }
    }
}

fn matching(directory: &Path, pattern: &str) -> Vec<PathBuf> {
    let Ok(pattern) = Pattern::new(pattern) else { return Vec::new() };
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries
        .filter(|it| pattern.matches_with(&it.file_name().to_string_lossy(), MATCHING))
        .map(|it| it.path())
        .collect()
}
