//! Keeps a file system that does not answer from holding up the rest of a scan.
//!
//! A thread of its own touches each share first. One that is stuck there may outlast its scanner, and
//! later scans then leave that share alone, so that they do not pile up.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Child;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::platform;

const TICK: Duration = Duration::from_millis(100);
/// How long a share may take to answer.
const SHARE_TICKS: u32 = 20;
/// The same for the disk that has the scans' memory, without which every file is read.
const MEMORY_TICKS: u32 = 200;
/// In place of that disk's device.
const MEMORY: u64 = u64::MAX;
const MAX_STUCK_SCANNERS: usize = 8;
/// How long a scanner may take to end, before it counts as stuck.
const ENDING_TICKS: u32 = 10;

static STUCK: Mutex<Vec<(Child, Avoided)>> = Mutex::new(Vec::new());

/// What a scan does not touch, since an earlier scanner is stuck there.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Avoided {
    devices: BTreeSet<u64>,
    /// That scanner could not say where.
    everything: bool,
}

#[derive(Default)]
pub struct Probes {
    avoided: Avoided,
    /// By device. `None` once it has answered.
    asked: RefCell<HashMap<u64, Option<JoinHandle<()>>>>,
}

impl Avoided {
    pub fn everything() -> Self {
        Self { everything: true, ..Self::default() }
    }

    /// By the scanners of this process that are still stuck. It fails if they are too many.
    pub fn now() -> Result<Self> {
        let mut stuck = stuck();
        stuck.retain_mut(|it| is_alive(&mut it.0));
        ensure!(
            stuck.len() < MAX_STUCK_SCANNERS,
            "earlier scanners are stuck on a disk that does not answer"
        );
        Ok(Self {
            devices: stuck.iter().flat_map(|it| &it.1.devices).copied().collect(),
            everything: stuck.iter().any(|it| it.1.everything),
        })
    }

    /// Has later scans avoid this for as long as `scanner`, which should have ended, has not.
    pub fn until_end_of(self, mut scanner: Child) {
        let (threads, mut ticks) = (format!("/proc/{}/task", scanner.id()), ENDING_TICKS);
        while ticks > 0 {
            if !is_alive(&mut scanner) {
                return;
            }
            thread::sleep(TICK);
            let mut threads = fs::read_dir(&threads).into_iter().flatten().flatten();
            ticks -= u32::from(!threads.any(|it| wants_a_core(&it.path())));
        }
        stuck().push((scanner, self));
    }

    pub fn is_nothing(&self) -> bool {
        self.devices.is_empty() && !self.everything
    }
}

fn stuck() -> MutexGuard<'static, Vec<(Child, Avoided)>> {
    STUCK.lock().unwrap_or_else(PoisonError::into_inner)
}

fn is_alive(child: &mut Child) -> bool {
    matches!(child.try_wait(), Ok(None))
}

impl Probes {
    pub fn avoiding(avoided: Avoided) -> Self {
        Self { avoided, ..Self::default() }
    }

    /// Whether the share on `device`, which has `path`, answers.
    pub fn answers(&self, device: u64, path: &Path) -> bool {
        self.ask(device, SHARE_TICKS, path, platform::touch)
    }

    /// Makes the directory of the scans' memory, and says whether its disk answers.
    pub fn makes(&self, directory: &Path) -> bool {
        self.ask(MEMORY, MEMORY_TICKS, directory, |it| _ = fs::create_dir_all(it))
    }

    /// Where this scanner is stuck.
    pub fn unanswered(&self) -> Avoided {
        let asked = self.asked.borrow();
        let stuck = asked.iter().filter(|it| it.1.as_ref().is_some_and(|it| !it.is_finished()));
        Avoided { devices: stuck.map(|it| *it.0).collect(), everything: false }
    }

    fn ask(&self, device: u64, ticks: u32, path: &Path, touch: fn(&Path)) -> bool {
        if self.avoided.everything || self.avoided.devices.contains(&device) {
            return false;
        }
        let mut asked = self.asked.borrow_mut();
        let probe = asked.entry(device).or_insert_with(|| probe(ticks, path.into(), touch));
        probe.as_ref().is_none_or(JoinHandle::is_finished)
    }
}

/// Returns the thread if it is still waiting after so many ticks.
fn probe(mut ticks: u32, path: PathBuf, touch: fn(&Path)) -> Option<JoinHandle<()>> {
    let (sender, news) = mpsc::channel();
    let work = move || {
        sender.send(fs::canonicalize("/proc/thread-self").unwrap_or_default()).ok();
        touch(&path);
    };
    let thread = thread::Builder::new().spawn(work).ok()?;
    let task = news.recv().ok()?;
    while ticks > 0 {
        (news.recv_timeout(TICK) == Err(RecvTimeoutError::Timeout)).then_some(())?;
        ticks -= u32::from(!wants_a_core(&task));
    }
    Some(thread)
}

/// On a busy host a scanner's thread may wait long for one, which is no fault of a file system.
fn wants_a_core(task: &Path) -> bool {
    fs::read_to_string(task.join("status")).is_ok_and(|it| it.contains("State:\tR"))
}

#[cfg(all(test, unix))]
mod tests {
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn a_share_is_left_alone_for_just_as_long_as_a_scanner_is_stuck_on_it() {
        let mut scanner = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
        let input = scanner.stdin.take();
        Avoided { devices: [7].into(), everything: false }.until_end_of(scanner);
        let answers = |device| {
            Probes::avoiding(Avoided::now().unwrap()).ask(device, u32::MAX, "/".as_ref(), |_| ())
        };
        assert_eq!([7, 8].map(answers), [false, true]);
        drop(input);
        while !answers(7) {
            thread::sleep(TICK);
        }
    }
}
