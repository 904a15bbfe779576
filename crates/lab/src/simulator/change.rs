//! What can be done to a simulated node.

use rand::RngExt;
use tallyproof_protocol::{Agent, Querier, Relay};
use tallyproof_registry::Chart;

use super::{
    blueprint::{self, Blueprint, NodeId},
    body::Body,
    shard::{Shard, State, time},
};
use crate::hostile::{AgentMode, Hostile, Mode};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Change {
    Kill,
    /// Kills it first, if need be. It comes back honest.
    Restart {
        empty_disk: bool,
    },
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
        let Some(at) = self.find(plan.position(node)) else { return };
        let seed =
            || plan.seed.rng("turning", plan.position(node) + ((now_ms as usize) << 24)).random();
        let slot = &mut self.slots[at];
        match (change, &mut slot.body) {
            (Change::Kill, _) => slot.state = State::Down,
            (Change::Restart { empty_disk }, Body::Relay(old, _)) => {
                let addresses = if empty_disk { Vec::new() } else { old.contacts() };
                let mut relay = Relay::new(plan.key(node), old.chart().clone(), time(now_ms));
                relay.restore(addresses);
                (slot.body, slot.state) = (Body::Relay(Box::new(relay), None), State::Running);
            }
            (Change::Restart { .. }, _) => {
                let body = self.start(plan, now_ms, node, lot, || unreachable!("it is no relay"));
                (self.slots[at].body, self.slots[at].state) = (body, State::Running);
            }
            (Change::Pause | Change::Unplug, _) if !matches!(slot.state, State::Running) => {}
            (Change::Pause, _) => slot.state = State::Paused(Vec::new()),
            (Change::Unplug, _) => slot.state = State::Offline,
            (Change::Resume, _) => match std::mem::replace(&mut slot.state, State::Running) {
                State::Paused(waiting) => {
                    waiting.iter().for_each(|(from, bytes)| self.deliver(now_ms, *from, at, bytes));
                }
                State::Down => slot.state = State::Down,
                State::Running | State::Offline => {}
            },
            (Change::Corrupt { mode, flood_mbit_s }, Body::Relay(relay, hostile)) => {
                let (key, chart) = (plan.key(node), relay.chart().clone());
                *hostile =
                    Some(Hostile::with_flood_rate(mode, key, chart, seed(), flood_mbit_s).into());
            }
            (Change::CorruptAgent(mode), Body::Agent(agent)) => agent.turn(Some(mode), seed),
            (Change::Repent, Body::Relay(_, hostile)) => *hostile = None,
            (Change::Repent, Body::Agent(agent)) => agent.turn(None, seed),
            (Change::Lot(lot), Body::Agent(agent)) => agent.shipped.set_host(blueprint::host(lot)),
            _ => panic!("{change:?} cannot be done to {node:?}"),
        }
        self.act(now_ms, at, |_, _| ());
    }

    /// A node as it is when its process starts.
    pub fn start(
        &self,
        plan: &Blueprint,
        now_ms: u64,
        node: NodeId,
        lot: u32,
        chart: impl FnOnce() -> Chart,
    ) -> Body {
        let (key, now) = (plan.key(node), time(now_ms));
        let seed = plan.seed.bytes("start", plan.position(node) + ((now_ms as usize) << 24));
        match node {
            NodeId::Querier(id) => {
                let topology =
                    tallyproof_protocol::Topology::new(&key, plan.registry.clone(), None);
                Body::Querier(Querier::new(key, id, topology.into(), seed).into())
            }
            NodeId::Relay(_) => Body::Relay(Relay::new(key, chart(), now).into(), None),
            NodeId::Agent(id) => {
                let credentials = plan.registry.credentials(&plan.fleet_key, id);
                let (host, reader) = (blueprint::host(lot), self.reader.clone());
                let seed = u64::from_le_bytes(*seed.first_chunk().expect("a seed has 32 bytes"));
                Body::Agent(Agent::new(key, credentials, host, reader, seed, now).into())
            }
        }
    }
}
