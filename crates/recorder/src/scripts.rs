//! The scripts that are run. The kernel tells only of the interpreter's file, so the script's own is
//! looked for afterwards, and gets an entry of its own.

use std::collections::HashMap;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use nix::fcntl::{OFlag, OpenHow, ResolveFlag, openat2};
use tallyproof_history::Moment;
use tallyproof_indicators::stamps::Stamp;

use crate::program::{FileVersion, Program, Run};

/// Where shells and Perl keep their scripts open. That also finds one which has deleted itself.
const DESCRIPTORS: [u8; 5] = [255, 10, 3, 11, 4];
/// A script follows at most four interpreters, each with an option.
const LAST_PLACE: usize = 8;
/// How far the two clocks that date a start and a file can seem to part.
const ROUNDING_MS: i64 = 2;

/// The argument after the first that passes the test.
pub fn among(arguments: &[u8], is_script: impl Fn(&str) -> bool) -> Option<String> {
    let all = arguments.split(|it| *it == 0).map(String::from_utf8_lossy);
    let (place, script) = all.take(1 + LAST_PLACE).enumerate().find(|it| is_script(&it.1))?;
    (place > 0).then(|| script.into())
}

pub fn file_name(path: &str) -> &str {
    path.rsplit('/').next().unwrap_or(path)
}

/// A run of an interpreter.
pub struct Started {
    pub run: Run,
    /// Its script, as it was called.
    pub script: String,
    /// A file that has changed since then may not be what runs.
    pub since_boot_ms: i64,
}

#[derive(Clone)]
struct Script {
    called: String,
    path: Option<PathBuf>,
    /// With a way to it from outside the process's container.
    file: Option<(FileVersion, PathBuf)>,
}

/// Each process's script, as it was last found. A process may move away from it, or it may be replaced.
#[derive(Default)]
pub struct Scripts(HashMap<u32, Script>);

impl Started {
    /// The script's entry, if its file is not looked for.
    pub fn without_a_file(self) -> Run {
        let path = self.script.starts_with('/').then(|| self.script.clone().into());
        let script = Script { called: self.script, path, file: None };
        script.run_by(self.run)
    }

    fn look(&self) -> Script {
        let (process, called) = (PathBuf::from(format!("/proc/{}", self.run.pid)), &self.script);
        let path = match called.starts_with('/') {
            true => Some(PathBuf::from(called)),
            false => fs::read_link(process.join("cwd")).ok().map(|it| it.join(called)),
        };
        let held = DESCRIPTORS.iter().find_map(|number| {
            let link = process.join(format!("fd/{number}"));
            let path = fs::read_link(&link).ok()?;
            let path = path.to_str()?.trim_end_matches(" (deleted)");
            let is_it =
                file_name(path) == file_name(called) || *called == format!("/dev/fd/{number}");
            is_it.then(|| Some((path.into(), self.version(&crate::hashes::hold(&link)?)?, link)))?
        });
        let by_path = || {
            let path = PathBuf::from_iter(path.as_ref()?.components());
            let own_root =
                || self.shares_our_root().then(|| Some((File::open("/").ok()?, "/".into())))?;
            let its_root =
                File::open(process.join("root")).ok().map(|it| (it, process.join("root")));
            let (root, way): (_, PathBuf) = its_root.or_else(own_root)?;
            let how = OpenHow::new().flags(OFlag::O_PATH | OFlag::O_CLOEXEC);
            let file = openat2(root, &path, how.resolve(ResolveFlag::RESOLVE_IN_ROOT)).ok()?;
            let way = way.join(path.strip_prefix("/").ok()?);
            Some((path, self.version(&file.into())?, way))
        };
        let (path, file) = match held.or_else(by_path) {
            Some((path, version, way)) => (Some(path), Some((version, way))),
            None => (path.filter(|_| called.starts_with('/')), None),
        };
        Script { called: called.clone(), path, file }
    }

    /// Of a process that has ended, the only sign is that its interpreter is the one at that path here.
    fn shares_our_root(&self) -> bool {
        let ours = self.run.program.path.as_ref().and_then(|it| Stamp::at(Path::new(it)).ok());
        let ours = ours.map(FileVersion::from).zip(self.run.file);
        ours.is_some_and(|(ours, its)| FileVersion { device: its.device, ..ours } == its)
    }

    /// `None` if the file is newer than the run.
    fn version(&self, file: &File) -> Option<FileVersion> {
        let about = file.metadata().ok().filter(fs::Metadata::is_file)?;
        let mut version = FileVersion::from(Stamp::of(file).ok()?);
        // Deleting a file counts as a change.
        if about.nlink() == 0 {
            version.changed = (about.mtime(), about.mtime_nsec());
        }
        let changed_ms = version.changed.0.saturating_mul(1000) + version.changed.1 / 1_000_000;
        let started = Moment::now().ok()?.booted_at + self.since_boot_ms;
        (changed_ms <= started + ROUNDING_MS).then_some(version)
    }
}

impl Script {
    fn run_by(&self, interpreter: Run) -> Run {
        let program = Program {
            name: file_name(&self.called).into(),
            name_is_cut: false,
            path: self.path.as_ref().map(|it| it.to_string_lossy().into()),
            ..interpreter.program
        };
        let (file, way_to_file) = self.file.clone().unzip();
        Run { program, file, way_to_file, ..interpreter }
    }
}

impl Scripts {
    /// The script's own entry.
    pub fn run_of(&mut self, started: Started) -> Run {
        let (found, pid) = (started.look(), started.run.pid);
        let is_still = |it: &Script| started.run.seen.starts == 0 && it.called == found.called;
        let earlier = self.0.remove(&pid).filter(|it| found.file.is_none() && is_still(it));
        self.0.entry(pid).or_insert(earlier.unwrap_or(found)).run_by(started.run)
    }

    /// What the process was started with. Through `env`, its name no longer shows that.
    pub fn called_by(&self, pid: u32) -> Option<&str> {
        self.0.get(&pid).map(|it| &*it.called)
    }

    /// `pids` are in order.
    pub fn forget_all_but(&mut self, pids: &[u32]) {
        self.0.retain(|pid, _| pids.binary_search(pid).is_ok());
    }
}
