//! Looks for a file that has one of an indicator's hashes, with the help of the [`HashIndex`].

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Result;
use md5::Digest as _;
use sha2::Digest as _;

use super::cleared::{is_settled, now_s};
use super::disks::Disks;
use super::hash_index::{HashIndex, Holds, Prefixes, Record, WholeWalk, stamp};
use super::parts::walk_containers;
use super::programs::{self, Reach, Wanted};
use super::search::{Progress, Search};
use super::skips::Skip;
use super::walk::{Entry, Visitor, walk};
use super::{Outcome, Scan, Scanned};
use crate::indicator::HASH_LENGTHS;
use crate::{HashScope, Match, platform};

/// Root can write to a disk behind its file system's back. So each walk also reads this share of the
/// unchanged files, which comes to each of them once a week.
const READ_ANYWAY: f64 = 0.001;
const BUFFER_BYTES: usize = 256 << 10;

struct HashSearch<'a> {
    progress: Progress<'a>,
    wanted: Wants,
    index: HashIndex,
    /// The index's own file, which this search changes.
    own_file: Option<&'a Path>,
    /// The paths that the config names. Under them, nothing is passed over.
    named: &'a [PathBuf],
    disks: Disks,
    changes: platform::Changes,
    started_s: i64,
    max_file_bytes: u64,
    /// A file that takes this long, and is not finished, would stop every later scan too.
    longest_reading: Duration,
    buffer: Vec<u8>,
}

struct Wants {
    digests: HashSet<Vec<u8>>,
    /// For MD5, SHA-1 and SHA-256.
    prefixes: [HashSet<u32>; 3],
}

pub fn search(scan: &Scan, mut progress: Progress) -> Result<Scanned> {
    let (Scan { definition, limits, .. }, scope) = (scan, &progress.scope.clone());
    let (wanted, own_file) =
        (Wants::new(&definition.hashes)?, scan.memory.as_ref().map(|it| &*it.hash_index));
    let (index, started_s) = (HashIndex::open(own_file), now_s());
    let recent_s = scan.memory.as_ref().map_or(0, |it| it.takes_walk_within_s);
    if let Some(WholeWalk { began_s, age_s }) = index.last_walk
        && let Some(since_s) = (started_s as u32).checked_sub(began_s).filter(|it| *it < recent_s)
        && !index.all_prefixes().any(|it| wanted.may_match(it))
    {
        return Ok(Scanned { outcome: Outcome::Clean, age_s: age_s + since_s + 1 });
    }

    let (named, disks) = Disks::within(limits, &mut progress);
    // The likeliest places come first.
    let paths = [&named[..], &disks.tops].concat();
    let mut search = HashSearch {
        progress,
        wanted,
        index,
        own_file,
        named: &named,
        disks,
        changes: platform::Changes::default(),
        started_s,
        max_file_bytes: limits.max_file_bytes,
        longest_reading: Duration::from_secs(limits.time_limit_s.into()) / 2,
        buffer: vec![0; BUFFER_BYTES],
    };
    let programs = match limits.hash_scope() {
        HashScope::EveryLocalDisk => Wanted::All,
        HashScope::Under(_) => Wanted::ForHashes(&named),
    };
    // Programs come before the walk, which may take all the time, and after it, for any that has
    // deleted its file meanwhile.
    let visit_programs = |search: &mut HashSearch, reach| {
        limits.running_programs.then(|| programs::visit(scope, programs, reach, search));
    };
    visit_programs(&mut search, Reach::OwnDisks);
    let absent = walk(&paths, limits.max_file_bytes, &mut search);
    search.progress.note_absent(&paths, &absent);
    if limits.running_programs {
        walk_containers(limits.hash_scope(), &named, limits.max_file_bytes, &mut search);
    }
    visit_programs(&mut search, Reach::Everywhere);
    let age_s = search.read_aged_files();
    let HashSearch { progress: Progress { outcome, has_stopped, .. }, index, .. } = search;
    if !has_stopped {
        let whole = WholeWalk { began_s: started_s as u32, age_s };
        index.end_walk((outcome == Outcome::Clean).then_some(whole));
    }
    Ok(Scanned { outcome, age_s })
}

impl Wants {
    fn new(hashes: &[String]) -> Result<Self> {
        let digests: HashSet<_> = hashes.iter().map(hex::decode).collect::<Result<_, _>>()?;
        let of_kind = |digits| digests.iter().filter(move |it| 2 * it.len() == digits);
        let prefixes = HASH_LENGTHS.map(|digits| of_kind(digits).map(|it| prefix(it)).collect());
        Ok(Self { digests, prefixes })
    }

    fn may_match(&self, prefixes: &Prefixes) -> bool {
        let mut kinds = self.prefixes.iter().zip(prefixes);
        kinds.any(|(wanted, it)| !wanted.is_empty() && (*it == 0 || wanted.contains(it)))
    }
}

fn prefix(digest: &[u8]) -> u32 {
    digest.first_chunk().map_or(0, |it| u32::from_be_bytes(*it))
}

impl Visitor for HashSearch<'_> {
    fn leaves_out(&self, path: &Path) -> Option<Skip> {
        (self.progress.scope.leaves_out(path))
            .or((self.own_file == Some(path)).then_some(Skip::AgentsOwn))
            .or_else(|| self.disks.leaves_out(path).filter(|_| !self.is_named(path)))
    }

    fn hangs(&self, path: &Path) -> bool {
        self.progress.scope.hangs(path)
    }

    fn visit(&mut self, file: &Entry) -> io::Result<()> {
        let known = self.index.meet(&stamp(&file.path, &file.metadata, self.last_change(file)));
        match known.filter(|it| !self.wanted.may_match(&it.0.prefixes)).map(|it| (it.0.holds, it.1))
        {
            Some((Holds::UntilChanged | Holds::AsOf(_), true)) => {}
            Some((Holds::UntilChanged, _)) if !rand::random_bool(READ_ANYWAY) => {}
            Some((Holds::AsOf(read_s), _)) if read_s <= self.started_s as u32 => {
                self.progress.aged.push((self.started_s as u32 - read_s + 1, file.clone()));
            }
            _ => self.examine(file).map(|outcome| self.progress.note(outcome))?,
        }
        Ok(())
    }

    fn skip(&mut self, path: &Path, skip: Skip) {
        self.progress.skip(path, skip);
    }

    fn cannot_read(&mut self, path: &Path, error: io::Error) {
        let is_usual = platform::is_locked_by_the_system(path, &error) && !self.is_named(path);
        self.skip(path, if is_usual { Skip::LockedByTheSystem } else { Skip::Unreadable });
    }

    fn may_go_on(&mut self) -> bool {
        self.progress.may_go_on()
    }
}

impl<'a> Search<'a> for HashSearch<'a> {
    fn progress(&mut self) -> &mut Progress<'a> {
        &mut self.progress
    }

    fn examine(&mut self, entry: &Entry) -> io::Result<Outcome> {
        if platform::is_stored_elsewhere(&entry.metadata) && !self.is_named(&entry.path) {
            self.skip(&entry.path, Skip::NotLocal);
            return Ok(Outcome::Clean);
        }
        let ((file, metadata), began) = (entry.open()?, Instant::now());
        let change = self.last_change(entry);
        let (stamp, scope) = (stamp(&entry.path, &metadata, change), &self.progress.scope.clone());
        let holds = if !is_settled(&metadata, self.started_s) {
            Holds::ThisScan
        } else if change.is_some() || platform::watch_for_writes(&file, &metadata, self.started_s) {
            Holds::UntilChanged
        } else {
            Holds::AsOf(self.started_s as u32)
        };
        // A large file is hashed only in the ways that have been asked for, which is up to four times
        // quicker. It may be a database that changes before every scan.
        let earlier = self.index.meet(&stamp).map_or([0; 3], |it| it.0.prefixes);
        let is_small = metadata.len() <= self.max_file_bytes;
        let kinds = [0, 1, 2]
            .map(|it| is_small || earlier[it] != 0 || !self.wanted.prefixes[it].is_empty());
        let Some(digests) = self.digests(&file, metadata.len(), kinds)? else {
            let is_endless = !is_small && began.elapsed() > self.longest_reading;
            return Ok(if is_endless {
                Outcome::TooLarge(entry.shown(scope))
            } else {
                Outcome::OutOfTime
            });
        };
        self.index.put(stamp, Record { prefixes: digests.each_ref().map(|it| prefix(it)), holds });
        let found = digests.iter().find(|it| self.wanted.digests.contains(*it));
        let found = found.map(|it| Match { rule: hex::encode(it), path: entry.shown(scope) });
        Ok(found.map_or(Outcome::Clean, |it| self.progress.collector.add(it)))
    }
}

impl HashSearch<'_> {
    /// A journal misses some writes to a file that stays open, so named files do not go by it.
    fn last_change(&self, file: &Entry) -> Option<[u64; 2]> {
        self.changes.last(&file.path, file.id).filter(|_| !self.is_named(&file.path))
    }

    fn is_named(&self, path: &Path) -> bool {
        self.named.iter().any(|it| path.starts_with(it))
    }

    /// Those that `kinds` leaves out are empty. `None` if the time ran out.
    fn digests(
        &mut self,
        file: &File,
        bytes: u64,
        kinds: [bool; 3],
    ) -> io::Result<Option<[Vec<u8>; 3]>> {
        let mut md5 = kinds[0].then(md5::Md5::new);
        let mut sha1 = kinds[1].then(sha1::Sha1::new);
        let mut sha256 = kinds[2].then(sha2::Sha256::new);
        // A file that grows is not followed for ever.
        let mut file = file.take(bytes.max(self.max_file_bytes));
        loop {
            let read = file.read(&mut self.buffer)?;
            let piece = &self.buffer[..read];
            if piece.is_empty() {
                break;
            }
            md5.iter_mut().for_each(|it| it.update(piece));
            sha1.iter_mut().for_each(|it| it.update(piece));
            sha256.iter_mut().for_each(|it| it.update(piece));
            if read == BUFFER_BYTES && !self.progress.budget.rest() {
                return Ok(None);
            }
        }
        let digests = [
            md5.map(|it| it.finalize().to_vec()),
            sha1.map(|it| it.finalize().to_vec()),
            sha256.map(|it| it.finalize().to_vec()),
        ];
        Ok(Some(digests.map(Option::unwrap_or_default)))
    }
}
