//! Paths that fail or flap. The others carry the store meanwhile.

use std::time::Duration;

use crate::{
    outcomes::ROUND_TRIP,
    world::{World, assert_exactly, ms, on_every_seed, on_most_seeds, port},
};

fn time(world: &mut World) -> Duration {
    on_every_seed(|| world.time("n < 30", 30))
}

#[test]
fn a_relay_that_dies_in_any_layer_delays_one_sweep_at_most() {
    on_most_seeds((4, 6), 1, kill_a_relay_in_each_layer);
}

fn kill_a_relay_in_each_layer(seed: u64) {
    let mut world = World::new(1200, 150, 3, seed);
    world.warm_up();
    for layer in 0..3 {
        let usual = [(); 4].map(|()| time(&mut world)).into_iter().max().unwrap();
        let before = world.time_to_hear_without_loss(1200);
        let route = world.primary_routes().remove(&0).unwrap();
        world.kill(&[route[layer]]);
        let waits = [(); 4].map(|()| time(&mut world));
        assert!(waits[1..].iter().any(|&it| it < usual + ms(50)), "{waits:?} after {usual:?}");
        assert!(waits[1..].iter().all(|&it| it < usual + ms(200)), "{waits:?} after {usual:?}");
        let after = world.time_to_hear_without_loss(1200);
        assert!(after < before + ROUND_TRIP, "{before:?}, then {after:?}");
        world.heal();
    }
}

#[test]
fn a_relay_that_flaps_delays_only_the_first_sweep_that_it_fails() {
    on_most_seeds((4, 5), 2, flap_a_relay);
}

fn flap_a_relay(seed: u64) {
    let mut world = World::new(1200, 40, 3, seed);
    let (usual, flapper) = (time(&mut world), world.store_relays(0)[0]);
    let before = World::new(1200, 40, 3, seed).time_to_hear_without_loss(1200);
    world.drop_if(move |sent| sent.from == port(flapper) && sent.sweeps.len() % 2 == 0);
    let waits = [(); 7].map(|()| time(&mut world));
    assert!(waits[1..].iter().all(|&it| it < usual + ms(150)), "{waits:?} after {usual:?}");
    let after = [(); 6].map(|()| world.time_to_hear_without_loss(1200));
    assert!(after.iter().all(|&it| it < before + ROUND_TRIP), "{before:?}, then {after:?}");
}

#[test]
fn a_store_that_is_hidden_from_every_first_round_is_still_counted() {
    let mut world = World::with_stores(6000, 2000, 12, 3, 16);
    let relays = world.store_relays(5);
    world.corrupt(&relays, |_, reply| (reply.round > 0).then_some(reply));
    (0..3).for_each(|_| assert_exactly(&world.ask("n % 2000 == 5"), 3));
}
