//! The version of all that the ledger stores: its own keys, its callers' rows, and backups.
//! Queriers talk only to those of their own format, so none is sent what it cannot read.
//!
//! Raise [`FORMAT`] when a release writes something that the one before would misread or drop. Keep
//! reading what earlier ones wrote: `scripts/keep-release` makes the fixtures that check this.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use crate::whole_file;

/// Format 2 only adds tables and optional fields to format 1, so a store needs no rewriting.
pub const FORMAT: u32 = 2;
/// Inside a store. It is read before the database is touched, which may itself have changed.
const FILE: &str = "format";
const LABEL: &str = "tallyproof ledger ";

/// What a later release wrote.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[error(
    "it has format {0}, from a later release, and this one reads formats up to {FORMAT}; \
     run that release, or restore a backup from before the upgrade"
)]
pub struct Newer(pub u32);

pub fn check(format: u32) -> Result<(), Newer> {
    if format > FORMAT { Err(Newer(format)) } else { Ok(()) }
}

/// The format that a store says it has. Format 1 did not say, and a damaged label says nothing.
pub fn of_store(store: &Path) -> std::io::Result<Option<u32>> {
    let text = match fs::read(store.join(FILE)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        read => String::from_utf8_lossy(&read?).into_owned(),
    };
    let number = text.lines().next().and_then(|line| line.strip_prefix(LABEL)?.parse().ok());
    Ok(number.filter(|number| label(*number) == text))
}

/// For a kept store, which is read without being opened.
pub fn check_store(store: &Path) -> std::io::Result<()> {
    of_store(store).unwrap_or(None).map_or(Ok(()), check).map_err(std::io::Error::other)
}

/// Call it before this release writes anything of its own to the store.
pub fn mark(store: &Path, format: u32) -> std::io::Result<()> {
    whole_file::write(store, FILE, label(format).as_bytes())
}

/// With a checksum, so that a flipped bit does not pass for a later release.
fn label(format: u32) -> String {
    let line = format!("{LABEL}{format}\n");
    format!("{line}{}\n", blake3::hash(line.as_bytes()))
}
