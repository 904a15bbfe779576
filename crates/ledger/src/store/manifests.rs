//! Checks of its files that `fjall` 3.1 leaves out.
//!
//! It writes a checksum for each keyspace's list of files, and for each file, but verifies only
//! those of single blocks. Given damage anywhere else it may abort the process, or drop a file and
//! with it saved answers.

use std::fs::{self, File, TryLockError};
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::path::Path;

use xxhash_rust::xxh3::{Xxh3, xxh3_128};

use super::{Fault, journal};

/// How a file ends: six bytes, then the checksum, position and length of its table of contents.
const TRAILER_BYTES: usize = 38;

pub fn check(store: &Path) -> Result<(), Fault> {
    // Another process that has the store open may change the files while they are being read.
    let lock = File::open(store.join("lock")).map(|file| crate::locked::Locked::new(&file));
    if let Ok(Err(TryLockError::WouldBlock)) = lock {
        return Err(Fault::Locked);
    }
    forget_if_half_made(store).map_err(fjall::Error::Io)?;
    let has_journal = !journal::oldest_first(store).is_empty();
    for keyspace in fs::read_dir(store.join("keyspaces")).into_iter().flatten().flatten() {
        let path = keyspace.path();
        if !is_whole(&path).map_err(fjall::Error::Io)? {
            return Err(Fault::Damaged(format!("in {}", path.display())));
        }
        // Without one, `fjall` numbers its writes from 0 again, and old data later hides the new.
        // Its own keyspace has tables from the start, so that alone is only an empty disk.
        if !has_journal && keyspace.file_name() != "0" && has_tables(&path) {
            return Err(Fault::Damaged(format!("the journal is gone from {}", store.display())));
        }
    }
    journal::check(store)
}

fn has_tables(keyspace: &Path) -> bool {
    fs::read_dir(keyspace.join("tables")).is_ok_and(|mut tables| tables.next().is_some())
}

/// A crash before the first keyspace is made leaves files that `fjall` can neither open nor replace.
fn forget_if_half_made(store: &Path) -> io::Result<()> {
    let has_none = fs::read_dir(store.join("keyspaces")).map_or_else(
        |error| error.kind() == io::ErrorKind::NotFound,
        |mut keyspaces| keyspaces.next().is_none(),
    );
    if has_none && journal::is_unused(store) {
        let files = ["version", "0.jnl", "lock"].map(|name| store.join(name));
        files.iter().filter(|file| file.exists()).try_for_each(fs::remove_file)?;
    }
    Ok(())
}

/// `current` holds the list's number and its checksum, both little-endian.
fn is_whole(keyspace: &Path) -> io::Result<bool> {
    let current = match fs::read(keyspace.join("current")) {
        // A crash while the keyspace was being made leaves no list, but no tables either.
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            return Ok(!has_tables(keyspace));
        }
        read => read?,
    };
    let Some((number, checksum)) = current.split_first_chunk() else { return Ok(false) };
    let list = keyspace.join(format!("v{}", u64::from_le_bytes(*number)));
    if !checksum.starts_with(&xxh3_128(&fs::read(&list)?).to_le_bytes()) {
        return Ok(false);
    }
    let sections = sfa::Reader::new(&list).map_err(io::Error::other)?;
    let section =
        |name| sections.toc().section(name).ok_or(io::ErrorKind::InvalidData)?.buf_reader(&list);
    Ok(tables_are_whole(section(b"tables")?, &keyspace.join("tables"))?
        && blobs_can_open(section(b"blob_files")?, &keyspace.join("blobs"))?)
}

/// The list has levels, of runs, of tables.
fn tables_are_whole(mut list: impl Read, dir: &Path) -> io::Result<bool> {
    for _level in 0..number::<1>(&mut list)? {
        for _run in 0..number::<1>(&mut list)? {
            for _table in 0..number::<4>(&mut list)? {
                let (file, checksum) = listed_file(&mut list, dir)?;
                let _sequence_number = number::<8>(&mut list)?;
                if hash(file)? != checksum {
                    return Ok(false);
                }
            }
        }
    }
    Ok(true)
}

/// Checks only each file's table of contents. The rest is large, and is repaired answer by answer.
fn blobs_can_open(mut list: impl Read, dir: &Path) -> io::Result<bool> {
    for _ in 0..number::<4>(&mut list)? {
        let (mut file, _) = listed_file(&mut list, dir)?;
        let end = file.seek(SeekFrom::End(-(TRAILER_BYTES as i64)))?;
        number::<6>(&mut file)?;
        let (checksum, start) = (number::<16>(&mut file)?, number::<8>(&mut file)? as u64);
        file.seek(SeekFrom::Start(start))?;
        if hash(file.take(end.saturating_sub(start)))? != checksum {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The next file in a list, and its checksum.
fn listed_file(list: &mut impl Read, dir: &Path) -> io::Result<(File, u128)> {
    let (name, _kind, checksum) = (number::<8>(list)?, number::<1>(list)?, number::<16>(list)?);
    Ok((File::open(dir.join(name.to_string()))?, checksum))
}

fn number<const BYTES: usize>(from: &mut impl Read) -> io::Result<u128> {
    let mut bytes = [0; 16];
    from.read_exact(&mut bytes[..BYTES])?;
    Ok(u128::from_le_bytes(bytes))
}

fn hash(file: impl Read) -> io::Result<u128> {
    let (mut file, mut hasher) = (BufReader::with_capacity(1 << 20, file), Xxh3::new());
    while let chunk @ [_, ..] = file.fill_buf()? {
        hasher.update(chunk);
        let length = chunk.len();
        file.consume(length);
    }
    Ok(hasher.digest128())
}
