//! What can be done to a simulated node.

use rand::RngExt;
use tallyproof_protocol::{Agent, Leave, Querier, Relay};
use tallyproof_registry::RelayView;

use super::{
    fleet_spec::{FleetSpec, NodeId},
    network::Lag,
    shard::{Shard, State, time},
    sim_node::SimNode,
};
use crate::hostile::{AgentMode, Hostile, Mode, Stolen};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Change {
    Kill,
    /// Restarts the node, killing it first if it is running. It comes back honest.
    Restart {
        empty_disk: bool,
    },
    /// An agent gives notice that it is off, and stops. `Restart` gives notice that it is on.
    SwitchOff,
    /// An agent gives notice that it is off, but keeps running.
    GiveNotice,
    Pause,
    Unplug,
    /// Ends `Pause` or `Unplug`.
    Resume,
    Corrupt {
        mode: Mode,
        flood_mbit_s: f64,
    },
    CorruptAgent(AgentMode),
    /// Ends `Corrupt` or `CorruptAgent`.
    EndCorruption,
    Lot(u32),
    /// The node holds all that it sends for a while, or with `None` no longer.
    Slow(Option<Lag>),
    /// An agent's switch port is isolated from its segment, without the agent being told.
    BreakLan,
    RepairLan,
    /// An agent moves to this segment of its store, or with `None` to no segment.
    Segment(Option<u32>),
}

/// The run of an agent that restarts at this time. Its notice is saved at once.
pub fn new_run(plan: &FleetSpec, now_ms: u64, node: NodeId) -> u32 {
    plan.seed.rng("run", plan.position(node) + ((now_ms as usize) << 24)).random()
}

impl Shard {
    /// `lot` is the fact that an agent has at present.
    pub fn change(
        &mut self,
        plan: &FleetSpec,
        now_ms: u64,
        node: NodeId,
        change: Change,
        lot: u32,
    ) {
        let position = plan.position(node);
        let Some(at) = self.find(position) else { return };
        let seed = || plan.seed.rng("turning", position + ((now_ms as usize) << 24)).random();
        let slot = &mut self.slots[at];
        match (change, &mut slot.sim_node, node) {
            (Change::Kill, ..) | (Change::SwitchOff, SimNode::Agent(_), _) => {
                slot.state = State::Down
            }
            (Change::GiveNotice, SimNode::Agent(_), _) => {}
            (Change::Restart { empty_disk }, ..) => {
                self.restart(plan, now_ms, node, lot, empty_disk)
            }
            (Change::Pause | Change::Unplug, ..) if !matches!(slot.state, State::Running) => {}
            (Change::Pause, ..) => slot.state = State::Paused(Vec::new()),
            (Change::Unplug, ..) => slot.state = State::Offline,
            (Change::Resume, ..) => match std::mem::replace(&mut slot.state, State::Running) {
                State::Paused(waiting) => {
                    waiting.iter().for_each(|(from, bytes)| self.deliver(now_ms, *from, at, bytes));
                }
                State::Down => slot.state = State::Down,
                State::Running | State::Offline => {}
            },
            (Change::Corrupt { mode, flood_mbit_s }, SimNode::Relay(relay, hostile), _) => {
                let (key, view) = (plan.key(node), relay.view().clone());
                *hostile =
                    Some(Hostile::with_flood_rate(mode, key, view, seed(), flood_mbit_s).into());
            }
            (Change::CorruptAgent(mode), SimNode::Agent(agent), _) => {
                let NodeId::Agent(id) = node else { unreachable!("it is an agent") };
                let credentials = plan.registry.credentials(&plan.fleet_key, id);
                agent.set_mode(Some(mode), || Stolen {
                    key: plan.key(node),
                    credentials,
                    seed: seed(),
                });
            }
            (Change::EndCorruption, SimNode::Relay(_, hostile), _) => *hostile = None,
            (Change::EndCorruption, SimNode::Agent(agent), _) => {
                agent.set_mode(None, || unreachable!());
                // Its relays go by its last hello, which may have been a lie.
                agent.shipped.hello_soon(time(now_ms));
            }
            (Change::Lot(lot), SimNode::Agent(agent), NodeId::Agent(id)) => {
                agent.shipped.set_host(plan.host(id, lot));
            }
            (Change::Slow(lag), ..) => slot.lag = lag,
            (Change::BreakLan, SimNode::Agent(_), _) => _ = self.lans.isolated.insert(position),
            (Change::RepairLan, SimNode::Agent(_), _) => _ = self.lans.isolated.remove(&position),
            (Change::Segment(segment), SimNode::Agent(agent), NodeId::Agent(id)) => {
                self.lans.plug(position, plan.registry.agents[id.index()].store, segment);
                agent.shipped.set_subnet(time(now_ms), self.lans.subnet(position));
            }
            _ => panic!("{change:?} cannot be done to {node:?}"),
        }
        self.act(now_ms, at, |_, _| ());
    }

    fn restart(&mut self, plan: &FleetSpec, now_ms: u64, node: NodeId, lot: u32, empty_disk: bool) {
        let at = self.find(plan.position(node)).expect("it is in this shard");
        let old = &self.slots[at].sim_node;
        let view =
            if let SimNode::Relay(relay, _) = old { Some(relay.view().clone()) } else { None };
        let mut sim_node = self.start(plan, now_ms, node, lot, view);
        if let SimNode::Agent(agent) = &mut sim_node {
            agent.shipped.begin_run(time(now_ms), new_run(plan, now_ms, node));
            agent.shipped.set_leave(time(now_ms), Leave::Held);
        }
        match (&mut sim_node, old) {
            _ if empty_disk => {}
            (SimNode::Relay(new, _), SimNode::Relay(old, _)) => new.restore(old.contacts()),
            (SimNode::Agent(new), SimNode::Agent(old)) => {
                new.shipped.restore_replay_window(time(now_ms), &old.shipped.replay_window());
            }
            _ => {}
        }
        (self.slots[at].sim_node, self.slots[at].state) = (sim_node, State::Running);
    }

    /// A node as it is when its process starts. A relay needs its `view`.
    pub fn start(
        &self,
        plan: &FleetSpec,
        now_ms: u64,
        node: NodeId,
        lot: u32,
        view: Option<RelayView>,
    ) -> SimNode {
        let (key, now) = (plan.key(node), time(now_ms));
        let seed = plan.chance().bytes("start", plan.position(node) + ((now_ms as usize) << 24));
        match node {
            NodeId::Querier(id) => {
                SimNode::Querier(Querier::new(id, self.topology.clone(), seed).into())
            }
            NodeId::Relay(_) => SimNode::Relay(
                Relay::new(key, view.expect("a relay has a relay view"), now_ms).into(),
                None,
            ),
            NodeId::Agent(id) => {
                let credentials = plan.registry.credentials(&plan.fleet_key, id);
                let (host, cache) = (plan.host(id, lot), self.cache.clone());
                let seed = u64::from_le_bytes(*seed.first_chunk().expect("a seed has 32 bytes"));
                let mut agent = Agent::new(key, credentials, host, cache, seed, now);
                agent.set_subnet(now, self.lans.subnet(plan.position(node)));
                SimNode::Agent(agent.into())
            }
        }
    }
}
