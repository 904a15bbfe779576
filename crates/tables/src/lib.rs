//! The ledger's small tables, mostly of JSON rows, and the audit log that records changes to them.

pub mod backups;
mod catalog;
mod fate;
pub mod once;
pub mod places;

use jiff::Timestamp;
use miniz_oxide::deflate::compress_to_vec_zlib;
use miniz_oxide::inflate::decompress_to_vec_zlib;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tallyproof_api::refusal::RefusalCode;
use tallyproof_ledger::{Change, Changed, Ledger, Row, Scan, Table};
use tallyproof_serving::callers;
use tallyproof_serving::refusal::Refusal;
use utoipa::ToSchema;

pub use self::catalog::*;
pub use self::fate::{AfterDamage, InRestore};

/// How the keys of the pending edits from a damaged store begin.
/// Nobody is admitted until they are in force.
pub const REPEATED: &str = "!lost/";

/// Whoever uses a querier's key and no token. No token's name has a colon.
pub const OPERATOR: &str = "operator:ledger";

#[derive(Serialize, Deserialize, ToSchema)]
pub struct AuditEntry {
    #[schema(value_type = String, format = DateTime)]
    pub at: Timestamp,
    /// A token's or a person's name, or a querier's when it acted by itself, or `operator:ledger`.
    pub by: String,
    #[schema(example = "token.revoke")]
    pub action: String,
    pub subject: String,
}

/// Starts a change with its audit log entry, so that the change and the entry are saved together or
/// not at all.
pub fn audited(by: &str, action: &str, subject: &str) -> Change {
    also_audited(Change::new(), by, action, subject)
}

pub fn also_audited(change: Change, by: &str, action: &str, subject: &str) -> Change {
    let (by, action, subject) = (by.into(), action.into(), subject.into());
    change.append(AUDIT, encode(&AuditEntry { at: now(), by, action, subject }))
}

/// Makes the change, or refuses with `conflict` if something that it expects does not hold.
pub async fn commit(ledger: &Ledger, change: Change, conflict: &str) -> Result<(), Refusal> {
    callers::count_change()?;
    match once::commit(ledger, change).await? {
        Changed::Done(_) => Ok(()),
        Changed::Conflict => Err(Refusal::conflict(conflict).coded(RefusalCode::ChangedMeanwhile)),
    }
}

/// Reads this querier's copy, which may lag unless the ledger was just synced.
pub fn get<T: DeserializeOwned>(
    ledger: &Ledger,
    table: Table,
    key: &str,
) -> Result<Option<T>, Refusal> {
    ledger.get(table, key)?.as_ref().map(decode).transpose()
}

pub fn all<T: DeserializeOwned>(ledger: &Ledger, table: Table) -> Result<Vec<T>, Refusal> {
    ledger.scan(table, Scan::default())?.iter().map(decode).collect()
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("a row always encodes")
}

pub fn decode<T: DeserializeOwned>(row: &Row) -> Result<T, Refusal> {
    serde_json::from_slice(&row.value).map_err(|error| unreadable(row, error))
}

/// For rows that list many hosts: postcard, compressed with zlib.
pub fn pack(value: &impl Serialize) -> Vec<u8> {
    compress_to_vec_zlib(&postcard::to_stdvec(value).expect("a row always encodes"), 3)
}

pub fn unpack<T: DeserializeOwned>(row: &Row) -> Result<T, Refusal> {
    let bytes = decompress_to_vec_zlib(&row.value).map_err(|error| unreadable(row, error))?;
    postcard::from_bytes(&bytes).map_err(|error| unreadable(row, error))
}

fn unreadable(row: &Row, error: impl std::fmt::Display) -> Refusal {
    Refusal::unavailable(format!("cannot read {:?} ({error}): upgrade this querier", row.key))
}

/// To the second, which is all that a person reading a log wants.
pub fn now() -> Timestamp {
    Timestamp::now().round(jiff::Unit::Second).expect("the present is far from the end of time")
}
