//! A real recorder, which hears of nothing but a control group that the test has made.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tallyproof_history::{Cause, Kind, Moment, Reading, Sighting, Tally};
use tallyproof_indicators::stamps::Writes;
use tempfile::TempDir;

const PATIENCE: Duration = Duration::from_secs(120);
/// CAP_NET_ADMIN, CAP_SYS_ADMIN, CAP_PERFMON and CAP_BPF.
const CAPABILITIES: u64 = 1 << 12 | 1 << 21 | 1 << 38 | 1 << 39;

/// Each script has a network of its own, with only a loopback interface, and its own mounts.
const PRELUDE: &str = r#"
import fcntl, os, shutil, struct, subprocess, sys, time
from socket import *
fcntl.ioctl(socket(), 0x8914, struct.pack("16sH14x", b"lo", 1))
def query(name):
    labels = b"".join(bytes([len(it)]) + it.encode() for it in name.split("."))
    return b"\x12\x34\x01\0\0\x01" + bytes(6) + labels + b"\0\0\x01\0\x01"
"#;

pub struct Rig {
    recorder: Option<Child>,
    cgroup: PathBuf,
    dir: TempDir,
}

impl Rig {
    /// `None`, having said so, where this kernel or this user cannot run a recorder.
    pub fn new() -> Option<Self> {
        // In memory, a program that has ended may have been changed unseen.
        let shows_writes =
            |it: &&str| fs::File::open(it).is_ok_and(|it| Writes::to(&it) != Writes::MayHide);
        let place = Some(env!("CARGO_TARGET_TMPDIR")).filter(shows_writes).unwrap_or("/var/tmp");
        let dir = tempfile::tempdir_in(place).unwrap();
        let cgroup = own_cgroup(&dir).inspect_err(|why| say_skipped(why));
        Some(Self { recorder: None, cgroup: cgroup.ok()?, dir })
    }

    pub fn started() -> Option<Self> {
        let mut rig = Self::new()?;
        rig.start();
        Some(rig)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().canonicalize().unwrap().join(name)
    }

    pub fn recorder(&self) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tallyproof-recorder"));
        command.arg("--dir").arg(self.path("record")).arg("--cgroup").arg(&self.cgroup);
        command
    }

    pub fn start(&mut self) {
        self.start_by(self.recorder());
    }

    pub fn start_by(&mut self, mut command: Command) {
        self.recorder = Some(command.spawn().unwrap());
        until("the recorder is running", || {
            assert!(self.recorder.as_mut().unwrap().try_wait().unwrap().is_none());
            let is_live = |kind| {
                let reading = Reading::take(&self.path("record"), kind);
                reading.is_ok_and(|it| it.visit(Some(0), now(), |_, _| {}).is_none())
            };
            Kind::ALL.into_iter().all(is_live).then_some(())
        });
    }

    pub fn signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.recorder.as_ref().unwrap().id() as i32), signal).unwrap();
    }

    pub fn end(&mut self, signal: Signal) {
        self.signal(signal);
        let status = self.recorder.take().unwrap().wait().unwrap();
        assert_eq!(status.success(), signal == Signal::SIGTERM);
    }

    /// Starts a Python script in the control group.
    pub fn spawn(&self, script: &str) -> Child {
        let enter = r#"echo $$ > "$0/cgroup.procs" && exec unshare --net --mount python3 -c "$1""#;
        let mut command = Command::new("sh");
        command.args(["-c", enter]).arg(&self.cgroup).arg(format!("{PRELUDE}{script}"));
        command.current_dir(self.dir.path()).stdin(Stdio::piped()).spawn().unwrap()
    }

    pub fn run(&self, script: &str) {
        assert!(self.spawn(script).wait().unwrap().success());
    }

    /// What `pick` makes of the entries, in order, and the cause of any gap in the whole record.
    pub fn read<T: Ord>(
        &self,
        kind: Kind,
        pick: impl Fn(Sighting<'_>, Tally) -> Option<T>,
    ) -> (Vec<T>, Option<Cause>) {
        let (reading, mut picked) = (Reading::take(&self.path("record"), kind).unwrap(), vec![]);
        let gap =
            reading.visit(None, now(), |sighting, tally| picked.extend(pick(sighting, tally)));
        picked.sort();
        (picked, gap.map(|it| it.cause))
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        if let Some(mut recorder) = self.recorder.take() {
            _ = recorder.kill();
            _ = recorder.wait();
        }
        _ = fs::remove_dir(&self.cgroup);
    }
}

fn say_skipped(why: &str) {
    use std::io::Write;
    // The harness would hide `eprintln!`.
    _ = writeln!(std::io::stderr(), "SKIPPED: a test of the recorder, since {why}.");
}

/// Says so if not.
pub fn has_program(name: &str) -> bool {
    let ran = Command::new(name).arg("--version").output();
    ran.inspect_err(|_| say_skipped(&format!("it needs {name}"))).is_ok()
}

fn now() -> Moment {
    Moment::now().unwrap()
}

fn own_cgroup(dir: &TempDir) -> Result<PathBuf, &'static str> {
    let held = procfs::process::Process::myself().unwrap().status().unwrap().capeff;
    let is_whole_machine = fs::read_to_string("/proc/self/uid_map").unwrap().contains("4294967295");
    let isolated = Command::new("unshare").args(["--net", "--mount", "python3", "-c", ""]).output();
    if held & CAPABILITIES != CAPABILITIES || !is_whole_machine {
        return Err("it needs root");
    } else if !Path::new("/sys/kernel/btf/vmlinux").exists() {
        return Err("this kernel has no BTF");
    } else if !isolated.is_ok_and(|it| it.status.success()) {
        return Err("it needs unshare and python3");
    }
    let mount = procfs::mounts().unwrap().into_iter().find(|it| it.fs_vfstype == "cgroup2");
    let own = fs::read_to_string("/proc/self/cgroup").unwrap();
    let own = own.lines().find_map(|it| it.strip_prefix("0::/"));
    let (mount, own) = mount.zip(own).ok_or("cgroup v2 is not mounted")?;
    let name = format!("tallyproof-test{}", dir.path().file_name().unwrap().display());
    let cgroup = Path::new(&mount.fs_file).join(own).join(name);
    fs::create_dir(&cgroup).map(|()| cgroup).map_err(|_| "it may not make a control group")
}

pub fn until<T>(what: &str, mut check: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = check() {
            return found;
        }
        assert!(began.elapsed() < PATIENCE, "it never came about that {what}");
        sleep(Duration::from_millis(50));
    }
}

/// Waits until `read` gives `expected`.
#[track_caller]
pub fn comes_to<T: PartialEq + std::fmt::Debug>(read: impl Fn() -> T, expected: T) {
    let began = Instant::now();
    loop {
        let found = read();
        if found == expected || began.elapsed() > PATIENCE / 4 {
            return assert_eq!(found, expected);
        }
        sleep(Duration::from_millis(50));
    }
}
