//! Running processes.

use std::collections::HashMap;
use std::fs::{self, File};
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use sysinfo::{Pid, Process, ProcessRefreshKind, ProcessesToUpdate, System, UpdateKind};

use crate::Facts;
use crate::program_hashes::{ONLY_WAIT, ProgramHashes, USUAL_WAIT};
use crate::sources::Reader;
use crate::sources::processes::{MAX_BYTES_OF_ALL_COMMANDS, MAX_COMMAND_BYTES, MAX_PROCESSES};

/// The pid of `System`, which is the kernel.
const KERNEL: u32 = 4;
const SYSTEM_ACCOUNT: &str = "S-1-5-18";

/// A file's path, length and time of last change.
type Version = (PathBuf, u64, SystemTime);

pub struct Processes {
    system: Option<System>,
    /// By pid and start, what was at each process's path when it was first seen.
    programs: HashMap<(Pid, u64), Option<Version>>,
    hashes: ProgramHashes<Version>,
}

impl Processes {
    pub fn new(_root: PathBuf) -> Self {
        Self { system: System::new().ok(), programs: HashMap::new(), hashes: ProgramHashes::new() }
    }

    fn read_and_wait(&mut self, for_hashes: Duration) -> Result<Facts> {
        let by_pid = refresh(&mut self.system)?.processes();
        let mut processes = Vec::from_iter(by_pid.values());
        ensure!(!processes.is_empty(), "Windows lists no processes");
        ensure!(processes.len() <= MAX_PROCESSES, "there are over {MAX_PROCESSES} processes");
        processes.sort_by_key(|process| process.pid());

        let id = |process: &Process| (process.pid(), process.start_time());
        let mut before = std::mem::take(&mut self.programs);
        for process in &processes {
            let program = before.remove(&id(process)).unwrap_or_else(|| version(process));
            if let Some(version) = &program {
                let path = version.0.clone();
                let drive = path.to_string_lossy().bytes().next().map_or(0, u64::from);
                self.hashes.want(version, drive, || Some(|| File::open(path)));
            }
            self.programs.insert(id(process), program);
        }
        self.hashes.collect(for_hashes);
        self.hashes.tidy(self.programs.values().filter_map(Option::as_ref));

        let mut command_bytes = 0;
        let described = processes.into_iter().map(|process| {
            let (mut description, is_kernel) = (identify(process), is_kernel(process));
            // Windows keeps the pid of a parent that has ended, and may give it to a later process.
            let parent = process.parent().and_then(|it| by_pid.get(&it));
            let parent = parent.filter(|it| it.start_time() <= process.start_time());
            description["parent_name"] =
                parent.map(|it| it.name().to_string_lossy()).unwrap_or_default().into();
            description["container"] = "".into();
            let started_at = jiff::Timestamp::from_second(process.start_time() as i64).ok();
            if let Some(time) = started_at.filter(|it| !it.is_zero()) {
                description["started_at"] = time.to_string().into();
            }
            let command = process.cmd().join(" ".as_ref());
            if command.len() < MAX_COMMAND_BYTES && (is_kernel || !command.is_empty()) {
                command_bytes += command.len();
                description["command"] = command.to_string_lossy().into();
            }
            let hash = self.programs[&id(process)].as_ref().and_then(|it| self.hashes.get(it));
            if let Some(hash) = hash.or(is_kernel.then_some("")) {
                description["sha256"] = hash.into();
            }
            description
        });
        let list = described.collect();
        ensure!(command_bytes <= MAX_BYTES_OF_ALL_COMMANDS, "commands are too long");
        Ok(Facts::from([("processes".into(), list)]))
    }
}

impl Reader for Processes {
    fn read(&mut self) -> Result<Facts> {
        self.read_and_wait(USUAL_WAIT)
    }

    fn read_once(&mut self) -> Result<Facts> {
        self.read_and_wait(ONLY_WAIT)
    }
}

pub fn refresh(system: &mut Option<System>) -> Result<&System> {
    // A Windows process keeps its program and its user for life.
    let once = UpdateKind::OnlyIfNotSet;
    let details = ProcessRefreshKind::nothing().with_cmd(once).with_user(once).with_exe(once);
    let system = system.as_mut().context("Windows cannot be asked for its processes")?;
    system.refresh_processes_specifics(ProcessesToUpdate::All, true, details);
    Ok(system)
}

/// What Windows withholds is left out, so that a search of it fails and does not say no.
pub fn identify(process: &Process) -> Value {
    let (pid, parent) = (process.pid().as_u32(), process.parent().map_or(0, Pid::as_u32));
    let mut description =
        json!({"pid": pid, "parent": parent, "name": process.name().to_string_lossy()});
    let uid = process.user_id().map(|sid| sid.to_string());
    if let Some(uid) = uid.or_else(|| is_kernel(process).then(|| SYSTEM_ACCOUNT.into())) {
        description["uid"] = uid.into();
    }
    let path = process.exe().map(|it| it.to_string_lossy()).unwrap_or_default();
    if is_kernel(process) || !path.is_empty() {
        description["path"] = path.into();
    }
    description
}

/// Parts of the kernel, such as `Registry`, are listed too, and have no command or program at all.
fn is_kernel(process: &Process) -> bool {
    let is_its_child = process.parent().map(Pid::as_u32) == Some(KERNEL);
    process.pid().as_u32() <= KERNEL
        || is_its_child && !process.name().to_string_lossy().contains('.')
}

fn version(process: &Process) -> Option<Version> {
    let file = fs::metadata(process.exe()?).ok()?;
    Some((process.exe()?.into(), file.len(), file.modified().ok()?))
}
