//! A caller's hurry and a querier's freeze are not held against the hosts.

use tallyproof_sketch::Status;

use crate::overload::ask_steadily;
use crate::world::{BUDGET, World, assert_exactly, ms};

/// A `suspect` answer that is not complete is refused by the querier that took the question.
#[test]
fn no_short_timeout_makes_a_healthy_fleet_suspect() {
    let mut world = World::new(120, 3, 3, 1);
    world.delay = Box::new(|_| ms(100));
    world.warm_up();
    for budget in (400..2000).step_by(100).map(ms) {
        let ticket = world.submit_within("n < 20", budget).unwrap();
        let answer = world.answer(ticket, |_| {});
        let is_complete = world.evidence.take().unwrap().statement.complete;
        assert!(answer.status != Status::Suspect || !is_complete, "{budget:?}: {answer:?}");
        world.wait(2);
    }
}

#[test]
fn a_caller_in_a_hurry_is_told_of_an_outage_once_the_hosts_have_had_their_time() {
    let mut world = World::new(120, 3, 3, 2);
    world.warm_up();
    world.unplug(|n| n % 12 < 3);
    let ticket = world.submit_within("n < 20", ms(1900)).unwrap();
    assert_eq!(world.answer(ticket, |_| {}).status, Status::Suspect);
    assert!(world.evidence.unwrap().statement.complete);
}

/// All that was in flight is lost, as when the querier's socket overflows.
#[test]
fn a_querier_that_is_frozen_at_any_point_of_a_sweep_still_hears_every_host() {
    for (after, freeze) in (20..260).step_by(60).flat_map(|it| [(it, 1000), (it, 2200)]) {
        let mut world = World::new(120, 3, 3, 3);
        world.warm_up();
        let ticket = world.submit("n < 20").unwrap();
        world.pass(ms(after));
        world.now = world.now + ms(freeze);
        world.pass(BUDGET);
        assert_exactly(world.replies[&ticket].as_ref().unwrap(), 20);
    }
}

#[test]
fn a_busy_querier_does_not_take_its_own_delay_for_the_stores_round_trips() {
    let trips = |turn| {
        let mut world = World::new(240, 12, 3, 5);
        world.querier_turn = ms(turn);
        world.warm_up();
        let mut trips =
            Vec::from_iter(world.querier.health().flows.values().map(|it| it.round_trip));
        trips.sort();
        trips[trips.len() / 2]
    };
    let (idle, busy) = (trips(1), trips(350));
    assert!(busy < idle + ms(30), "{busy:?} against {idle:?}");
}

#[test]
fn a_new_leader_takes_a_burst_of_questions_after_its_predecessor_froze() {
    let mut world = World::new(240, 12, 3, 4);
    world.warm_up();
    for n in 0..12 {
        world.submit(&format!("n < 200 && n != {n}")).unwrap();
        world.pass(ms(60));
        if n % 4 == 3 {
            world.now = world.now + ms(1000);
        }
    }
    world.pass(ms(500));
    world.hand_over(2);
    assert_eq!(ask_steadily(&mut world, 30, 20), "v".repeat(30));
}

#[test]
fn no_question_is_refused_just_after_a_sixth_of_the_hosts_have_crashed() {
    let mut world = World::new(244, 12, 3, 5);
    world.warm_up();
    world.unplug(|n| n >= 204);
    assert_eq!(ask_steadily(&mut world, 30, 150), "x".repeat(30));
}
