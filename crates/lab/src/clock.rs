//! Gives one process a wall clock of its own, with libfaketime. The machine's is never touched.

use std::{
    env::consts::ARCH,
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::Result;

use crate::manifest;

/// Where libfaketime is, if it is installed.
pub fn library() -> Option<PathBuf> {
    let debian = format!("/usr/lib/{ARCH}-linux-gnu");
    let places = [debian.as_str(), "/usr/lib64", "/usr/lib", "/usr/local/lib"];
    let candidates = places.map(|place| Path::new(place).join("faketime/libfaketimeMT.so.1"));
    candidates.into_iter().find(|path| path.exists())
}

/// Sets a node's clock offset. It takes effect within a second, provided that this was also called
/// before the node last started.
pub fn set(lab_dir: &Path, node: &str, offset_s: i64) -> Result<()> {
    fs::create_dir_all(lab_dir.join("clocks"))?;
    manifest::replace(&file(lab_dir, node), format!("{offset_s:+}\n").as_bytes())
}

/// Makes `command` load libfaketime, if the node's clock has ever been set.
pub fn wire(command: &mut Command, lab_dir: &Path, node: &str) {
    let file = file(lab_dir, node);
    if let Some(library) = file.exists().then(library).flatten() {
        command.env("LD_PRELOAD", library).env("FAKETIME_TIMESTAMP_FILE", file);
        let switches = ["FAKETIME_CACHE_DURATION", "FAKETIME_DONT_FAKE_MONOTONIC", "NO_FAKE_STAT"];
        command.envs(switches.map(|switch| (switch, "1")));
    }
}

/// Deletes libfaketime's shared memory now. The library does so only at a clean exit, and most of
/// our nodes are killed.
pub fn tidy() {
    for name in ["faketime_shm", "sem.faketime_sem"] {
        let _ = fs::remove_file(format!("/dev/shm/{name}_{}", std::process::id()));
    }
}

fn file(lab_dir: &Path, node: &str) -> PathBuf {
    lab_dir.join("clocks").join(node)
}
