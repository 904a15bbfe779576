//! Draws a scene's fleet and its victims from a seed.

use std::collections::BTreeSet;

use tallyproof_registry::{AgentId, RelayId, Settings, StoreId};

use super::scene::{Links, Relays, Scene, Victims};
use crate::{
    Ingredient, LinkModel, Seed, Uneven, larkspur,
    mesh::Mesh,
    simulator::{FleetSpec, Shape},
};

pub struct Cast {
    pub plan: FleetSpec,
    /// In order, and without the hosts that are down for good.
    pub victims: Vec<AgentId>,
    pub stores: Vec<StoreId>,
    /// An expression that the victims match, and all the hosts that match it, in order.
    pub outbreak: (String, Vec<AgentId>),
}

impl Cast {
    pub fn draw(scene: &Scene, agents: usize, seed: Seed) -> Self {
        let plan = draw_fleet(scene, agents, seed);
        let (mesh, mut rng) = (Mesh(&plan.registry), seed.rng("victims", 0));
        let is_present = |host: &AgentId| !plan.link_model.uneven.is_absent(*host);
        let everybody = || plan.registry.members().map(|(host, _)| host);
        let lot = |host: &AgentId| plan.lots[host.index()];
        let mut victims = match scene.victims {
            Victims::Nobody => Vec::new(),
            Victims::Hosts(count) => {
                let mut hosts = Vec::from_iter(everybody().filter(is_present));
                hosts.sort_unstable_by_key(lot);
                hosts[..count].to_vec()
            }
            Victims::InSmallStore(count) => {
                let hosts = |store| Vec::from_iter(plan.agents_in(store).filter(is_present));
                let stores = mesh.stores(&mut rng).into_iter().map(hosts);
                let smallest = stores.filter(|it| it.len() >= count).min_by_key(Vec::len);
                smallest.into_iter().flatten().take(count).collect()
            }
            Victims::Stores(share) => mesh.agents_in(&mesh.stores_with(share, &mut rng)),
            Victims::AddedStore(_) => {
                (agents as u32..plan.lots.len() as u32).map(AgentId).collect()
            }
        };
        victims.retain(is_present);
        victims.sort_unstable();
        let stores =
            BTreeSet::from_iter(victims.iter().map(|it| plan.registry.agents[it.index()].store));
        let outbreak = if let Victims::Hosts(_) = scene.victims {
            let last = victims.iter().map(lot).max().unwrap_or(0);
            (format!("lot <= {last}"), everybody().filter(|it| lot(it) <= last).collect())
        } else {
            (by_numbers(&victims), victims.clone())
        };
        Self { plan, victims, stores: stores.into_iter().collect(), outbreak }
    }

    pub fn relays(&self, which: Relays) -> Vec<RelayId> {
        let (registry, mut rng) = (&self.plan.registry, self.plan.seed.rng("sabotage", 0));
        match which {
            Relays::Share(share) => {
                let mut all = Mesh(registry).relays(None, &mut rng);
                all.truncate((share * all.len() as f64).round() as usize);
                all
            }
            Relays::Owning(share) => {
                let mesh = Mesh(registry);
                Vec::from_iter(mesh.coalition_owning(share, mesh.lowest_layer(), &mut rng))
            }
            Relays::OfVictims(count) => {
                let first = |it: &StoreId| registry.stores[it.index()].relays.iter().take(count);
                BTreeSet::from_iter(self.stores.iter().flat_map(first).copied())
                    .into_iter()
                    .collect()
            }
        }
    }
}

/// An expression that just these hosts match. It is short if their numbers are consecutive.
fn by_numbers(hosts: &[AgentId]) -> String {
    let range = |run: &[AgentId]| {
        format!("number >= {} && number < {}", run[0].0, run[0].index() + run.len())
    };
    Vec::from_iter(hosts.chunk_by(|a, b| a.0 + 1 == b.0).map(range)).join(" || ")
}

fn draw_fleet(scene: &Scene, agents: usize, seed: Seed) -> FleetSpec {
    use Ingredient::*;
    let (burst_ms, ingredients): (_, &[_]) = match scene.links {
        Links::Uniform => (0, &[]),
        Links::Bursts => (200, &[]),
        Links::Lines => (0, &[Delay, Rate]),
        Links::Uneven => (0, &[Delay, Rate, Satellite, Outages, Slow, Absent]),
    };
    let links =
        LinkModel { burst_ms, uneven: Uneven::new(seed, ingredients), ..LinkModel::LARKSPUR };

    let hosts = larkspur::Fleet::generate(agents, seed).hosts;
    let mut stores = Vec::from_iter(hosts.iter().map(|host| StoreId(host.store)));
    if let Victims::AddedStore(hosts) = scene.victims {
        let store = StoreId(stores.last().map_or(0, |last| last.0 + 1));
        stores.extend(std::iter::repeat_n(store, hosts));
    }
    // With fewer, one store's three relays would also own every path to several others.
    let relays = larkspur::relays_for(agents).max(24);
    let Settings { paths, max_children, .. } = Settings::default();
    let mut plan =
        FleetSpec::new(&stores, Shape { relays, queriers: 5, paths, max_children }, links, seed);
    plan.has_direct_path = scene.has_direct_path;
    plan
}
