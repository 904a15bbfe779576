//! The registry in the ledger: a snapshot, and the amendments that have been made since.
//!
//! The leader writes a new snapshot, and deletes what that replaces, whenever the amendments have
//! become many or large. So the space that they take, and the time to start, depend on the size of
//! the registry and not on the length of its history.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyproof_ledger::{Change, KeptRows, Ledger, Revision, Row, Scan};
use tallyproof_registry::{Amendment, Bytes, Registry};

use super::registry::Fleet;
use crate::blocking::run_blocking;
use crate::refusal::Refusal;
use crate::tables::{self, AMENDMENTS, SNAPSHOTS};

/// A snapshot is due after this many amendments: 43 minutes' worth with 3,000 relays.
const MAX_AMENDMENTS: usize = 256;
/// A snapshot is also due once the amendments take more bytes than both the last snapshot and this.
const TOLERATED_BYTES: usize = 4 << 20;
/// A snapshot is written in pieces of this size, each a separate change, so that saving an answer
/// never waits behind more than one piece.
const PIECE_BYTES: usize = 512 << 10;
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// Bounds the memory that amendments take while they are read.
const AMENDMENTS_AT_ONCE: usize = 16;

/// The key of the snapshot's head row. It is in the amendments table, so that watchers of that
/// table see a new snapshot.
const HEAD: &str = "0000000000";

#[derive(Serialize, Deserialize)]
struct Head {
    version: u32,
    bytes: usize,
    hash: Bytes<32>,
}

/// Brings `registry` up to date with this querier's copy of the ledger.
pub fn replay(ledger: &Ledger, mut registry: Arc<Registry>) -> Result<Arc<Registry>, Refusal> {
    loop {
        let rows = amendments_after(ledger, registry.version)?;
        // Read the head after the rows, to notice a snapshot that has just deleted some of them.
        if let Some((head, _)) = head(ledger)?.filter(|(head, _)| head.version > registry.version) {
            let snapshot = read_snapshot(ledger, &head)?;
            (snapshot.fleet_key == registry.fleet_key).then_some(()).ok_or_else(mismatch)?;
            registry = Arc::new(snapshot);
            continue;
        }
        if rows.is_empty() {
            return Ok(registry);
        }
        for row in &rows {
            let amendment: Amendment = tables::decode(row)?;
            amendment.applies_to(&registry).then_some(()).ok_or_else(mismatch)?;
            Arc::make_mut(&mut registry).amend(amendment);
        }
    }
}

/// The newest version that the rows of a kept store lead to, from the fleet's `first`.
pub fn of_kept(rows: &KeptRows, first: Registry) -> Option<Registry> {
    let row = |key: &str| rows.get(&(AMENDMENTS.into(), key.into()));
    let mut registry = first;
    if let Some(head) = row(HEAD) {
        let head: Head = serde_json::from_slice(head).ok()?;
        let prefix = key(head.version);
        let pieces =
            rows.iter().filter(|((table, key), _)| table == SNAPSHOTS && key.starts_with(&prefix));
        let bytes = Vec::from_iter(pieces.flat_map(|(_, piece)| piece.iter().copied()));
        let snapshot =
            Registry::from_bytes(&bytes).ok().filter(|_| blake3::hash(&bytes) == head.hash.0);
        registry = snapshot.filter(|it| it.fleet_key == registry.fleet_key)?;
    }
    let next = |version| serde_json::from_slice::<Amendment>(row(&key(version + 1))?).ok();
    while let Some(amendment) = next(registry.version).filter(|it| it.applies_to(&registry)) {
        registry.amend(amendment);
    }
    Some(registry)
}

/// A change that can be made only while `registry` is the newest version.
pub fn expect_newest(ledger: &Ledger, registry: &Registry) -> Result<Change, Refusal> {
    // Check the head too, because the next amendment's row is also absent once a snapshot has
    // replaced it.
    let head = head(ledger)?;
    if head.as_ref().is_some_and(|(head, _)| head.version > registry.version) {
        return Err(Refusal::unavailable("the registry has just changed"));
    }
    let change = expect_head(head.map(|(_, revision)| revision));
    Ok(change.expect(AMENDMENTS, &key(registry.version + 1), None))
}

/// An amendment's key is one more than the version that it applies to.
pub fn append(change: Change, registry: &Registry, amendment: &Amendment) -> Change {
    change.put(AMENDMENTS, &key(registry.version + 1), tables::encode(amendment))
}

/// Changes that, applied in order, write `registry` as the ledger's first snapshot. They do nothing
/// if it already has one.
pub fn first_snapshot(registry: &Registry) -> Vec<Change> {
    let (mut changes, last) = snapshot(registry, None);
    changes.push(last);
    changes
}

pub async fn compact(ledger: Ledger, fleet: Arc<Fleet>) {
    fleet.settled().await;
    let mut revisions = ledger.watch(AMENDMENTS);
    revisions.mark_changed();
    let mut tail = Tail::default();
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        // Versions that are coming back from a damaged store look for the ones before them.
        let is_due = ledger.is_leader() && ledger.is_caught_up();
        if !is_due || !matches!(revisions.has_changed(), Ok(true)) {
            continue;
        }
        revisions.mark_unchanged();
        match compact_if_due(&ledger, &fleet, std::mem::take(&mut tail)).await {
            Ok(measured) => tail = measured,
            Err(refusal) => {
                tracing::warn!(refusal.reason, "cannot save a snapshot of the registry yet");
                revisions.mark_changed();
            }
        }
    }
}

/// The amendments that follow one snapshot, as far as they have been measured.
#[derive(Default)]
struct Tail {
    head: Option<Revision>,
    keys: Vec<String>,
    bytes: usize,
}

impl Tail {
    /// Adds the amendments up to `version` to the tally, and returns whether a snapshot is due.
    fn measure(&mut self, ledger: &Ledger, version: u32) -> Result<bool, Refusal> {
        let (head, revision) = head(ledger)?.unzip();
        if revision != self.head {
            *self = Self { head: revision, ..Self::default() };
        }
        loop {
            let after = Some(self.keys.last().map_or(HEAD, String::as_str).into());
            let scan = Scan { after, limit: AMENDMENTS_AT_ONCE, ..Scan::default() };
            let mut rows = ledger.scan(AMENDMENTS, scan)?;
            rows.retain(|row| row.key <= key(version));
            if rows.is_empty() {
                let tolerated = head.map_or(0, |head| head.bytes).max(TOLERATED_BYTES);
                return Ok(self.keys.len() >= MAX_AMENDMENTS || self.bytes > tolerated);
            }
            self.bytes += rows.iter().map(|row| row.value.len()).sum::<usize>();
            self.keys.extend(rows.into_iter().map(|row| row.key));
        }
    }
}

async fn compact_if_due(ledger: &Ledger, fleet: &Fleet, mut tail: Tail) -> Result<Tail, Refusal> {
    let (registry, shared) = (fleet.current().await, ledger.clone());
    let version = registry.version;
    let plan = move || {
        if !tail.measure(&shared, version)? {
            return Ok::<_, Refusal>((tail, Vec::new()));
        }
        let (mut changes, last) = snapshot(&registry, tail.head);
        let last = tail.keys.iter().fold(last, |last, key| last.delete(AMENDMENTS, key));
        // This also deletes the pieces of any snapshot that was begun and never finished.
        let pieces = shared.scan(SNAPSHOTS, Scan::default())?;
        let older = pieces.iter().filter(|piece| piece.key < key(version));
        changes.push(older.fold(last, |last, piece| last.delete(SNAPSHOTS, &piece.key)));
        Ok((Tail::default(), changes))
    };
    let (tail, changes) = run_blocking(plan).await?;
    if !changes.is_empty() {
        for change in changes {
            tables::commit(ledger, change, "another querier has saved one").await?;
        }
        tracing::info!(version, "saved a snapshot of the registry");
    }
    Ok(tail)
}

/// Returns the changes that write the pieces, and the change that then makes them the snapshot. A
/// version always encodes to the same bytes, so two queriers that write it at once do no harm.
fn snapshot(registry: &Registry, replaces: Option<Revision>) -> (Vec<Change>, Change) {
    let (version, bytes) = (registry.version, registry.to_bytes());
    let pieces = bytes.chunks(PIECE_BYTES).enumerate().map(|(number, piece)| {
        let key = format!("{}/{number:06}", key(version));
        expect_head(replaces).put(SNAPSHOTS, &key, piece.to_vec())
    });
    let head = Head { version, bytes: bytes.len(), hash: Bytes(blake3::hash(&bytes).into()) };
    (pieces.collect(), expect_head(replaces).put(AMENDMENTS, HEAD, tables::encode(&head)))
}

fn read_snapshot(ledger: &Ledger, head: &Head) -> Result<Registry, Refusal> {
    let pieces = ledger.scan(SNAPSHOTS, Scan { prefix: key(head.version), ..Scan::default() })?;
    let mut bytes = Vec::with_capacity(head.bytes);
    pieces.into_iter().for_each(|piece| bytes.extend_from_slice(&piece.value));
    if blake3::hash(&bytes) != head.hash.0 {
        return Err(Refusal::unavailable("the registry's snapshot changed while it was read"));
    }
    Registry::from_bytes(&bytes).map_err(|_| {
        Refusal::unavailable("cannot read the registry's snapshot: upgrade this querier")
    })
}

fn amendments_after(ledger: &Ledger, version: u32) -> Result<Vec<Row>, Refusal> {
    let scan = Scan { after: Some(key(version)), limit: AMENDMENTS_AT_ONCE, ..Scan::default() };
    Ok(ledger.scan(AMENDMENTS, scan)?)
}

fn head(ledger: &Ledger) -> Result<Option<(Head, Revision)>, Refusal> {
    let row = ledger.get(AMENDMENTS, HEAD)?;
    row.map(|row| Ok((tables::decode(&row)?, row.revision))).transpose()
}

fn expect_head(revision: Option<Revision>) -> Change {
    Change::new().expect(AMENDMENTS, HEAD, revision)
}

fn key(version: u32) -> String {
    format!("{version:010}")
}

fn mismatch() -> Refusal {
    Refusal::unavailable("`registry_file` does not belong with this ledger")
}
