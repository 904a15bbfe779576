//! How long an answer waits, and for whom. Trouble in one store costs only that store.

use std::time::Duration;

use tallyproof_protocol::wire::{Down, FromAgent, Kind, Work};
use tallyproof_sketch::{Answer, Status};

use crate::direct::hide;
use crate::overload::ask_steadily;
use crate::world::{BUDGET, World, assert_exactly, ms, on_every_seed, on_most_seeds};

fn fleet(seed: u64) -> World {
    let mut world = World::with_stores(3000, 30, 40, 3, seed);
    world.warm_up();
    world
}

fn median_wait(world: &mut World, expression: &str, count: u64) -> Duration {
    let mut waits = [(); 7].map(|()| {
        world.wait(1);
        world.time(expression, count)
    });
    waits.sort_unstable();
    waits[3]
}

fn timed(world: &mut World, expression: &str) -> (Answer, Duration) {
    let asked_at = world.now;
    (world.ask(expression), world.now - asked_at)
}

fn assert_delays_only_questions_about_s5(trouble: fn(&mut World)) {
    let (mut world, elsewhere) = (fleet(1), "store != 's5' && n < 30");
    let usual = median_wait(&mut world, elsewhere, 29);
    trouble(&mut world);
    let [without, with] =
        [(elsewhere, 29), ("n < 30", 30)].map(|(it, count)| median_wait(&mut world, it, count));
    assert!(without < usual * 6 / 5, "{usual:?}, {without:?}, {with:?}");
    let flows = world.querier.health().flows;
    assert_eq!(flows.iter().max_by_key(|(_, it)| it.waited_for).unwrap().0, "s5");
}

#[test]
fn a_slow_store_delays_only_the_questions_whose_scope_includes_it() {
    assert_delays_only_questions_about_s5(|world| world.slow_down(5..6, 600));
}

#[test]
fn a_narrow_store_delays_only_the_questions_whose_scope_includes_it() {
    assert_delays_only_questions_about_s5(|world| world.narrow(5, 128));
}

/// They hold a fifth of the non-matches that are asked to testify.
#[test]
fn stores_outside_the_scope_cannot_delay_an_answer_by_keeping_their_witnesses() {
    let (mut world, elsewhere) = (fleet(1), "store >= 's2' && store < 's3' && n < 30");
    let usual = median_wait(&mut world, elsewhere, 11);
    let first = world.agent_port(0);
    world.drop_if(move |sent| {
        sent.from.checked_sub(first).is_some_and(|n| (10..16).contains(&(n % 30)))
            && matches!(sent.message(Kind::FromAgent), Some(FromAgent::Witness { .. }))
    });
    let wait = median_wait(&mut world, elsewhere, 11);
    assert!(wait < usual * 6 / 5, "{wait:?}, and {usual:?} is usual");
}

#[test]
fn a_new_querier_hears_all_of_a_satellite_store_and_learns_its_round_trip() {
    let mut world = World::with_stores(3000, 60, 40, 3, 2);
    world.slow_down(5..6, 650);
    for _ in 0..6 {
        let answer = world.ask("n % 60 == 5");
        assert_exactly(&answer, 50);
        assert_eq!((answer.unheard_count, answer.named_relays), (0, vec![]));
    }
    let flows = world.querier.health().flows;
    assert!((ms(750)..ms(950)).contains(&flows["s5"].round_trip), "{:?}", flows["s5"]);
    assert!(flows["s6"].round_trip < ms(300), "{:?}", flows["s6"]);
}

/// The store is behind a satellite link, and is small enough that losing it would be within the
/// fleet's tolerance.
#[test]
fn a_slow_store_is_counted() {
    for delay_ms in [150, 600] {
        let mut world = World::with_stores(3000, 300, 40, 3, 3);
        world.warm_up();
        world.slow_down(5..6, delay_ms);
        for _ in 0..10 {
            world.wait(2);
            assert_exactly(&world.ask("n % 300 == 5"), 10);
        }
    }
}

/// The first time, it looks like one of the hosts that crash all the time in a large fleet.
#[test]
fn a_very_slow_host_in_a_fast_store_is_allowed_for_and_then_counted() {
    on_most_seeds((5, 5), 4, |seed| {
        for delay_ms in [300, 400, 1200] {
            let mut world = World::new(1200, 40, 3, seed);
            world.warm_up();
            let slow = world.agent_port(5);
            world.hold_back(move |port| port == slow, delay_ms);
            let answer = world.ask("n < 10");
            on_every_seed(|| {
                assert_exactly(&answer, 10 - answer.unheard_count);
                assert_eq!(answer.interval.unwrap()[1], 10);
            });
            assert!(
                answer.unheard_count == 0 || (delay_ms > 300 && answer.unheard_hosts == ["h5"])
            );
            world.wait(2);
            assert_exactly(&world.ask("n < 10"), 10);
        }
    });
}

/// The relays of `s0` let one more host through every 300 ms, which would go on for 15 s.
#[test]
fn a_trickle_of_receipts_cannot_hold_an_answer_past_the_last_moment_or_make_it_incomplete() {
    let mut world = World::with_stores(3000, 60, 40, 3, 3);
    world.warm_up();
    let (first, began) = (world.agent_port(0), world.now);
    world.drop_if(move |sent| {
        let is_held =
            |n: usize| n.is_multiple_of(60) && sent.now < began + ms(300) * (n / 60) as u32;
        sent.from.checked_sub(first).is_some_and(is_held)
    });
    let (answer, wait) = timed(&mut world, "n % 60 == 1");
    assert_exactly(&answer, 50);
    assert_eq!(answer.unheard_stores, ["s0"]);
    assert!(answer.unheard_count <= 45, "it gave up a store that was making progress");
    assert!(wait < BUDGET.mul_f64(0.7) + ms(300), "{wait:?}");
}

#[test]
fn hosts_that_missed_two_sweeps_are_not_waited_for_and_are_counted_at_once_when_back() {
    let mut world = fleet(4);
    let usual = median_wait(&mut world, "n >= 2970", 30);
    // A fifth of two stores.
    let is_dead = |n: usize| n % 30 < 2 && n < 600;
    world.unplug(is_dead);
    let waits = [(); 5].map(|()| world.time("n >= 2970", 30));
    assert!(waits[2..].iter().all(|&it| it < usual + ms(200)), "{waits:?} after {usual:?}");
    world.heal();
    assert_exactly(&world.ask("n % 30 < 2 && n < 600"), 40);
}

#[test]
fn many_hosts_of_a_store_outlast_an_outage_even_if_they_missed_the_sweep_before() {
    for missed in 0..2 {
        let mut world = fleet(4);
        let is_out = |n: usize| n % 30 < 2 && n < 600;
        world.unplug(is_out);
        (0..missed).for_each(|_| _ = world.time("n >= 2970", 30));
        world.heal();
        let first = world.agent_port(0);
        world.hold_back(move |port| port.checked_sub(first).is_some_and(is_out), 1330);
        assert_eq!(world.ask("n >= 2970").unheard_count, 0);
    }
}

#[test]
fn only_the_last_twentieth_of_a_full_sample_is_not_awaited_and_any_more_is_withheld() {
    for (matches, mute_one_in, is_awaited) in [(3000, 50, false), (3000, 10, true), (500, 50, true)]
    {
        let mut world = fleet(5);
        let first = world.agent_port(0);
        world.drop_if(move |sent| {
            sent.from.checked_sub(first).is_some_and(|n| n % mute_one_in == 0)
                && matches!(sent.message(Kind::FromAgent), Some(FromAgent::Witness { .. }))
        });
        let (answer, wait) = timed(&mut world, &format!("n < {matches}"));
        assert_eq!(answer.count, Some(matches));
        assert_eq!(!answer.withheld_hosts.is_empty(), is_awaited);
        if !is_awaited {
            assert!(wait <= ms(1100), "{wait:?}");
            assert_eq!((answer.status, answer.named_relays), (Status::Verified, vec![]));
            assert!((1..=25).contains(&answer.not_awaited), "{}", answer.not_awaited);
        }
    }
}

/// They come about 1.1 s after the question.
#[test]
fn witnesses_that_an_answer_needs_are_not_taken_for_withheld_when_they_are_only_late() {
    for (matches, late_one_in) in [(3000, 10), (500, 50)] {
        let mut world = fleet(5);
        let first = world.agent_port(0);
        world.queue = Box::new(move |sent| {
            let is_late = sent.from.checked_sub(first).is_some_and(|n| n % late_one_in == 0)
                && matches!(sent.message(Kind::FromAgent), Some(FromAgent::Witness { .. }));
            Some(ms(if is_late { 800 } else { 0 }))
        });
        let answer = world.ask(&format!("n < {matches}"));
        assert_eq!((answer.count, answer.withheld_hosts), (Some(matches), vec![]));
    }
}

/// Slows four stores of 30, and asks a stream of questions about another after `before_stream`.
fn assert_a_few_slow_stores_delay_no_stream(seed: u64, before_stream: fn(&mut World)) {
    let [usual, few] = [0, 4].map(|slow_stores| {
        let mut world = fleet(seed);
        world.slow_down(0..slow_stores, 400);
        before_stream(&mut world);
        let waits = world.verified_waits("store == 's29' && n < 0", 100, ms(100));
        assert_eq!(waits.len(), 100, "with {slow_stores} slow stores");
        waits.iter().sum::<Duration>() / 100
    });
    assert!(few < usual * 11 / 10, "they delayed it from {usual:?} to {few:?}");
}

/// They are an eighth of the fleet, so the first sweeps must find out that they are not dropped.
/// Some draws stay within the limit, so it demands many.
#[test]
// Known bug (degraded): journal/bugs/r4-narrow-answers-miss-a-dropped-eighth.md
#[should_panic(expected = "they delayed it")]
fn a_few_slow_stores_do_not_delay_a_stream_of_questions_about_another() {
    (6..22).for_each(|seed| assert_a_few_slow_stores_delay_no_stream(seed, |_| {}));
}

#[test]
fn a_few_stores_that_were_just_slow_do_not_delay_a_stream_of_questions_about_another() {
    assert_a_few_slow_stores_delay_no_stream(6, |world| _ = world.time("n < 0", 0));
}

#[test]
fn many_slow_stores_spoil_few_answers_of_a_stream_of_questions() {
    on_most_seeds((2, 2), 6, |seed| {
        let mut world = fleet(seed);
        world.slow_down(0..20, 400);
        let letters = ask_steadily(&mut world, 100, 100);
        assert!(
            letters.matches('x').count() <= 8 && letters.matches('v').count() >= 30,
            "{letters}"
        );
    });
}

/// That tells late hosts from dead ones.
#[test]
fn a_missing_host_is_still_asked_after_the_wait_for_it_has_ended() {
    let mut world = World::new(240, 12, 3, 1);
    world.warm_up();
    let (dead, began) = (world.agent_port(100), world.now);
    let ordered = world.tap(|sent| {
        let Down::Orders { orders, .. } = sent.message(Kind::FromQuerier)? else { return None };
        orders.iter().any(|it| matches!(it.task.work, Work::Receipts { .. })).then_some(sent.now)
    });
    world.drop_if(move |sent| sent.from == dead);
    assert_exactly(&world.ask("n < 20"), 20);
    let answered_at = world.now;
    world.wait(4);
    let last = ordered.try_iter().last().unwrap();
    assert!(answered_at + ms(160) < last && last < began + ms(1750), "{:?}", last - began);
}

/// In its first ten sweeps, a querier takes it that any host may be slow.
fn wary_fleet() -> World {
    let mut world = World::with_stores(1200, 12, 12, 3, 1);
    world.loss = 0.0;
    (0..3).for_each(|_| _ = world.time("n < 0", 0));
    world
}

#[test]
fn a_dead_host_is_given_the_time_of_a_slow_one_in_only_one_sweep() {
    let mut world = wary_fleet();
    world.unplug(|n| n == 600);
    let [first, second] = [(); 2].map(|()| world.time("n < 30", 30));
    assert!(first > ms(1000) && second < ms(700), "{first:?}, then {second:?}");
}

#[test]
fn a_late_host_does_not_extend_the_wait_for_its_dead_neighbours() {
    let [alone, with_late] = [0, 900].map(|delay_ms| {
        let mut world = wary_fleet();
        let late = world.agent_port(612);
        world.unplug(|n| [624, 636, 648].contains(&n));
        world.hold_back(move |port| port == late, delay_ms);
        let (answer, wait) = timed(&mut world, "n < 30");
        assert_eq!((answer.count, answer.unheard_count), (Some(30), 3));
        wait
    });
    assert!(with_late < alone + ms(50), "{with_late:?}, and {alone:?} without it");
}

/// The answer must say whether the path with no relay to that store worked.
#[test]
fn a_host_that_is_down_in_a_far_store_costs_no_second_trip() {
    let mut world = World::with_stores(1200, 120, 12, 3, 1);
    world.loss = 0.0;
    world.slow_down(5..6, 650);
    world.open_direct_paths();
    world.warm_up();
    let usual = world.time("n % 120 == 1", 10);
    world.unplug(|n| n == 5);
    for _ in 0..3 {
        world.ask("n < 0");
        world.wait(3);
    }
    let (answer, wait) = timed(&mut world, "n % 120 == 1");
    assert_eq!((answer.unheard_count, answer.direct_path.was_down), (1, false));
    assert!(wait < usual + ms(300), "{wait:?}, and {usual:?} is usual");
}

/// Hosts time the path with no relay as they start, and again only minutes later.
#[test]
fn round_trips_that_were_timed_in_a_crowd_do_not_lengthen_the_wait_for_a_dead_host() {
    let mut world = World::with_stores(1200, 12, 12, 3, 1);
    world.loss = 0.0;
    world.slow_down(0..12, 1600);
    world.open_direct_paths();
    world.slow_down(0..0, 0);
    world.warm_up();
    hide(&mut world, |n| n % 12 == 0 && n < 72);
    assert_exactly(&world.ask("n < 30"), 30);
    world.wait(3);
    world.unplug(|n| n == 600);
    let wait = world.time("n < 30", 30);
    assert!(wait < ms(900), "{wait:?}");
}
