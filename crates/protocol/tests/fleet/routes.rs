//! Routes that fail, flap or are slow.

use std::collections::BTreeSet;

use tallyproof_protocol::wire::Route;

use crate::world::{World, assert_exactly, ms, port};

/// The route of the next sweep's first trip to `s0`, and how long the answer takes.
fn first_route(world: &mut World) -> (Route, std::time::Duration) {
    let orders = world.tap(|sent| sent.orders());
    let wait = world.time("n < 30", 30);
    let order = orders.try_iter().find(|it| it.task.trip == 0 && it.task.part.store.0 == 0);
    (order.unwrap().route, wait)
}

#[test]
fn a_route_is_kept_until_it_fails_in_any_layer_and_then_delays_one_sweep() {
    let mut world = World::new(1200, 150, 3, 1);
    world.warm_up();
    for layer in 0..3 {
        let (routes, waits): (BTreeSet<_>, Vec<_>) =
            (0..4).map(|_| first_route(&mut world)).unzip();
        assert_eq!(routes.len(), 1);
        let dead = routes.first().unwrap()[layer];
        world.kill(&[dead]);
        assert!(first_route(&mut world).0.contains(&dead));
        let later = [(); 3].map(|()| first_route(&mut world));
        assert!(later.iter().all(|(route, _)| !route.contains(&dead)));
        let wait = later.iter().map(|&(_, wait)| wait).min().unwrap();
        assert!(wait < *waits.iter().max().unwrap() + ms(50), "{wait:?} after {waits:?}");
        world.heal();
    }
}

#[test]
fn a_relay_that_flaps_does_not_get_its_store_back() {
    let mut world = World::new(1200, 40, 3, 2);
    let flapper = *first_route(&mut world).0.last().unwrap();
    world.drop_if(move |sent| sent.from == port(flapper) && sent.sweeps.len() % 2 == 0);
    first_route(&mut world);
    (0..6).for_each(|_| assert!(!first_route(&mut world).0.contains(&flapper)));
}

#[test]
fn a_store_that_is_hidden_from_every_first_trip_is_still_counted() {
    let mut world = World::with_stores(6000, 2000, 12, 3, 16);
    let relays = world.store_relays(5);
    world.corrupt(&relays, |_, reply| (reply.trip > 0).then_some(reply));
    (0..3).for_each(|_| assert_exactly(&world.ask("n % 2000 == 5"), 3));
}

/// The store is behind a satellite link, and is small enough that losing it would be within the
/// fleet's tolerance.
#[test]
fn a_slow_store_is_counted() {
    for delay_ms in [150, 600] {
        let mut world = World::with_stores(3000, 300, 40, 3, 3);
        world.warm_up();
        let first = world.agent_port(0);
        world.hold_back(move |port| port >= first && (port - first) % 300 == 5, delay_ms);
        for _ in 0..10 {
            world.wait(2);
            assert_exactly(&world.ask("n % 300 == 5"), 10);
        }
    }
}

/// Waiting for a single slow host would let one stolen agent slow every answer.
#[test]
fn limit_a_slow_host_in_a_fast_store_is_listed_as_unheard() {
    let mut world = World::new(1200, 40, 3, 4);
    world.warm_up();
    let slow = world.agent_port(5);
    world.hold_back(move |port| port == slow, 400);
    let answer = world.ask("n < 10");
    assert_exactly(&answer, 9);
    assert_eq!(answer.unheard_hosts, ["h5"]);
}
