//! The registry in the ledger: a snapshot, and the amendments that have been made since.
//!
//! The leader writes a new snapshot, and deletes what that replaces, whenever the amendments have
//! become many or large. So the space that they take, and the time to start, depend on the size of
//! the registry and not on the length of its history.
//!
//! Each version builds on the one before, so none may rest on a single change. Every amendment has
//! a *spare*, which an earlier change wrote, and the snapshot before the last is kept with the spares
//! that follow it. They are read only after a change was destroyed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use miniz_oxide::deflate::compress_to_vec_zlib;
use miniz_oxide::inflate::decompress_to_vec_zlib;
use serde::{Deserialize, Serialize};
use tallyproof_ledger::{Change, Changed, KeptRows, Ledger, Revision, Row, Scan, Table};
use tallyproof_protocol::PathChanges;
use tallyproof_registry::{Amendment, Bytes, Registry};
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, AMENDMENTS, KEYS, SNAPSHOTS};

use super::keys;
use super::registry::Fleet;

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
/// In the snapshots' table, followed by the amendment's key. A spare is that row, compressed.
const SPARE: &str = "spare/";

#[derive(Serialize, Deserialize)]
struct Head {
    version: u32,
    bytes: usize,
    hash: Bytes<32>,
}

/// Brings `registry` up to date with this querier's copy of the ledger. Also returns the paths that
/// changed on the way.
pub fn replay(
    ledger: &Ledger,
    mut registry: Arc<Registry>,
) -> Result<(Arc<Registry>, PathChanges), Refusal> {
    let (mut changes, now_s) = (PathChanges::since(&registry), ledger.agreed_time_ms() / 1000);
    let age = |it: &Registry| Duration::from_secs(now_s.saturating_sub(it.version.into()));
    loop {
        let rows = amendments_after(ledger, registry.version)?;
        // Read the head after the rows, to notice a snapshot that has just deleted some of them.
        if let Some((head, _)) = head(ledger)?.filter(|(head, _)| head.version > registry.version) {
            let snapshot = read_snapshot(ledger, &head)?;
            (snapshot.fleet_key == registry.fleet_key).then_some(()).ok_or_else(mismatch)?;
            registry = Arc::new(snapshot);
            changes.skip_to(&registry, age(&registry));
            continue;
        }
        if rows.is_empty() {
            return Ok((registry, changes));
        }
        for row in &rows {
            let amendment: Amendment = tables::decode(row)?;
            amendment.applies_to(&registry).then_some(()).ok_or_else(mismatch)?;
            Arc::make_mut(&mut registry).amend(amendment);
            changes.add(&registry, age(&registry));
        }
    }
}

/// The newest version that the rows of a kept store lead to, from the fleet's `first`.
pub fn of_kept(rows: &KeptRows, first: Registry) -> Option<Registry> {
    let row =
        |table: Table, key: &str| rows.get(&(table.name().into(), key.into())).map(|it| &it[..]);
    let head = row(AMENDMENTS, HEAD).and_then(|head| serde_json::from_slice::<Head>(head).ok());
    let mut snapshots = BTreeMap::<u32, Vec<u8>>::new();
    for ((_, name), piece) in rows.iter().filter(|((table, _), _)| table == SNAPSHOTS.name()) {
        let Some(version) = version_of_piece(name) else { continue };
        let bytes = snapshots.entry(version).or_default();
        // Nothing is added after a piece that is missing.
        if *name == piece_key(version, bytes.len() / PIECE_BYTES) {
            bytes.extend_from_slice(piece);
        }
    }
    let is_whole = |bytes: &&Vec<u8>| {
        !bytes.len().is_multiple_of(PIECE_BYTES)
            || head.as_ref().is_some_and(|head| blake3::hash(bytes) == head.hash.0)
    };
    let whole = snapshots.values().rev().filter(is_whole);
    let mut bases = whole.filter_map(|bytes| Registry::from_bytes(bytes).ok());
    let mut registry = bases.find(|it| it.fleet_key == first.fleet_key).unwrap_or(first);
    let next = |version: u32| {
        let spare = || unpack_spare(row(SNAPSHOTS, &spare_key(version))?);
        let json = row(AMENDMENTS, &key_after(version)).map(Vec::from).or_else(spare)?;
        serde_json::from_slice::<Amendment>(&json).ok()
    };
    while let Some(amendment) = next(registry.version).filter(|it| it.applies_to(&registry)) {
        registry.amend(amendment);
    }
    Some(registry).filter(|it| head.is_none_or(|head| it.version >= head.version))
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
    Ok(change.expect(AMENDMENTS, &key_after(registry.version), None))
}

/// A change that may append an amendment, and the change that must first write its spare.
pub struct Plan {
    change: Change,
    spare: Option<(String, Change)>,
}

impl Plan {
    pub fn without_a_version(change: Change) -> Self {
        Self { change, spare: None }
    }

    /// `change` must [`expect_newest`].
    pub fn appending(
        ledger: &Ledger,
        change: Change,
        registry: &Registry,
        amendment: &Amendment,
    ) -> Result<Self, Refusal> {
        let (name, json) = (spare_key(registry.version), tables::encode(amendment));
        let packed = compress_to_vec_zlib(&json, 1);
        let mut spare = expect_newest(ledger, registry)?.put(SNAPSHOTS, &name, packed);
        // No version with a new fleet key can be used without its salt, so that is written twice too.
        if let Some(key) = amendment.newest_fleet_key()
            && let Some(Row { key, value, revision }) = ledger.get(KEYS, &keys::row_key(&key))?
        {
            spare = spare.expect(KEYS, &key, Some(revision)).put(KEYS, &key, value);
        }
        let change = change.put(AMENDMENTS, &key_after(registry.version), json);
        Ok(Self { change, spare: Some((name, spare)) })
    }

    /// Makes no version if something that it expects no longer holds.
    pub async fn commit(self, ledger: &Ledger) -> Result<(), Refusal> {
        let mut change = self.change;
        if let Some((name, spare)) = self.spare {
            let Changed::Done(revision) = ledger.change(spare, ledger_deadline()).await? else {
                return Ok(());
            };
            change = change.expect(SNAPSHOTS, &name, Some(revision));
        }
        ledger.change(change, ledger_deadline()).await?;
        Ok(())
    }
}

/// The key of the amendment that applies to this version.
pub fn key_after(version: u32) -> String {
    key(version + 1)
}

/// The key of that amendment's spare.
pub fn spare_key(version: u32) -> String {
    format!("{SPARE}{}", key_after(version))
}

/// The version that the spare with this key applies to, or `None` if it is no spare.
pub fn version_before_spare(key: &str) -> Option<u32> {
    key.strip_prefix(SPARE)?.parse::<u32>().ok()?.checked_sub(1)
}

/// The amendment's row.
pub fn unpack_spare(spare: &[u8]) -> Option<Vec<u8>> {
    decompress_to_vec_zlib(spare).ok()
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
        let previous = head(&shared)?.map(|(head, _)| head.version);
        let rows = shared.scan(SNAPSHOTS, Scan::default())?;
        let unused = rows.iter().filter(|row| is_unused(&row.key, previous, version));
        changes.push(unused.fold(last, |last, row| last.delete(SNAPSHOTS, &row.key)));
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

/// Whether this row of the snapshots' table can go once the snapshot `new` follows `previous`. So can
/// the pieces of one that was begun and never finished.
fn is_unused(key: &str, previous: Option<u32>, new: u32) -> bool {
    match version_of_piece(key) {
        Some(version) => version < new && Some(version) != previous,
        None => version_before_spare(key) < previous,
    }
}

fn piece_key(version: u32, number: usize) -> String {
    format!("{}/{number:06}", key(version))
}

fn version_of_piece(key: &str) -> Option<u32> {
    key.split_once('/')?.0.parse().ok()
}

/// Returns the changes that write the pieces, and the change that then makes them the snapshot. A
/// version always encodes to the same bytes, so two queriers that write it at once do no harm.
fn snapshot(registry: &Registry, replaces: Option<Revision>) -> (Vec<Change>, Change) {
    let (version, bytes) = (registry.version, registry.to_bytes());
    let pieces = bytes.chunks(PIECE_BYTES).enumerate().map(|(number, piece)| {
        expect_head(replaces).put(SNAPSHOTS, &piece_key(version, number), piece.to_vec())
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

#[cfg(test)]
mod tests {
    use tallyproof_registry::{AgentId, Edit, PublicKey, SecretKey, Settings};

    use super::*;

    /// Eleven versions, with a snapshot of several pieces at every third.
    fn kept_rows() -> (Registry, Registry, KeptRows) {
        let first = Registry::new(SecretKey::from_seed([1; 32]).public(), Settings::default());
        let (mut registry, mut rows, mut previous) = (first.clone(), KeptRows::new(), None);
        for round in 1..=11u32 {
            let enrol = |number: u32| Edit::AddAgent {
                host: format!("{round}-{number:0>200}"),
                store: format!("s{}", (round + number % 3) * 7),
                region: "west".into(),
                key: PublicKey(Bytes(blake3::hash(&(round << 16 | number).to_be_bytes()).into())),
            };
            let edits =
                Vec::from_iter((0..600).map(enrol).chain([Edit::RemoveAgent(AgentId(round))]));
            let (amendment, before) = (registry.amendment(&edits), registry.version);
            let json = tables::encode(&amendment);
            rows.insert(
                (SNAPSHOTS.name().into(), spare_key(before)),
                compress_to_vec_zlib(&json, 1).into(),
            );
            rows.insert((AMENDMENTS.name().into(), key_after(before)), json.into());
            registry.amend(amendment);
            if round % 3 == 0 {
                let (version, bytes) = (registry.version, registry.to_bytes());
                rows.retain(|(table, key), _| {
                    table == SNAPSHOTS.name() && !is_unused(key, previous, version)
                });
                for (number, piece) in bytes.chunks(PIECE_BYTES).enumerate() {
                    rows.insert(
                        (SNAPSHOTS.name().into(), piece_key(version, number)),
                        piece.to_vec().into(),
                    );
                }
                let head =
                    Head { version, bytes: bytes.len(), hash: Bytes(blake3::hash(&bytes).into()) };
                rows.insert((AMENDMENTS.name().into(), HEAD.into()), tables::encode(&head).into());
                previous = Some(version);
            }
        }
        (first, registry, rows)
    }

    #[test]
    fn the_newest_registry_outlasts_the_loss_of_any_one_row() {
        let (first, newest, rows) = kept_rows();
        let kept = |is: fn(&str) -> Option<u32>| rows.keys().filter_map(move |(_, key)| is(key));
        assert_eq!(kept(version_before_spare).count(), 5);
        assert_eq!(kept(version_of_piece).min(), Some(first.version + 6));
        assert!(kept(version_of_piece).count() >= 5);
        for lost in rows.keys() {
            let mut rest = rows.clone();
            rest.remove(lost);
            assert!(of_kept(&rest, first.clone()).as_ref() == Some(&newest), "without {lost:?}");
        }
    }
}
