//! Attacks on what a querier learns from one sweep and carries over to the next.

use tallyproof_protocol::wire::{Content, Reply, Work};
use tallyproof_registry::RelayId;
use tallyproof_sketch::{Offence, Status};

use crate::{
    watching::named,
    world::{BUDGET, World, assert_exactly, ms},
};

const RELAYS: usize = 12;

fn hold_back_relays(world: &mut World, delay_ms: u64) {
    let ports = world.relay_ports();
    world.hold_back(move |port| ports.contains(&port), delay_ms);
}

#[test]
fn a_query_that_relays_stall_does_not_stop_the_next_from_noticing_silent_matches() {
    let mut world = World::new(6000, RELAYS, 3, 40);
    assert_exactly(&world.ask("n < 24"), 24);

    // The relays stall once they see the first request for a witness, so that none comes in time.
    world.wait(2);
    let orders = world.tap(|sent| sent.orders());
    let stalled = world.ask_while("n < 24", |world| {
        if orders.try_iter().any(|it| matches!(it.task.work, Work::Witnesses(_))) {
            hold_back_relays(world, 1100);
        }
    });
    assert!(
        stalled.status != Status::Verified && stalled.matching_receipts > Some(0),
        "{stalled:?}"
    );
    world.heal();
    world.wait(5);

    world.unplug(|n| n < 4);
    let answer = world.ask("n < 24");
    assert_eq!((answer.status, answer.silent_hosts.len()), (Status::Suspect, 4));
}

#[test]
fn a_slow_first_sweep_does_not_slow_every_answer_after_it() {
    let mut world = World::new(1200, RELAYS, 3, 41);
    hold_back_relays(&mut world, 130);
    let slow = world.time("n < 5", 5);
    world.heal();
    let later = [(); 3].map(|()| world.time("n < 5", 5));
    assert!(later[2] < slow / 2, "{slow:?}, then {later:?}");
}

#[test]
fn a_top_relay_cannot_vouch_for_a_dropper_that_is_not_below_it() {
    let mut world = World::new(1200, 120, 3, 42);
    let dropper = world.store_relays(0)[0];
    let parents = &world.registry.relays[dropper.index()].parents;
    let stranger = (0..).map(RelayId).find(|top| !parents.contains(top)).unwrap();
    assert_eq!([stranger, dropper].map(|it| world.registry.relays[it.index()].layer), [0, 1]);

    world.corrupt(&[dropper], |_, _| None);
    world.corrupt(&[stranger], move |_, reply| {
        let mut claim = Reply { route: [stranger, dropper].into_iter().collect(), ..reply.clone() };
        if let Content::Witnesses { report, .. } = &mut claim.content {
            report.relay = dropper;
        }
        [reply, claim]
    });
    // A sweep's losses count only after a second, since its replies may be late.
    (0..5).for_each(|_| drop(world.ask("n < 30")));
    world.wait(1);
    assert_eq!(world.ask("n < 30").named_relays, named(dropper, Offence::DroppedWitnesses));
}

#[test]
fn two_matches_that_answer_late_leave_a_busy_fleet_room_for_its_questions() {
    let mut world = World::new(1200, RELAYS, 3, 43);
    world.set_fact(0..2, 5000);
    let questions = [1, 2, 3, 4, 5].map(|it| format!("n == 5000 && n != {it}"));
    questions.iter().for_each(|it| assert_exactly(&world.ask(it), 2));

    let late = world.agent_port(0)..world.agent_port(2);
    world.hold_back(move |port| late.contains(&port), 1000);
    for _ in 0..12 {
        questions.iter().for_each(|it| _ = world.submit(it).unwrap());
        world.wait(2);
    }
    assert_eq!(world.verified_of_a_gust(128), 128);
    world.pass(BUDGET);
    assert_eq!(world.replies.values().flatten().count(), 60);
}

#[test]
fn limit_relays_that_make_sweeps_late_slow_those_that_follow_by_half_a_second_at_most() {
    let mut world = World::new(1200, RELAYS, 3, 44);
    let usual = world.time("n < 5", 5);
    hold_back_relays(&mut world, 45);
    (0..20).for_each(|_| _ = world.ask("n < 5"));
    world.heal();
    assert!(world.time("n < 5", 5) <= usual + ms(500));
}

#[test]
fn relays_that_sit_out_the_start_of_two_sweeps_hardly_slow_those_that_follow() {
    let mut world = World::new(1200, RELAYS, 3, 45);
    let usual = world.time("n < 50", 50);
    for _ in 0..2 {
        let (until, first) = (world.now + ms(200), world.agent_port(0));
        world.drop_if(move |sent| sent.now <= until && sent.from >= first && sent.from % 2 == 0);
        world.time("n < 50", 50);
    }
    let waits = [(); 6].map(|()| world.time("n < 50", 50));
    assert!(waits.iter().all(|&wait| wait < 2 * usual), "{waits:?}, and {usual:?} is usual");
}

#[test]
fn a_relay_cannot_make_the_querier_route_through_relays_of_its_choice() {
    let mut world = World::new(1200, 40, 3, 46);
    let relays: Vec<_> =
        world.registry.serving().filter(|(_, it)| it.layer == 0).map(|(id, _)| id).collect();
    world.corrupt(&relays, |_, mut reply| {
        if matches!(reply.content, Content::Receipts { .. }) {
            reply.route[1] = RelayId(9999);
        }
        (reply.round > 0).then_some(reply)
    });
    world.ask("n < 30");
    world.heal();
    let orders = world.tap(|sent| sent.orders());
    assert_exactly(&world.ask("n < 30"), 30);
    assert!(orders.try_iter().all(|order| order.route[1].0 < 40));
}

/// Sweeps that lack most of the fleet are spaced widely, and the quick ones after them inherit that.
#[test]
fn no_question_is_refused_while_or_after_relays_hide_most_of_the_fleet() {
    let mut world = World::new(1200, 12, 3, 90);
    world.warm_up();
    world.unplug(|n| n % 12 > 1);
    (0..18).for_each(|_| assert_eq!(world.ask("n < 2").count, Some(2)));
    world.heal();
    (0..10).for_each(|_| assert_eq!(world.ask("n < 2").count, Some(2)));
}
