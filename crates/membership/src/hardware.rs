//! The hardware on which each key was enrolled, and on which it last had leave. By those a host is
//! known again after its disk was reimaged or rolled back.

use tallyproof_ledger::{Change, Ledger};
use tallyproof_registry::PublicKey;
use tallyproof_serving::callers;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, HARDWARE};

/// The key that last enrolled on this hardware, unless it has since moved to other hardware.
pub fn key_on(ledger: &Ledger, hardware: &str) -> Result<Option<PublicKey>, Refusal> {
    let Some(key) = tables::get(ledger, HARDWARE, &format!("key-on/{hardware}"))? else {
        return Ok(None);
    };
    Ok(home_of(ledger, key)?.filter(|home| home == hardware).map(|_| key))
}

pub fn record(change: Change, hardware: &str, key: PublicKey) -> Change {
    let change = change.put(HARDWARE, &format!("key-on/{hardware}"), tables::encode(&key));
    change.put(HARDWARE, &home_row(key), tables::encode(&hardware))
}

/// For a key that may have run. Anyone with a copy of its disk can enrol, which shows nothing about its
/// last run. So its first home is kept.
pub fn record_again(
    ledger: &Ledger,
    mut change: Change,
    hardware: &str,
    key: PublicKey,
) -> Result<Change, Refusal> {
    let home = home_of(ledger, key)?;
    if home.as_deref() != Some(hardware) && ledger.get(HARDWARE, &first_home_row(key))?.is_none() {
        change = change.put(HARDWARE, &first_home_row(key), tables::encode(&home));
    }
    Ok(record(change, hardware, key))
}

/// For a host that is enrolled already, and has moved to other hardware or never gave any.
pub async fn update(ledger: &Ledger, hardware: &str, key: PublicKey) -> Result<(), Refusal> {
    if home_of(ledger, key)?.is_some_and(|home| home == hardware) {
        return Ok(());
    }
    tables::commit(ledger, record_again(ledger, Change::new(), hardware, key)?, "try again").await
}

/// Where the key last had leave. Most keys never leave their first home, and have no row for this.
pub fn last_run_on(ledger: &Ledger, key: PublicKey) -> Result<Option<String>, Refusal> {
    for row in [run_row(key), first_home_row(key)] {
        if let Some(hardware) = tables::get(ledger, HARDWARE, &row)? {
            return Ok(hardware);
        }
    }
    home_of(ledger, key)
}

pub async fn note_run(
    ledger: &Ledger,
    hardware: Option<&str>,
    key: PublicKey,
) -> Result<(), Refusal> {
    callers::count_change()?;
    let change = Change::new().put(HARDWARE, &run_row(key), tables::encode(&hardware));
    tables::commit(ledger, change, "try again").await
}

fn run_row(key: PublicKey) -> String {
    format!("last-run-of/{}", key.0)
}

fn first_home_row(key: PublicKey) -> String {
    format!("first-home-of/{}", key.0)
}

pub fn home_of(ledger: &Ledger, key: PublicKey) -> Result<Option<String>, Refusal> {
    tables::get(ledger, HARDWARE, &home_row(key))
}

fn home_row(key: PublicKey) -> String {
    format!("home-of/{}", key.0)
}
