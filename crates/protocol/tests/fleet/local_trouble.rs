//! Trouble in a few stores costs only the questions that need those stores, and only while it lasts.

use tallyproof_sketch::Status;

use crate::{
    direct::open_quickly,
    overload::{ask_steadily, share_a_processor},
    world::{BUDGET, World, ms, on_most_seeds},
};

/// Five of its hundred stores are dark, and in the others a host dies every second. Half of the
/// questions are about the whole fleet.
#[test]
fn questions_about_other_stores_are_verified_while_a_twentieth_of_the_fleet_is_dark() {
    on_most_seeds((3, 3), 1, |seed| {
        let mut world = World::with_stores(2000, 100, 24, 3, seed);
        open_quickly(&mut world);
        world.warm_up();
        let (began, first, mut tickets) = (world.now, world.agent_port(0), Vec::new());
        world.drop_if(move |sent| {
            let died = (sent.now - began).as_secs() as usize;
            let is_down = |n: usize| n % 100 < 5 || (1010..=1010 + died).contains(&n);
            sent.from.checked_sub(first).is_some_and(is_down)
        });
        for n in 1..=25 {
            let question =
                format!("!(store in ['s0', 's1', 's2', 's3', 's4']) && n < 25 && n != -{n}");
            let whole = world.submit(&format!("n < 25 && n != -{n}"));
            tickets.push([whole, world.submit(&question)]);
            world.pass(ms(400));
        }
        world.pass(BUDGET);
        let outcome = |ticket: Option<_>| {
            let answer = world.replies[&ticket?].as_ref()?;
            Some((answer.status, answer.count?))
        };
        let outcomes = Vec::from_iter(tickets.into_iter().map(|it| it.map(outcome)));
        let owed = [Some((Status::Suspect, 20)), Some((Status::Verified, 20))];
        assert!(outcomes.iter().all(|it| *it == owed), "{outcomes:?}");
    });
}

/// A machine has one host in `one_in`, each with its whole store, and needs a millisecond for a request.
/// It stalls while ten questions a second are asked.
fn ask_through_a_stall(stores: usize, one_in: usize, stall_ms: u64, seed: u64) -> String {
    let mut world = World::with_stores(900, stores, 24, 3, seed);
    (0..900).for_each(|n| world.plug(n, (n % stores) as u32));
    world.wait(3);
    world.warm_up();
    share_a_processor(&mut world, one_in, 1000).set(world.now + ms(stall_ms));
    ask_steadily(&mut world, 60, 100)
}

#[test]
fn a_machine_with_three_stores_that_stalls_for_two_seconds_costs_no_answer() {
    on_most_seeds((3, 3), 1, |seed| {
        assert_eq!(ask_through_a_stall(30, 10, 2000, seed), "v".repeat(60));
    });
}

#[test]
fn a_machine_with_six_stores_that_stalls_for_two_seconds_costs_no_answer() {
    on_most_seeds((3, 3), 1, |seed| {
        assert_eq!(ask_through_a_stall(90, 15, 2000, seed), "v".repeat(60));
    });
}

#[test]
fn a_stall_of_three_seconds_costs_no_question_that_is_asked_once_it_is_over() {
    for seed in 1..=6 {
        let letters = ask_through_a_stall(30, 10, 3000, seed);
        assert!(letters.ends_with(&"v".repeat(30)), "the stall cost answers: {letters}");
    }
}

#[test]
fn a_large_store_that_stalls_for_two_seconds_costs_no_answer() {
    on_most_seeds((3, 3), 1, |seed| {
        assert_eq!(ask_through_a_stall(20, 20, 2000, seed), "v".repeat(60));
    });
}

/// Host `n` is in store `n % 60`. The slow ones reply 3.2 s late, for as long as questions are asked.
fn ask_beside(is_slow: impl Fn(usize) -> bool + 'static, every_ms: u64) -> String {
    let mut world = World::with_stores(1200, 60, 24, 3, 1);
    (0..1200).for_each(|n| world.plug(n, (n % 60) as u32));
    world.wait(3);
    world.warm_up();
    let first = world.agent_port(0);
    world.queue = Box::new(move |sent| {
        let host = sent.from.checked_sub(first);
        Some(ms(if host.is_some_and(&is_slow) { 3200 } else { 0 }))
    });
    ask_steadily(&mut world, 50, every_ms)
}

#[test]
fn stores_that_stay_slow_have_no_question_refused() {
    for (slow, every_ms) in [(1, 1200), (2, 1200), (2, 100), (13, 1200), (13, 200)] {
        let letters = ask_beside(move |n| n % 60 >= 60 - slow, every_ms);
        assert!(!letters.contains('r'), "{slow} stores, every {every_ms} ms: {letters}");
    }
}

#[test]
fn nor_have_slow_hosts_in_most_stores() {
    for every_ms in [1200, 400, 100] {
        let letters = ask_beside(|n| n % 29 == 28, every_ms);
        assert!(!letters.contains('r'), "every {every_ms} ms: {letters}");
    }
}
