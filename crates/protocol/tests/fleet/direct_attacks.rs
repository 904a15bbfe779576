//! Relays that own every relay path to some matches, and try to get round the path with no relay.

use std::{ops::Range, sync::Arc};

use tallyproof_protocol::{
    LATE_WITHIN, Leave, Querier,
    wire::{FromAgent, Kind, LinkKey, Request, Seats},
};
use tallyproof_registry::AgentId;
use tallyproof_sketch::{Answer, Status};

use crate::{
    direct::{cut_off, fleet, hide, is_direct, open_quickly},
    world::{BROADCAST, BUDGET, World, assert_exactly, key, ms},
};

#[track_caller]
pub fn assert_counted_or_flagged(answer: &Answer, matches: u64) {
    let Answer { status, count, direct_path, unheard_count, .. } = answer;
    assert!(
        *status != Status::Verified || *count == Some(matches),
        "a verified {count:?} of {matches}, with {unheard_count} unheard and {direct_path:?}"
    );
}

/// The relays pass on what this store says 300 ms late, so that decoys are missed before its hosts are.
fn delay_at_relays(world: &mut World, store: usize) {
    let (first, stores) = (world.agent_port(0), world.registry.stores.len());
    world.queue = Box::new(move |sent| {
        let is_held = sent.from.checked_sub(first).is_some_and(|n| n % stores == store);
        Some(ms(if is_held && (1..first).contains(&sent.to()) { 300 } else { 0 }))
    });
}

/// The relays leave the neighbours at these ports out of their polls, and drop all that they send.
fn hide_from_relays(world: &mut World, hidden: [usize; 3]) {
    world.drop_if(move |sent| {
        let is_among_them = hidden.contains(&sent.to()) || sent.to() == BROADCAST;
        hidden.contains(&sent.from) && !is_among_them && !is_direct(sent)
    });
}

/// Each hidden host has by then collected its whole segment for a relay.
#[test]
fn a_collector_is_believed_though_it_also_has_hosts_that_the_querier_did_not_ask_for() {
    let mut world = fleet(11);
    let hidden = [7, 67, 127].map(|n| world.agent_port(n));
    hide_from_relays(&mut world, hidden);
    for _ in 0..4 {
        let (known, mut has_asked) = (world.sweeps.len(), false);
        let answer = world.ask_while("n % 60 == 7 && n < 180", |world| {
            if world.sweeps.len() > known && !std::mem::replace(&mut has_asked, true) {
                let (relay, sweep) = (world.store_relays(7)[0], world.sweeps[known].clone());
                let all =
                    Request::Collect { expected: (0..33).collect(), absent: Seats::default() };
                [7, 67, 127].into_iter().for_each(|n| world.ask_agent(relay, n, &sweep, all));
            }
        });
        assert_exactly(&answer, 3);
    }
}

/// The question does not wait for the decoys, so they are not among its unheard hosts.
#[test]
fn decoys_outside_a_questions_scope_do_not_crowd_out_its_matches() {
    count_beside_decoys(2, Status::Verified);
}

#[test]
fn decoys_that_are_a_sixth_of_the_fleet_are_flagged_and_crowd_out_no_match() {
    count_beside_decoys(5, Status::Suspect);
}

/// The decoys are two thirds of the last so many stores, and two stores' are over three times the bound.
fn count_beside_decoys(stores: usize, status: Status) {
    let mut world = World::with_stores(3000, 20, 40, 3, 12);
    open_quickly(&mut world);
    world.warm_up();
    let first = world.agent_port(0);
    for hidden in [7, 27, 47] {
        world.heal();
        world.time("n < 0", 0);
        world.wait(3);
        hide(&mut world, move |n| n == hidden || n % 20 >= 20 - stores && n < 2000);
        // The relays make the sweep look late, and trickle the decoys' stores so that they are not given up.
        world.queue = Box::new(move |sent| {
            let host = sent.from.checked_sub(first).filter(|_| !is_direct(sent));
            Some(ms(match host {
                Some(2995..) => 1900,
                Some(n) if n % 20 >= 20 - stores => 740,
                Some(_) => 250,
                None => 0,
            }))
        });
        let question = "store == 's7' && n < 240";
        if hidden < 40 {
            let answer = world.ask(question);
            assert_eq!((answer.status, answer.count, answer.exact), (status, Some(12), true));
        } else {
            // Another question in the same sweep does need them. Such a sweep may be refused as too much.
            world.submit("n < 0");
            let ticket = world.submit(question).unwrap();
            world.pass(BUDGET);
            world.replies[&ticket].iter().for_each(|it| assert_counted_or_flagged(it, 12));
        }
    }
}

/// The decoys fill the bound, and come so late that no time is left for whoever is asked next.
#[test]
fn decoys_that_come_at_the_last_instant_leave_no_verified_count() {
    let mut world = fleet(13);
    let (first, is_decoy) = (world.agent_port(0), |n: usize| n % 60 >= 30 && n >= 2000);
    // A small count waits until its deadline for a host that has been very late.
    world.hold_back(move |port| port == first + 2941, 1800);
    world.ask("n < 0");
    world.wait(4);
    for (hidden, early_ms) in (2007..).step_by(60).zip([70, 100, 150, 250, 400]) {
        world.heal();
        world.time("n < 0", 0);
        world.wait(7);
        world.unplug(|n| n == 2941);
        hide(&mut world, move |n| n == hidden);
        delay_at_relays(&mut world, hidden % 60);
        let release_at = world.now + (BUDGET - ms(early_ms));
        let mut others = std::mem::replace(&mut world.queue, Box::new(|_| None));
        world.queue = Box::new(move |sent| {
            let is_held = sent.from.checked_sub(first).is_some_and(is_decoy) && !is_direct(sent);
            if is_held { Some(release_at - sent.now) } else { others(sent) }
        });
        assert_counted_or_flagged(&world.ask(&format!("n == {hidden}")), 1);
    }
}

/// How many of these matches go uncounted in so many answers. A flag is no excuse, since it may come
/// only from the memory of the answer before.
fn missed(world: &mut World, (question, matches): (&str, u64), times: usize) -> u64 {
    (0..times).map(|_| matches - world.ask(question).count.unwrap()).sum()
}

#[test]
fn hosts_that_are_hidden_from_every_sweep_are_counted_in_every_answer() {
    let mut world = fleet(14);
    hide(&mut world, |n| n % 71 == 0);
    assert_eq!(missed(&mut world, ("n % 71 == 0", 43), 30), 0);
    world.heal();
    cut_off(&mut world, |store| store == 7);
    assert_eq!(missed(&mut world, ("n % 60 == 7", 50), 30), 0);
}

#[test]
fn hidden_hosts_of_a_far_store_are_waited_for() {
    for delay_ms in [300, 800] {
        let mut world = World::with_stores(3000, 60, 40, 3, 15);
        world.slow_down(7..8, delay_ms);
        open_quickly(&mut world);
        world.warm_up();
        hide(&mut world, |n| n == 7);
        assert_eq!(missed(&mut world, ("n < 10", 10), 12), 0, "{delay_ms}");
    }
}

/// Those sweeps are over before the hosts have had their tries.
#[test]
fn questions_about_other_stores_make_no_hidden_host_pass_for_down() {
    let mut world = fleet(16);
    hide(&mut world, |n| n % 60 == 7 && n < 1200);
    for _ in 0..4 {
        (0..6).for_each(|_| assert_exactly(&world.ask("store == 's8'"), 50));
        world.wait(3);
        assert_exactly(&world.ask("n % 60 == 7 && n < 1200"), 20);
    }
}

/// These hosts of `s7` give the querier what `edit` makes of their aggregates.
fn steal_collectors(
    world: &mut World,
    seats: Range<usize>,
    edit: fn(FromAgent) -> Option<FromAgent>,
) {
    let (first, registry) = (world.agent_port(0), world.registry.clone());
    world.meddle(move |sent, out| {
        let host =
            sent.from.checked_sub(first).filter(|n| n % 60 == 7 && seats.contains(&(n / 60)));
        match (host.filter(|_| is_direct(sent)), sent.message(Kind::FromAgent)) {
            (Some(n), Some(message @ FromAgent::Collected { .. })) => {
                let secret = registry.agent_secret(&key(0), AgentId(n as u32));
                let link = LinkKey::direct(&secret);
                if let Some(message) = edit(message) {
                    out.write(sent.datagram.to, 3, |to| {
                        link.write(to, Kind::FromAgent, n as u32, &message, &[])
                    });
                }
            }
            _ => sent.pass(out),
        }
    });
}

fn assert_stolen_collectors_hide_nobody(seed: u64, edit: fn(FromAgent) -> Option<FromAgent>) {
    let mut world = fleet(seed);
    cut_off(&mut world, |store| store == 7);
    steal_collectors(&mut world, 0..16, edit);
    assert_eq!(missed(&mut world, ("n % 60 == 7", 50), 15), 0);
    world.heal();
    let hidden = [7, 67, 127].map(|n| world.agent_port(n));
    hide_from_relays(&mut world, hidden);
    steal_collectors(&mut world, 0..2, edit);
    assert_eq!(missed(&mut world, ("n % 60 == 7", 50), 40), 0);
}

#[test]
fn stolen_collectors_that_spoil_their_tags_hide_no_neighbour() {
    assert_stolen_collectors_hide_nobody(17, |mut message| {
        if let FromAgent::Collected { receipts, .. } = &mut message {
            receipts.tag ^= 1;
        }
        Some(message)
    });
}

#[test]
fn nor_do_stolen_collectors_that_say_nothing() {
    assert_stolen_collectors_hide_nobody(18, |_| None);
}

#[test]
fn a_querier_on_an_empty_disk_that_is_given_anothers_paths_lets_no_match_be_hidden() {
    let mut world = fleet(19);
    let known = world.querier.known_paths();
    world.restart_querier(2);
    world.querier.restore_paths(known);
    world.wait(1);
    hide(&mut world, |n| n < 10);
    assert_counted_or_flagged(&world.ask("n < 10"), 10);
}

/// With no other querier to take the paths from.
#[test]
fn a_querier_that_has_just_started_on_an_empty_disk_lets_no_match_be_hidden() {
    assert_none_is_hidden_just_after(Querier::lose_paths);
}

#[test]
fn nor_does_one_that_has_just_been_restored() {
    assert_none_is_hidden_just_after(|querier| querier.set_runs_of_backup(Some(Vec::new())));
}

fn assert_none_is_hidden_just_after(start: fn(&mut Querier)) {
    let mut world = fleet(19);
    world.restart_querier(2);
    start(&mut world.querier);
    world.wait(1);
    hide(&mut world, |n| n < 10);
    assert_counted_or_flagged(&world.ask("n < 10"), 10);
    assert_eq!(world.ask("n < 100").status, Status::Verified);
}

/// A sweep has room to call only some of them.
#[test]
fn a_whole_store_that_is_back_from_an_outage_cannot_be_hidden() {
    let mut world = fleet(24);
    world.unplug(|n| n % 60 == 7);
    (0..2).for_each(|_| _ = world.ask("n < 0"));
    world.wait(3);
    world.heal();
    hide(&mut world, |n| n % 60 == 7);
    assert_exactly(&world.ask("n % 60 == 7"), 50);
}

#[test]
fn a_host_that_was_out_of_reach_for_two_sweeps_cannot_be_hidden_when_it_is_back() {
    let mut world = fleet(20);
    world.unplug(|n| n < 10);
    (0..2).for_each(|_| _ = world.ask("n < 0"));
    world.wait(3);
    world.heal();
    hide(&mut world, |n| n < 10);
    assert_counted_or_flagged(&world.ask("n < 10"), 10);
}

#[test]
fn an_away_host_that_knocks_cannot_be_hidden() {
    let mut world = fleet(21);
    world.querier.set_away(Arc::new((0..10).map(AgentId).collect()));
    hide(&mut world, |n| n < 10);
    world.wait(100);
    assert_counted_or_flagged(&world.ask("n < 10"), 10);
}

#[test]
fn hosts_that_come_both_ways_are_counted_once_and_name_no_relay() {
    let mut world = fleet(22);
    let first = world.agent_port(0);
    world.duplication = 0.3;
    for turn in 0..20 {
        world.queue = Box::new(move |sent| {
            let is_slow = sent.from >= first && (sent.from + turn).is_multiple_of(70);
            Some(ms(if is_slow && !is_direct(sent) { 400 } else { 0 }))
        });
        let answer = world.ask("n < 3000");
        assert_eq!((answer.status, answer.count), (Status::Verified, Some(3000)));
        assert_eq!(answer.named_relays, []);
    }
}

/// Those hosts make more tolerable than was when the sweep began.
#[test]
fn hosts_that_turn_out_to_be_on_leave_no_gap_between_the_bound_and_the_flag() {
    let mut world = fleet(23);
    for hidden in [70, 75, 80] {
        world.heal();
        world.time("n < 0", 0);
        world.wait(4);
        world.switch_off(2000..3000);
        hide(&mut world, move |n| n / 100 == hidden / 5 && n % 100 < hidden);
        let question = format!("n / 100 == {} && n % 100 < {hidden}", hidden / 5);
        assert_counted_or_flagged(&world.ask(&question), hidden as u64);
    }
}

#[test]
fn hidden_matches_are_counted_under_load_and_for_callers_in_a_hurry() {
    let mut world = fleet(24);
    hide(&mut world, |n| n % 71 == 0);
    let mut tickets = Vec::new();
    for n in 0..300 {
        let budget = if n % 5 == 0 { ms(300 + 5 * n) } else { BUDGET };
        let scope = if n % 3 == 0 { "store != 's1'" } else { "true" };
        let question = format!("{scope} && n % 71 == 0 && n != 781 && n > -{}", n + 1);
        tickets.extend(world.submit_within(&question, budget));
        world.pass(ms(30));
    }
    world.pass(BUDGET);
    let answers = Vec::from_iter(tickets.iter().filter_map(|it| world.replies[it].as_ref()));
    answers.iter().for_each(|it| assert_counted_or_flagged(it, 42));
    assert!(answers.iter().filter(|it| it.status == Status::Verified).count() >= 200);
}

/// Starts a run of host `n` at the port of host `at`.
fn start_run(world: &mut World, (n, at): (usize, usize), run: u32) {
    world.agents[at] = world.new_agent(n);
    world.agents[at].begin_run(world.now, run);
}

#[test]
fn hidden_matches_are_counted_when_the_whole_fleet_has_restarted() {
    let mut world = fleet(25);
    (0..3000).for_each(|n| start_run(&mut world, (n, n), 7));
    (0..2000).for_each(|n| world.plug(n, n as u32 % 60));
    hide(&mut world, |n| n % 60 == 7 && n < 600);
    world.wait(5);
    assert_eq!(world.ask("n % 60 == 7 && n < 600").count, Some(10));
    let now = world.now;
    world.querier.set_runs(Arc::new(vec![7; 3000]));
    world.agents.iter_mut().for_each(|it| it.set_leave(now, Leave::Held));
    for _ in 0..5 {
        let answer = world.ask("n % 60 == 7 && n < 600");
        assert_eq!((answer.status, answer.interval), (Status::Verified, Some([10, 10])));
        world.wait(1);
    }
}

/// The copy is clean, and takes over the path of a match that is frozen.
#[test]
fn a_copy_says_no_neither_by_the_direct_path_nor_in_the_late_record() {
    let mut world = fleet(26);
    world.unplug(|n| n == 2000);
    hide(&mut world, |n| n == 2001);
    start_run(&mut world, (2000, 2001), 7);
    world.set_fact(2001..2002, 0);
    world.wait(60);
    let answer = world.ask("n == 2000");
    assert_eq!((answer.failed_count, answer.direct_path.heard), (1, 1));

    let copy = world.agent_port(2001);
    world.hold_back(move |port| port == copy, 5000);
    let id = world.ask("n == 2000").id;
    world.pass(LATE_WITHIN);
    let late = world.late.iter().find(|it| it.answer == id).unwrap();
    assert_eq!((&late.failed, &late.not_matched), (&vec![AgentId(2000)], &vec![]));
}

/// Their first receipts have tags that the querier cannot check.
#[test]
fn hidden_matches_are_counted_though_the_ledger_names_other_runs() {
    let mut world = fleet(27);
    hide(&mut world, |n| n % 71 == 0);
    world.querier.set_runs(Arc::new((0..3000).map(|n| u32::from(n % 71 == 0)).collect()));
    assert_eq!(missed(&mut world, ("n % 71 == 0", 43), 8), 0);
}
