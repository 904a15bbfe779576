//! The scripts that are run. The kernel tells only of the interpreter's file, so the script's own is
//! looked for afterwards, and gets an entry of its own.

mod search;

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;
use std::{io, thread};

use crate::program::{FileVersion, Program, Read, Run};

/// A script follows at most four interpreters, each with an option.
const LAST_PLACE: usize = 8;
const MAX_WAITING: usize = 1024;
/// Past these, a process's script is looked for again.
const MAX_REMEMBERED: usize = 20_000;

/// The argument after the first that passes the test.
pub fn among(arguments: &[u8], is_script: impl Fn(&str) -> bool) -> Option<String> {
    let all = arguments.split(|it| *it == 0).map(String::from_utf8_lossy);
    let (place, script) = all.take(1 + LAST_PLACE).enumerate().find(|it| is_script(&it.1))?;
    (place > 0).then(|| script.into())
}

pub fn file_name(path: &str) -> &str {
    path.rsplit('/').next().unwrap_or(path)
}

/// How a script was started.
pub struct Call {
    pub name: String,
    /// Where, from the process's root, if the name needs that and it is known.
    pub directory: Option<PathBuf>,
    /// Its parent, and the way from that one's root to its own, if it has gone through `chroot`.
    pub jail: Option<(u32, PathBuf)>,
    /// A file that has changed since then may not be what runs.
    pub since_boot_ms: i64,
}

#[derive(Clone)]
pub struct Script {
    called: String,
    path: Option<String>,
    file: Option<FileVersion>,
    read: Option<Read>,
}

/// Each process's script, and when that was found. The process may move away from it, or it may be
/// replaced.
#[derive(Clone, Default)]
pub struct Scripts(Arc<Mutex<HashMap<u32, (Script, Instant)>>>);

/// Takes interpreters' runs, and gives back their scripts' in the same order.
pub type Seeker = (SyncSender<(Run, Call)>, Receiver<Run>);

impl Call {
    pub fn without_a_file(&self) -> Script {
        let path = self.path().map(|it| it.to_string_lossy().into());
        Script { called: self.name.clone(), path, file: None, read: None }
    }

    fn path(&self) -> Option<PathBuf> {
        let path = self.directory.clone().unwrap_or_default().join(&self.name);
        path.is_absolute().then(|| path.components().collect())
    }
}

impl Script {
    pub fn run_by(&self, interpreter: &Run) -> Run {
        let program = Program {
            name: file_name(&self.called).into(),
            name_is_cut: false,
            path: self.path.clone(),
            ..interpreter.program.clone()
        };
        Run { program, file: self.file, read: self.read, ..*interpreter }
    }
}

impl Scripts {
    /// It has a thread of its own, since it may wait for a disk, and a script may be gone in milliseconds.
    pub fn seeker(&self) -> io::Result<Seeker> {
        let (calls, called) = mpsc::sync_channel::<(Run, Call)>(MAX_WAITING);
        let ((found, runs), scripts) = (mpsc::channel(), self.clone());
        thread::Builder::new().name("scripts".into()).spawn(move || {
            for (run, call) in called {
                _ = found.send(scripts.remember(search::find(&run, &call), &run));
            }
        })?;
        Ok((calls, runs))
    }

    /// The script's entry, for a process that is under way. It may have been forked from the one that
    /// was called.
    pub fn run_of(&self, run: &Run, call: &Call, forked_from: Option<u32>) -> Run {
        let is_it = |it: &Script| it.called == call.name && it.file.is_some();
        let known = |pid| self.all().get(&pid).map(|it| it.0.clone()).filter(is_it);
        let known = known(run.pid).or_else(|| known(forked_from?));
        self.remember(known.unwrap_or_else(|| search::find(run, call)), run)
    }

    /// What the process was started with. Through `env`, its name no longer shows that.
    pub fn called_by(&self, pid: u32) -> Option<String> {
        self.all().get(&pid).map(|it| it.0.called.clone())
    }

    /// `pids` are in order, and were listed from that moment on.
    pub fn forget_all_but(&self, pids: &[u32], listed: Instant) {
        self.all().retain(|pid, it| it.1 >= listed || pids.binary_search(pid).is_ok());
    }

    fn remember(&self, script: Script, interpreter: &Run) -> Run {
        let (run, mut all) = (script.run_by(interpreter), self.all());
        if all.remove(&run.pid).is_some() || all.len() < MAX_REMEMBERED {
            all.insert(run.pid, (script, Instant::now()));
        }
        run
    }

    fn all(&self) -> MutexGuard<'_, HashMap<u32, (Script, Instant)>> {
        self.0.lock().expect("nothing panics while holding the scripts")
    }
}
