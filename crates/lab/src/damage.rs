//! The lasting faults that `bench` and `simulate` run under, and whom they fall on.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use tallyproof_registry::{Registry, RelayId, StoreId};

use crate::{
    Seed, Uneven,
    hostile::{DEFAULT_FLOOD_MBIT_S, Mode},
    mesh::{Coalition, Mesh},
    options::share,
};

#[derive(Default, clap::Args)]
#[command(about = None, long_about = None)]
pub(crate) struct DamageOptions {
    /// Kill this share of the relays, chosen at random
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = share)]
    kill_relays: f64,
    /// Turn this share of the relays hostile, chosen at random
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = share)]
    corrupt_relays: f64,
    /// Turn hostile every relay of one store after another, until this share of the hosts have no other
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = share)]
    behind_hostile: f64,
    /// The hostile modes, assigned to those relays in turn
    #[arg(long, value_name = "MODE,...", value_delimiter = ',', default_value = "drop")]
    modes: Vec<Mode>,
    /// Take whole stores offline, up to this share of the hosts
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = share)]
    offline: f64,
}

#[derive(Default)]
pub(crate) struct Damage {
    pub killed: Vec<RelayId>,
    pub hostile: Vec<(Mode, Vec<RelayId>)>,
    pub offline: Vec<StoreId>,
}

impl DamageOptions {
    pub fn draw(&self, registry: &Registry, uneven: Uneven, seed: Seed) -> Result<Damage> {
        ensure!(self.kill_relays + self.corrupt_relays <= 1.0, "that is more than all the relays");
        let (mesh, mut rng) = (Mesh(registry), seed.rng("sabotage", 0));
        let mut relays = mesh.relays(None, &mut rng).into_iter();
        let total = relays.len() as f64;
        let mut take =
            |share: f64| Vec::from_iter(relays.by_ref().take((share * total).round() as usize));
        let (killed, mut hostile) = (take(self.kill_relays), take(self.corrupt_relays));

        // One store of each class goes first, or the rare classes would seldom be tried.
        let mut stores = || {
            let (mut stores, mut seen) = (mesh.stores(&mut rng), BTreeSet::new());
            stores.sort_by_cached_key(|&store| !seen.insert(uneven.class_of(store)));
            stores
        };
        let (offline, hidden) = (mesh.stores_within(stores(), self.offline), stores());
        let first = |count: usize| mesh.relays_of(hidden[..count].iter().copied());
        let hosts = self.behind_hostile * registry.agents.len() as f64;
        let counts = Vec::from_iter(0..hidden.len());
        let owners =
            first(counts.partition_point(|&it| (mesh.owned_by(&first(it)) as f64) < hosts));
        hostile.retain(|relay| !owners.contains(relay));
        hostile.extend(owners.into_iter().filter(|relay| !killed.contains(relay)));

        let modes = self.modes.iter().enumerate().take(hostile.len());
        let in_turn = |turn| hostile.iter().skip(turn).step_by(self.modes.len()).copied().collect();
        let hostile = modes.map(|(turn, &mode)| (mode, in_turn(turn))).collect();
        Ok(Damage { killed, hostile, offline })
    }
}

impl Damage {
    pub fn hostile_relays(&self) -> impl Iterator<Item = RelayId> {
        self.hostile.iter().flat_map(|(_, relays)| relays).copied()
    }

    /// The relays that are dead or hostile.
    pub fn lost_relays(&self) -> Coalition {
        self.hostile_relays().chain(self.killed.iter().copied()).collect()
    }

    /// The stores that are offline, or have no honest, live route.
    pub fn lost_stores(&self, registry: &Registry) -> BTreeSet<StoreId> {
        let behind = Mesh(registry).stores_behind(&self.lost_relays());
        behind.into_iter().chain(self.offline.iter().copied()).collect()
    }

    /// Such as "300 relays killed" and "12 forge".
    pub fn describe(&self) -> Vec<String> {
        let hostile =
            self.hostile.iter().map(|(mode, relays)| (relays.len(), format!("relays {mode}")));
        let others = [(self.killed.len(), "relays killed"), (self.offline.len(), "stores offline")];
        let all = hostile.chain(others.map(|(count, what)| (count, what.into())));
        all.filter(|(count, _)| *count > 0).map(|(count, what)| format!("{count} {what}")).collect()
    }
}

/// One machine carries every link, so more than a hundredth of the relays share that many's rate.
pub(crate) fn flood_mbit_s(flooders: usize, registry: &Registry) -> f64 {
    let at_full_rate = (registry.relays.len() / 100).max(3);
    DEFAULT_FLOOD_MBIT_S * (at_full_rate as f64 / flooders as f64).min(1.0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Ingredient, LinkModel, simulator::FleetSpec};

    #[test]
    fn a_fifth_of_the_fleet_is_lost_and_it_has_stores_of_every_class() {
        let registry = FleetSpec::larkspur(40_000, None, 3, LinkModel::LARKSPUR, Seed(1)).registry;
        let uneven = Uneven::new(Seed(1), &[Ingredient::Delay, Ingredient::Satellite]);
        for (seed, (offline, behind_hostile)) in (0..20).zip([(0.2, 0.0), (0.0, 0.2)].repeat(10)) {
            let (kill_relays, corrupt_relays, modes) = (0.0, 0.0, vec![Mode::Drop, Mode::Stall]);
            let options =
                DamageOptions { kill_relays, corrupt_relays, behind_hostile, modes, offline };
            let lost = options.draw(&registry, uneven, Seed(seed)).unwrap().lost_stores(&registry);
            let hosts: usize = lost.iter().map(|&store| Mesh(&registry).size(store)).sum();
            assert!((7900..10_000).contains(&hosts), "{hosts} hosts");
            assert_eq!(BTreeSet::from_iter(lost.iter().map(|&it| uneven.class_of(it))).len(), 4);
        }
    }
}
