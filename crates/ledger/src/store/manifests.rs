//! A check that `fjall` 3.1 leaves out.
//!
//! It writes a checksum for each keyspace's list of files, but does not verify it. Given a damaged
//! list it may abort the process, or drop a file and with it saved answers.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::Path;

use super::Fault;

pub fn check(store: &Path) -> Result<(), Fault> {
    // Another process that has the store open may change the lists while they are being read.
    let lock = File::open(store.join("lock"));
    if let Ok(Err(TryLockError::WouldBlock)) = lock.as_ref().map(File::try_lock) {
        return Err(Fault::Locked);
    }
    for keyspace in fs::read_dir(store.join("keyspaces")).into_iter().flatten().flatten() {
        let path = keyspace.path();
        if !is_whole(&path).map_err(fjall::Error::Io)? {
            return Err(Fault::Damaged(format!("the list of files in {}", path.display())));
        }
    }
    Ok(())
}

/// `current` holds the list's number and its checksum, both little-endian.
fn is_whole(keyspace: &Path) -> io::Result<bool> {
    let current = match fs::read(keyspace.join("current")) {
        // A crash while the keyspace was being made leaves no list, but no tables either.
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            return Ok(fs::read_dir(keyspace.join("tables"))
                .into_iter()
                .flatten()
                .next()
                .is_none());
        }
        read => read?,
    };
    let Some((number, checksum)) = current.split_first_chunk() else { return Ok(false) };
    let list = fs::read(keyspace.join(format!("v{}", u64::from_le_bytes(*number))))?;
    Ok(checksum.starts_with(&xxhash_rust::xxh3::xxh3_128(&list).to_le_bytes()))
}
