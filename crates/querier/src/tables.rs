//! The ledger's small tables, mostly of JSON rows, and the audit log that records changes to them.

use jiff::Timestamp;
use miniz_oxide::deflate::compress_to_vec_zlib;
use miniz_oxide::inflate::decompress_to_vec_zlib;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tallyproof_ledger::{Change, Changed, Ledger, Row, Scan};
use utoipa::ToSchema;

use crate::callers;
use crate::deadlines::ledger_deadline;
use crate::refusal::Refusal;

/// By the hash of the token.
pub const TOKENS: &str = "tokens";
/// From a token's name to its newest hash. A name is never used twice, so `asked_by` means one token.
pub const TOKEN_NAMES: &str = "token-names";
/// From the key that signs a token's vouchers to the token's hash.
pub const VOUCHER_KEYS: &str = "voucher-keys";
/// From the same key to the warrants that hosts which enrol with the token are given.
pub const WARRANTS: &str = "warrants";
/// By the host's key. See [`crate::fleet::turned_away`].
pub const TURNED_AWAY: &str = "turned-away";
/// The hosts that an admin has expired, by their key. See [`crate::fleet::presence::dormant`].
pub const DORMANT: &str = "dormant";
/// One row, with what the audit log says of earlier expiries. See [`crate::fleet::expired`].
pub const EXPIRED: &str = "expired";
/// By the token's name. See [`crate::fleet::token_uses`].
pub const TOKEN_USES: &str = "token-uses";
/// How each store looked, packed, by the quarter of an hour. See [`crate::fleet::opening`].
pub const OPEN_STORES: &str = "open-stores";
/// By the relay's ID, while a restore is unfinished, when it was last in touch with the lost ledger.
pub const LAST_TOUCHES: &str = "restore-last-touches";
/// By path, whether a fact is sensitive. A row is `false` only to override one of the defaults.
pub const MARKS: &str = "sensitive-facts";
/// The sensitive paths that any analyst's `where` may read.
pub const SEARCHABLE: &str = "searchable-facts";
/// By the holiday's name.
pub const HOLIDAYS: &str = "holidays";
/// One packed row with the imported stores and their subnets, and one with their hours.
pub const STORE_LIST: &str = "store-list";
/// From a machine's fingerprint to its key, and back. See [`crate::fleet::hardware`].
pub const HARDWARE: &str = "hardware";
/// Each agent's version and platform, as text, by its ID.
pub const BUILDS: &str = "agent-builds";
/// By the hash of the session's secret.
pub const SESSIONS: &str = "sessions";
/// By the relay's name.
pub const QUARANTINE: &str = "quarantine";
/// By the question's name.
pub const QUESTIONS: &str = "questions";
/// The registry's changes since its last snapshot. See [`crate::fleet::history`].
pub const AMENDMENTS: &str = "amendments";
/// The registry's last snapshot, in pieces.
pub const SNAPSHOTS: &str = "registry-snapshots";
/// Edits that are waiting for the next version, by what they are about.
pub const PENDING: &str = "pending-edits";
/// How the keys of those from a damaged store begin. Nobody is admitted until they are in force.
pub const REPEATED: &str = "!lost/";
/// The salt of each fleet key that is accepted, by its public half. See [`crate::fleet::keys`].
pub const KEYS: &str = "keys";
/// The `HOST:PORT` of each relay that is given by name. See [`crate::fleet::relay_addresses`].
pub const DNS_NAMES: &str = "relay-dns-names";
/// By the relay's name, the registry version above which a certificate is newer than its address.
pub const RELAY_MOVES: &str = "relay-moves";
/// Names and keys that were revoked while the registry lacked them. See [`crate::fleet::bars`].
pub const BARS: &str = "bars";
/// The last two periods' batches of check-ins, in the order of writing. These rows are packed.
pub const CHECK_INS: &str = "check-in-batches";
/// One packed row, with the state of every host that is silent without notice.
pub const SILENCES: &str = "silences";
/// What is remembered of each recent question's matches, packed, by the hash of its text.
pub const EARLIER_MATCHES: &str = "earlier-matches";
/// The same for the questions that a full memory has pushed out, by the day of that and the hash.
pub const PUSHED_OUT: &str = "pushed-out-matches";
/// Each answer's late record, as packed JSON, by the answer's ID. See [`crate::asking::late`].
pub const LATE_RECORDS: &str = "late-records";
/// Which of those were saved together, in the order of writing.
pub const LATE_BATCHES: &str = "late-batches";
/// Batches of notices of switching off and on, in the order of writing. These rows are postcard.
pub const NOTICES: &str = "notices";
/// One row, with the time until which notices from before the last outage are set aside.
pub const SETTLING: &str = "settling";
/// Clones' reports of themselves, by their key and run. See [`crate::fleet::clones`].
pub const CLONES: &str = "clones";
/// One packed row, with the agents that are silent until it is known whether they are clones.
pub const NEWCOMERS: &str = "newcomers";
/// Indicators and their definitions, both by the indicator's name.
pub const INDICATORS: &str = "indicators";
pub const INDICATOR_DEFINITIONS: &str = "indicator-definitions";
/// One row, which every change to an indicator expects and replaces, so that such changes are
/// serialised.
pub const INDICATOR_VERSION: &str = "indicator-version";
/// The items that every host is handed, and their bytes, both by their hash. See [`crate::content`].
pub const CONTENT: &str = "content";
pub const CONTENT_BYTES: &str = "content-bytes";
/// One row, which every change to those replaces. Its revision is their version.
pub const CONTENT_VERSION: &str = "content-version";
/// An empty row for each restore of the whole ledger, by the ID of the history that it began.
pub const RESTORES: &str = "restores";
/// One row, while a restored ledger may lack hosts and revocations. See [`crate::fleet::restore`].
pub const RESTORE_MARK: &str = "restore-mark";
/// The sealed keepsakes that relays have returned meanwhile, by the relay's ID.
pub const KEEPSAKES: &str = "keepsakes";
pub const AUDIT: &str = tallyproof_ledger::AUDIT;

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
    match ledger.change(change, ledger_deadline()).await? {
        Changed::Done(_) => Ok(()),
        Changed::Conflict => Err(Refusal::conflict(conflict)),
    }
}

/// Reads this querier's copy, which may lag unless the ledger was just synced.
pub fn get<T: DeserializeOwned>(
    ledger: &Ledger,
    table: &str,
    key: &str,
) -> Result<Option<T>, Refusal> {
    ledger.get(table, key)?.as_ref().map(decode).transpose()
}

pub fn all<T: DeserializeOwned>(ledger: &Ledger, table: &str) -> Result<Vec<T>, Refusal> {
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

#[cfg(test)]
pub mod tests {
    use std::net::TcpListener;

    use tallyproof_ledger::{Config, PeerTls};

    use super::*;

    /// A ledger with no peers, once it has made this change.
    pub async fn lone_ledger(directory: &std::path::Path, first: Change) -> Ledger {
        let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let (peers, tls) = ([(1, address.to_string())], PeerTls::from_secrets(&[1; 32], &[]));
        let ledger = Ledger::open(Config::new(1, directory.into(), address, peers.into(), tls));
        let ledger = ledger.await.unwrap();
        while ledger.change(first.clone(), ledger_deadline()).await.is_err() {
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
        ledger
    }
}
