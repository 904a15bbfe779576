//! What each file hashed to when it was last read, for all indicators together.
//!
//! A record has a file's stamp and the first four bytes of each digest. That rules out nearly every
//! file for any list of hashes, and the rest are read. Records are only appended, until a quarter are
//! out of date, so a scan writes little, and one that is killed keeps its work.

use std::collections::HashMap;
use std::fs::{self, File, Metadata};
use std::io::{self, BufWriter, Read, Write};
use std::path::{Path, PathBuf};

use crate::platform;

/// Part of every checksum, so that records of another layout count as damaged.
const FORMAT: &str = "tallyproof hash index 1";
const RECORD_BYTES: usize = 32;
/// 128 MB on disk. Files beyond this many are read in every scan.
const MAX_RECORDS: usize = 4_000_000;
/// In place of a stamp, in the record that ends a walk which left nothing out.
const WALK: Stamp = [0xff; 12];

pub type Stamp = [u8; 12];
/// Of MD5, SHA-1 and SHA-256. One that is 0 rules nothing out.
pub type Prefixes = [u32; 3];

#[derive(Clone, Copy, PartialEq)]
pub struct Record {
    pub prefixes: Prefixes,
    pub holds: Holds,
}

/// For how long a record is true of a file with its stamp.
#[derive(Clone, Copy, PartialEq)]
pub enum Holds {
    /// Every write changes the stamp.
    UntilChanged,
    /// A write may not show. It was read at this time.
    AsOf(u32),
    /// The file had only just been written, and could change again within one tick of its clock.
    ThisScan,
}

/// A walk after which every file had a record.
#[derive(Clone, Copy)]
pub struct WholeWalk {
    pub began_s: u32,
    /// Of the oldest reading that it rested on.
    pub age_s: u32,
}

#[derive(Default)]
pub struct HashIndex {
    path: Option<PathBuf>,
    /// Each with whether this scan has met its file.
    records: HashMap<Stamp, (Record, bool)>,
    /// `None` if anything has been added since, or lost.
    pub last_walk: Option<WholeWalk>,
    records_on_disk: usize,
    /// `None` once a record could not be kept.
    log: Option<BufWriter<File>>,
    is_damaged: bool,
}

/// `change` is the file's last, where a journal numbers them.
pub fn stamp(path: &Path, file: &Metadata, change: Option<[u64; 2]>) -> Stamp {
    let numbers = platform::version(path, file).into_iter().chain(change.into_iter().flatten());
    let digest = blake3::hash(&Vec::from_iter(numbers.flat_map(u64::to_le_bytes)));
    *digest.as_bytes().first_chunk().expect("a digest has 32 bytes")
}

impl HashIndex {
    /// What is missing or damaged is simply read again. With no path, nothing is kept.
    pub fn open(path: Option<&Path>) -> Self {
        let Some(path) = path else { return Self::default() };
        let mut index = Self { path: Some(path.into()), ..Self::default() };
        index.log = index.load(path).ok().map(BufWriter::new);
        index
    }

    fn load(&mut self, path: &Path) -> io::Result<File> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        self.records_on_disk = file.metadata()?.len() as usize / RECORD_BYTES;
        // A record may have been cut short.
        file.set_len((self.records_on_disk * RECORD_BYTES) as u64)?;
        self.records.reserve(self.records_on_disk.min(MAX_RECORDS));
        let (mut reader, mut bytes) = (io::BufReader::new(&file), [0; RECORD_BYTES]);
        for _ in 0..self.records_on_disk {
            reader.read_exact(&mut bytes)?;
            self.last_walk = None;
            match decode(&bytes) {
                Some((WALK, [began_s, age_s, ..])) => {
                    self.last_walk = Some(WholeWalk { began_s, age_s })
                }
                Some((stamp, numbers)) => _ = self.records.insert(stamp, (numbers.into(), false)),
                None => self.is_damaged = true,
            }
        }
        self.last_walk.take_if(|_| self.is_damaged);
        Ok(file)
    }

    /// Also those of files that have since changed or gone.
    pub fn all_prefixes(&self) -> impl Iterator<Item = &Prefixes> {
        self.records.values().map(|it| &it.0.prefixes)
    }

    /// The file's record, and whether this scan had met the file before.
    pub fn meet(&mut self, stamp: &Stamp) -> Option<(Record, bool)> {
        self.records
            .get_mut(stamp)
            .map(|(record, is_met)| (*record, std::mem::replace(is_met, true)))
    }

    pub fn put(&mut self, stamp: Stamp, record: Record) {
        if self.records.len() >= MAX_RECORDS {
            self.log = None;
        } else if self.records.insert(stamp, (record, true)).is_none_or(|old| old.0 != record) {
            self.append(stamp, record.into());
        }
    }

    /// Call it after a walk that was not cut short, since only that shows which files have gone.
    pub fn end_walk(mut self, whole: Option<WholeWalk>) {
        let is_complete = self.log.is_some();
        self.records.retain(|_, (_, is_met)| *is_met);
        let is_stale = self.is_damaged || self.records.len() < self.records_on_disk / 4 * 3;
        if is_stale && let Some(path) = self.path.take() {
            self.log = self.rewrite(&path).ok();
        }
        if let Some(WholeWalk { began_s, age_s }) = whole.filter(|_| is_complete) {
            self.append(WALK, [began_s, age_s, 0, 0]);
        }
    }

    fn append(&mut self, stamp: Stamp, numbers: [u32; 4]) {
        self.records_on_disk += 1;
        self.log.take_if(|log| log.write_all(&encode(stamp, numbers)).is_err());
    }

    fn rewrite(&mut self, path: &Path) -> io::Result<BufWriter<File>> {
        self.log = None;
        let draft = path.with_extension("new");
        let mut log = BufWriter::new(File::create(&draft)?);
        for (stamp, (record, _)) in &self.records {
            log.write_all(&encode(*stamp, (*record).into()))?;
        }
        log.flush()?;
        fs::rename(draft, path).map(|()| log)
    }
}

impl From<Record> for [u32; 4] {
    fn from(Record { prefixes: [md5, sha1, sha256], holds }: Record) -> Self {
        let holds = match holds {
            Holds::UntilChanged => 0,
            Holds::ThisScan => 1,
            Holds::AsOf(read_s) => read_s.max(1),
        };
        [md5, sha1, sha256, holds]
    }
}

impl From<[u32; 4]> for Record {
    fn from([md5, sha1, sha256, holds]: [u32; 4]) -> Self {
        let holds = match holds {
            0 => Holds::UntilChanged,
            1 => Holds::ThisScan,
            read_s => Holds::AsOf(read_s),
        };
        Self { prefixes: [md5, sha1, sha256], holds }
    }
}

fn encode(stamp: Stamp, numbers: [u32; 4]) -> [u8; RECORD_BYTES] {
    let mut bytes = [0; RECORD_BYTES];
    bytes[..12].copy_from_slice(&stamp);
    bytes[12..28].copy_from_slice(numbers.map(u32::to_le_bytes).as_flattened());
    let checksum = blake3::Hasher::new().update(FORMAT.as_bytes()).update(&bytes[..28]).finalize();
    bytes[28..].copy_from_slice(&checksum.as_bytes()[..4]);
    bytes
}

fn decode(bytes: &[u8; RECORD_BYTES]) -> Option<(Stamp, [u32; 4])> {
    let (stamp, rest) = bytes.split_first_chunk()?;
    let numbers = rest.as_chunks().0.first_chunk()?.map(u32::from_le_bytes);
    (encode(*stamp, numbers) == *bytes).then_some((*stamp, numbers))
}

#[cfg(test)]
mod tests {
    use super::*;

    const WHOLE: Option<WholeWalk> = Some(WholeWalk { began_s: 7, age_s: 0 });

    fn walk(path: &Path, files: std::ops::Range<u8>) -> u64 {
        let mut index = HashIndex::open(Some(path));
        for file in files {
            index
                .put([file; 12], Record { prefixes: [file.into(); 3], holds: Holds::UntilChanged });
        }
        index.end_walk(WHOLE);
        fs::metadata(path).unwrap().len() / RECORD_BYTES as u64
    }

    #[test]
    fn a_walk_writes_only_what_changed_until_a_quarter_is_out_of_date() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("index");
        assert_eq!(
            [0..100, 0..100, 5..105, 60..105].map(|it| walk(&path, it)),
            [101, 102, 108, 46]
        );
        let index = HashIndex::open(Some(&path));
        assert_eq!((index.all_prefixes().count(), index.last_walk.unwrap().began_s), (45, 7));
    }

    #[test]
    fn a_damaged_index_loses_only_those_records_and_does_not_pass_for_whole() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("index");
        walk(&path, 0..10);
        let sound = fs::read(&path).unwrap();
        let flipped = (0..sound.len()).map(|at| {
            let mut bytes = sound.clone();
            bytes[at] ^= 1;
            bytes
        });
        for bytes in flipped.chain([sound[..sound.len() - 40].to_vec()]) {
            fs::write(&path, bytes).unwrap();
            let index = HashIndex::open(Some(&path));
            assert!(index.last_walk.is_none() && index.all_prefixes().count() >= 9);
            assert!(
                index.records.iter().all(|(stamp, it)| it.0.prefixes == [u32::from(stamp[0]); 3])
            );
            drop(index);
            walk(&path, 0..10);
            assert!(HashIndex::open(Some(&path)).last_walk.is_some());
        }
    }
}
