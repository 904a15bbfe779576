//! The layout of keys. The first byte says what a key is for, and numbers are big-endian.

use super::{Fault, Serial};

// In the log keyspace.
pub const VOTE: &[u8] = b"v";
pub const PURGED: &[u8] = b"p";
pub const LINEAGE: &[u8] = b"o";
/// Written only to advance `fjall`'s sequence number. See `sweeper.rs`.
pub const DUMMY_WRITE: &[u8] = b"n";
/// Written after a sync. See `journal.rs`.
pub const SYNCED: &[u8] = b"y";
/// Followed by the log index.
pub const ENTRY: u8 = b'l';
/// Followed by a hash of the ID, and when it was asked. See `dropped.rs`.
pub const DROPPED: u8 = b'd';

// In the state keyspace.
pub const HEAD: &[u8] = b"h";
/// The answers that an unfinished copy has brought.
pub const COPIED: &[u8] = b"c";
/// These three are followed by the serial.
pub const LABEL: u8 = b's';
pub const ANSWER: u8 = b'a';
pub const EVIDENCE: u8 = b'e';
/// These two are followed by a hash and the serial. With the serial in the key, a copy that runs
/// ahead of the log cannot overwrite anything that applying the log depends on.
pub const BY_ID: u8 = b'i';
pub const BY_KEY: u8 = b'k';
/// Followed by the generation, a hash of the table's name, and the row's key.
pub const ROW: u8 = b't';
/// The kind and the generation.
pub const ROW_PREFIX_BYTES: usize = 9;

pub fn numbered(kind: u8, number: u64) -> Vec<u8> {
    [&[kind][..], &number.to_be_bytes()].concat()
}

pub fn index(kind: u8, name: &str, serial: Serial) -> Vec<u8> {
    [&[kind][..], &hash(name), &serial.to_be_bytes()].concat()
}

pub fn row(generation: u64, table: &str, key: &str) -> Vec<u8> {
    [&numbered(ROW, generation)[..], &hash(table), key.as_bytes()].concat()
}

/// The number that a key ends with.
pub fn number(key: &[u8]) -> Result<u64, Fault> {
    key.last_chunk()
        .copied()
        .map(u64::from_be_bytes)
        .ok_or_else(|| Fault::Damaged("short key".into()))
}

pub fn hash(text: &str) -> [u8; 16] {
    *blake3::hash(text.as_bytes()).as_bytes().first_chunk().expect("a hash has 32 bytes")
}
