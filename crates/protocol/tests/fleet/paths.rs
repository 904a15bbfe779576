//! Paths that fail or flap. The others carry the store meanwhile.

use crate::{
    outcomes::ROUND_TRIP,
    world::{World, assert_exactly, ms, port},
};

#[test]
fn a_relay_that_dies_in_any_layer_delays_one_sweep_at_most() {
    let mut world = World::new(1200, 150, 3, 1);
    world.warm_up();
    for layer in 0..3 {
        let usual = [(); 4].map(|()| world.time("n < 30", 30)).into_iter().max().unwrap();
        let before = world.time_to_hear_without_loss(1200);
        let route = world.primary_routes().remove(&0).unwrap();
        world.kill(&[route[layer]]);
        let waits = [(); 4].map(|()| world.time("n < 30", 30));
        assert!(waits[1..].iter().any(|&it| it < usual + ms(50)), "{waits:?} after {usual:?}");
        assert!(waits[1..].iter().all(|&it| it < usual + ms(200)), "{waits:?} after {usual:?}");
        let after = world.time_to_hear_without_loss(1200);
        assert!(after < before + ROUND_TRIP, "{before:?}, then {after:?}");
        world.heal();
    }
}

#[test]
fn a_relay_that_flaps_delays_only_the_first_sweep_that_it_fails() {
    let mut world = World::new(1200, 40, 3, 2);
    let (usual, flapper) = (world.time("n < 30", 30), world.store_relays(0)[0]);
    let before = World::new(1200, 40, 3, 2).time_to_hear_without_loss(1200);
    world.drop_if(move |sent| sent.from == port(flapper) && sent.sweeps.len() % 2 == 0);
    let waits = [(); 7].map(|()| world.time("n < 30", 30));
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
