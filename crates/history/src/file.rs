//! A log's bytes.
//!
//! ```text
//! file  = "tallyproof history 1\n", frame...
//! frame = length, CRC-32, coverage, row...      the first two in 4 bytes each, little-endian
//! row   = the sighting's bytes, its tally or nothing if it has been taken out
//! ```
//!
//! The first frame has every entry, and is synced before the file gets its name. Each later one has
//! the entries that changed. A file counts up to its first bad frame, and since each frame says how
//! far the log then reached, whatever is lost from the end is a gap.
//!
//! Its first row names the recorder's release. It has the form of an entry that was taken out, so a
//! recorder from before there was such a row still opens the file, and leaves it out when it writes.

use std::iter;

use crate::Tally;
use crate::coverage::Coverage;

pub const HEADING: &[u8] = b"tallyproof history 1\n";

pub type Row<'a> = (&'a [u8], Option<Tally>);

/// No sighting begins with this byte.
const RELEASE_MARK: u8 = 0xff;

/// The key of the row that names this release. Those of later releases sort after it.
pub fn release_key() -> Vec<u8> {
    let parts = [
        env!("CARGO_PKG_VERSION_MAJOR"),
        env!("CARGO_PKG_VERSION_MINOR"),
        env!("CARGO_PKG_VERSION_PATCH"),
    ];
    let numbers = parts.map(|it| it.parse::<u32>().expect("Cargo checks these").to_be_bytes());
    [&[RELEASE_MARK], numbers.as_flattened()].concat()
}

/// Whether an earlier release wrote it. That may have missed what this one records.
pub fn is_outdated(file: &[u8]) -> bool {
    let first = frames(file).next().and_then(|it| it.rows().next());
    first.is_none_or(|(key, _)| key < &release_key()[..])
}

pub struct Frame<'a> {
    pub coverage: Coverage,
    rows: &'a [u8],
}

pub fn push_frame<'a>(out: &mut Vec<u8>, coverage: &Coverage, rows: impl Iterator<Item = Row<'a>>) {
    let start = out.len();
    out.extend([0; 8]);
    postcard::to_io(coverage, &mut *out).expect("a vector takes anything");
    for row in rows {
        postcard::to_io(&row, &mut *out).expect("a vector takes anything");
    }
    let (head, body) = out[start..].split_at_mut(8);
    let words = [body.len() as u32, crc32fast::hash(body)].map(u32::to_le_bytes);
    head.copy_from_slice(words.as_flattened());
}

pub fn frames(file: &[u8]) -> impl Iterator<Item = Frame<'_>> {
    let mut rest = file.strip_prefix(HEADING).unwrap_or_default();
    iter::from_fn(move || {
        let mut word = || Some(u32::from_le_bytes(rest.split_off(..4)?.try_into().ok()?));
        let (length, checksum) = (word()?, word()?);
        let body =
            rest.split_off(..length as usize).filter(|it| crc32fast::hash(it) == checksum)?;
        let (coverage, rows) = postcard::take_from_bytes(body).ok()?;
        Some(Frame { coverage, rows })
    })
    .fuse()
}

impl<'a> Frame<'a> {
    pub fn rows(&self) -> impl Iterator<Item = Row<'a>> + use<'a> {
        let mut rest = self.rows;
        iter::from_fn(move || {
            let row;
            (row, rest) = postcard::take_from_bytes(rest).ok()?;
            Some(row)
        })
    }
}
