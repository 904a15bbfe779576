//! A file outlasts a power cut only if its name, and that of every directory above it, was synced too.
//! These tests read the system calls with `strace`, and cut no power.

use std::fs;
use std::path::{Path, PathBuf};

use rustix::process::Signal;

use crate::rig::{Rig, eventually};

const STRACE: [&str; 8] = [
    "strace",
    "-Dfy",
    "--seccomp-bpf",
    "-e",
    "trace=mkdir,mkdirat,openat,fsync",
    "-o",
    "trace",
    "--",
];

/// The directories and blob files that were made, and whether each one's parent was synced after that.
fn made(rig: &Rig) -> Vec<(PathBuf, bool)> {
    let (mut made, root) = (Vec::new(), rig.path("").canonicalize().unwrap());
    // The last line may be half written, and the second half of an interrupted call names no path.
    let trace = fs::read_to_string(rig.path("trace")).unwrap();
    for line in trace.split_inclusive('\n').filter(|it| it.ends_with('\n')) {
        let is_blob = line.contains("/blobs/") && line.contains("O_CREAT");
        if is_blob || line.contains(" mkdir(") || line.contains(" mkdirat(") {
            let path = root.join(line.split('"').nth(1).unwrap());
            if made.iter().all(|(it, _)| *it != path) {
                made.push((path, false));
            }
        } else if line.contains(" fsync(") {
            let synced = line.split(['<', '>']).nth(1).map(Path::new);
            made.iter_mut().filter(|it| it.0.parent() == synced).for_each(|it| it.1 = true);
        }
    }
    made
}

#[test]
fn a_querier_syncs_the_name_of_every_directory_and_blob_file_of_its_ledger() {
    let mut rig = Rig::start(3, 0, 0);
    rig.stop("q1", Signal::TERM);
    fs::remove_dir_all(rig.path("data/q1")).unwrap();
    rig.launch_under("q1", &STRACE);
    rig.await_ready(0);
    eventually("a blob file is written", || {
        let hash = |_| format!("{:032x}{:032x}\n", rand::random::<u128>(), rand::random::<u128>());
        let feed = String::from_iter((0..100_000).map(hash));
        fs::write(rig.path("feed"), feed).unwrap();
        rig.run(&["list", "publish", "big", "--from", "feed"]);
        made(&rig).iter().any(|it| it.0.parent().is_some_and(|it| it.ends_with("blobs")))
    });
    rig.stop("q1", Signal::TERM);
    let store = rig.path("data/q1/ledger").canonicalize().unwrap();
    let mut unsynced = made(&rig);
    assert!(unsynced.iter().any(|it| it.0 == store), "{unsynced:?}");
    unsynced.retain(|(path, is_synced)| {
        !is_synced && path.exists() && (path.starts_with(&store) || path.ends_with("q1"))
    });
    assert_eq!(unsynced, []);
}

/// Or queriers that lose power together verify few answers until the hosts have knocked again.
#[test]
fn a_querier_syncs_the_hosts_addresses() {
    let mut rig = Rig::start(3, 1, 2);
    rig.stop("q1", Signal::TERM);
    let file = rig.path("data/q1/paths.bin");
    fs::remove_file(&file).ok();
    rig.launch_under("q1", &STRACE);
    eventually("it has saved the addresses", || file.exists());
    rig.stop("q1", Signal::TERM);
    let trace = fs::read_to_string(rig.path("trace")).unwrap();
    assert!(trace.lines().any(|it| it.contains(" fsync(") && it.contains("paths.bin")));
}
