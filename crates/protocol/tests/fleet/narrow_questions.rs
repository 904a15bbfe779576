//! A question about a few stores need not wait for the others, unless much of the fleet is missing.

use tallyproof_sketch::Status;

use crate::{
    direct::{cut_off, fleet},
    world::{World, assert_exactly},
};

/// Relays hide this many of the 100 stores, but not `s99`.
fn hiding(stores: usize) -> World {
    let mut world = World::with_stores(3000, 100, 40, 3, 1);
    world.warm_up();
    world.unplug(move |n| n % 100 < stores);
    world
}

#[test]
fn a_question_about_one_store_is_suspect_from_the_first_while_over_a_fifth_is_hidden() {
    for stores in [21, 38] {
        let mut world = hiding(stores);
        for question in ["store == 's99'", "host == 'h99' && n > 0"].repeat(3) {
            let answer = world.ask(question);
            assert_eq!((answer.status, answer.unheard_stores.len()), (Status::Suspect, stores));
        }
    }
}

#[test]
fn a_question_about_one_store_is_verified_while_most_others_are_switched_off_or_slow() {
    let mut world = hiding(60);
    world.switch_off((0..3000).filter(|n| n % 100 < 60));
    world.slow_down(60..90, 500);
    (0..3).for_each(|_| assert_exactly(&world.ask("store == 's99'"), 30));
}

#[test]
fn it_is_suspect_though_the_path_with_no_relay_brings_enough_to_leave_under_a_fifth_unheard() {
    let mut world = fleet(2);
    cut_off(&mut world, |store| store < 13);
    for question in ["store == 's0'", "store == 's59'", "host == 'h1'"].repeat(3) {
        assert_eq!(world.ask(question).status, Status::Suspect, "{question}");
    }
}

#[test]
fn it_is_suspect_though_some_hosts_of_the_hidden_fifth_are_switched_off() {
    let mut world = hiding(21);
    world.unplug(|n| n < 600);
    world.switch_off(0..600);
    (0..3).for_each(|_| assert_eq!(world.ask("store == 's99'").status, Status::Suspect));
}

#[test]
fn hosts_elsewhere_that_stay_unheard_count_only_if_they_are_over_a_tenth_of_the_fleet() {
    for (stores, status) in [(9, Status::Verified), (12, Status::Suspect)] {
        let mut world = hiding(stores);
        (0..2).for_each(|_| assert_eq!(world.ask("n < 0").status, Status::Suspect));
        world.slow_down(99..100, 900);
        assert_eq!(world.ask("store == 's99'").status, status, "{stores}");
    }
}

#[test]
fn a_question_about_one_store_is_suspect_from_the_first_while_an_eighth_is_dropped() {
    let mut world = fleet(3);
    cut_off(&mut world, |store| store < 7);
    for question in ["store == 's59'", "store == 's0'", "host == 'h59' && n > 0"].repeat(3) {
        assert_eq!(world.ask(question).status, Status::Suspect, "{question}");
    }
}
