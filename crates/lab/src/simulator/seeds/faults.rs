//! Drawing faults, and keeping track of which are in force.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use clap::ValueEnum;
use rand::{
    Rng, RngExt,
    seq::{IndexedRandom, IteratorRandom},
};
use tallyproof_protocol::Time;
use tallyproof_registry::{AgentId, QuerierId, RelayId, StoreId};

use crate::{
    hostile::{AgentMode, Mode},
    simulator::{Change, Lots, NodeId, World},
};

/// A low rate, because a small fleet has few neighbours to share a flood, and seeds must run
/// quickly.
const FLOOD_MBIT_S: f64 = 2.0;

/// Within this time every agent has sent a hello to a relay that lost their addresses.
const RELINKED_AFTER: Duration = Duration::from_secs(70);

#[derive(Debug)]
pub enum Fault {
    Change(Vec<NodeId>, Change),
    Isolate(Vec<NodeId>),
    Tolerance(f64),
}

#[derive(Default)]
pub struct Faults {
    /// Killed, paused or unplugged.
    pub stopped: BTreeMap<NodeId, Change>,
    stopped_at: BTreeMap<NodeId, Time>,
    pub hostile: BTreeMap<NodeId, Change>,
    pub partition: Vec<NodeId>,
    /// Relays that lost their agents' addresses, and since when they have been able to hear them.
    forgetful: BTreeMap<RelayId, Time>,
    pub ever_forged: BTreeSet<RelayId>,
    /// Whether any fault has done more than take hosts or their LANs away, or change their facts.
    pub ever_beyond_hosts: bool,
    /// Agents that have ever been in a mode that lies about their own verdict.
    pub ever_lied: BTreeSet<AgentId>,
    /// Hosts that churn has taken away at any time.
    pub ever_away: BTreeSet<AgentId>,
    /// Hosts that any answer has listed as a match.
    pub ever_matched: BTreeSet<AgentId>,
    /// When each host last gave notice that it is off.
    pub noticed_at: BTreeMap<AgentId, Time>,
    /// The facts that agents used to have, and until when.
    old_lots: BTreeMap<AgentId, Vec<(u32, Time)>>,
    /// When each querier was last killed, paused or otherwise changed, which excuses its open
    /// questions.
    pub interrupted_at: BTreeMap<QuerierId, Time>,
}

impl Faults {
    pub fn draw(&self, world: &World<'_>, rng: &mut impl Rng) -> Fault {
        let registry = &world.plan.registry;
        let mut some = |nodes: Vec<NodeId>, share: f64| {
            let count = rng.random_range(1..=1 + (share * nodes.len() as f64) as usize);
            nodes.into_iter().sample(rng, count)
        };
        let of_kind =
            |kind: fn(&NodeId) -> bool| world.plan.nodes().filter(kind).collect::<Vec<_>>();
        let relays = some(of_kind(|node| matches!(node, NodeId::Relay(_))), 0.12);
        let agents = some(of_kind(|node| matches!(node, NodeId::Agent(_))), 0.02);
        let many_agents = some(of_kind(|node| matches!(node, NodeId::Agent(_))), 0.4);
        let servers = some(of_kind(|node| !matches!(node, NodeId::Agent(_))), 0.15);
        let store = registry.agents.choose(rng).map(|agent| agent.store);
        let in_store = registry.members().filter(|(_, agent)| Some(agent.store) == store);
        let in_store = in_store.map(|(id, _)| NodeId::Agent(id)).collect();
        let stopped: Vec<_> = self.stopped.keys().copied().collect();

        let (nodes, change) = match rng.random_range(0..28) {
            0..=7 => {
                let mode = *Mode::value_variants().choose(rng).expect("there are modes");
                (relays, Change::Corrupt { mode, flood_mbit_s: FLOOD_MBIT_S })
            }
            8 | 9 => {
                let mode = *AgentMode::value_variants().choose(rng).expect("there are modes");
                (agents.into_iter().take(3).collect(), Change::CorruptAgent(mode))
            }
            10 | 11 => (servers, Change::Kill),
            12 => (servers, Change::Pause),
            13 => (servers, Change::Restart { empty_disk: rng.random() }),
            14 => (agents, Change::Restart { empty_disk: rng.random() }),
            15 => (in_store, Change::Unplug),
            16 => (agents, Change::Lot(rng.random_range(0..registry.agents.len() as u32))),
            17 => return Fault::Isolate(servers),
            18 => (stopped, Change::Resume),
            19 => (stopped, Change::Restart { empty_disk: false }),
            20 => (many_agents, Change::SwitchOff),
            21 => (in_store, Change::SwitchOff),
            22 => (agents, Change::GiveNotice),
            23 => (agents, Change::Kill),
            24 => (in_store, Change::BreakLan),
            25 => (many_agents, *[Change::BreakLan, Change::RepairLan].choose(rng).expect("two")),
            26 => {
                (many_agents, Change::Segment(rng.random_bool(0.7).then(|| rng.random_range(0..4))))
            }
            _ => return Fault::Tolerance(*[0.0, 0.05, 0.12].choose(rng).expect("there are three")),
        };
        Fault::Change(nodes, change)
    }

    /// The steps that end every fault.
    pub fn heal_steps(&self) -> [Fault; 4] {
        let stopped = |killed: bool| {
            let nodes = self.stopped.iter().filter(|(_, how)| (**how == Change::Kill) == killed);
            nodes.map(|(&node, _)| node).collect()
        };
        [
            Fault::Isolate(Vec::new()),
            Fault::Change(self.hostile.keys().copied().collect(), Change::EndCorruption),
            Fault::Change(stopped(true), Change::Restart { empty_disk: false }),
            Fault::Change(stopped(false), Change::Resume),
        ]
    }

    pub fn apply(&mut self, world: &mut World<'_>, fault: Fault) {
        // A relay that is down restarts its wait to relink. A relay that has had time to relink is
        // no longer excused.
        for (relay, since) in std::mem::take(&mut self.forgetful) {
            if !self.is_up(NodeId::Relay(relay)) {
                self.forgetful.insert(relay, world.now());
            } else if world.now() - since <= RELINKED_AFTER {
                self.forgetful.insert(relay, since);
            }
        }
        match fault {
            Fault::Isolate(partition) => {
                self.ever_beyond_hosts |= !partition.is_empty();
                world.isolate(&partition);
                self.partition = partition;
            }
            Fault::Tolerance(share) => world.set_tolerance(share),
            Fault::Change(nodes, change) => {
                nodes.iter().for_each(|&node| self.note(world, node, change));
                world.change(&nodes, change);
            }
        }
    }

    pub fn is_up(&self, node: NodeId) -> bool {
        !self.stopped.contains_key(&node) && !self.partition.contains(&node)
    }

    /// Whether the node has been killed, paused or unplugged for the whole time from `since`.
    pub fn is_stopped_since(&self, node: NodeId, since: Time) -> bool {
        self.stopped.contains_key(&node) && self.stopped_at[&node] <= since
    }

    /// Whether the host has run all along, and is not lying.
    pub fn is_well(&self, agent: AgentId) -> bool {
        self.is_up(NodeId::Agent(agent))
            && !self.is_lying(agent)
            && !self.ever_away.contains(&agent)
    }

    pub fn is_lying(&self, agent: AgentId) -> bool {
        self.hostile.contains_key(&NodeId::Agent(agent)) && self.ever_lied.contains(&agent)
    }

    /// The lots that a host has held from `since` on, other than its present one.
    pub fn lots_since(&self, agent: AgentId, since: Time) -> impl Iterator<Item = u32> {
        let old = self.old_lots.get(&agent).into_iter().flatten();
        old.filter(move |&&(_, until)| until >= since).map(|&(lot, _)| lot)
    }

    /// As [`World::plant`], and notes whose facts that changes.
    pub fn plant(&mut self, world: &mut World<'_>, hosts: &[AgentId]) -> Lots {
        let (before, lots) = (world.lots.clone(), world.plant(hosts));
        for (agent, old) in (0..).map(AgentId).zip(before) {
            if world.lots[agent.index()] != old {
                self.old_lots.entry(agent).or_default().push((old, world.now()));
            }
        }
        lots
    }

    /// Whether the relay, and a chain of relays above it, are honest and alive.
    pub fn is_path(&self, world: &World<'_>, relay: RelayId) -> bool {
        let node = NodeId::Relay(relay);
        self.is_up(node)
            && !self.hostile.contains_key(&node)
            && !world.ledger.quarantine.contains_key(&relay)
            && self.has_path_above(world, relay)
    }

    /// Whether every relay above this one is honest and alive.
    pub fn has_only_paths_above(&self, world: &World<'_>, relay: RelayId) -> bool {
        let mut parents = world.plan.registry.relays[relay.index()].parents.iter();
        parents.all(|&it| self.is_path(world, it) && self.has_only_paths_above(world, it))
    }

    fn has_path_above(&self, world: &World<'_>, relay: RelayId) -> bool {
        let parents = &world.plan.registry.relays[relay.index()].parents;
        parents.is_empty() || parents.iter().any(|&parent| self.is_path(world, parent))
    }

    /// Whether the store has an honest, live path through a relay that has known its agents'
    /// addresses from `since` on.
    pub fn has_path(&self, world: &World<'_>, store: StoreId, since: Time) -> bool {
        let knows_agents =
            |relay| self.forgetful.get(relay).is_none_or(|&at| since - at > RELINKED_AFTER);
        let mut relays = world.plan.registry.stores[store.index()].relays.iter();
        relays.any(|relay| knows_agents(relay) && self.is_path(world, *relay))
    }

    fn note(&mut self, world: &World<'_>, node: NodeId, change: Change) {
        self.ever_beyond_hosts |=
            !matches!(node, NodeId::Agent(_)) || matches!(change, Change::CorruptAgent(_));
        let was = self.stopped.get(&node).copied();
        if was.is_none() {
            self.stopped_at.insert(node, world.now());
        }
        match change {
            Change::Kill | Change::SwitchOff => _ = self.stopped.insert(node, Change::Kill),
            Change::Pause | Change::Unplug => _ = self.stopped.entry(node).or_insert(change),
            Change::Resume if was == Some(Change::Kill) => {}
            Change::Resume => _ = self.stopped.remove(&node),
            Change::Restart { .. } => _ = (self.stopped.remove(&node), self.hostile.remove(&node)),
            Change::Corrupt { .. } | Change::CorruptAgent(_) => {
                _ = self.hostile.insert(node, change)
            }
            Change::EndCorruption => _ = self.hostile.remove(&node),
            _ => {}
        }
        match (node, change) {
            (NodeId::Querier(querier), _) => _ = self.interrupted_at.insert(querier, world.now()),
            (NodeId::Relay(relay), Change::Restart { empty_disk: true }) => {
                self.forgetful.insert(relay, world.now());
            }
            (NodeId::Relay(relay), Change::Corrupt { mode: Mode::Forge | Mode::Replay, .. }) => {
                self.ever_forged.insert(relay);
            }
            (NodeId::Agent(agent), Change::CorruptAgent(mode)) if mode.changes_own_verdict() => {
                self.ever_lied.insert(agent);
            }
            (NodeId::Agent(agent), Change::Lot(_)) => {
                self.old_lots
                    .entry(agent)
                    .or_default()
                    .push((world.lots[agent.index()], world.now()));
            }
            (NodeId::Agent(agent), Change::SwitchOff | Change::GiveNotice) => {
                self.noticed_at.insert(agent, world.now());
            }
            _ => {}
        }
    }
}
