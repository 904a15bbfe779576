//! Reads a store that `fjall` cannot open. Each batch of the journal, block of a table and large
//! value has a checksum of its own, so whatever the damage missed can be found and trusted.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use lsm_tree::coding::Decode;
use lsm_tree::table::block::decoder::ParsedItem;
use lsm_tree::table::block::{BlockType, Header};
use lsm_tree::table::{Block, DataBlock};
use lsm_tree::{CompressionType, ValueType};
use xxhash_rust::xxh3::xxh3_128;

use super::journal::{self, number};

const SECTOR_BYTES: usize = 4096;
/// `BLOB`, the checksum, the write's number, the key's length, and the value's length twice.
const BLOB_HEADER_BYTES: usize = 38;

pub enum Scrap<'a> {
    /// `number` orders the writes. An empty value is a deletion.
    Write { key: &'a [u8], number: u64, value: &'a [u8] },
    /// A write whose value is a `Large`.
    Pointer { key: &'a [u8], number: u64 },
    /// It may have been deleted long ago, unless a pointer says otherwise.
    Large { key: &'a [u8], number: u64, value: &'a [u8], file: &'a Path, offset: u64 },
    /// Writes to keys in this range are missing from a table. `None` is no bound.
    LostKeys { from: &'a [u8], to: Option<&'a [u8]> },
    /// Writes are missing from the journal, after the one with this number.
    LostWrites { after: u64 },
}

pub fn each_scrap(store: &Path, mut visit: impl FnMut(Scrap)) {
    // The first keyspace is `fjall`'s own.
    for keyspace in files_in(&store.join("keyspaces")).filter(|it| !it.ends_with("0")) {
        for file in files_in(&keyspace.join("tables")) {
            read_table(&read_past_errors(&file), &mut visit);
        }
        for file in files_in(&keyspace.join("blobs")) {
            read_large_values(&read_past_errors(&file), &file, &mut visit);
        }
    }
    let mut last = 0;
    for file in journal::oldest_first(store) {
        let bytes = read_past_errors(&file);
        let batches = journal::whole_batches(&bytes);
        for (place, (skipped, batch)) in batches.iter().enumerate() {
            if *skipped > 0 {
                visit(Scrap::LostWrites { after: last });
            }
            // No checksum covers the number, but its neighbours bound it.
            let next = batches.get(place + 1).map(|it| it.1.number).filter(|next| *next > last + 1);
            let fits = batch.number > last && batch.number < next.unwrap_or(journal::MAX_NUMBER);
            last = if fits { batch.number } else { last + 1 };
            for &(key, value) in &batch.items {
                visit(Scrap::Write { key, number: last, value });
            }
        }
        visit(Scrap::LostWrites { after: last });
    }
}

fn read_table(mut rest: &[u8], visit: &mut impl FnMut(Scrap)) {
    let (mut last_key, mut has_skipped, mut is_past_data) = (Vec::new(), false, false);
    while !rest.is_empty() {
        let Some(block) = read_block(rest) else {
            (rest, has_skipped) = (&rest[1..], true);
            continue;
        };
        rest = &rest[Header::serialized_len() + block.header.data_length as usize..];
        if block.header.block_type != BlockType::Data {
            if has_skipped && !is_past_data {
                visit(Scrap::LostKeys { from: &last_key, to: None });
            }
            is_past_data = true;
            continue;
        }
        let block = DataBlock::new(block);
        for item in block.iter().map(|item| item.materialize(block.as_slice())) {
            let (key, number) = (&*item.key.user_key, item.key.seqno);
            if std::mem::take(&mut has_skipped) {
                visit(Scrap::LostKeys { from: &last_key, to: Some(key) });
            }
            visit(match item.key.value_type {
                ValueType::Indirection => Scrap::Pointer { key, number },
                _ => Scrap::Write { key, number, value: &item.value },
            });
            key.clone_into(&mut last_key);
        }
    }
    if !is_past_data {
        visit(Scrap::LostKeys { from: &last_key, to: None });
    }
}

/// `None` unless `bytes` start with a whole block.
fn read_block(bytes: &[u8]) -> Option<Block> {
    let header = Header::decode_from(&mut { bytes }).ok()?;
    let whole = bytes.get(..Header::serialized_len() + header.data_length as usize)?;
    let read = |compression| Block::from_reader(&mut { whole }, compression).ok();
    // Plain data never passes for LZ4: its first byte would refer to output before the start.
    let is_data = header.block_type == BlockType::Data;
    (is_data.then(|| read(CompressionType::Lz4)).flatten()).or_else(|| {
        (header.data_length == header.uncompressed_length).then(|| read(CompressionType::None))?
    })
}

fn read_large_values(bytes: &[u8], file: &Path, visit: &mut impl FnMut(Scrap)) {
    let read = |at: usize| {
        let (header, body) = bytes[at..].split_first_chunk::<BLOB_HEADER_BYTES>()?;
        let (header, key_bytes) = (header.strip_prefix(b"BLOB")?, number(&header[28..30]) as usize);
        let body = body.get(..key_bytes + number(&header[30..]) as usize)?;
        let is_whole = header.starts_with(&xxh3_128(body).to_le_bytes());
        is_whole.then(|| (number(&header[16..24]), body.split_at(key_bytes)))
    };
    let mut at = 0;
    while at < bytes.len() {
        let Some((number, (key, value))) = read(at) else {
            at += 1;
            continue;
        };
        at += BLOB_HEADER_BYTES + key.len();
        visit(Scrap::Large { key, number, value, file, offset: at as u64 });
        at += value.len();
    }
}

/// Sectors that cannot be read come back as zeros.
fn read_past_errors(path: &Path) -> Vec<u8> {
    let by_sector = || {
        let file = File::open(path)?;
        let mut bytes = vec![0; file.metadata()?.len() as usize];
        for (place, sector) in bytes.chunks_mut(SECTOR_BYTES).enumerate() {
            _ = file.read_exact_at(sector, (place * SECTOR_BYTES) as u64);
        }
        io::Result::Ok(bytes)
    };
    fs::read(path).or_else(|_| by_sector()).unwrap_or_default()
}

fn files_in(dir: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(dir).into_iter().flatten().flatten().map(|file| file.path())
}
