//! Adds each program's SHA-256 to its entries.
//!
//! A file is hashed once, on a thread of its own, since it may be large or on a disk that hangs.
//! Meanwhile its runs are in the log without a hash, so a question about hashes fails for that long.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;

use nix::libc::O_PATH;
use sha2::{Digest, Sha256};
use tallyproof_history::{Log, Tally};

use crate::program::{FileVersion, Program, Run};

const MAX_FILE_BYTES: u64 = 2 << 30;
const MAX_KNOWN: usize = 14_000;
/// Each holds a file open.
const MAX_WAITING_FILES: usize = 512;
const MAX_WAITING_BYTES: usize = 4 << 20;

pub struct Hashes {
    known: HashMap<FileVersion, [u8; 32]>,
    waiting: HashMap<FileVersion, HashMap<Program, Tally>>,
    waiting_bytes: usize,
    jobs: Sender<Job>,
    results: Receiver<(FileVersion, Option<[u8; 32]>)>,
}

struct Job {
    version: FileVersion,
    /// The process's own program, unless it had already ended.
    held: Option<File>,
    path: Option<String>,
}

impl Hashes {
    pub fn start() -> io::Result<Self> {
        let ((jobs, to_do), (done, results)) = (mpsc::channel::<Job>(), mpsc::channel());
        let work = move || to_do.iter().try_for_each(|job| done.send((job.version, job.hash())));
        thread::Builder::new().name("hashes".into()).spawn(work)?;
        Ok(Self { known: HashMap::new(), waiting: HashMap::new(), waiting_bytes: 0, jobs, results })
    }

    pub fn record(&mut self, Run { program, pid, file, seen }: Run, log: &mut Log) {
        let known = file.and_then(|it| self.known.get(&it)).copied();
        log.add(&program.sighting(known), seen);
        let has_room =
            self.waiting.len() < MAX_WAITING_FILES && self.waiting_bytes < MAX_WAITING_BYTES;
        let Some(version) = file.filter(|_| known.is_none() && has_room) else { return };
        let runs = self.waiting.entry(version).or_insert_with(|| {
            let held = hold(&format!("/proc/{pid}/exe"));
            _ = self.jobs.send(Job { version, held, path: program.path.clone() });
            HashMap::new()
        });
        runs.entry(program).and_modify(|it| it.add(seen)).or_insert_with_key(|program| {
            self.waiting_bytes += weight(program);
            seen
        });
    }

    /// Puts the hashes that are ready in the log.
    pub fn collect(&mut self, log: &mut Log) {
        for (version, sha256) in self.results.try_iter() {
            let runs = self.waiting.remove(&version).unwrap_or_default();
            self.waiting_bytes -= runs.keys().map(weight).sum::<usize>();
            let Some(sha256) = sha256 else { continue };
            if self.known.len() == MAX_KNOWN {
                self.known.clear();
            }
            self.known.insert(version, sha256);
            for (program, seen) in runs {
                log.refine(&program.sighting(None), &program.sighting(Some(sha256)), seen);
            }
        }
    }

    pub fn is_busy(&self) -> bool {
        !self.waiting.is_empty()
    }
}

impl Job {
    /// `None` unless what was read is certain to be what ran.
    fn hash(&self) -> Option<[u8; 32]> {
        let by_path = || self.hash_if_same(&hold(self.path.as_ref()?)?);
        self.held.as_ref().and_then(|it| self.hash_if_same(it)).or_else(by_path)
    }

    fn hash_if_same(&self, held: &File) -> Option<[u8; 32]> {
        (self.version.size <= MAX_FILE_BYTES && self.is_same(held)).then_some(())?;
        let file = File::open(format!("/proc/self/fd/{}", held.as_raw_fd())).ok()?;
        let mut reader = BufReader::with_capacity(64 << 10, file.take(self.version.size));
        let mut hasher = Sha256::new();
        while let chunk @ [_, ..] = reader.fill_buf().ok()? {
            hasher.update(chunk);
            let length = chunk.len();
            reader.consume(length);
        }
        self.is_same(held).then(|| hasher.finalize().into())
    }

    fn is_same(&self, held: &File) -> bool {
        let Ok(file) = held.metadata() else { return false };
        // Btrfs and overlays tell programs of another device than the one that the kernel has.
        let mut found = FileVersion { device: self.version.device, ..(&file).into() };
        // Deleting a file counts as a change, and many a dropper deletes itself.
        if file.nlink() == 0 && (file.mtime(), file.mtime_nsec()) <= self.version.changed {
            found.changed = self.version.changed;
        }
        file.is_file() && found == self.version
    }
}

/// Refers to a file without opening it, which could block, or set off a device.
fn hold(path: &str) -> Option<File> {
    File::options().read(true).custom_flags(O_PATH).open(path).ok()
}

fn weight(program: &Program) -> usize {
    let texts = program.path.iter().chain(&program.command).chain([&program.name]);
    size_of::<Program>() + texts.map(String::len).sum::<usize>()
}
