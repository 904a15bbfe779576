//! Wall clocks that were wrong for a while.

use tallyproof_registry::AgentId;

use crate::world::{BUDGET, World};

const AN_HOUR_AHEAD_MS: u64 = 3_600_000;

/// Silences one host, and checks that the querier's record of who was heard follows.
#[track_caller]
fn assert_follows_the_next_sweep(world: &mut World) {
    world.unplug(|n| n == 0);
    world.ask("true");
    world.wait(2);
    let last = world.querier.last_heard();
    assert_eq!(Vec::from_iter(last.silent.keys().copied()), [AgentId(0)]);
    assert!(last.silent[&AgentId(0)].max(last.swept_at) <= Some(world.now.micros / 1000));
}

#[test]
fn a_sweep_that_was_dated_in_the_future_gives_way_to_the_next() {
    let mut world = World::new(60, 3, 3, 1);
    world.querier.ask_with(world.now, AN_HOUR_AHEAD_MS, "true", <_>::default(), BUDGET).unwrap();
    world.wait(5);
    assert_follows_the_next_sweep(&mut world);
}

#[test]
fn a_saved_answer_that_is_dated_in_the_future_gives_way_to_the_queriers_own_sweep() {
    let mut world = World::new(60, 3, 3, 1);
    world.ask("true");
    let saved = world.evidence.take().unwrap().statement;
    world.restart_querier(2);
    world.querier.learn_from(AN_HOUR_AHEAD_MS, &saved);
    assert_follows_the_next_sweep(&mut world);
}
