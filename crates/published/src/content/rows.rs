//! Items in the ledger. Whatever is put here is handed to every host, until it is removed.
//!
//! These read the local copy, so the caller should sync the ledger first.

use tallyproof_ledger::{Change, Ledger};
use tallyproof_protocol::content::{
    ContentId, Entry, MAX_ITEM_BYTES, MAX_ITEMS, MAX_TOTAL_BYTES, Purpose,
};
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{
    self as tables, CONTENT, CONTENT_BYTES, CONTENT_VERSION, INDICATOR_VERSION,
};

const VERSION_KEY: &str = "version";

/// Adds items to `change`, unless hosts have no room for them. It also removes `old`, whose room
/// counts as free.
pub fn replace(
    ledger: &Ledger,
    mut change: Change,
    old: &[ContentId],
    new: &[&[u8]],
) -> Result<Change, Refusal> {
    if new.iter().any(|bytes| bytes.len() > MAX_ITEM_BYTES) {
        return Err(Refusal::conflict(format!(
            "hosts take at most {} MiB at once: publish this in parts",
            MAX_ITEM_BYTES >> 20
        )));
    }
    let mut items = entries(ledger)?;
    items.retain(|it| !old.contains(&it.id));
    for key in old.iter().map(ToString::to_string) {
        change = change.delete(CONTENT, &key).delete(CONTENT_BYTES, &key);
    }
    for bytes in new {
        let entry = Entry::of(bytes, Purpose::REFERENCE);
        let key = entry.id.to_string();
        change = change.put(CONTENT_BYTES, &key, bytes.to_vec());
        change = change.put(CONTENT, &key, tables::encode(&entry));
        items.retain(|it| it.id != entry.id);
        items.push(entry);
    }
    let total: usize = items.iter().map(|it| it.bytes as usize).sum();
    if !new.is_empty() && (items.len() > MAX_ITEMS || total > MAX_TOTAL_BYTES) {
        return Err(Refusal::conflict(format!(
            "hosts keep at most {MAX_ITEMS} lists, of {} MiB in all: withdraw some",
            MAX_TOTAL_BYTES >> 20
        )));
    }
    Ok(if old.is_empty() && new.is_empty() { change } else { next_version(change) })
}

pub fn read(ledger: &Ledger, id: ContentId) -> Result<Vec<u8>, Refusal> {
    let row = ledger.get(CONTENT_BYTES, &id.to_string())?;
    Ok(row.ok_or_else(|| Refusal::unavailable("that has just changed: ask again"))?.value.into())
}

pub(super) fn entries(ledger: &Ledger) -> Result<Vec<Entry>, Refusal> {
    tables::all(ledger, CONTENT)
}

/// The revision of the last change to an item or an indicator.
pub(super) fn version(ledger: &Ledger) -> Result<u64, Refusal> {
    let rows =
        [ledger.get(CONTENT_VERSION, VERSION_KEY)?, ledger.get(INDICATOR_VERSION, VERSION_KEY)?];
    Ok(rows.into_iter().flatten().map(|row| row.revision).max().unwrap_or_default())
}

fn next_version(change: Change) -> Change {
    change.put(CONTENT_VERSION, VERSION_KEY, tables::encode(&()))
}
