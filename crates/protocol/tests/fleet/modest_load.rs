//! A few questions a second are all answered, however slow or silent the fleet is for other reasons.

use crate::{
    overload::{ask_steadily, overload_briefly},
    world::{World, ms, on_every_seed, on_most_seeds},
};

/// A small fleet whose machines have just been busy with something else, for two seconds.
fn just_slowed(seed: u64) -> (World, String) {
    let mut world = World::with_stores(240, 20, 24, 3, seed);
    world.warm_up();
    let ends_at = world.now + ms(2000);
    world.queue = Box::new(move |sent| {
        Some(ms(if sent.now < ends_at && sent.request().is_some() { 800 } else { 0 }))
    });
    let letters = ask_steadily(&mut world, 15, 200);
    (world, letters)
}

#[test]
fn a_slow_spell_that_spoils_no_answer_has_no_question_refused() {
    for seed in 0..3 {
        assert_eq!(just_slowed(seed).1, "v".repeat(15));
    }
}

#[test]
fn nor_has_a_fleet_that_stays_slow() {
    let mut world = World::with_stores(240, 20, 24, 3, 3);
    world.warm_up();
    world.slow_down(0..20, 700);
    assert_eq!(ask_steadily(&mut world, 50, 200), "v".repeat(50));
}

/// Its load is not small, so the delay is taken for a queue.
#[test]
#[should_panic(expected = "it had time for them all")]
fn nor_has_a_larger_fleet_that_stays_slow() {
    let mut world = World::with_stores(2400, 20, 24, 3, 3);
    (0..2400).for_each(|n| world.plug(n, (n % 20) as u32));
    world.wait(3);
    world.warm_up();
    world.slow_down(0..20, 700);
    assert_eq!(ask_steadily(&mut world, 30, 200), "v".repeat(30), "it had time for them all");
}

#[test]
fn nor_has_one_whose_hosts_then_mostly_stop() {
    let (mut world, _) = just_slowed(4);
    world.unplug(|n| n >= 48);
    assert_eq!(ask_steadily(&mut world, 30, 200), "x".repeat(30));
}

#[test]
fn nor_has_a_new_leader_that_copies_the_pace_of_a_slow_fleet() {
    let mut world = World::with_stores(240, 20, 24, 3, 5);
    world.warm_up();
    world.slow_down(0..20, 700);
    ask_steadily(&mut world, 6, 200);
    world.hand_over(9);
    assert_eq!(ask_steadily(&mut world, 10, 50), "v".repeat(10));
}

/// Each count is so small that its answer waits 1.5 s for the host that has just died.
#[test]
fn questions_wait_for_a_dead_host_side_by_side_even_just_after_an_overload() {
    let mut world = World::with_stores(1500, 30, 24, 3, 6);
    world.warm_up();
    overload_briefly(&mut world);
    world.unplug(|n| n == 1000);
    let waits = world.verified_waits("n == 0", 2, ms(0));
    assert!(waits.len() == 2 && waits[1] < waits[0] + ms(1200), "{waits:?}");
}

/// Three stores are hidden and the rest are late, as if the questions were too many. Every answer is
/// flagged, but on some seeds questions go on being refused.
#[test]
fn hiding_that_looks_like_overload_is_soon_flagged_in_every_answer() {
    for (late_ms, rate) in [(500, (2, 2)), (900, (4, 6))] {
        on_most_seeds(rate, 1, |seed| {
            let mut world = World::new(600, 12, 3, seed);
            world.querier.set_term(seed);
            let letters = hide_in_a_late_fleet(world, late_ms);
            let is_flagged = !letters.contains('v') && letters[60..].contains('x');
            on_every_seed(|| assert!(is_flagged, "{letters}"));
            assert!(letters.ends_with(&"x".repeat(40)), "questions are still refused: {letters}");
        });
    }
}

fn hide_in_a_late_fleet(mut world: World, late_ms: u64) -> String {
    world.warm_up();
    world.slow_down(0..12, late_ms);
    world.unplug(|n| n % 12 < 3);
    ask_steadily(&mut world, 100, 200)
}

#[test]
fn hiding_that_looks_like_large_stores_on_full_links_is_flagged_too() {
    let letters = hide_a_third_of_each_late_store((900, 2), 40, 1000);
    assert!(!letters.contains('v') && letters.ends_with(&"x".repeat(10)), "{letters}");
}

/// Much is lacking and some replies are very late, as on a full link, but the load is not the cause.
#[test]
fn an_outage_in_large_stores_that_have_a_few_slow_hosts_has_no_question_refused() {
    let mut world = World::with_stores(900, 2, 12, 3, 9);
    (0..900).for_each(|n| world.plug(n, (n % 2) as u32));
    world.wait(3);
    world.warm_up();
    world.unplug(|n| (n / 2).is_multiple_of(12));
    let slow = world.agent_port(2)..world.agent_port(14);
    world.hold_back(move |port| slow.contains(&port), 900);
    assert_eq!(ask_steadily(&mut world, 12, 1000), "x".repeat(12));
}

/// A lone question has been flagged, but each sweep still takes all its time, and the window stays small.
#[test]
fn hiding_in_a_larger_late_fleet_has_few_questions_refused_in_the_end() {
    let letters = hide_a_third_of_each_late_store((3000, 60), 150, 200);
    assert!(!letters.contains('v') && letters.contains('x'), "{letters}");
    assert!(letters[100..].matches('r').count() < 25, "most are still refused: {letters}");
}

fn hide_a_third_of_each_late_store(
    (hosts, stores): (usize, usize),
    questions: usize,
    every_ms: u64,
) -> String {
    let mut world = World::with_stores(hosts, stores, 12, 3, 9);
    (0..hosts).for_each(|n| world.plug(n, (n % stores) as u32));
    world.wait(3);
    world.warm_up();
    world.slow_down(0..stores, 800);
    world.unplug(move |n| (n / stores).is_multiple_of(3));
    ask_steadily(&mut world, questions, every_ms)
}
