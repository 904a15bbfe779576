//! A process's hash is that of what it runs, even where a write leaves a file's times as they were.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use sha2::{Digest, Sha256};
use tallyproof_facts::{Config, watch};

#[test]
fn a_program_that_was_changed_through_a_memory_map_gets_its_new_hash() {
    gets_each_new_hash(tempfile::tempdir_in("/dev/shm").unwrap().path(), "");
}

#[test]
fn a_program_that_was_changed_through_a_memory_map_on_an_overlay_in_memory_gets_its_new_hash() {
    const MOUNT: &str = "mount -t tmpfs x $0; cd $0; mkdir l u w; \
        mount -t overlay x -o lowerdir=l,upperdir=u,workdir=w $0; echo; read line";
    let (dir, mut command) = (tempfile::tempdir().unwrap(), Command::new("unshare"));
    command.args(["-rm", "sh", "-ec", MOUNT]).arg(dir.path());
    let mut holder = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    match BufReader::new(holder.stdout.take().unwrap()).lines().next() {
        Some(_) => gets_each_new_hash(dir.path(), &format!("/proc/{}/root", holder.id())),
        None => eprintln!("skipped: no overlay can be mounted here"),
    }
    holder.wait().unwrap();
}

/// `root` leads into the mount namespace that has `dir`.
fn gets_each_new_hash(dir: &Path, root: &str) {
    const RUN: &str = "import mmap, os, shutil, sys
path = sys.argv[1]
if not os.path.exists(path):
    with open(shutil.copy('/bin/sh', path), 'ab') as file: file.write(b'0')
with open(path, 'r+b') as file, mmap.mmap(file.fileno(), 0) as view: view[-1] += 1
os.execv(path, ['sh', '-c', 'echo; read line'])";
    let program = dir.join("program");
    let way = format!("{root}{}", program.display());
    let watcher = watch(&Config::default(), None).unwrap();
    let hash_of = |pid: u32| {
        let all = watcher.changed()?.get("processes")?.to_json();
        let mut all = all.as_array()?.iter();
        let process = all.find(|it| it["pid"] == pid && it["path"].as_str() == program.to_str())?;
        process["sha256"].as_str().map(String::from)
    };
    for _ in 0..2 {
        let mut command = Command::new("python3");
        command.args(["-c", RUN]).arg(&way);
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.spawn().unwrap();
        if BufReader::new(child.stdout.take().unwrap()).lines().next().is_none() {
            child.wait().unwrap();
            return eprintln!("skipped: no program may run from /dev/shm");
        }
        let (began, mut hash) = (Instant::now(), None);
        while hash.is_none() && began.elapsed() < Duration::from_secs(300) {
            thread::sleep(Duration::from_millis(50));
            hash = hash_of(child.id());
        }
        child.wait().unwrap();
        assert_eq!(hash, Some(hex::encode(Sha256::digest(fs::read(&way).unwrap()))));
    }
}
