//! How long a request may take.

use std::time::{Duration, Instant};

/// A reply is promised within 5 s, and 400 ms of that is left for it to reach the client.
pub const REPLY_WITHIN: Duration = Duration::from_millis(4600);
/// Handlers enforce their own deadlines. This timeout catches a client that stalls in mid-request.
pub const LAST_RESORT: Duration = REPLY_WITHIN.saturating_add(Duration::from_millis(200));
/// How long a request may wait for the other queriers, other than to save an answer.
const LEDGER_WAIT: Duration = Duration::from_millis(2000);

pub fn ledger_deadline() -> Instant {
    Instant::now() + LEDGER_WAIT
}

pub fn change_deadline(size_bytes: usize) -> Instant {
    ledger_deadline() + tallyproof_api::lists::saving_time(size_bytes)
}
