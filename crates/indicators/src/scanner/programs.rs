//! Visits the programs and libraries that are running, through `/proc`, where a walk cannot reach
//! them: one that has been deleted or replaced, or that only ever was in memory. A script counts while
//! its interpreter holds it open.
//!
//! A host that has no `/proc`, as on Windows, has nothing to visit.

use std::collections::HashSet;
use std::fs;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use super::files::Scope;
use super::mounts::Kind;
use super::skips::{Skip, has_ended};
use super::times::FileSystem;
use super::walk::{Entry, FileId, Visitor};
use crate::platform;

/// What the kernel adds to the path of a file that has gone.
const DELETED: &str = " (deleted)";
const IN_MEMORY: &str = "/memfd:";
/// For the limits on rules, a program in memory counts as lying here.
const MEMORY: &str = "/dev/shm";
/// A larger file that does not start as a program does is taken for data.
const MAX_SCRIPT_BYTES: u64 = 64 << 20;

#[derive(Clone, Copy)]
pub enum Wanted<'a> {
    /// Even one whose file is still there, which may be in a container or under a later mount.
    All,
    /// Those whose files were under these paths, and those in memory.
    ForHashes(&'a [PathBuf]),
    /// The same, and any that is open, since its reader looks no further than the start of most.
    ForLibraries(&'a [PathBuf]),
    /// As for hashes, but those in memory only if the paths take in [`MEMORY`].
    ForRules(&'a [PathBuf]),
}

#[derive(Clone, Copy, PartialEq)]
pub enum Reach {
    /// A share may stop answering at any time, so its programs are left until all else has been read.
    OwnDisks,
    Everywhere,
}

struct Programs<'a, V> {
    reach: Reach,
    scope: &'a Scope,
    wanted: Wanted<'a>,
    /// The wanted paths as the kernel would print them.
    places: Vec<PathBuf>,
    visitor: &'a mut V,
    visited: HashSet<Option<FileId>>,
}

pub fn visit(scope: &Scope, wanted: Wanted, reach: Reach, visitor: &mut impl Visitor) {
    let places = match wanted {
        Wanted::All => Vec::new(),
        Wanted::ForHashes(paths) | Wanted::ForLibraries(paths) | Wanted::ForRules(paths) => {
            paths.iter().map(|it| scope.resolve(it).unwrap_or_else(|_| it.clone())).collect()
        }
    };
    let mut programs = Programs { reach, scope, wanted, places, visitor, visited: HashSet::new() };
    let first = scope.locate("/proc/1".as_ref());
    let all = processes(scope).unwrap_or_else(|error| {
        programs.visitor.cannot_read(&first, error);
        Vec::new()
    });
    for process in all {
        if !programs.visitor.may_go_on() {
            return;
        }
        match programs.process(&process).map_err(Skip::from) {
            // Sandboxes hide their first process even from root. Without the right to trace, others
            // are hidden too.
            Err(Skip::Unreadable) if process == first => {
                programs.visitor.skip(&first, Skip::AgentsOwn)
            }
            Err(skip) => programs.visitor.skip(&process.join("exe"), skip),
            Ok(()) => {}
        }
    }
}

/// The directory of each in `/proc`.
pub fn processes(host: &Scope) -> io::Result<Vec<PathBuf>> {
    let proc = host.locate("/proc".as_ref());
    if !platform::is_kernel_state(&proc) {
        return Ok(Vec::new());
    }
    // With `hidepid`, the processes of other users are not even listed.
    fs::metadata(proc.join("1"))?;
    Ok(numbers_in(&proc)?.iter().map(|it| proc.join(it)).collect())
}

pub fn numbers_in(directory: &Path) -> io::Result<Vec<String>> {
    let names =
        platform::list(directory, None)?.into_iter().filter_map(|it| it.name.into_string().ok());
    Ok(names.filter(|it| it.parse::<u32>().is_ok()).collect())
}

impl<V: Visitor> Programs<'_, V> {
    fn process(&mut self, process: &Path) -> io::Result<()> {
        match self.thread(process) {
            // Its first thread may have ended alone. A thread of the kernel has no program at all.
            Err(error) if has_ended(&error) => {
                let threads = numbers_in(&process.join("task"))?;
                let mut results = threads.iter().map(|it| self.thread(&process.with_file_name(it)));
                results.find(|it| !it.as_ref().is_err_and(has_ended)).unwrap_or(Ok(()))
            }
            result => result,
        }
    }

    fn thread(&mut self, thread: &Path) -> io::Result<()> {
        let link = thread.join("exe");
        let program = fs::read_link(&link)?;
        let program = program.to_string_lossy();
        if self.wants(&program) && self.reaches(&link) {
            self.file(link, &program)?;
        }
        let maps = fs::read(thread.join("maps"))?;
        for (range, path) in String::from_utf8_lossy(&maps).lines().filter_map(deleted_code) {
            if path == program || !self.wants(path) {
                continue;
            }
            let link = thread.join("map_files").join(range);
            if self.reaches(&link) {
                self.file_if(is_program(&link), link, path);
            }
        }
        for link in numbers_in(&thread.join("fd"))?.iter().map(|it| thread.join("fd").join(it)) {
            // It may have been closed.
            let Ok(path) = fs::read_link(&link) else { continue };
            let path = path.to_string_lossy();
            if path.ends_with(DELETED) && self.wants(&path) && self.reaches(&link) {
                let takes_any = matches!(self.wanted, Wanted::ForLibraries(_));
                self.file_if(if takes_any { Ok(true) } else { may_be_script(&link) }, link, &path);
            }
        }
        Ok(())
    }

    /// A file whose file system does not answer is a gap. That may have been unmounted since.
    fn reaches(&mut self, link: &Path) -> bool {
        let is_local = |device| {
            self.scope.mounts.all().any(|it| it.kind == Kind::Local && it.device() == Some(device))
        };
        let Some(device) = platform::device_at(link).filter(|it| !is_local(*it)) else {
            return true;
        };
        let answers = self.scope.probes.answers(device, link);
        if self.reach == Reach::OwnDisks {
            return answers && platform::file_system_at(link) != FileSystem::Shared;
        }
        if !answers {
            self.visitor.cannot_read(link, io::ErrorKind::TimedOut.into());
        }
        answers
    }

    fn file_if(&mut self, is_wanted: io::Result<bool>, link: PathBuf, path: &str) {
        let visited =
            is_wanted.and_then(|it| it.then(|| self.file(link.clone(), path)).transpose());
        if let Some(error) = visited.err().filter(|it| !has_ended(it)) {
            self.visitor.cannot_read(&link, error);
        }
    }

    fn wants(&self, path: &str) -> bool {
        let former = self.scope.locate(path.strip_suffix(DELETED).unwrap_or(path).as_ref());
        let is_within = |path: &Path| self.places.iter().any(|it| path.starts_with(it));
        let is_wanted = match self.wanted {
            Wanted::All => true,
            _ if !path.ends_with(DELETED) => false,
            Wanted::ForHashes(_) | Wanted::ForLibraries(_) if path.starts_with(IN_MEMORY) => true,
            Wanted::ForRules(_) if path.starts_with(IN_MEMORY) => {
                let memory = self.scope.locate(MEMORY.as_ref());
                is_within(&memory) && !self.scope.excludes(&memory)
            }
            _ => is_within(&former),
        };
        is_wanted && !self.scope.excludes(&former)
    }

    fn file(&mut self, link: PathBuf, path: &str) -> io::Result<()> {
        let metadata = fs::metadata(&link)?;
        let id = platform::id(&metadata);
        if metadata.is_file() && !self.visited.contains(&id) {
            self.visitor.visit(&Entry::behind(link, metadata, path))?;
            self.visited.insert(id);
        }
        Ok(())
    }
}

/// The name under `map_files` and the path, if this line of `maps` is code from a file that has gone.
pub fn deleted_code(line: &str) -> Option<(String, &str)> {
    let [range, permissions, _, _, _, path] = Vec::from_iter(line.splitn(6, ' '))[..] else {
        return None;
    };
    let ((start, end), path) = (range.split_once('-')?, path.trim_start());
    // Shared memory that has no file goes by these names.
    let is_file = !path.starts_with("/dev/zero ") && !path.starts_with("/SYSV");
    let name = || format!("{}-{}", start.trim_start_matches('0'), end.trim_start_matches('0'));
    (permissions.contains('x') && path.ends_with(DELETED) && is_file).then(|| (name(), path))
}

/// Compilers that run with a program map their code from files too, which may be terabytes of holes.
fn is_program(link: &Path) -> io::Result<bool> {
    let mut start = Vec::new();
    if fs::metadata(link)?.is_file() {
        platform::open_untrusted(link, true)?.take(4).read_to_end(&mut start)?;
    }
    Ok(start == b"\x7fELF" || start.starts_with(b"MZ") || start.starts_with(b"#!"))
}

/// A deleted file that is open for writing is nearly always a log or a buffer, and may be huge.
fn may_be_script(link: &Path) -> io::Result<bool> {
    let is_only_read = fs::symlink_metadata(link)?.permissions().readonly();
    Ok((is_only_read && fs::metadata(link)?.len() <= MAX_SCRIPT_BYTES) || is_program(link)?)
}
