//! The libraries that a process still runs, though their files have been deleted or replaced.

use std::collections::BTreeSet;
use std::path::Path;
use std::{fs, io};

use tallyproof_indicators::scanner::deleted_code;

use super::pids::has_exited;

/// `None` if the agent may not see them. A process that has ended has none.
pub fn deleted_libraries(root: &Path, pid: u64) -> Option<BTreeSet<String>> {
    match read(&root.join("proc").join(pid.to_string())) {
        Err(error) if has_exited(&error) => Some(BTreeSet::new()),
        found => found.ok(),
    }
}

fn read(process: &Path) -> io::Result<BTreeSet<String>> {
    let (mut task, mut maps) = (process.to_owned(), fs::read(process.join("maps"))?);
    if maps.is_empty() {
        // Its first thread may have ended alone.
        let threads = fs::read_dir(process.join("task"))?.flatten().map(|it| it.path());
        let mut read = threads.filter_map(|it| Some((fs::read(it.join("maps")).ok()?, it)));
        (maps, task) = read.find(|it| !it.0.is_empty()).unwrap_or_default();
    }
    let (maps, program) = (String::from_utf8_lossy(&maps), fs::read_link(task.join("exe")).ok());
    let paths = maps.lines().filter_map(deleted_code).map(|it| it.1);
    // Compilers that run with a program keep their code in memory files.
    let is_a_library =
        |it: &&str| !it.starts_with("/memfd:") && program.as_deref() != Some(it.as_ref());
    Ok(paths.filter(is_a_library).map(|it| it.trim_end_matches(" (deleted)").into()).collect())
}
