//! Lists the host's Maven, npm, PyPI and Go libraries, wherever it would look for a hash.
//!
//! A file may declare a library (`manifests`). Otherwise its first bytes (`kinds`) say whether it holds
//! files that do (`archives`), or is a program that names its modules (`go`). It is opened only when it
//! has changed (`index`). The list goes to a file, so that it takes none of the agent's memory.

mod archives;
mod carried;
mod go;
mod index;
mod jars;
mod kinds;
mod manifests;
mod words;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tallyproof_question::{BEFORE_CLUES, Ecosystem, is_surely_named};

use self::archives::Opener;
use self::carried::Carriers;
use self::index::Index;
use self::manifests::{MAX_MANIFEST_BYTES, Manifest};
use super::Outcome;
use super::cleared::{is_settled, now_s};
use super::disks::Disks;
use super::hash_index::stamp;
use super::parts::walk_containers;
use super::programs::{self, Reach, Wanted};
use super::search::{Progress, Search};
use super::skips::{Skip, is_gone};
use super::walk::{Entry, Visitor, walk};
use crate::{Limits, platform};

/// A question that reads the list takes about twice this much memory.
const MAX_LIST_BYTES: usize = 24 << 20;
const MAX_PATH_BYTES: usize = 1024;
const MAX_CLUE_BYTES: usize = 4096;
/// One file may take a third of a scan's CPU time, or this.
const LEAST_CPU_S_FOR_A_FILE: u64 = 5;
const LIST: &str = "list";

#[derive(Serialize, Deserialize)]
pub struct Job {
    pub limits: Limits,
    /// Where the host's file system is.
    pub root: PathBuf,
    /// For the list, and for what scans keep for later ones.
    pub directory: PathBuf,
}

/// What a scan says of the list that it has written.
#[derive(Clone, Serialize, Deserialize)]
pub struct Listed {
    digest: [u8; 32],
    /// Why the host may have more.
    pub gap: Option<String>,
    /// The same, where it may have more only of one ecosystem.
    pub gaps: BTreeMap<Ecosystem, String>,
    /// The CPU time that the scan would have taken if no file had changed.
    pub walking: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Library<T = String> {
    /// With a `!` after each archive that it is in.
    pub path: T,
    pub ecosystem: Ecosystem,
    pub name: T,
    /// It may have several readings.
    pub version: Option<T>,
    /// What else its files show of its name, with spaces between.
    pub clues: Option<T>,
}

/// What one file holds. Paths are from that file on.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Contents {
    libraries: Vec<Library>,
    /// The first part that could not be read and may hold more of an ecosystem, and why.
    gaps: BTreeMap<Ecosystem, (String, Unread)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Unread {
    Damaged,
    TooDeep,
    TooLarge,
    /// It is encrypted, or packed in a way that the scanner does not know.
    Sealed,
}

struct LibrarySearch<'a> {
    progress: Progress<'a>,
    job: &'a Job,
    named: &'a [PathBuf],
    disks: Disks,
    changes: platform::Changes,
    started_s: i64,
    index: Index,
    carriers: Carriers,
    found: BTreeSet<Library>,
    /// What the manifests and classes of unpacked jars show. Those may have declared it anyway.
    unpacked: BTreeSet<Library>,
    bytes: usize,
    gaps: BTreeMap<Ecosystem, String>,
    reading: Duration,
}

impl Library {
    fn new(ecosystem: Ecosystem, name: &str, version: Option<&str>) -> Self {
        let version = version.map(str::trim).filter(|it| !it.is_empty()).map(Into::into);
        Self {
            path: String::new(),
            ecosystem,
            name: ecosystem.usual(name.trim()),
            version,
            clues: None,
        }
    }

    fn add_clues<'a>(&mut self, clues: impl IntoIterator<Item = &'a str>) {
        for clue in clues.into_iter().filter(|it| !it.contains([' ', BEFORE_CLUES])) {
            let all = self.clues.get_or_insert_default();
            if all.len() + clue.len() < MAX_CLUE_BYTES {
                all.extend([if all.is_empty() { "" } else { " " }, clue]);
            }
        }
    }
}

impl Job {
    /// Open it as soon as a scan has ended. The next one puts another file in its place.
    pub fn list(&self) -> PathBuf {
        self.directory.join(LIST)
    }
}

impl Listed {
    /// The libraries in the bytes of [`Job::list`], unless those are not what the scan wrote.
    pub fn libraries<'a>(
        &self,
        mut list: &'a [u8],
    ) -> Option<impl Iterator<Item = Library<&'a str>> + use<'a>> {
        (blake3::hash(list) == self.digest).then_some(std::iter::from_fn(move || {
            let (library, rest) = postcard::take_from_bytes(list).ok()?;
            list = rest;
            Some(library)
        }))
    }
}

pub(super) fn search(job: &Job, mut progress: Progress) -> Result<Listed> {
    let (limits, scope) = (&job.limits, &progress.scope.clone());
    ensure!(scope.probes.makes(&job.directory), "cannot write to {}", job.directory.display());
    let (named, disks) = Disks::within(limits, &mut progress);
    let paths = [&named[..], &disks.tops].concat();
    let (changes, found, unpacked, bytes, gaps, reading) = Default::default();
    let (index, started_s) = (Index::open(&job.directory), now_s());
    let mut search = LibrarySearch {
        progress,
        job,
        named: &named,
        disks,
        changes,
        started_s,
        index,
        carriers: Carriers::default(),
        found,
        unpacked,
        bytes,
        gaps,
        reading,
    };
    let absent = walk(&paths, limits.max_file_bytes, &mut search);
    search.progress.note_absent(&paths, &absent);
    if limits.running_programs {
        walk_containers(limits.hash_scope(), &named, limits.max_file_bytes, &mut search);
        // A program goes on using a library that an upgrade has replaced.
        programs::visit(scope, Wanted::ForLibraries(&paths), Reach::Everywhere, &mut search);
    }
    let LibrarySearch { progress, index, mut found, unpacked, gaps, reading, .. } = search;
    add_unpacked(unpacked, &mut found);
    index.save(!progress.has_stopped);
    let mut list = Vec::new();
    found.into_iter().try_for_each(|it| postcard::to_io(&it, &mut list).map(drop))?;
    replace(&job.list(), &list)
        .with_context(|| format!("cannot write {}", job.list().display()))?;
    let gap = match progress.outcome {
        Outcome::Clean | Outcome::Found(_) => None,
        Outcome::OutOfTime => Some("the scan for libraries ran out of time".into()),
        Outcome::OutsideLimits(path) => Some(format!("its limits may or may not take in {path}")),
        Outcome::Unreadable(path) | Outcome::TooLarge(path) | Outcome::Undecided(path) => {
            Some(format!("the scan for libraries cannot read {path}"))
        }
    };
    let walking = platform::cpu_time().saturating_sub(reading);
    Ok(Listed { digest: blake3::hash(&list).into(), gap, gaps, walking })
}

/// Adds those that no `META-INF` above them has declared. Manifests go before the classes beside them.
fn add_unpacked(unpacked: BTreeSet<Library>, found: &mut BTreeSet<Library>) {
    let (classes, manifests): (Vec<_>, Vec<_>) =
        unpacked.into_iter().partition(|it| it.path.ends_with(".class"));
    for all in [manifests, classes] {
        let is_declared = |library: &Library| {
            let is_same = |it: &Library| {
                is_surely_named(&library.name, &it.name) || is_surely_named(&it.name, &library.name)
            };
            library.path.match_indices(['/', std::path::MAIN_SEPARATOR]).any(|(at, slash)| {
                let path = format!("{}{slash}META-INF{slash}", &library.path[..at]);
                let first = Library { path, ..Library::new(Ecosystem::Maven, "", None) };
                found
                    .range(&first..)
                    .take_while(|it| it.path.starts_with(&first.path))
                    .filter(|it| !it.path.contains('!'))
                    .any(is_same)
            })
        };
        let new = Vec::from_iter(all.into_iter().filter(|it| !is_declared(it)));
        found.extend(new);
    }
}

/// Writes nothing if the file has these bytes already, which spares a till's flash.
fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    if fs::read(path).is_ok_and(|it| it == bytes) {
        return Ok(());
    }
    let draft = path.with_extension("new");
    fs::write(&draft, bytes)?;
    fs::rename(draft, path)
}

impl Visitor for LibrarySearch<'_> {
    fn leaves_out(&self, path: &Path) -> Option<Skip> {
        let is_named = || self.named.iter().any(|it| path.starts_with(it));
        let elsewhere = || self.disks.leaves_out(path).filter(|_| !is_named());
        self.progress.scope.leaves_out(path).or_else(elsewhere)
    }

    fn hangs(&self, path: &Path) -> bool {
        self.progress.scope.hangs(path)
    }

    fn visit(&mut self, file: &Entry) -> io::Result<()> {
        self.examine(file).map(|outcome| self.progress.note(outcome))
    }

    fn skip(&mut self, path: &Path, skip: Skip) {
        self.progress.skip(path, skip);
    }

    fn cannot_read(&mut self, path: &Path, error: io::Error) {
        let is_usual = platform::is_locked_by_the_system(path, &error);
        self.skip(path, if is_usual { Skip::LockedByTheSystem } else { Skip::Unreadable });
    }

    fn may_go_on(&mut self) -> bool {
        self.progress.may_go_on()
    }
}

impl<'a> Search<'a> for LibrarySearch<'a> {
    fn progress(&mut self) -> &mut Progress<'a> {
        &mut self.progress
    }

    fn examine(&mut self, entry: &Entry) -> io::Result<Outcome> {
        let path = entry.name();
        let name = words::names(&path).next().unwrap_or_default();
        let manifest = Manifest::at(&path);
        if let Some(library) = jars::told_by(&path) {
            let libraries = vec![Library::new(Ecosystem::Maven, library, None)];
            self.add(entry, Contents { libraries, ..Contents::default() }, true);
        }
        let is_unpacked = matches!(manifest, Some(Manifest::Jar(_)));
        let is_carried = matches!(manifest, Some(Manifest::WithinNpm { .. }));
        let is_likely = manifest.is_some()
            || kinds::is_named_as_an_archive(name)
            || platform::may_be_a_program(name, &entry.metadata);
        let is_plain = kinds::is_named_as_plain(name) || entry.metadata.len() == 0;
        if is_plain && !is_likely || platform::is_stored_elsewhere(&entry.metadata) {
            return Ok(Outcome::Clean);
        }
        let change = self.changes.last(&entry.path, entry.id);
        let key = index::key(
            &stamp(&entry.path, &entry.metadata, change),
            &path,
            self.limits_for_a_file(),
        );
        let mut contents = match self.index.meet(&key) {
            Some(known) => known,
            None => {
                let began = platform::cpu_time();
                let read = self.read(entry, name, manifest);
                self.reading += platform::cpu_time().saturating_sub(began);
                // Windows locks all sorts of files, and nothing says that this one has libraries.
                if read.as_ref().is_err_and(|it| !is_likely && !is_gone(it)) {
                    return Ok(Outcome::Clean);
                }
                let Some(contents) = read? else { return Ok(Outcome::OutOfTime) };
                // A host may have any number of these, and most take one read.
                let is_spare = !is_likely && contents == Contents::default();
                let has_room = !is_spare || !self.index.fills(self.job.limits.max_memory_bytes);
                if has_room && is_settled(&entry.metadata, self.started_s) {
                    self.index.put(key, contents.clone());
                }
                contents
            }
        };
        for library in contents.libraries.iter_mut().filter(|_| is_carried) {
            self.carriers.complete(library, &entry.path, &self.progress.scope);
        }
        self.add(entry, contents, is_unpacked);
        Ok(Outcome::Clean)
    }
}

impl LibrarySearch<'_> {
    /// Bytes of memory, and seconds of CPU time.
    fn limits_for_a_file(&self) -> [u64; 2] {
        let Limits { max_memory_bytes, time_limit_s, cpu_percent, .. } = self.job.limits;
        let cpu_s = u64::from(time_limit_s) * u64::from(cpu_percent) / 100;
        [max_memory_bytes / 4, (cpu_s / 3).max(LEAST_CPU_S_FOR_A_FILE)]
    }

    /// `None` if the time ran out.
    fn read(
        &self,
        entry: &Entry,
        name: &str,
        manifest: Option<Manifest>,
    ) -> io::Result<Option<Contents>> {
        let (file, metadata) = entry.open()?;
        if let Some(manifest) = manifest {
            let mut bytes = Vec::new();
            file.take(MAX_MANIFEST_BYTES).read_to_end(&mut bytes)?;
            return Ok(Some(Contents {
                libraries: manifest.libraries(&bytes),
                ..Contents::default()
            }));
        }
        let [memory, cpu_s] = self.limits_for_a_file();
        let until = platform::cpu_time() + Duration::from_secs(cpu_s);
        let may_go_on = || self.progress.budget.rest() && platform::cpu_time() < until;
        let (file, may_launch) =
            (rawzip::FileReader::from(file), platform::may_be_a_program(name, &metadata));
        let contents =
            Opener::new(memory, &may_go_on).open(&file, metadata.len(), name, may_launch)?;
        Ok(self.progress.budget.rest().then_some(contents))
    }

    fn add(&mut self, entry: &Entry, Contents { libraries, gaps }: Contents, is_unpacked: bool) {
        if libraries.is_empty() && gaps.is_empty() {
            return;
        }
        let file = entry.shown(&self.progress.scope);
        let whole = |inner: &str| {
            let mut path = [&file, inner].concat();
            path.truncate(path.floor_char_boundary(MAX_PATH_BYTES));
            path
        };
        for (ecosystem, (inner, why)) in gaps {
            let what = match why {
                Unread::Damaged => "is damaged",
                Unread::TooDeep => "is nested too deep",
                Unread::TooLarge => "is too large",
                Unread::Sealed => "is encrypted or oddly packed",
            };
            self.gaps
                .entry(ecosystem)
                .or_insert_with(|| format!("an archive {what}: {}", whole(&inner)));
        }
        let all = if is_unpacked { &mut self.unpacked } else { &mut self.found };
        for library in libraries {
            let library = Library { path: whole(&library.path), ..library };
            let texts = [&library.path, &library.name]
                .into_iter()
                .chain(&library.version)
                .chain(&library.clues);
            let bytes = texts.map(String::len).sum::<usize>() + 8;
            if self.bytes + bytes > MAX_LIST_BYTES {
                self.gaps
                    .insert(library.ecosystem, "it has more libraries than the agent keeps".into());
            } else if all.insert(library) {
                self.bytes += bytes;
            }
        }
    }
}
