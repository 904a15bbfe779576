//! One query's way through the shipped layout, past lossy links and hostile relays.
//!
//! This follows the protocol's copies and routes, and has no clock. It is harsher than the real
//! thing: a link that loses a report loses all of that wave's, no relay makes up for another, a
//! wave is repeated once at most, and only the witnesses under the cutoff are sent.

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, rngs::StdRng, seq::SliceRandom};
use tallyproof_protocol::{Climb, Hearing, copies, first_parent};
use tallyproof_registry::{AgentId, Bytes, Registry, RelayId, StoreId};
use tallyproof_sketch::{Cutoff, QueryId, Rank, Sample, sketch_size};

use crate::{
    layouts::{Layout, agents_below, arrivals, layers},
    sketches::sealed,
    trial::{Case, Trial},
};

const LOSS: f64 = 0.2;

/// The share of a large fleet that the first wave asks. Its witnesses climb single chains.
const FIRST_WAVE: f64 = 1.0 / 160.0;

pub struct Network {
    pub registry: Registry,
    pub layers: Vec<Vec<RelayId>>,
    pub agents_below: Vec<u32>,
    /// A store for each agent, in random order.
    seats: Vec<StoreId>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Conduct {
    Honest,
    /// Asks no agent and passes nothing up. No mode can cost a count more, since a forger's
    /// reports are thrown away.
    Drop,
    /// Passes witnesses up, and denies having heard the relays below.
    Frame,
}

/// A network, and who has taken it over.
pub struct Siege<'a> {
    pub network: &'a Network,
    pub conduct: Vec<Conduct>,
    /// Decides which stores the matches are in.
    first_seat: usize,
}

/// What the querier has at the end of a query.
pub struct Collected {
    pub sample: Sample,
    query: QueryId,
    heard: BTreeSet<RelayId>,
    arrived: BTreeMap<AgentId, (StoreId, Climb)>,
    lost: BTreeMap<Rank, StoreId>,
}

struct Wave<'a> {
    siege: &'a Siege<'a>,
    query: QueryId,
    heard: BTreeSet<RelayId>,
    /// What has become of each relay's reports, once it has sent one.
    fates: BTreeMap<(RelayId, bool), Fate>,
    rng: &'a mut StdRng,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fate {
    Lost,
    /// The witnesses arrive, but not the word of who sent them.
    Unsung,
    Heard,
}

impl Network {
    pub fn new(layout: Layout, agents: u32, paths: u8, rng: &mut StdRng) -> Self {
        let registry = layout.lay_with(paths, agents, rng);
        let stores = (0..).map(StoreId).zip(&registry.stores);
        let mut seats: Vec<_> = stores.flat_map(|(id, it)| vec![id; it.seats as usize]).collect();
        seats.shuffle(rng);
        Self { layers: layers(&registry), agents_below: agents_below(&registry), seats, registry }
    }

    pub fn besieged(&self, gang: &[RelayId], how: Conduct, rng: &mut StdRng) -> Siege<'_> {
        let mut conduct = vec![Conduct::Honest; self.registry.relays.len()];
        gang.iter().for_each(|relay| conduct[relay.index()] = how);
        Siege { network: self, conduct, first_seat: rng.random_range(0..self.seats.len()) }
    }

    pub fn any_tenth(&self, rng: &mut StdRng) -> Vec<RelayId> {
        let mut relays = self.layers.concat();
        relays.shuffle(rng);
        relays[..relays.len() / 10].to_vec()
    }

    /// The fewest relays of a layer, taken at random, that own every path to this share of agents.
    pub fn gang_owning(&self, share: f64, layer: usize, rng: &mut StdRng) -> Vec<RelayId> {
        let mut relays = self.layers[layer].clone();
        relays.shuffle(rng);
        let sizes: Vec<_> = (0..relays.len()).collect();
        relays.truncate(sizes.partition_point(|&size| self.cut_off_by(&relays[..size]) < share));
        relays
    }

    fn cut_off_by(&self, gang: &[RelayId]) -> f64 {
        let mut lost = vec![false; self.registry.relays.len()];
        gang.iter().for_each(|relay| lost[relay.index()] = true);
        1.0 - arrivals(&self.registry, &lost).union
    }
}

impl Siege<'_> {
    pub fn ask(&self, trial: &Trial, case: &Case, rng: &mut StdRng) -> Collected {
        let query = Bytes(rng.random());
        let may_be_exact = (case.matches as usize) < sketch_size(trial.registered) / 2;
        let mut arrived = BTreeMap::new();
        let mut wave = Wave { siege: self, query, heard: [].into(), fates: [].into(), rng };
        for is_repeat in [false, true] {
            let mut lost = BTreeMap::new();
            let sample = sealed::collect(trial, case, &[], |agent| {
                let is_first = Cutoff::at_share(FIRST_WAVE).covers(agent.rank);
                let every_path = is_repeat || (may_be_exact && !is_first);
                let store = self.store_of(agent.id);
                if wave.carries(store, every_path) {
                    let climb =
                        if every_path && !is_first { Climb::EveryPath } else { Climb::Chains };
                    arrived.insert(agent.id, (store, climb));
                } else if agent.called && !arrived.contains_key(&agent.id) {
                    lost.insert(agent.rank, store);
                }
                !arrived.contains_key(&agent.id)
            });
            if is_repeat || lost.len() <= 1 {
                return Collected { sample, query, heard: wave.heard, arrived, lost };
            }
            wave.fates.clear();
        }
        unreachable!("the repeat is the last wave")
    }

    /// Whether it drops, though it has a way up, and other paths cover for it.
    pub fn is_masked_dropper(&self, relay: RelayId) -> bool {
        let mut its_stores =
            self.network.registry.stores.iter().filter(|it| it.relays.contains(&relay));
        self.conduct[relay.index()] == Conduct::Drop
            && self.has_way_up(relay)
            && its_stores.all(|store| store.relays.iter().any(|&other| self.is_way(other)))
    }

    fn has_way_up(&self, relay: RelayId) -> bool {
        let parents = &self.network.registry.relays[relay.index()].parents;
        parents.is_empty() || parents.iter().any(|&parent| self.is_way(parent))
    }

    fn is_way(&self, relay: RelayId) -> bool {
        self.conduct[relay.index()] != Conduct::Drop && self.has_way_up(relay)
    }

    fn store_of(&self, agent: AgentId) -> StoreId {
        let seats = &self.network.seats;
        seats[(self.first_seat + agent.index()) % seats.len()]
    }
}

impl Collected {
    pub fn hearing<'a>(&'a self, network: &'a Network) -> Hearing<'a> {
        Hearing {
            registry: &network.registry,
            query: self.query,
            heard: &self.heard,
            witnesses: self.arrived.values().copied().collect(),
            silent_stores: self.lost.values().copied().collect(),
        }
    }
}

impl Wave<'_> {
    /// Whether an agent of `store` gets the wave, and its witness gets to the querier.
    fn carries(&mut self, store: StoreId, every_path: bool) -> bool {
        let relays = &self.siege.network.registry.stores[store.index()].relays;
        let working = relays.iter().filter(|it| self.siege.conduct[it.index()] != Conduct::Drop);
        if !working.clone().any(|_| self.crosses(copies::TO_AGENT)) {
            return false;
        }
        let mut best = Fate::Lost;
        for &relay in working {
            if self.crosses(copies::FROM_AGENT + copies::IN_ECHO) {
                best = best.max(self.report(relay, every_path));
            }
        }
        best > Fate::Lost
    }

    fn report(&mut self, relay: RelayId, every_path: bool) -> Fate {
        if let Some(&fate) = self.fates.get(&(relay, every_path)) {
            return fate;
        }
        let mut parents = &self.siege.network.registry.relays[relay.index()].parents[..];
        let is_in = parents.is_empty() && self.crosses(copies::BETWEEN_RELAYS);
        let mut fate = if is_in { Fate::Heard } else { Fate::Lost };
        if !every_path && !parents.is_empty() {
            parents = &parents[first_parent(&self.query, relay, parents.len())..][..1];
        }
        for &parent in parents {
            let conduct = self.siege.conduct[parent.index()];
            if conduct != Conduct::Drop && self.crosses(copies::BETWEEN_RELAYS) {
                let most = if conduct == Conduct::Frame { Fate::Unsung } else { Fate::Heard };
                fate = fate.max(self.report(parent, every_path).min(most));
            }
        }
        self.heard.extend((fate == Fate::Heard).then_some(relay));
        self.fates.insert((relay, every_path), fate);
        fate
    }

    /// Whether any of one path's share of `copies` gets over its link.
    fn crosses(&mut self, copies: u8) -> bool {
        let paths = self.siege.network.registry.settings.paths;
        !self.rng.random_bool(LOSS.powi(copies::per_path(copies, paths.into()).into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::trial::Bench;

    #[test]
    fn a_gang_hides_the_share_that_it_owns_and_is_never_heard() {
        let bench = Bench::new(40_000, 1, 1);
        let (trial, rng) = (bench.trial(0), &mut bench.rng(0));
        let network = Network::new(Layout::FlatMesh, bench.agents, 3, rng);
        for share in [0.0, 0.5] {
            let gang = network.gang_owning(share, 1, rng);
            let siege = network.besieged(&gang, Conduct::Drop, rng);
            let collected = siege.ask(&trial, &Case::honest(40), rng);
            assert!((collected.sample.tally().roll_call.silent_share() - share).abs() < 0.1);
            assert!(gang.iter().all(|relay| !collected.heard.contains(relay)));
        }
    }
}
