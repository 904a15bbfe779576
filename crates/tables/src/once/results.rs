//! What became of each recent change that had an ID.

use serde::{Deserialize, Serialize};
use tallyproof_ledger::{Change, Ledger, Revision, Scan};
use tallyproof_registry::SecretKey;
use tallyproof_serving::refusal::Refusal;

use super::id::ChangeId;
use crate::catalog::RESULTS;

/// How long an ID can be used. A result is kept for twice as long, which allows for the clocks.
const LIFETIME_S: u64 = 3600;
const MOST_CLEARED_AT_ONCE: usize = 16;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Outcome {
    /// The hash of the request's body, if its handler read one.
    pub body: Option<[u8; 32]>,
    /// What a name in the request stood for at the first attempt.
    pub meant: Option<String>,
    /// The status and the body.
    pub reply: Option<(u16, Vec<u8>)>,
}

/// The row for one caller's request under one ID. A reply may hold a token's secret, so the row is
/// encrypted, with a key that only the caller's own secret gives.
pub struct Slot {
    pub key: String,
    secret: SecretKey,
}

impl Slot {
    pub fn new(id: ChangeId, token: &str, request: &str) -> Self {
        let named = format!("{id} {request} {token}");
        let seed = blake3::derive_key("tallyproof change result, version 1", named.as_bytes());
        let key = format!("{}/{:.32}", time_key(id.issued_s), blake3::hash(&seed).to_hex());
        Self { key, secret: SecretKey::from_seed(seed) }
    }

    pub fn read(&self, ledger: &Ledger) -> Result<Option<(Revision, Outcome)>, Refusal> {
        let Some(row) = ledger.get(RESULTS, &self.key)? else { return Ok(None) };
        let outcome = self.secret.decrypt(&row.value).and_then(|it| postcard::from_bytes(&it).ok());
        let unreadable = || Refusal::unavailable("cannot read this result: upgrade this querier");
        Ok(Some((row.revision, outcome.ok_or_else(unreadable)?)))
    }

    /// It also deletes some results that have expired.
    pub fn write(
        &self,
        ledger: &Ledger,
        change: Change,
        outcome: &Outcome,
    ) -> Result<Change, Refusal> {
        let kept_from = time_key(now_s(ledger).saturating_sub(2 * LIFETIME_S));
        let oldest =
            ledger.scan(RESULTS, Scan { limit: MOST_CLEARED_AT_ONCE, ..Scan::default() })?;
        let expired = oldest.iter().filter(|row| row.key < kept_from);
        let change = expired.fold(change, |change, row| change.delete(RESULTS, &row.key));
        let plain = postcard::to_stdvec(outcome).expect("a row always encodes");
        let sealed = self.secret.public().encrypt(&plain).expect("a key from a seed is sound");
        Ok(change.put(RESULTS, &self.key, sealed))
    }
}

pub fn may_be_forgotten(ledger: &Ledger, id: ChangeId) -> bool {
    now_s(ledger).abs_diff(id.issued_s) > LIFETIME_S
}

fn now_s(ledger: &Ledger) -> u64 {
    ledger.agreed_time_ms() / 1000
}

fn time_key(unix_s: u64) -> String {
    format!("{unix_s:016x}")
}
