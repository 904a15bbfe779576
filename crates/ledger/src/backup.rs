//! The backup file: a header line, then the store's [`Head`] and each [`Piece`] of a copy, each
//! with its length and hash.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::num::NonZeroU32;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::config::STORE;
use crate::consensus::{self, Membership, Vote};
use crate::locked::Locked;
use crate::peers::{ADDRESSES, AddressBook};
use crate::store::{CopyReceiver, Fault, Head, Lineage, Piece, Store};
use crate::{FORMAT, Newer, NodeId, Scan, Unavailable, format};

/// The header line is this, and then the format.
const MAGIC: &str = "tallyproof backup ";
const MAX_HEADER_BYTES: u64 = 32;

#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    #[error("cannot use {path}")]
    File { path: PathBuf, source: io::Error },
    #[error("{path} is not a whole backup: {detail}; use another")]
    Damaged { path: PathBuf, detail: &'static str },
    #[error("cannot restore {path}")]
    Newer { path: PathBuf, source: Newer },
    #[error("{0} exists already, and will not be overwritten; move it away first")]
    Exists(PathBuf),
    #[error("another command is writing {0}; wait for it to finish")]
    InUse(PathBuf),
    #[error(transparent)]
    Unavailable(#[from] Unavailable),
}

/// Fills a stopped querier's empty `data_dir` from a backup, and says how many answers it holds.
///
/// If the other queriers hold more, it catches up from them like any old disk. If their disks are
/// empty, it begins a new history, which they copy. Only then may `peers` differ from the peers in
/// the backup.
pub fn restore(
    backup: &Path,
    data_dir: &Path,
    peers: &BTreeMap<NodeId, String>,
) -> Result<u64, BackupError> {
    let (target, partial) = (data_dir.join(STORE), data_dir.join("restoring"));
    let dir = fs::create_dir_all(data_dir).and_then(|()| File::open(data_dir));
    let _only_one = lock(dir, data_dir)?;
    if target.exists() {
        return Err(BackupError::Exists(target));
    }
    let mut reader = BackupReader::open(backup)?;
    _ = fs::remove_dir_all(&partial);
    // It holds secrets.
    fs::DirBuilder::new().recursive(true).mode(0o700).create(&partial).map_err(at(&partial))?;
    let answers =
        fill(&mut reader, &partial, peers).inspect_err(|_| _ = fs::remove_dir_all(&partial))?;
    rename_durably(&partial, &target).map_err(at(&target))?;
    Ok(answers)
}

fn fill(
    reader: &mut BackupReader,
    dir: &Path,
    peers: &BTreeMap<NodeId, String>,
) -> Result<u64, BackupError> {
    let failed = |fault: Fault| at(dir)(fault.into());
    let mut head: Head = reader.read()?;
    head.membership =
        Membership::new(*head.membership.log_id(), consensus::membership(peers.keys().copied()));
    let answers = head.serials.end - head.serials.start;
    let vote = head.applied.map(|applied| Vote { leader_id: applied.leader_id, committed: false });

    let store = Store::open(dir, Arc::default()).map_err(failed)?;
    store.prepare(vote, None).map_err(failed)?;
    let mut copy_receiver =
        CopyReceiver::begin(&store, head).map_err(failed)?.expect("nobody else has this store");
    loop {
        match reader.read()? {
            Piece::End if copy_receiver.has_every_answer() => break,
            Piece::End => return Err(reader.damaged("answers are missing")),
            piece => copy_receiver.accept(&store, piece).map_err(failed)?,
        }
    }
    copy_receiver.finish(&store).map_err(failed)?;
    forget_old_machines(&store, peers).map_err(failed)?;
    store.set_lineage(Lineage::Restored, None).map_err(failed)?;
    Ok(answers)
}

/// Deletes recorded replacement addresses that differ from `peers`. They would shut out the machine
/// that now has that querier's number.
fn forget_old_machines(store: &Store, peers: &BTreeMap<NodeId, String>) -> Result<(), Fault> {
    let address_book = AddressBook::from_rows(store.view()?.scan(ADDRESSES, &Scan::default())?);
    let mut moved =
        peers.iter().filter(|(id, address)| address_book.moved(**id, address).is_some());
    moved.try_for_each(|(id, _)| store.forget_row(ADDRESSES.name(), &id.to_string()))
}

/// Writes to a temporary file, which is locked, and is renamed only once the backup is complete.
pub(crate) struct BackupWriter {
    path: PathBuf,
    partial: PathBuf,
    file: BufWriter<File>,
    _locked: Locked,
}

impl BackupWriter {
    pub fn create(path: &Path) -> Result<BackupWriter, BackupError> {
        if path.exists() {
            return Err(BackupError::Exists(path.into()));
        }
        let partial = path.with_added_extension("partial");
        let file =
            File::options().write(true).create(true).truncate(false).mode(0o600).open(&partial);
        let (file, _locked) = lock(file, &partial)?;
        let mut file = BufWriter::new(file);
        file.get_ref().set_len(0).map_err(at(&partial))?;
        writeln!(file, "{MAGIC}{FORMAT}").map_err(at(&partial))?;
        Ok(BackupWriter { path: path.into(), partial, file, _locked })
    }

    pub fn write(&mut self, part: &impl Serialize) -> Result<(), BackupError> {
        let bytes = postcard::to_stdvec(part).expect("a copy always serialises");
        [&(bytes.len() as u32).to_be_bytes()[..], blake3::hash(&bytes).as_bytes(), &bytes]
            .into_iter()
            .try_for_each(|field| self.file.write_all(field))
            .map_err(at(&self.partial))
    }

    pub fn finish(mut self) -> Result<(), BackupError> {
        self.file
            .flush()
            .and_then(|()| self.file.get_ref().sync_all())
            .map_err(at(&self.partial))?;
        if self.path.exists() {
            return Err(BackupError::Exists(self.path.clone()));
        }
        if !is_at(self.file.get_ref(), &self.partial) {
            return Err(at(&self.partial)(io::ErrorKind::NotFound.into()));
        }
        rename_durably(&self.partial, &self.path).map_err(at(&self.path))
    }
}

impl Drop for BackupWriter {
    fn drop(&mut self) {
        if is_at(self.file.get_ref(), &self.partial) {
            _ = fs::remove_file(&self.partial);
        }
    }
}

/// Locks what was just opened at `path`, until the guard is dropped.
fn lock(opened: io::Result<File>, path: &Path) -> Result<(File, Locked), BackupError> {
    let file = opened.map_err(at(path))?;
    match Locked::new(&file) {
        // Its last holder may have renamed it since it was opened.
        Ok(locked) if is_at(&file, path) => Ok((file, locked)),
        Ok(_) | Err(TryLockError::WouldBlock) => Err(BackupError::InUse(path.into())),
        Err(TryLockError::Error(error)) => Err(at(path)(error)),
    }
}

fn is_at(file: &File, path: &Path) -> bool {
    let identity = |it: fs::Metadata| (it.dev(), it.ino());
    let (ours, theirs) = (file.metadata().map(identity), path.metadata().map(identity));
    ours.is_ok_and(|ours| theirs.is_ok_and(|theirs| ours == theirs))
}

struct BackupReader {
    path: PathBuf,
    file: BufReader<File>,
}

impl BackupReader {
    fn open(path: &Path) -> Result<BackupReader, BackupError> {
        let file = BufReader::new(File::open(path).map_err(at(path))?);
        let mut reader = BackupReader { path: path.into(), file };
        let mut line = Vec::new();
        reader
            .file
            .by_ref()
            .take(MAX_HEADER_BYTES)
            .read_until(b'\n', &mut line)
            .map_err(at(path))?;
        let line = String::from_utf8_lossy(&line);
        let found = line.strip_prefix(MAGIC).and_then(|it| it.strip_suffix('\n')?.parse().ok());
        let found: NonZeroU32 =
            found.ok_or_else(|| reader.damaged("it does not begin like one"))?;
        format::check(found.get())
            .map_err(|source| BackupError::Newer { path: path.into(), source })?;
        Ok(reader)
    }

    fn read<T: DeserializeOwned>(&mut self) -> Result<T, BackupError> {
        let length = u32::from_be_bytes(self.take(4)?.try_into().expect("four bytes were taken"));
        let (hash, bytes) = (self.take(blake3::OUT_LEN)?, self.take(length as usize)?);
        if blake3::hash(&bytes) != hash[..] {
            return Err(self.damaged("a checksum does not match"));
        }
        postcard::from_bytes(&bytes).map_err(|_| self.damaged("a part makes no sense"))
    }

    fn take(&mut self, length: usize) -> Result<Vec<u8>, BackupError> {
        let mut bytes = Vec::new();
        self.file.by_ref().take(length as u64).read_to_end(&mut bytes).map_err(at(&self.path))?;
        if bytes.len() < length {
            return Err(self.damaged("it ends early"));
        }
        Ok(bytes)
    }

    fn damaged(&self, detail: &'static str) -> BackupError {
        BackupError::Damaged { path: self.path.clone(), detail }
    }
}

fn rename_durably(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)?;
    let to = std::path::absolute(to)?;
    File::open(to.parent().unwrap_or(&to))?.sync_all()
}

fn at(path: &Path) -> impl Fn(io::Error) -> BackupError {
    move |source| BackupError::File { path: path.into(), source }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_backup_to_the_same_name_leaves_the_first_whole() {
        let dir = tempfile::tempdir().unwrap();
        let (path, part) = (dir.path().join("backup"), vec![7u8; 100_000]);
        let mut first = BackupWriter::create(&path).unwrap();
        first.write(&part).unwrap();
        // Interrupted, so it does not tidy up.
        std::mem::forget(BackupWriter::create(&path));
        first.finish().unwrap();
        assert!(BackupReader::open(&path).unwrap().read::<Vec<u8>>().unwrap() == part);
    }

    #[test]
    fn a_backup_whose_file_was_deleted_does_not_pass_off_the_next_one() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("backup");
        let first = BackupWriter::create(&path).unwrap();
        fs::remove_file(path.with_added_extension("partial")).unwrap();
        let second = BackupWriter::create(&path).unwrap();
        assert!(first.finish().is_err());
        second.finish().unwrap();
    }

    #[test]
    fn a_backup_replaces_what_an_interrupted_one_left_and_nothing_else() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("backup");
        fs::write(path.with_added_extension("partial"), [1; 1000]).unwrap();
        BackupWriter::create(&path).unwrap().finish().unwrap();
        assert_eq!(fs::read_to_string(&path).unwrap(), format!("{MAGIC}{FORMAT}\n"));

        fs::remove_file(&path).unwrap();
        let slow = BackupWriter::create(&path).unwrap();
        fs::write(&path, "another").unwrap();
        assert!(matches!(slow.finish(), Err(BackupError::Exists(_))));
        assert_eq!(fs::read(&path).unwrap(), b"another");
    }
}
