//! Running processes, without the kernel's own threads.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

use super::{Reader, cannot_read, facts};
use crate::Facts;

const MAX_PROCESSES: usize = 32_768;
const MAX_COMMAND_BYTES: usize = 1024;
/// Enough for the lines that we need, which come first.
const STATUS_BYTES: usize = 512;
const ESRCH: i32 = 3;

/// Holds the root of the host's file system.
pub struct Processes(pub PathBuf);

impl Reader for Processes {
    fn read(&mut self) -> Result<Arc<Facts>> {
        let proc = self.0.join("proc");
        ensure!(
            proc.join("1/status").exists(),
            "other users' processes are hidden; add the agent to the group named by /proc's `gid=`"
        );
        let mut processes = Vec::new();
        for entry in fs::read_dir(&proc).with_context(cannot_read(&proc))? {
            let entry = entry?;
            let Ok(pid) = entry.file_name().to_string_lossy().parse() else { continue };
            match describe(pid, &entry.path()) {
                Ok(process) => processes.extend(process),
                Err(error) if has_exited(&error) => {}
                Err(error) => return Err(error).with_context(cannot_read(&entry.path())),
            }
            ensure!(processes.len() <= MAX_PROCESSES, "there are over {MAX_PROCESSES} processes");
        }
        Ok(facts([("processes", processes.into())]))
    }
}

fn describe(pid: u32, directory: &Path) -> io::Result<Option<Value>> {
    let status = read_start::<STATUS_BYTES>(&directory.join("status"))?;
    let field = |name| status.lines().find_map(|line| line.strip_prefix(name));
    let number = |name| field(name)?.split_whitespace().next()?.parse::<u32>().ok();
    let command = read_start::<MAX_COMMAND_BYTES>(&directory.join("cmdline"))?;
    // Told by descent from the kernel's thread spawner, which a process cannot fake.
    if command.is_empty() && (pid == 2 || number("PPid:") == Some(2)) {
        return Ok(None);
    }
    Ok(Some(json!({
        "pid": pid,
        "parent": number("PPid:"),
        "uid": number("Uid:"),
        "name": field("Name:\t"),
        "command": command.trim_end_matches('\0').replace('\0', " "),
    })))
}

/// Lossy, so that a process cannot hide behind a name that is not UTF-8.
fn read_start<const BYTES: usize>(path: &Path) -> io::Result<String> {
    let mut buffer = [0; BYTES];
    // The kernel gives all it has in one read, and a second would double the cost of a listing.
    let length = File::open(path)?.read(&mut buffer)?;
    Ok(String::from_utf8_lossy(&buffer[..length]).into_owned())
}

fn has_exited(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::NotFound || error.raw_os_error() == Some(ESRCH)
}
