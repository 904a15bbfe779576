//! What a change expects of a hunt's batches.

use tallyproof_hunts::HuntId;
use tallyproof_ledger::{Change, Ledger};
use tallyproof_registry::Bytes;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{HUNT_BATCHES, HUNTS};

use super::stored::{Definition, batch_key};

/// Makes `change` fail unless the hunt has just these first batches. After damage, it is then not
/// repeated without them.
pub fn after_batches(
    ledger: &Ledger,
    mut change: Change,
    hunt: HuntId,
    count: usize,
) -> Result<Change, Refusal> {
    if let Some(key) = count.checked_sub(1).map(|it| batch_key(hunt, it)) {
        let last = ledger.get(HUNT_BATCHES, &key)?;
        let last =
            last.ok_or_else(|| Refusal::unavailable("some of this hunt's answers are missing"))?;
        change = change.expect(HUNT_BATCHES, &key, Some(last.revision));
    }
    Ok(change.expect(HUNT_BATCHES, &batch_key(hunt, count), None))
}

/// Adds an open hunt's batch with this number, packed.
pub fn with_batch(
    ledger: &Ledger,
    change: Change,
    (hunt, number): (&Definition, usize),
    row: Vec<u8>,
) -> Result<Change, Refusal> {
    let change = after_batches(ledger, change, hunt.id(), number)?;
    let change = change.expect(HUNTS, &hunt.name, hunt.revision);
    Ok(change.put(HUNT_BATCHES, &batch_key(hunt.id(), number), row))
}

/// The key of the batch before the one with this key. `None` for a hunt's first.
pub fn key_before(key: &str) -> Option<String> {
    let (hunt, number) = key.split_once('/')?;
    let hunt = Bytes(hex::decode(hunt).ok()?.try_into().ok()?);
    Some(batch_key(hunt, number.parse::<usize>().ok()?.checked_sub(1)?))
}
