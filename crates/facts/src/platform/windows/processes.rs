//! Running processes.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System, UpdateKind};

use crate::Facts;
use crate::sources::Reader;
use crate::sources::processes::{MAX_BYTES_OF_ALL_COMMANDS, MAX_COMMAND_BYTES, MAX_PROCESSES};

/// The pid of `System`, which is the kernel.
const KERNEL: u32 = 4;
const SYSTEM_ACCOUNT: &str = "S-1-5-18";

pub struct Processes(Option<System>);

impl Processes {
    pub fn new(_root: PathBuf) -> Self {
        Self(System::new().ok())
    }
}

impl Reader for Processes {
    fn read(&mut self) -> Result<Facts> {
        // A Windows process keeps its program and its user for life.
        let once = UpdateKind::OnlyIfNotSet;
        let details = ProcessRefreshKind::nothing().with_cmd(once).with_user(once);
        let system = self.0.as_mut().context("Windows cannot be asked for its processes")?;
        system.refresh_processes_specifics(ProcessesToUpdate::All, true, details);
        let mut processes = Vec::from_iter(system.processes().values());
        ensure!(!processes.is_empty(), "Windows lists no processes");
        ensure!(processes.len() <= MAX_PROCESSES, "there are over {MAX_PROCESSES} processes");
        processes.sort_by_key(|process| process.pid());

        let mut command_bytes = 0;
        let described = processes.into_iter().map(|process| {
            let (pid, parent) = (process.pid().as_u32(), process.parent().map_or(0, Pid::as_u32));
            let name = process.name().to_string_lossy();
            // Parts of the kernel, such as `Registry`, are listed too, and have no command at all.
            let is_kernel = pid <= KERNEL || parent == KERNEL && !name.contains('.');
            let mut description = json!({"pid": pid, "parent": parent, "name": name});
            // What Windows withholds is left out, so that a search of it fails and does not say no.
            let uid = process.user_id().map(|sid| sid.to_string());
            if let Some(uid) = uid.or_else(|| is_kernel.then(|| SYSTEM_ACCOUNT.into())) {
                description["uid"] = uid.into();
            }
            let command = process.cmd().join(" ".as_ref());
            if command.len() < MAX_COMMAND_BYTES && (is_kernel || !command.is_empty()) {
                command_bytes += command.len();
                description["command"] = command.to_string_lossy().into();
            }
            description
        });
        let list = described.collect();
        ensure!(command_bytes <= MAX_BYTES_OF_ALL_COMMANDS, "commands are too long");
        Ok(Facts::from([("processes".into(), list)]))
    }
}
