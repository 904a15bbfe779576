//! What can be done to a simulated node.

use rand::RngExt;
use tallyproof_protocol::{Agent, Querier, Relay};
use tallyproof_registry::Chart;

use super::{
    blueprint::{Blueprint, NodeId},
    body::Body,
    shard::{Shard, State, time},
};
use crate::hostile::{AgentMode, Hostile, Mode, Stolen};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Change {
    Kill,
    /// Kills it first, if need be. It comes back honest.
    Restart {
        empty_disk: bool,
    },
    /// An agent gives notice that it is off, and stops. `Restart` gives notice that it is on.
    SwitchOff,
    /// An agent gives that notice, and runs on.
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
    Repent,
    Lot(u32),
    /// An agent's port is isolated from its segment, which nothing tells it.
    BreakLan,
    MendLan,
    /// An agent moves to this segment of its store, or with `None` off them all.
    Segment(Option<u32>),
}

impl Shard {
    /// `lot` is the fact that an agent has at present.
    pub fn change(
        &mut self,
        plan: &Blueprint,
        now_ms: u64,
        node: NodeId,
        change: Change,
        lot: u32,
    ) {
        let position = plan.position(node);
        let Some(at) = self.find(position) else { return };
        let seed = || plan.seed.rng("turning", position + ((now_ms as usize) << 24)).random();
        let slot = &mut self.slots[at];
        match (change, &mut slot.body, node) {
            (Change::Kill, ..) | (Change::SwitchOff, Body::Agent(_), _) => slot.state = State::Down,
            (Change::GiveNotice, Body::Agent(_), _) => {}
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
            (Change::Corrupt { mode, flood_mbit_s }, Body::Relay(relay, hostile), _) => {
                let (key, chart) = (plan.key(node), relay.chart().clone());
                *hostile =
                    Some(Hostile::with_flood_rate(mode, key, chart, seed(), flood_mbit_s).into());
            }
            (Change::CorruptAgent(mode), Body::Agent(agent), _) => {
                let NodeId::Agent(id) = node else { unreachable!("it is an agent") };
                let credentials = plan.registry.credentials(&plan.fleet_key, id);
                agent.turn(Some(mode), || Stolen {
                    key: plan.key(node),
                    credentials,
                    seed: seed(),
                });
            }
            (Change::Repent, Body::Relay(_, hostile), _) => *hostile = None,
            (Change::Repent, Body::Agent(agent), _) => agent.turn(None, || unreachable!()),
            (Change::Lot(lot), Body::Agent(agent), NodeId::Agent(id)) => {
                agent.shipped.set_host(plan.host(id, lot));
            }
            (Change::BreakLan, Body::Agent(_), _) => _ = self.lans.isolated.insert(position),
            (Change::MendLan, Body::Agent(_), _) => _ = self.lans.isolated.remove(&position),
            (Change::Segment(segment), Body::Agent(agent), NodeId::Agent(id)) => {
                self.lans.plug(position, plan.registry.agents[id.index()].store, segment);
                agent.shipped.set_subnet(time(now_ms), self.lans.subnet(position));
            }
            _ => panic!("{change:?} cannot be done to {node:?}"),
        }
        self.act(now_ms, at, |_, _| ());
    }

    fn restart(&mut self, plan: &Blueprint, now_ms: u64, node: NodeId, lot: u32, empty_disk: bool) {
        let at = self.find(plan.position(node)).expect("it is in this shard");
        let old = &self.slots[at].body;
        let chart =
            if let Body::Relay(relay, _) = old { Some(relay.chart().clone()) } else { None };
        let mut body = self.start(plan, now_ms, node, lot, chart);
        match (&mut body, old) {
            _ if empty_disk => {}
            (Body::Relay(new, _), Body::Relay(old, _)) => new.restore(old.contacts()),
            (Body::Agent(new), Body::Agent(old)) => {
                new.shipped.restore_replay_window(&old.shipped.replay_window());
            }
            _ => {}
        }
        (self.slots[at].body, self.slots[at].state) = (body, State::Running);
    }

    /// A node as it is when its process starts. A relay needs its `chart`.
    pub fn start(
        &self,
        plan: &Blueprint,
        now_ms: u64,
        node: NodeId,
        lot: u32,
        chart: Option<Chart>,
    ) -> Body {
        let (key, now) = (plan.key(node), time(now_ms));
        let seed = plan.seed.bytes("start", plan.position(node) + ((now_ms as usize) << 24));
        match node {
            NodeId::Querier(id) => {
                Body::Querier(Querier::new(id, self.topology.clone(), seed).into())
            }
            NodeId::Relay(_) => {
                Body::Relay(Relay::new(key, chart.expect("a relay has a chart"), now).into(), None)
            }
            NodeId::Agent(id) => {
                let credentials = plan.registry.credentials(&plan.fleet_key, id);
                let (host, cache) = (plan.host(id, lot), self.cache.clone());
                let seed = u64::from_le_bytes(*seed.first_chunk().expect("a seed has 32 bytes"));
                let mut agent = Agent::new(key, credentials, host, cache, seed, now);
                agent.set_subnet(now, self.lans.subnet(plan.position(node)));
                Body::Agent(agent.into())
            }
        }
    }
}
