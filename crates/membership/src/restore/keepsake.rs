//! What the queriers leave with a few relays, so that it outlasts the loss of all their disks.
//!
//! A relay can neither read nor alter a keepsake. It can only withhold it, or return an old one.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};
use std::net::SocketAddr;

use miniz_oxide::deflate::compress_to_vec_zlib;
use miniz_oxide::inflate::decompress_to_vec_zlib;
use serde::{Deserialize, Serialize};
use tallyproof_api::restore::{Keepsake, Label};
use tallyproof_ledger::{Ledger, Revision, Row, Snapshot, TERMS, Table, Term};
use tallyproof_registry::{
    AgentEntry, Bytes, PublicKey, Registry, RelayId, SecretKey, Settings, StoreId,
};
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{
    self as tables, AMENDMENTS, DECLARED, InRestore, QUESTIONS, REGAINED, RESTORE_MARK, SESSIONS,
};

use super::done_since::DoneSince;
use super::homes;
use super::knowledge::{Knowledge, MadeAt, Moment, learned_from};
use super::loss::Loss;
use super::placed::Placed;

/// How many relays hold one. Each fetches it whole at every change.
pub(crate) const KEEPERS: usize = 16;
/// What a keepsake's stamp is made for, so that no other stamp can pass for one.
const KEEPSAKE_STAMP: &str = "tallyproof keepsake stamp v1";
/// The most enrolments, moves and revocations of hosts in one.
const MAX_CHANGES: usize = 16_384;
/// Any analyst can name questions. Beyond this a keepsake has only their names, so that it can be returned.
const MAX_QUESTION_BYTES: usize = 1 << 20;
/// The most rows of a table that is [`InRestore::KeptLatest`]. See journal/runs-in-keepsakes.md.
const MAX_LATEST_ROWS: usize = 4096;

/// One that an earlier release made has only the first five fields.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Contents {
    pub made_at: MadeAt,
    /// `hosts` has every change that came after this version.
    pub whole_after: u32,
    /// Oldest first, and each key once.
    pub hosts: Vec<KeptHost>,
    pub removed_relays: Vec<(String, PublicKey)>,
    pub rows: Vec<KeptRow>,
    /// The tables of which `rows` has every row.
    pub tables: Vec<String>,
    /// For each table of which it has only the latest rows, the newest revision that found no room.
    pub left_out: BTreeMap<String, Revision>,
    /// The history that it is of, up to `made_at`.
    pub terms: Vec<Term>,
    /// What that history had got back of others.
    pub learned: Vec<Moment>,
    pub layout: Option<Layout>,
    /// The keys that ended without being revoked. See [`crate::expired`].
    pub expired: HashSet<PublicKey>,
    /// Each key whose host was reimaged, oldest first, and the key that stands for that host now.
    pub reimaged: Vec<(PublicKey, PublicKey)>,
    /// What the ledger that made it was still waiting for, after a restore.
    pub owed: Vec<Loss>,
    pub lacks_questions: bool,
    /// Whether that ledger had got too few keepsakes back to know that it had every revocation.
    pub may_be_stale: bool,
    /// Where the keys of `hosts` were enrolled, oldest first. See [`crate::hardware`].
    pub hardware: Vec<(PublicKey, String)>,
    /// By the querier's name. See [`homes`].
    pub homes: BTreeMap<String, SocketAddr>,
    /// What people had chosen during an unfinished restore, which no earlier keepsake may undo.
    pub chosen: DoneSince,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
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
    pub value: Value,
    pub revision: Revision,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub enum Value {
    Text(String),
    Packed {
        #[serde(with = "hex")]
        hex: Vec<u8>,
    },
}

/// What people have chosen in the registry, beside its hosts. It goes by names, since IDs are given again.
#[derive(Serialize, Deserialize)]
pub struct Layout {
    pub settings: Settings,
    pub relays: Vec<(String, PublicKey, SocketAddr)>,
    /// By the relay's name.
    #[serde(default)]
    pub zones: BTreeMap<String, String>,
    /// By the querier's name.
    #[serde(default)]
    pub queriers: BTreeMap<String, SocketAddr>,
    pub without_lan: Vec<String>,
    pub moved_stores: Vec<MovedStore>,
    /// The version that staged the newest fleet key.
    pub rotated_in: u32,
}

#[derive(Serialize, Deserialize)]
pub struct MovedStore {
    pub store: String,
    pub relays: Vec<String>,
    pub shunned: Vec<String>,
}

/// The oldest relays, so that one which is a keeper in a backup stays one until it is removed.
pub fn keepers(registry: &Registry) -> impl Iterator<Item = RelayId> {
    registry.serving().map(|(id, _)| id).take(KEEPERS)
}

/// The keepers, and then a few *reserves*, which hold a keepsake too but vouch for nothing. Those are of
/// all ages, and so of other sites than the keepers. Each is the first after a doubling of the IDs, so that
/// it stays one as the fleet grows.
pub fn holders(registry: &Registry) -> impl Iterator<Item = RelayId> {
    let mut ages = HashSet::new();
    let others = registry.serving().map(|(id, _)| id).skip(KEEPERS);
    keepers(registry).chain(others.filter(move |id| ages.insert(id.0.ilog2())))
}

pub fn tables_in_it() -> impl Iterator<Item = Table> {
    DECLARED.iter().filter(|it| it.in_restore.is_in_keepsakes()).map(|it| it.table)
}

/// A change to one of these makes a new keepsake too. So a rollback shows even if it loses only a term,
/// whose sweeps would outrank the present ones, or the end of a session.
pub const DATED_BY: [Table; 5] = [AMENDMENTS, TERMS, SESSIONS, REGAINED, RESTORE_MARK];

impl Contents {
    pub(crate) fn gather(ledger: &Ledger, registry: &Registry) -> Result<Self, Refusal> {
        let whole = tables_in_it().chain([REGAINED]).collect();
        let Snapshot { tables, revision, mut terms } = ledger.snapshot(whole, DATED_BY.into())?;
        terms.iter_mut().for_each(|term| term.last = term.last.min(revision));
        let (hosts, whole_after) = latest_changes(registry, &Placed::read(ledger)?, MAX_CHANGES);
        let removed = registry.relays.iter().filter(|it| it.removed);
        let mut contents = Self {
            made_at: (registry.version, revision),
            whole_after,
            hosts,
            removed_relays: removed.map(|it| (it.name.clone(), it.key)).collect(),
            terms,
            layout: Some(Layout::of(registry)),
            homes: homes::all(ledger)?,
            ..Self::default()
        };
        for (table, mut rows) in tables {
            if table == QUESTIONS
                && rows.iter().map(|it| it.value.len()).sum::<usize>() > MAX_QUESTION_BYTES
            {
                rows.iter_mut().for_each(|row| row.value.clear());
                contents.lacks_questions = true;
            }
            if table == REGAINED {
                contents.learned = learned_from(&rows)?;
                continue;
            }
            match keep_the_latest(table, &mut rows) {
                Some(newest) => _ = contents.left_out.insert(table.name().into(), newest),
                None => contents.tables.push(table.name().into()),
            }
            contents.rows.extend(rows.into_iter().map(|row| KeptRow::new(table, row)));
        }
        Ok(contents)
    }

    pub(crate) fn knowledge(&self) -> Knowledge {
        Knowledge::new(&self.terms, &self.learned)
    }

    pub(crate) fn moment(&self) -> Option<Moment> {
        self.terms.last().map(Moment::end_of)
    }

    pub(crate) fn seal(&self, querier_key: &SecretKey) -> Keepsake {
        let (key, (version, revision)) = (sealing_key(querier_key), self.made_at);
        let json = serde_json::to_vec(self).expect("a keepsake always encodes");
        let packed = compress_to_vec_zlib(&json, 1);
        let sealed = key.public().encrypt(&[&key.sign(&packed).0[..], &packed].concat());
        let sealer = key.derive("tallyproof keepsake label v1").0;
        let sealer = u32::from_le_bytes(Bytes::truncated(&sealer).0);
        let stamp = self.moment().map(|it| stamp(KEEPSAKE_STAMP, it, querier_key));
        Keepsake {
            label: Label { version, revision, sealer },
            stamp: stamp.unwrap_or_default(),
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

impl KeptRow {
    fn new(table: Table, Row { key, value, revision }: Row) -> Self {
        let value = match tables::declared(table.name()).map(|it| it.in_restore) {
            Some(InRestore::Named(_)) => Value::Text(String::new()),
            _ => String::from_utf8(value.into())
                .map_or_else(|it| Value::Packed { hex: it.into_bytes() }, Value::Text),
        };
        Self { table: table.name().into(), key, value, revision }
    }
}

impl Value {
    pub fn bytes(&self) -> &[u8] {
        match self {
            Self::Text(text) => text.as_bytes(),
            Self::Packed { hex } => hex,
        }
    }
}

impl Layout {
    fn of(registry: &Registry) -> Self {
        let relay = |id: &RelayId| registry.relays[id.index()].name.clone();
        let store = |id: &StoreId| &registry.stores[id.index()];
        let moved = |pairs: &[&(StoreId, RelayId)]| MovedStore {
            store: store(&pairs[0].0).name.clone(),
            relays: store(&pairs[0].0).relays.iter().map(relay).collect(),
            shunned: pairs.iter().map(|it| relay(&it.1)).collect(),
        };
        let shunned = Vec::from_iter(&registry.shunned);
        Self {
            settings: registry.settings,
            relays: registry
                .serving()
                .map(|(_, it)| (it.name.clone(), it.key, it.address))
                .collect(),
            zones: registry
                .serving()
                .filter_map(|(id, it)| Some((it.name.clone(), registry.zone_of(id)?.into())))
                .collect(),
            queriers: registry.queriers.iter().map(|it| (it.name.clone(), it.address)).collect(),
            without_lan: registry.without_lan.iter().map(|id| store(id).name.clone()).collect(),
            moved_stores: shunned.chunk_by(|a, b| a.0 == b.0).map(moved).collect(),
            rotated_in: registry.keys().newest().staged,
        }
    }
}

/// Returns the newest revision among the rows that it drops.
fn keep_the_latest(table: Table, rows: &mut Vec<Row>) -> Option<Revision> {
    let is_bounded = matches!(tables::declared(table.name())?.in_restore, InRestore::KeptLatest(_));
    (is_bounded && rows.len() > MAX_LATEST_ROWS).then(|| {
        rows.select_nth_unstable_by_key(MAX_LATEST_ROWS, |it| Reverse(it.revision));
        rows.split_off(MAX_LATEST_ROWS)[0].revision
    })
}

pub(crate) fn stamp(purpose: &str, moment: Moment, querier_key: &SecretKey) -> String {
    let text = format!("{}-{}", moment.term, moment.revision);
    format!("{text}-{}", stamp_tag(purpose, &text, querier_key))
}

/// The moment of the keepsake with this stamp, if one of these keys stamped it.
pub fn read_stamp(stamp: &str, querier_keys: &[SecretKey]) -> Option<Moment> {
    read_stamp_for(KEEPSAKE_STAMP, stamp, querier_keys)
}

pub(crate) fn read_stamp_for(
    purpose: &str,
    stamp: &str,
    querier_keys: &[SecretKey],
) -> Option<Moment> {
    let (text, tag) = stamp.rsplit_once('-')?;
    let tag = blake3::Hash::from_hex(tag).ok()?;
    querier_keys.iter().find(|key| stamp_tag(purpose, text, key) == tag)?;
    let (term, revision) = text.split_once('-')?;
    Some(Moment { term: term.parse().ok()?, revision: revision.parse().ok()? })
}

fn stamp_tag(purpose: &str, text: &str, querier_key: &SecretKey) -> blake3::Hash {
    blake3::keyed_hash(&querier_key.derive(purpose).0, text.as_bytes())
}

fn sealing_key(querier_key: &SecretKey) -> SecretKey {
    SecretKey::from_seed(querier_key.derive("tallyproof keepsakes v1").0)
}

/// The present state of the hosts that changed last, and the version of the newest change that is
/// left out.
fn latest_changes(registry: &Registry, placed: &Placed, most: usize) -> (Vec<KeptHost>, u32) {
    let changed_in = |agent: &AgentEntry| agent.until.unwrap_or(placed.since(agent));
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
        since: placed.since(it),
        until: it.until,
    });
    let mut hosts: Vec<_> = kept.collect();
    hosts.reverse();
    (hosts, whole_after)
}

#[cfg(test)]
mod tests {
    use tallyproof_ledger::Change;
    use tallyproof_registry::{AgentId, Edit, Settings};
    use tallyproof_serving::deadlines::ledger_deadline;
    use tallyproof_tables::{TOKEN_NAMES, TOKENS};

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
            let (hosts, whole_after) = latest_changes(&registry, &Placed::default(), most);
            let state = |it: &KeptHost| format!("{} {} {:?}", it.host, it.store, it.until);
            (hosts.iter().map(state).collect::<Vec<_>>().join(", "), whole_after)
        };
        assert_eq!(kept(5), ("h2 a Some(5), h3 a None, h4 a None, h1 b None".into(), 0));
        assert_eq!(kept(4), ("h2 a Some(5), h4 a None, h1 b None".into(), 2));
        assert_eq!(kept(2), ("h2 a Some(5)".into(), 4));
    }

    /// A backup that is older than `whole_after` then leaves the restore unfinished.
    #[test]
    fn a_keepsake_that_has_no_room_for_a_host_does_not_claim_to_reach_back_to_it() {
        let mut registry = Registry::new(key(0), Settings::default());
        (1..=3).for_each(|number| registry.amend(registry.amendment(&[add(number, "a")])));
        let (hosts, whole_after) = latest_changes(&registry, &Placed::default(), 2);
        assert_eq!(hosts.len(), 2);
        for agent in &registry.agents {
            assert_eq!(hosts.iter().any(|it| it.key == agent.key), agent.since > whole_after);
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_keepsake_has_all_of_a_change_or_none_of_it() {
        let rotation = |number: u32| {
            let filler =
                (0..200).fold(Change::new(), |all, it| all.put(TOKENS, &it.to_string(), ""));
            filler.put(TOKEN_NAMES, "ann", number.to_string())
        };
        let directory = tempfile::tempdir().unwrap();
        let ledger = tallyproof_serving::testing::lone_ledger(directory.path(), rotation(0)).await;
        let shared = ledger.clone();
        let rotating = tokio::spawn(async move {
            for number in 1..100 {
                shared.change(rotation(number), ledger_deadline()).await.ok();
            }
        });
        while !rotating.is_finished() {
            let Ok(kept) = Contents::gather(&ledger, &Registry::new(key(0), Settings::default()))
            else {
                continue;
            };
            assert!(kept.rows.iter().all(|row| row.revision == kept.rows[0].revision));
        }
        ledger.shutdown().await;
    }

    #[test]
    fn only_the_queriers_can_read_or_make_a_keepsake() {
        let contents = Contents { made_at: (7, 9), ..Contents::default() };
        let [old, new] = [(); 2].map(|()| SecretKey::generate());
        let mut sealed = contents.seal(&old).sealed;
        assert!(Contents::open(&sealed, std::slice::from_ref(&new)).is_none());
        let keys = [new, old];
        assert_eq!(Contents::open(&sealed, &keys).unwrap().made_at, (7, 9));
        sealed[70] ^= 1;
        assert!(Contents::open(&sealed, &keys).is_none());
    }
}
