//! The extra load that a querier's retries add while a burst of questions has filled the queues.

use std::collections::BTreeSet;

use tallyproof_sketch::Status;

use std::collections::BTreeMap;

use tallyproof_protocol::wire::Work;

use crate::world::{World, ms};

/// The most times that one part's witnesses are requested over one route, while the relays hold
/// everything in their queues for half a second.
fn requests_during_a_stall(world: &mut World) -> usize {
    let trips = world.tap(|sent| sent.orders());
    world.submit("n < 100");
    world.pass(ms(230));
    let relays = world.relay_ports();
    world.hold_back(move |port| relays.contains(&port), 500);
    world.pass(ms(1500));
    let mut counts = BTreeMap::<_, usize>::new();
    for order in trips.try_iter().filter(|it| matches!(it.task.work, Work::Witnesses(_))) {
        *counts.entry((order.task.part, order.route)).or_default() += 1;
    }
    counts.into_values().max().unwrap()
}

/// The replies take 1.3 s, which is six timeouts, and a part's witnesses can take two orders.
#[test]
fn witnesses_that_are_only_queued_are_requested_once_for_each_timeout() {
    let requests = requests_during_a_stall(&mut World::new(1200, 40, 3, 1));
    assert!(requests <= 12, "{requests} requests");
}

#[test]
#[ignore = "not met: retries do not back off; see journal/congestion.md"]
fn witnesses_that_are_only_queued_are_not_requested_again_and_again() {
    let (mut new, mut warm) = (World::new(1200, 40, 3, 1), World::new(1200, 40, 3, 1));
    warm.warm_up();
    let requests = [&mut new, &mut warm].map(requests_during_a_stall);
    assert!(requests.iter().all(|&it| it <= 6), "{requests:?} requests");
}

/// A starved fleet is silent too, and asking it without pause keeps it starved.
#[test]
fn a_silent_fleet_of_many_stores_is_probed_once_a_question_and_no_faster_than_before() {
    let mut world = World::with_stores(1200, 300, 40, 3, 1);
    world.unplug(|_| true);
    world.ask("n == 0");
    let limit = world.querier.controllers().rate_limit;
    let orders = world.tap(|sent| sent.orders());
    assert_eq!(world.ask("n == 0").status, Status::Suspect);
    let trips: BTreeSet<_> = orders.try_iter().map(|order| order.task.trip).collect();
    assert_eq!(trips, [0, 1].into());
    assert_eq!(world.querier.controllers().rate_limit, limit);
}
