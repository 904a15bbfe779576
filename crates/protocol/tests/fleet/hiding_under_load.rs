//! Relays that hide a fifth of a busy fleet are flagged, and cannot have the questions refused instead.

use tallyproof_sketch::Status;

use crate::{
    direct::{is_direct, open_quickly},
    overload::{ask_steadily, share_a_processor},
    world::{BUDGET, World, ms, on_most_seeds},
};

/// Host `n` is in store `n % 20`.
fn with_replies_held(delay_ms: fn(usize) -> u64) -> World {
    let mut world = World::with_stores(1500, 20, 24, 3, 1);
    (0..1500).for_each(|n| world.plug(n, (n % 20) as u32));
    world.wait(3);
    world.warm_up();
    let first = world.agent_port(0);
    world.queue = Box::new(move |sent| {
        let host = sent.from.checked_sub(first).filter(|_| sent.to() < first);
        Some(ms(host.map_or(0, delay_ms)))
    });
    world
}

/// A quarter of the stores' replies come so late that no answer has them, as if from a queue.
#[test]
fn releasing_the_hidden_receipts_after_the_answer_gets_no_more_questions_refused() {
    let mut world = with_replies_held(|n| if n % 4 == 0 { 4500 } else { 400 });
    let letters = ask_steadily(&mut world, 100, 200);
    assert!(!letters.contains('v') && letters.matches('x').count() >= 95, "{letters}");
    world.heal();
    let letters = ask_steadily(&mut world, 30, 200);
    assert!(letters.ends_with(&"v".repeat(20)), "{letters}");
}

/// Each store is later than the last, and a third of them too late, just as behind one long queue.
#[test]
// Known bug (misleading): journal/bugs/r3-k36-hiding-under-load-is-refused.md
#[should_panic(expected = "they were refused")]
fn nor_does_keeping_late_receipts_coming_until_the_deadline() {
    let mut world = with_replies_held(|n| 400 + 270 * (n as u64 % 20));
    let letters = ask_steadily(&mut world, 40, 200);
    assert!(!letters.contains('v'), "{letters}");
    assert!(letters.matches('x').count() >= 38, "they were refused: {letters}");
}

/// Host `n` is in store `n % 20`, and has the path with no relay.
fn with_direct_paths(seed: u64) -> World {
    let mut world = World::with_stores(1500, 20, 24, 3, seed);
    open_quickly(&mut world);
    world.warm_up();
    world
}

fn hold_in_relays(world: &mut World, delay_ms: fn(usize) -> u64) {
    let (first, relays) = (world.agent_port(0), world.relay_ports());
    world.queue = Box::new(move |sent| {
        let host = sent.from.checked_sub(first).filter(|_| relays.contains(&sent.to()));
        Some(ms(host.map_or(0, delay_ms)))
    });
}

/// Asks 60 questions at 300 a minute, with up to 600 witnesses each.
fn assert_flagged_under_load(world: &mut World) {
    let mut ask = |n: usize| {
        world.pass(ms(200));
        world.submit(&format!("n < {} && n != -{}", [20, 900][n % 2], n + 1))
    };
    let tickets = Vec::from_iter((0..60).map(&mut ask));
    world.pass(BUDGET);
    let status = |ticket: Option<_>| Some(world.replies[&ticket?].as_ref()?.status);
    let statuses = Vec::from_iter(tickets.into_iter().map(status));
    let flagged = statuses.iter().filter(|&&it| it == Some(Status::Suspect)).count();
    assert!(flagged >= 57, "{flagged} of 60: {statuses:?}");
}

fn assert_holding_is_flagged(delay_ms: fn(usize) -> u64) {
    on_most_seeds((3, 3), 1, |seed| {
        let mut world = with_direct_paths(seed);
        hold_in_relays(&mut world, delay_ms);
        assert_flagged_under_load(&mut world);
        world.heal();
        let letters = ask_steadily(&mut world, 40, 200);
        assert!(letters.ends_with(&"v".repeat(20)), "{letters}");
    });
}

#[test]
fn relays_that_feign_one_long_queue_are_flagged_where_hosts_can_be_asked_directly() {
    assert_holding_is_flagged(|n| 400 + 270 * (n as u64 % 20));
}

#[test]
fn relays_that_stall_every_store_are_flagged_under_load() {
    assert_holding_is_flagged(|n| 250 * (n as u64 / 20));
}

#[test]
fn relays_that_stall_most_stores_are_flagged_under_load() {
    assert_holding_is_flagged(|n| if n % 20 < 13 { 250 * (n as u64 / 20) } else { 0 });
}

#[test]
fn relays_that_hide_a_quarter_and_delay_the_rest_are_flagged_under_load() {
    assert_holding_is_flagged(|n| if n % 4 == 0 { 4500 } else { 1300 });
}

/// Each of them runs to its deadline, and costs far more than one that is answered.
#[test]
fn sweeps_that_relays_stall_come_as_seldom_as_their_questions_allow() {
    let mut world = with_direct_paths(1);
    hold_in_relays(&mut world, |n| if n % 20 < 13 { 250 * (n as u64 / 20) } else { 0 });
    assert_flagged_under_load(&mut world);
    let before = world.sweeps.len();
    assert_flagged_under_load(&mut world);
    let sweeps = world.sweeps.len() - before;
    assert!(sweeps <= 10, "{sweeps} in 12 s");
}

#[test]
fn a_new_sweeper_flags_relays_that_stall_every_store_from_its_first_question() {
    let mut world = with_direct_paths(4);
    hold_in_relays(&mut world, |n| 250 * (n as u64 / 20));
    assert_flagged_under_load(&mut world);
    let paths = world.querier.known_paths();
    world.hand_over(9);
    world.querier.restore_paths(paths);
    assert_flagged_under_load(&mut world);
}

/// A request on the path with no relay joins the same queue.
#[test]
fn hosts_that_are_behind_a_queue_of_their_own_are_not_taken_for_held_by_relays() {
    on_most_seeds((3, 3), 1, |seed| {
        let mut world = with_direct_paths(seed);
        (0..1500).for_each(|n| world.plug(n, (n % 20) as u32));
        world.wait(30);
        world.warm_up();
        share_a_processor(&mut world, 1, 350);
        let direct = world.tap(|sent| sent.request().filter(|_| is_direct(sent)).map(drop));
        let letters = ask_steadily(&mut world, 110, 60);
        assert!(letters.contains('r') && !letters.contains('x'), "{letters}");
        assert!(direct.try_iter().count() > 0);
    });
}
