//! Running processes, without the kernel's own threads.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

use super::{Reader, cannot_read};
use crate::Facts;

const MAX_PROCESSES: usize = 32_768;
/// Listing this many a minute takes about half of the 0.1% of a core that an idle agent may use.
const PROCESSES_AN_INTERVAL: usize = 1_000;
const MAX_COMMAND_BYTES: usize = 1024;
/// Enough for the lines that we need, which come first.
const STATUS_BYTES: usize = 512;
const ESRCH: i32 = 3;

pub struct Processes {
    proc: PathBuf,
    last_count: usize,
}

impl Processes {
    pub fn new(root: PathBuf) -> Self {
        Self { proc: root.join("proc"), last_count: 0 }
    }
}

impl Reader for Processes {
    fn read(&mut self) -> Result<Facts> {
        let proc = &self.proc;
        ensure!(
            proc.join("1/status").exists(),
            "other users' processes are hidden; add the agent to the group named by /proc's `gid=`"
        );
        let entries = fs::read_dir(proc).and_then(Iterator::collect::<io::Result<Vec<_>>>);
        let entries = entries.with_context(cannot_read(proc))?.into_iter();
        let pids: Vec<u32> =
            entries.filter_map(|it| it.file_name().to_str()?.parse().ok()).collect();
        self.last_count = pids.len();
        ensure!(pids.len() <= MAX_PROCESSES, "there are over {MAX_PROCESSES} processes");
        let processes = pids.into_iter().filter_map(|pid| {
            let directory = proc.join(pid.to_string());
            match describe(pid, &directory) {
                Err(error) if has_exited(&error) => None,
                process => process.with_context(cannot_read(&directory)).transpose(),
            }
        });
        Ok(Facts::from([("processes".into(), processes.collect::<Result<_>>()?)]))
    }

    fn slowdown(&self) -> u32 {
        1 + (self.last_count / PROCESSES_AN_INTERVAL) as u32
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
