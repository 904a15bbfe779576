//! A host that is much slower than its store may miss one answer, if that hardly changes the count.
//! It must be counted in the next.

use tallyproof_protocol::wire::Request;
use tallyproof_sketch::Status;

use crate::world::{World, assert_exactly, ms};

fn with_a_late_match(delay_ms: u64) -> World {
    let mut world = World::new(1200, 40, 3, 4);
    world.warm_up();
    let slow = world.agent_port(0);
    world.hold_back(move |port| port == slow, delay_ms);
    world
}

#[test]
fn a_host_that_was_late_once_is_counted_from_then_on() {
    for delay_ms in [400, 1000, 1400] {
        let mut world = with_a_late_match(delay_ms);
        world.ask("n == 0");
        for _ in 0..6 {
            world.wait(3);
            assert_exactly(&world.ask("n == 0"), 1);
        }
    }
}

#[test]
fn so_is_one_that_has_been_late_ever_since_it_was_down() {
    assert_counted_after_a_crash(&[(400, false), (1000, true)]);
}

#[test]
fn so_is_one_that_has_been_very_late_ever_since_it_was_down() {
    assert_counted_after_a_crash(&[(1400, false), (2000, true), (3000, false)]);
}

fn assert_counted_after_a_crash(cases: &[(u64, bool)]) {
    for &(delay_ms, is_on_a_lan) in cases {
        let mut world = with_a_late_match(0);
        (0..1200).filter(|_| is_on_a_lan).for_each(|n| world.plug(n, (n % 40) as u32));
        world.unplug(|n| n == 0);
        (0..4).for_each(|_| assert_exactly(&world.ask("n == 0"), 0));
        world.wait(3);
        world.heal();
        let slow = world.agent_port(0);
        world.hold_back(move |port| port == slow, delay_ms);
        world.ask("n == 0");
        for _ in 0..3 {
            world.wait(3);
            assert_eq!(world.ask("n == 0").count, Some(1), "never counted");
        }
    }
}

#[test]
fn a_late_host_is_counted_while_questions_come_without_a_pause() {
    let mut world = with_a_late_match(1000);
    (0..4).for_each(|_| _ = world.ask("n == 0"));
    (0..6).for_each(|_| assert_exactly(&world.ask("n == 0"), 1));
}

#[test]
fn a_host_cannot_be_made_to_seem_prompt_for_other_sweeps_and_late_for_a_question() {
    let (mut world, slow) = (with_a_late_match(1000), 1 + 40);
    world.ask("false");
    world.hold_back(|_| false, 0);
    world.warm_up();
    world.hold_back(move |port| port == slow, 1000);
    assert_exactly(&world.ask("n == 0"), 1);
}

/// The sweeper waits for a host that counts as slow, and for no other that is 1.3 s late.
#[test]
fn a_host_that_was_late_only_beside_many_queries_counts_as_slow_for_40_seconds() {
    let is_waited_for = |queries: usize, later_s| {
        let mut world = with_a_late_match(1300);
        (1..=queries).for_each(|n| _ = world.submit(&format!("n < 30 && n != -{n}")));
        world.wait(4);
        world.heal();
        world.wait(later_s);
        let slow = world.agent_port(0);
        world.hold_back(move |port| port == slow, 1300);
        world.ask("n < 30").count == Some(30)
    };
    let waited = [(20, 30), (20, 45), (1, 45)].map(|(n, later_s)| is_waited_for(n, later_s));
    assert_eq!(waited, [true, false, true]);
}

#[test]
fn once_two_stores_have_had_late_hosts_others_are_counted_the_first_time() {
    let mut world = with_a_late_match(0);
    let counts = [0, 1, 2, 3].map(|host| {
        let slow = world.agent_port(host);
        world.hold_back(move |port| port == slow, 600);
        let answer = world.ask(&format!("n == {host}"));
        world.wait(3);
        answer.count
    });
    assert_eq!(counts[2..], [Some(1); 2]);
}

#[test]
fn a_host_that_is_late_for_the_first_time_is_counted() {
    let answer = with_a_late_match(1000).ask("n == 0");
    assert_eq!(answer.interval.unwrap()[1], 1);
    assert_eq!(answer.count, Some(1), "taken for crashed");
}

#[test]
fn a_new_leader_counts_a_late_host_at_once() {
    let mut world = with_a_late_match(1000);
    world.restart_querier(2);
    for _ in 0..2 {
        assert_exactly(&world.ask("n == 0"), 1);
    }
}

#[test]
fn a_late_host_that_dies_is_waited_for_in_only_two_sweeps() {
    let mut world = with_a_late_match(1000);
    world.ask("false");
    world.wait(3);
    world.unplug(|n| n == 0);
    let waits = [(); 4].map(|()| world.time("n == 1", 1));
    assert!(waits[2..].iter().all(|&it| it < ms(1000)), "{waits:?}");
}

#[test]
fn a_late_host_that_misses_one_sweep_is_counted_in_the_next() {
    let mut world = with_a_late_match(1000);
    world.ask("false");
    world.wait(3);
    world.unplug(|n| n == 0);
    world.time("n == 1", 1);
    world.heal();
    let slow = world.agent_port(0);
    world.hold_back(move |port| port == slow, 1150);
    assert_exactly(&world.ask("n < 2"), 2);
}

#[test]
fn a_host_that_is_two_seconds_late_is_counted_in_the_end() {
    let mut world = with_a_late_match(2000);
    let answers = [(); 4].map(|()| world.ask("n == 0"));
    assert!(answers.iter().all(|it| it.interval.unwrap()[1] == 1), "ruled out");
    assert!(answers.iter().any(|it| it.count == Some(1)), "never counted");
}

#[test]
fn a_host_that_has_no_time_for_two_trips_is_asked_for_its_witness_along_with_its_receipt() {
    for (delay_ms, question, count) in
        [(2000, "n < 30", 30), (2000, "n == 0", 1), (3200, "n == 0", 1)]
    {
        let mut world = with_a_late_match(delay_ms);
        world.ask("false");
        for _ in 0..3 {
            world.wait(4);
            assert_exactly(&world.ask(question), count);
        }
    }
}

/// Nothing can tell it from a dead host, and no answer waits for it.
#[test]
fn a_host_that_is_later_than_any_answer_is_allowed_for() {
    let mut world = with_a_late_match(4500);
    let answers = [(); 5].map(|()| world.ask("n == 0"));
    assert!(answers.iter().all(|it| it.interval == Some([0, 1]) && it.unheard_hosts == ["h0"]));
    assert!(world.time("n == 1", 1) < ms(1000));
}

#[test]
// Known bug (degraded): journal/bugs/10-late-host-never-counted.md
#[should_panic(expected = "taken for crashed")]
fn a_host_that_is_late_for_the_first_time_is_in_a_large_count_too() {
    let answer = with_a_late_match(1000).ask("n < 30");
    assert_eq!(answer.interval.unwrap()[1], 30);
    assert_eq!(answer.count, Some(30), "taken for crashed");
}

/// So no answer can both give up a dead host quickly, and wait for one that is late for the first time.
#[test]
fn a_host_that_is_late_for_the_first_time_looks_dead_until_its_reply_comes() {
    let [late, dead] = [1000, 3_600_000].map(|delay_ms| {
        let mut world = with_a_late_match(delay_ms);
        let seen =
            world.tap(|sent| (sent.to() == 0).then(|| (sent.now, sent.datagram.bytes.to_vec())));
        world.submit("n < 30");
        world.pass(ms(1000));
        Vec::from_iter(seen.try_iter())
    });
    assert!(late == dead && !late.is_empty());
}

/// The count in a store behind a satellite link, whose hosts hear nothing for this long.
fn count_after_an_outage(outage_ms: u64) -> Option<u64> {
    answer_after_an_outage(outage_ms).count
}

fn answer_after_an_outage(outage_ms: u64) -> tallyproof_sketch::Answer {
    let mut world = World::with_stores(600, 60, 12, 3, 3);
    world.loss = 0.0;
    world.slow_down(5..6, 650);
    world.warm_up();
    let (first, ends_at) = (world.agent_port(0), world.now + ms(outage_ms));
    world.drop_if(move |sent| {
        sent.now < ends_at && sent.to().checked_sub(first).is_some_and(|n| n % 60 == 5)
    });
    world.ask("n % 60 == 5")
}

#[test]
fn a_far_store_that_is_silent_gets_three_more_round_trips() {
    assert_eq!(count_after_an_outage(1800), Some(10));
}

#[test]
fn it_is_counted_if_its_losses_end_in_time_for_its_hosts_to_reply() {
    for outage_ms in [2300, 2800] {
        assert_eq!(count_after_an_outage(outage_ms), Some(10), "{outage_ms} ms");
    }
}

/// Its receipts leave no time for a second trip.
#[test]
// Known bug (degraded): journal/bugs/new-ten-thousand-fresh-seeds.md
#[should_panic(expected = "its witnesses came too late")]
fn a_far_store_that_is_counted_at_the_last_moment_also_signs() {
    let answer = answer_after_an_outage(2800);
    assert!(answer.withheld_hosts.is_empty(), "its witnesses came too late");
}

#[test]
fn a_near_store_that_may_have_few_routes_left_is_sought_until_the_last_moment() {
    let mut world = World::with_stores(600, 60, 12, 3, 3);
    world.restart_querier(2);
    let (first, ends_at) = (world.agent_port(0), world.now + ms(2000));
    world.drop_if(move |sent| {
        sent.now < ends_at && sent.to().checked_sub(first).is_some_and(|n| n % 60 == 5)
    });
    assert_exactly(&world.ask("n % 60 == 5"), 10);
}

/// The first reply would reach the querier 50 ms after the question's time is up.
#[test]
// Known bug (degraded): journal/bugs/79-failing-seeds.md
#[should_panic(expected = "the store was given up")]
fn a_far_store_is_counted_however_long_its_losses_last() {
    assert_eq!(count_after_an_outage(3200), Some(10), "the store was given up");
}

/// The primary of `s0`, which is far, and its next relay have just died.
fn with_one_relay_left(hosts: usize, delay_ms: u64) -> World {
    let mut world = World::new(12 * hosts, 12, 3, 1);
    world.loss = 0.0;
    world.slow_down(0..1, delay_ms);
    world.warm_up();
    world.kill(&world.store_relays(0)[..2]);
    world
}

#[test]
fn the_last_relay_of_a_far_store_asks_all_its_hosts_in_time_for_them_to_sign() {
    assert_exactly(&with_one_relay_left(30, 650).ask("n % 12 == 0"), 30);
}

/// Waiting for their turns would take a third of a second more.
#[test]
fn the_last_relay_of_a_store_leaves_no_witnesses_to_the_dead_ones() {
    let wait = with_one_relay_left(60, 400).time("n % 12 == 0", 60);
    assert!(wait < ms(2450), "{wait:?}");
}

#[test]
fn witnesses_that_an_answer_needs_outlast_a_second_of_their_stores_losses() {
    for seed in 0..3 {
        let mut world = World::new(480, 12, 3, seed);
        world.warm_up();
        let (first, mut ends_at) = (world.agent_port(0), None);
        world.drop_if(move |sent| {
            matches!(sent.request(), Some(Request::Witness(_)))
                && (sent.to() - first).is_multiple_of(12)
                && sent.now < *ends_at.get_or_insert(sent.now + ms(1000))
        });
        assert_exactly(&world.ask("n % 12 == 0 && n < 36"), 3);
    }
}

/// Answers in a row, once the only 23 matches have become 2 s slow. They are `apart` in number.
fn answers_about_slow_matches(apart: usize) -> [tallyproof_sketch::Answer; 6] {
    let mut world = World::with_stores(2300, 23, 40, 3, 1);
    world.warm_up();
    let first = world.agent_port(0);
    let is_match = move |n: usize| n.is_multiple_of(apart) && n / apart < 23;
    world.hold_back(move |port| port.checked_sub(first).is_some_and(is_match), 2000);
    [(); 6].map(|()| world.ask(&format!("n % {apart} == 0 && n / {apart} < 23")))
}

#[test]
fn many_matches_of_one_store_that_become_slow_are_never_a_verified_zero_and_soon_sign() {
    let [first, later @ ..] = answers_about_slow_matches(23);
    assert_eq!(first.count, Some(23));
    assert_eq!(later.map(|it| (it.status, it.count)), [(Status::Verified, Some(23)); 5]);
}

/// In the first answer each looks like a host that has crashed.
#[test]
fn scattered_matches_that_become_slow_are_counted_in_the_very_next_answer() {
    let [first, later @ ..] = answers_about_slow_matches(1);
    assert_eq!((first.interval.unwrap()[1], first.unheard_hosts.len()), (23, 23));
    assert_eq!(later.map(|it| (it.status, it.count)), [(Status::Verified, Some(23)); 5]);
}
