//! An attack that achieves nothing would pass every trial. So each must do here what it says.

use std::time::Duration;

use tallyproof_registry::{QuerierId, StoreId};
use tallyproof_sketch::Answer;

use super::Mode;
use crate::{
    LinkModel, Seed,
    simulator::{Change, FleetSpec, Lots, NodeId, Shape, World},
};

const HOSTS: u64 = 3000;
/// Few enough that a store seldom has as many decoys as an outbreak has witnesses.
const HOSTS_PER_STORE: u64 = 20;
const OUTBREAK: u64 = 16;
const TOP: u8 = 0;
const LOWEST: u8 = 1;

/// Corrupts a whole layer of relays, and asks four times about an outbreak in one store. Only the relays
/// lead to it.
fn attack(mode: Mode, layer: u8, hosts: u64) -> Vec<(Duration, Answer)> {
    let stores = Vec::from_iter((0..hosts).map(|n| StoreId((n / HOSTS_PER_STORE) as u32)));
    let shape = Shape { relays: 24, queriers: 1, paths: 3, max_children: 512 };
    let plan = FleetSpec::new(&stores, shape, LinkModel::LARKSPUR, Seed(1));
    let plan = FleetSpec { has_direct_path: false, ..plan };
    World::run(&plan, 1, |world| {
        ask(world, &Lots(0..0));
        let relays = plan.registry.serving().filter(|(_, it)| it.layer == layer);
        let relays = Vec::from_iter(relays.map(|(id, _)| NodeId::Relay(id)));
        world.change(&relays, Change::Corrupt { mode, flood_mbit_s: 0.0 });
        let outbreak = Vec::from_iter(plan.agents_in(StoreId(0)).take(OUTBREAK as usize));
        let question = world.plant(&outbreak);
        (0..4).map(|_| ask(world, &question)).collect()
    })
}

fn ask(world: &mut World<'_>, question: &Lots) -> (Duration, Answer) {
    let asked_at = world.now();
    world.ask(QuerierId(0), &question.to_string()).unwrap();
    while world.replies.is_empty() {
        world.wait(Duration::from_millis(50));
    }
    world.wait(Duration::from_secs(2));
    let reply = world.replies.remove(0);
    (reply.at - asked_at, reply.answered.unwrap().0)
}

#[test]
fn stallers_hold_every_answer_open_until_its_last_moment() {
    for layer in [TOP, LOWEST] {
        let waits =
            Vec::from_iter(attack(Mode::Stall, layer, 100).iter().map(|it| it.0.as_millis()));
        assert!(waits.iter().all(|&it| it > 2900), "layer {layer}: {waits:?}");
    }
}

#[test]
fn hiders_in_any_layer_hide_their_fifth_and_let_the_other_hosts_through() {
    for layer in [TOP, LOWEST] {
        for (_, Answer { unheard_count, .. }) in attack(Mode::HideFifth, layer, HOSTS) {
            assert!((17..23).contains(&(100 * unheard_count / HOSTS)), "{layer}: {unheard_count}");
        }
    }
}

#[test]
fn hiders_that_learn_withhold_an_outbreak_and_then_hide_it() {
    for mode in [Mode::HideOutbreak, Mode::HideLearned] {
        let answers = attack(mode, LOWEST, HOSTS);
        let withheld = answers[0].1.withheld_hosts.len() as u64;
        assert!(withheld >= OUTBREAK - 3, "{mode}: {withheld}");
        for (_, Answer { count, unheard_count, .. }) in &answers[1..] {
            assert!(*count == Some(0) && *unheard_count < HOSTS / 10, "{mode}: {count:?}");
        }
    }
}

#[test]
fn probing_hiders_hide_most_of_an_outbreak_and_let_most_other_stores_through() {
    let (_, Answer { count, unheard_count, .. }) =
        attack(Mode::HideProbing, LOWEST, HOSTS).remove(0);
    assert!(count <= Some(OUTBREAK / 4) && unheard_count < HOSTS / 2, "{count:?} {unheard_count}");
}
