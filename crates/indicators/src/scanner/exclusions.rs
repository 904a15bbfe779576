//! What a host's `exclude` covers, by whichever name a scan comes to it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Component, Path, PathBuf};

use anyhow::Result;
use glob::Pattern;

use super::mounts::{Kind, Mount, Mounts};
use super::skips::Skip;
use crate::paths::{Account, MATCHING, with_start_filled_in};
use crate::platform;

const ANY_DEPTH: &str = "**";
/// Down to here, root's links are the host's own. One that lies deeper may be in a container's image,
/// where it means another place.
const LINK_LEVELS: usize = 4;

#[derive(Default)]
pub struct Exclusions {
    sure: Patterns,
    /// Places that a pattern may mean. They are not read, and they leave a gap.
    doubtful: Patterns,
}

#[derive(Default)]
struct Patterns(Vec<Pattern>);

/// Follows patterns through the host's directories, and writes each again wherever a link or a mount
/// gives a directory another name.
struct Tracer<'a> {
    root: &'a Path,
    mounts: &'a Mounts,
    patterns: BTreeSet<PathBuf>,
    /// Each directory [`LINK_LEVELS`] below the start of a pattern for any depth, with the rest of that.
    deep: Vec<(PathBuf, PathBuf)>,
}

impl Exclusions {
    pub fn new(
        root: &Path,
        mounts: &Mounts,
        written: &[String],
        accounts: &[Account],
        seeks_links: bool,
    ) -> Result<Self> {
        let mut tracer = Tracer::new(root, mounts);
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
                    let mut links = Tracer::new(root, mounts);
                    if seeks_links {
                        links.trace_below(root, &pattern, LINK_LEVELS);
                    }
                    let own = BTreeSet::from([Path::new(ANY_DEPTH).join(pattern)]);
                    // Every path is held against every pattern, and most of these add nothing.
                    let covered = Patterns::of(&own)?;
                    links.patterns.retain(|it| !covered.cover(it));
                    tracer.deep.append(&mut links.deep);
                    tracer.patterns.extend(own.into_iter().chain(links.patterns));
                }
            }
        }
        let (named, mut doubts) = (Patterns::of(&tracer.patterns)?, Tracer::new(root, mounts));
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
            } else if (mounts.sources_of(&mount.path).iter())
                .flat_map(|it| mounts.holding(it).filter(|_| is_named(it)))
                .any(|it| is_named(&it.path) && may_be_real(mounts, it))
            {
                doubts.add(&mount.path, "".as_ref());
            }
        }
        let sure = Patterns::of(&tracer.patterns)?;
        if seeks_links {
            doubts.trace_deep(tracer.deep, &sure);
        }
        doubts.patterns.retain(|it| !sure.cover(it));
        Ok(Self { sure, doubtful: Patterns::of(&doubts.patterns)? })
    }

    pub fn is_empty(&self) -> bool {
        self.sure.is_empty()
    }

    pub fn judge(&self, path: &Path) -> Option<Skip> {
        (self.sure.cover(path).then_some(Skip::Excluded))
            .or_else(|| self.doubtful.cover(path).then_some(Skip::MayBeExcluded))
    }
}

/// Whether a directory with several mounts may have had this one first.
fn may_be_real(mounts: &Mounts, mount: &Mount) -> bool {
    let (copies, all) = (mounts.of_directory(&mount.path), mounts.sources_of(&mount.path));
    !copies.is_empty() && copies == all && !copies.iter().any(|it| mounts.is_older(it, &mount.path))
}

impl Patterns {
    fn of(patterns: &BTreeSet<PathBuf>) -> Result<Self> {
        let with_contents = patterns.iter().flat_map(|it| [it.join(ANY_DEPTH), it.clone()]);
        let patterns = with_contents.map(|it| Pattern::new(&it.to_string_lossy()));
        Ok(Self(patterns.collect::<Result<_, _>>()?))
    }

    fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether the host's `path`, or a directory above it, is excluded.
    fn cover(&self, path: &Path) -> bool {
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

impl<'a> Tracer<'a> {
    fn new(root: &'a Path, mounts: &'a Mounts) -> Self {
        Self { root, mounts, patterns: BTreeSet::new(), deep: Vec::new() }
    }

    /// Excludes the pattern `rest` under the real path `place`.
    fn add(&mut self, place: &Path, rest: &Path) {
        let start = Pattern::escape(&platform::on_host(self.root, place).to_string_lossy());
        if self.patterns.insert(Path::new(&start).iter().chain(rest).collect()) {
            self.trace(place, rest);
        }
    }

    /// Traces `rest` from each of root's local directories in the top `levels` of `place`.
    fn trace_below(&mut self, place: &Path, rest: &Path, levels: usize) {
        if rest.as_os_str().is_empty() || !self.is_roots_own(place) {
            return;
        }
        if levels == 0 {
            return self.deep.push((place.into(), rest.into()));
        }
        self.trace(place, rest);
        for entry in fs::read_dir(place).into_iter().flatten().flatten() {
            if entry.file_type().is_ok_and(|it| it.is_dir()) {
                self.trace_below(&entry.path(), rest, levels - 1);
            }
        }
    }

    fn is_roots_own(&self, place: &Path) -> bool {
        self.mounts.holding(place).is_some_and(|it| it.kind == Kind::Local)
            && place.symlink_metadata().is_ok_and(|it| platform::is_admins(&it))
    }

    /// Goes on from there to any depth, listing each directory once for all patterns.
    fn trace_deep(&mut self, starts: Vec<(PathBuf, PathBuf)>, sure: &Patterns) {
        let mut rests = BTreeMap::<_, Vec<_>>::new();
        for (place, rest) in starts {
            let first = rest.iter().next().and_then(|it| Pattern::new(it.to_str()?).ok());
            rests.entry(place).or_default().extend(first.map(|it| (it, rest)));
        }
        for (start, rests) in rests {
            let mut directories = vec![start];
            while let Some(place) = directories.pop() {
                if sure.cover(&platform::on_host(self.root, &place)) || !self.is_roots_own(&place) {
                    continue;
                }
                for entry in fs::read_dir(&place).into_iter().flatten().flatten() {
                    let (name, Ok(kind)) = (entry.file_name(), entry.file_type()) else { continue };
                    let fits =
                        |it: &&(Pattern, _)| it.0.matches_with(&name.to_string_lossy(), MATCHING);
                    for (_, rest) in rests.iter().filter(|_| !kind.is_file()).filter(fits) {
                        if !is_everything(rest) {
                            self.follow(&entry.path(), &PathBuf::from_iter(rest.iter().skip(1)));
                        }
                    }
                    directories.extend(kind.is_dir().then(|| entry.path()));
                }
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
        paths.iter().for_each(|path| self.follow(path, rest));
    }

    fn follow(&mut self, path: &Path, rest: &Path) {
        match (!self.mounts.is_shared(path)).then(|| path.symlink_metadata()) {
            Some(Ok(link)) if link.is_symlink() => {
                // Or any user could blind the scanner with a link to `/`.
                if platform::is_admins(&link)
                    && let Ok(target) = self.mounts.resolve_locally(path)
                    && !(target == self.root && is_everything(rest))
                {
                    self.add(&target, rest);
                }
            }
            Some(Err(_)) => {}
            _ => self.trace(path, rest),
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
