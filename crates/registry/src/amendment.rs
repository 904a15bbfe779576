//! How one version of the registry becomes the next.

use std::collections::{BTreeSet, HashSet};
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::layout::{UNPLACED, WAITING};
use crate::{
    AgentEntry, AgentId, ExtraPath, PublicKey, QuerierEntry, QuerierId, Registry, RelayEntry,
    RelayId, Rotation, RotationStep, Settings, StoreEntry, StoreId,
};

/// A change that an operator or a new node asks for. The caller must validate its names and keys.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Edit {
    AddAgent {
        host: String,
        store: String,
        region: String,
        key: PublicKey,
    },
    RemoveAgent(AgentId),
    /// The relay waits for [`Self::PlaceRelay`].
    AddRelay {
        name: String,
        key: PublicKey,
        address: SocketAddr,
        zone: Option<String>,
    },
    /// Gives a waiting relay a place in the mesh.
    PlaceRelay(RelayId),
    RemoveRelay(RelayId),
    MoveRelay(RelayId, SocketAddr),
    MoveQuerier(QuerierId, SocketAddr),
    /// Gives a store these relays, which must be among [`Registry::lowest_relays`].
    MoveStore(StoreId, Vec<RelayId>),
    /// Notes that a store was moved off these relays, in a history that was lost.
    Shun(StoreId, Vec<RelayId>),
    UseLan(StoreId, bool),
    /// Check them with [`Settings::check`] first.
    Configure(Settings),
    Rotate(RotationStep),
    /// Makes a new version and changes nothing else.
    Renew,
    SetZone(RelayId, Option<String>),
    /// Replaces the extra paths. Any that is no shortcut of a route is left out.
    SetExtraPaths(BTreeSet<ExtraPath>),
}

/// The entries that differ from the previous version. It records the outcome of the edits and not
/// the edits themselves, so that a release with a new layout algorithm still rebuilds the same
/// history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Amendment {
    pub version: u32,
    /// The version that this amendment applies to. The first release left it out, and meant the
    /// previous version.
    after: Option<u32>,
    queriers: Vec<(usize, QuerierEntry)>,
    relays: Vec<(usize, RelayEntry)>,
    stores: Vec<(usize, StoreEntry)>,
    agents: Vec<(usize, AgentEntry)>,
    #[serde(skip_serializing_if = "Option::is_none")]
    settings: Option<Settings>,
    #[serde(skip_serializing_if = "Option::is_none")]
    without_lan: Option<BTreeSet<StoreId>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    shunned: Option<BTreeSet<(StoreId, RelayId)>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    rotations: Option<Vec<Rotation>>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    zones: Vec<(RelayId, Option<String>)>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    extra_paths: Vec<PathChange>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum PathChange {
    Added(ExtraPath),
    Removed(ExtraPath),
}

impl PathChange {
    fn between(old: &BTreeSet<ExtraPath>, new: &BTreeSet<ExtraPath>) -> Vec<Self> {
        let added = new.difference(old).copied().map(Self::Added);
        old.difference(new).copied().map(Self::Removed).chain(added).collect()
    }

    fn apply(self, set: &mut BTreeSet<ExtraPath>) {
        match self {
            Self::Added(member) => set.insert(member),
            Self::Removed(member) => set.remove(&member),
        };
    }
}

impl Amendment {
    pub fn applies_to(&self, registry: &Registry) -> bool {
        self.follows(registry.version)
    }

    pub fn follows(&self, version: u32) -> bool {
        self.after.or(self.version.checked_sub(1)) == Some(version)
    }

    /// The entries that it ends, unless it enrols their keys again, as a move does.
    pub fn revoked_agents(&self) -> impl Iterator<Item = &AgentEntry> {
        let agents = self.agents.iter().map(|(_, agent)| agent);
        let kept: HashSet<_> =
            agents.clone().filter(|it| it.until.is_none()).map(|it| it.key).collect();
        agents.filter(move |it| !kept.contains(&it.key))
    }

    pub fn removed_relays(&self) -> impl Iterator<Item = &RelayEntry> {
        self.relays.iter().map(|(_, relay)| relay).filter(|it| it.removed)
    }

    /// Those that it adds or ends.
    pub fn extra_paths(&self) -> impl Iterator<Item = &ExtraPath> {
        self.extra_paths.iter().map(|(PathChange::Added(path) | PathChange::Removed(path))| path)
    }

    /// If it changes them.
    pub fn settings(&self) -> Option<Settings> {
        self.settings
    }

    /// If it takes a step of a rotation.
    pub fn newest_fleet_key(&self) -> Option<PublicKey> {
        Some(self.rotations.as_ref()?.last()?.key)
    }
}

impl Registry {
    /// What `edits` would change, all in one new version.
    pub fn amendment<'a>(&self, edits: impl IntoIterator<Item = &'a Edit>) -> Amendment {
        self.amendment_from(0, &BTreeSet::new(), edits)
    }

    /// Like [`Self::amendment`], but the new version is at least `least`, and the `unfit` relays get no
    /// new path and no higher place while there are others.
    pub fn amendment_from<'a>(
        &self,
        least: u32,
        unfit: &BTreeSet<RelayId>,
        edits: impl IntoIterator<Item = &'a Edit>,
    ) -> Amendment {
        let mut next = self.clone();
        next.version = least.max(self.version + 1);
        edits.into_iter().for_each(|edit| next.edit(edit));
        // Hosts enrol and leave all day, so paths are laid again only when relays or stores change.
        if (&next.relays, &next.zones, next.stores.len())
            != (&self.relays, &self.zones, self.stores.len())
        {
            next.lay_paths_without(unfit);
        }
        next.keep_only_shortcuts();
        let relays = (0..next.relays.len() as u32).map(RelayId);
        let rezoned = relays.filter(|&it| self.zone_of(it) != next.zone_of(it));
        Amendment {
            zones: rezoned.map(|it| (it, next.zones.get(&it).cloned())).collect(),
            extra_paths: PathChange::between(&self.extra_paths, &next.extra_paths),
            version: next.version,
            after: Some(self.version),
            queriers: changed(&self.queriers, next.queriers),
            relays: changed(&self.relays, next.relays),
            stores: changed(&self.stores, next.stores),
            agents: changed(&self.agents, next.agents),
            settings: Some(next.settings).filter(|new| *new != self.settings),
            without_lan: Some(next.without_lan).filter(|new| *new != self.without_lan),
            shunned: Some(next.shunned).filter(|new| *new != self.shunned),
            rotations: Some(next.rotations).filter(|new| *new != self.rotations),
        }
    }

    /// Panics unless the amendment was made from this version.
    pub fn amend(&mut self, amendment: Amendment) {
        assert!(amendment.applies_to(self), "amendments apply in order");
        self.version = amendment.version;
        overwrite(&mut self.queriers, amendment.queriers);
        overwrite(&mut self.relays, amendment.relays);
        overwrite(&mut self.stores, amendment.stores);
        overwrite(&mut self.agents, amendment.agents);
        self.settings = amendment.settings.unwrap_or(self.settings);
        amendment.without_lan.into_iter().for_each(|stores| self.without_lan = stores);
        amendment.shunned.into_iter().for_each(|paths| self.shunned = paths);
        amendment.rotations.into_iter().for_each(|rotations| self.rotations = rotations);
        amendment.zones.into_iter().for_each(|(relay, zone)| self.set_zone(relay, zone));
        amendment.extra_paths.into_iter().for_each(|it| it.apply(&mut self.extra_paths));
        // An earlier release moves routes without knowing of their shortcuts.
        self.keep_only_shortcuts();
    }

    fn keep_only_shortcuts(&mut self) {
        self.extra_paths =
            self.extra_paths.iter().copied().filter(|&it| self.is_shortcut(it)).collect();
    }

    fn set_zone(&mut self, relay: RelayId, zone: Option<String>) {
        match zone {
            Some(zone) => self.zones.insert(relay, zone),
            None => self.zones.remove(&relay),
        };
    }

    fn edit(&mut self, edit: &Edit) {
        match edit.clone() {
            Edit::AddAgent { host, store, region, key } => {
                let store = self.store_named(&store).unwrap_or_else(|| self.add_store(store));
                self.add_agent(host, region, store, key);
            }
            Edit::RemoveAgent(agent) => {
                self.agents[agent.index()].until.get_or_insert(self.version);
            }
            Edit::AddRelay { name, key, address, zone } => {
                let relay = self.add_relay(name, key, address);
                self.relays[relay.index()].layer = WAITING;
                self.set_zone(relay, zone);
            }
            Edit::PlaceRelay(relay) => self.relays[relay.index()].layer = UNPLACED,
            Edit::RemoveRelay(relay) => self.relays[relay.index()].removed = true,
            Edit::MoveRelay(relay, address) => self.relays[relay.index()].address = address,
            Edit::MoveQuerier(querier, address) => self.queriers[querier.index()].address = address,
            Edit::MoveStore(store, relays) => {
                let old = std::mem::replace(&mut self.stores[store.index()].relays, relays.clone());
                self.shunned.extend(old.into_iter().map(|relay| (store, relay)));
                self.shunned.retain(|(from, relay)| *from != store || !relays.contains(relay));
            }
            Edit::Shun(store, relays) => self.shunned.extend(relays.iter().map(|&it| (store, it))),
            Edit::UseLan(store, true) => _ = self.without_lan.remove(&store),
            Edit::UseLan(store, false) => _ = self.without_lan.insert(store),
            Edit::Configure(settings) => self.settings = settings,
            Edit::Rotate(step) => self.rotate(step),
            Edit::Renew => {}
            Edit::SetZone(relay, zone) => self.set_zone(relay, zone),
            Edit::SetExtraPaths(paths) => self.extra_paths = paths,
        }
    }
}

fn changed<T: PartialEq>(old: &[T], new: Vec<T>) -> Vec<(usize, T)> {
    new.into_iter().enumerate().filter(|(at, entry)| old.get(*at) != Some(entry)).collect()
}

fn overwrite<T>(list: &mut Vec<T>, changed: Vec<(usize, T)>) {
    for (at, entry) in changed {
        match list.get_mut(at) {
            Some(old) => *old = entry,
            None => list.push(entry),
        }
    }
}
