//! What the queriers leave with a few relays, so that it outlasts the loss of all their disks.
//!
//! A relay can neither read nor alter a keepsake. It can only withhold it, or return an old one.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use miniz_oxide::deflate::compress_to_vec_zlib;
use miniz_oxide::inflate::decompress_to_vec_zlib;
use serde::{Deserialize, Serialize};
use tallyproof_api::restore::{Keepsake, Label};
use tallyproof_ledger::{Ledger, Revision, Scan};
use tallyproof_registry::{AgentEntry, Bytes, PublicKey, Registry, RelayId, SecretKey};
use tokio::sync::watch;

use super::mark::Mark;
use crate::blocking::run_blocking;
use crate::fleet::registry::Fleet;
use crate::refusal::Refusal;
use crate::tables::{self, AMENDMENTS, BARS, InRestore, MARKS, TOKENS};

/// How many relays hold one. Each fetches it whole at every change.
pub(super) const KEEPERS: usize = 16;
/// The most enrolments, moves and revocations of hosts in one.
const MAX_CHANGES: usize = 16_384;
const LOOK_AT_LEAST_EVERY: Duration = Duration::from_millis(500);

#[derive(Serialize, Deserialize)]
pub struct Contents {
    /// The registry's version, and the latest revision in `rows`. A newer keepsake has a greater pair.
    pub made_at: (u32, Revision),
    /// `hosts` has every change that came after this version.
    pub whole_after: u32,
    /// Oldest first, and each key once.
    pub hosts: Vec<KeptHost>,
    pub removed_relays: Vec<(String, PublicKey)>,
    pub rows: Vec<KeptRow>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct KeptHost {
    pub host: String,
    pub store: String,
    pub region: String,
    pub key: PublicKey,
    pub since: u32,
    /// When it was revoked, or another key took its name.
    pub until: Option<u32>,
}

#[derive(Serialize, Deserialize)]
pub struct KeptRow {
    pub table: String,
    pub key: String,
    /// JSON.
    pub value: String,
    pub revision: Revision,
}

/// The oldest relays, so that one which is a keeper in a backup stays one until it is removed.
pub fn keepers(registry: &Registry) -> impl Iterator<Item = RelayId> {
    registry.serving().map(|(id, _)| id).take(KEEPERS)
}

impl Contents {
    fn gather(ledger: &Ledger, registry: &Registry) -> Result<Self, Refusal> {
        let mut rows = Vec::new();
        for table in tables::with_fate(InRestore::Kept) {
            rows.extend(ledger.scan(table, Scan::default())?.into_iter().map(|row| KeptRow {
                table: table.name().into(),
                value: String::from_utf8_lossy(&row.value).into(),
                key: row.key,
                revision: row.revision,
            }));
        }
        let (hosts, whole_after) = latest_changes(registry, MAX_CHANGES);
        let removed = registry.relays.iter().filter(|it| it.removed);
        Ok(Self {
            made_at: (registry.version, rows.iter().map(|it| it.revision).max().unwrap_or(0)),
            whole_after,
            hosts,
            removed_relays: removed.map(|it| (it.name.clone(), it.key)).collect(),
            rows,
        })
    }

    fn seal(&self, querier_key: &SecretKey) -> Keepsake {
        let (key, (version, revision)) = (sealing_key(querier_key), self.made_at);
        let json = serde_json::to_vec(self).expect("a keepsake always encodes");
        let packed = compress_to_vec_zlib(&json, 1);
        let sealed = key.public().encrypt(&[&key.sign(&packed).0[..], &packed].concat());
        let sealer = key.derive("tallyproof keepsake label v1").0;
        let sealer = u32::from_le_bytes(Bytes::truncated(&sealer).0);
        Keepsake {
            label: Label { version, revision, sealer },
            sealed: sealed.expect("a derived key is sound"),
        }
    }

    /// `None` unless one of these keys sealed it.
    pub fn open(sealed: &[u8], querier_keys: &[SecretKey]) -> Option<Self> {
        querier_keys.iter().map(sealing_key).find_map(|key| {
            let signed = key.decrypt(sealed)?;
            let (signature, packed) = signed.split_first_chunk()?;
            key.public().verify(packed, &Bytes(*signature)).then_some(())?;
            serde_json::from_slice(&decompress_to_vec_zlib(packed).ok()?).ok()
        })
    }
}

fn sealing_key(querier_key: &SecretKey) -> SecretKey {
    SecretKey::from_seed(querier_key.derive("tallyproof keepsakes v1").0)
}

/// The present state of the hosts that changed last, and the version of the newest change that is
/// left out.
fn latest_changes(registry: &Registry, most: usize) -> (Vec<KeptHost>, u32) {
    let changed_in = |agent: &AgentEntry| agent.until.unwrap_or(agent.since);
    let mut versions: Vec<_> = registry.agents.iter().map(changed_in).collect();
    let left_out = versions.len().checked_sub(most + 1);
    let whole_after = left_out.map_or(0, |at| *versions.select_nth_unstable(at).1);
    // A host that has moved has several entries, of which the last holds.
    let mut keys = HashSet::new();
    let recent = registry.agents.iter().rev().filter(|it| changed_in(it) > whole_after);
    let kept = recent.filter(|it| keys.insert(it.key)).map(|it| KeptHost {
        host: it.host.clone(),
        store: registry.stores[it.store.index()].name.clone(),
        region: it.region.clone(),
        key: it.key,
        since: it.since,
        until: it.until,
    });
    let mut hosts: Vec<_> = kept.collect();
    hosts.reverse();
    (hosts, whole_after)
}

/// The keepsake that this querier hands out. There is none while the ledger bears a mark, since it
/// would replace those that the ledger needs.
pub struct Keepsakes(watch::Sender<Option<Arc<Keepsake>>>);

impl Keepsakes {
    pub fn start(ledger: Ledger, fleet: Arc<Fleet>) -> Arc<Self> {
        let keepsakes = Arc::new(Self(watch::Sender::new(None)));
        tokio::spawn(keepsakes.clone().follow(ledger, fleet));
        keepsakes
    }

    pub fn has_one(&self) -> bool {
        self.0.borrow().is_some()
    }

    /// Waits until there is one that should replace the one with this label.
    pub async fn newer_than(&self, held: Option<Label>) -> Option<Arc<Keepsake>> {
        let replaces = |own: Label| {
            let order = |it: Label| (it.version, it.revision);
            held.is_none_or(|held| own != held && order(own) >= order(held))
        };
        let mut own = self.0.subscribe();
        own.wait_for(|it| it.as_ref().is_some_and(|it| replaces(it.label))).await.ok()?.clone()
    }

    async fn follow(self: Arc<Self>, ledger: Ledger, fleet: Arc<Fleet>) {
        fleet.settled().await;
        let [mut tokens, mut bars, mut marks, mut versions] =
            [TOKENS, BARS, MARKS, AMENDMENTS].map(|table| ledger.watch(table));
        let mut made_from = None;
        loop {
            let revisions = Vec::from_iter(
                tables::with_fate(InRestore::Kept).map(|table| *ledger.watch(table).borrow()),
            );
            let registry = fleet.current().await;
            let sources = Some((registry.version, revisions));
            if !matches!(Mark::read(&ledger), Ok(None)) {
                (made_from, _) = (None, self.0.send_replace(None));
            } else if made_from != sources {
                let (ledger, key) = (ledger.clone(), fleet.files.querier_keys[0].clone());
                let make = move || Contents::gather(&ledger, &registry).map(|it| it.seal(&key));
                if let Ok(keepsake) = run_blocking(make).await {
                    (made_from, _) = (sources, self.0.send_replace(Some(keepsake.into())));
                }
            }
            tokio::select! {
                Ok(()) = tokens.changed() => {}
                Ok(()) = bars.changed() => {}
                Ok(()) = marks.changed() => {}
                Ok(()) = versions.changed() => {}
                () = tokio::time::sleep(LOOK_AT_LEAST_EVERY) => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyproof_registry::{AgentId, Edit, Settings};

    use super::*;

    fn key(number: u8) -> PublicKey {
        PublicKey(Bytes([number; 32]))
    }

    fn add(number: u8, store: &str) -> Edit {
        let (host, store, region) = (format!("h{number}"), store.into(), "west".into());
        Edit::AddAgent { host, store, region, key: key(number) }
    }

    #[test]
    fn a_keepsake_has_the_latest_state_of_each_host_and_says_how_far_back_it_reaches() {
        let mut registry = Registry::new(key(0), Settings::default());
        let remove = |id| Edit::RemoveAgent(AgentId(id));
        let versions = [
            vec![add(1, "a"), add(2, "a"), add(3, "a")],
            vec![add(4, "a")],
            vec![remove(0), add(1, "b")],
            vec![remove(1)],
        ];
        versions.iter().for_each(|edits| registry.amend(registry.amendment(edits)));
        let kept = |most| {
            let (hosts, whole_after) = latest_changes(&registry, most);
            let state = |it: &KeptHost| format!("{} {} {:?}", it.host, it.store, it.until);
            (hosts.iter().map(state).collect::<Vec<_>>().join(", "), whole_after)
        };
        assert_eq!(kept(5), ("h2 a Some(5), h3 a None, h4 a None, h1 b None".into(), 0));
        assert_eq!(kept(4), ("h2 a Some(5), h4 a None, h1 b None".into(), 2));
        assert_eq!(kept(2), ("h2 a Some(5)".into(), 4));
    }

    #[test]
    fn only_the_queriers_can_read_or_make_a_keepsake() {
        let (hosts, removed_relays, rows) = Default::default();
        let contents = Contents { made_at: (7, 9), whole_after: 0, hosts, removed_relays, rows };
        let [old, new] = [(); 2].map(|()| SecretKey::generate());
        let mut sealed = contents.seal(&old).sealed;
        assert!(Contents::open(&sealed, std::slice::from_ref(&new)).is_none());
        let keys = [new, old];
        assert_eq!(Contents::open(&sealed, &keys).unwrap().made_at, (7, 9));
        sealed[70] ^= 1;
        assert!(Contents::open(&sealed, &keys).is_none());
    }
}
