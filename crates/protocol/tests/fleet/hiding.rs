//! Relays that own every path to a store, and try to hide its matches.

use std::collections::BTreeSet;

use tallyproof_presence::{Hours, Look, SLOT_S};
use tallyproof_protocol::wire::{FromAgent, Kind, Request};
use tallyproof_registry::AgentId;
use tallyproof_sketch::Status;

use crate::{
    direct::{hide, open_quickly},
    partial_hiding::assert_right_or_flagged,
    world::{World, assert_exactly},
};

/// Forty hosts of `s0`.
const OUTBREAK: &str = "n % 60 == 0 && n < 2400";

fn fleet(seed: u64) -> World {
    World::with_stores(6000, 60, 150, 3, seed)
}

#[test]
fn an_outbreak_whose_witnesses_are_dropped_is_suspect_and_every_host_of_it_is_named() {
    let mut world = fleet(1);
    world.withhold(&world.store_relays(0));
    let answer = world.ask(OUTBREAK);
    assert_eq!((answer.status, answer.exact), (Status::Suspect, false));
    assert_eq!((answer.matching_receipts, answer.withheld_hosts.len()), (Some(40), 40));
}

#[test]
fn relays_that_spoil_a_query_cannot_hide_its_witnesses_from_a_reworded_question() {
    for has_restarted in [false, true] {
        let mut world = fleet(2);
        world.withhold(&world.store_relays(0));
        let first = world.agent_port(0);
        let requested = world.tap(move |sent| {
            matches!(sent.request(), Some(Request::Witness(_))).then(|| sent.to() - first)
        });
        world.ask(OUTBREAK);
        let learned: BTreeSet<_> = requested.try_iter().filter(|n| n % 60 == 0).collect();
        if has_restarted {
            world.restart_querier(2);
            world.querier.learn_from(0, &world.evidence.as_ref().unwrap().statement);
        }

        world.heal();
        world.unplug(move |n| learned.contains(&n));
        for wording in ["n < 2400 && n % 60 == 0", "n % 60 < 1 && n <= 2399"] {
            let answer = world.ask(wording);
            assert_eq!((answer.status, answer.silent_hosts.len()), (Status::Suspect, 40));
        }
    }
}

#[test]
fn two_of_a_stores_three_relays_hide_nothing_by_asking_only_some_of_its_hosts() {
    let mut world = fleet(29);
    let hostile: Vec<_> =
        world.store_relays(0)[..2].iter().map(|relay| 1 + relay.index()).collect();
    world.drop_if(move |sent| {
        hostile.contains(&sent.from) && sent.request().is_some() && sent.to() % 7 > 0
    });
    (1..=10).for_each(|n| assert_exactly(&world.ask(&format!("n % 60 == 0 && n > -{n}")), 100));
}

#[test]
fn no_host_testifies_until_a_querier_has_its_receipt_and_no_relay_can_tell_what_that_says() {
    let mut world = World::new(1200, 12, 3, 3);
    world.loss = 0.0;
    let said = world.tap(|sent| Some((sent.from, sent.message::<FromAgent>(Kind::FromAgent)?)));
    let overheard =
        world.tap(|sent| sent.datagram.bytes.windows(7).any(|it| it == b"n < 400").then_some(()));
    assert_exactly(&world.ask("n < 400"), 400);
    assert_eq!(overheard.try_iter().count(), 0);

    let (mut heard, mut testified, mut ciphertexts) =
        (BTreeSet::new(), BTreeSet::new(), [[0; 4]; 2]);
    for (from, message) in said.try_iter() {
        match message {
            FromAgent::Receipt { receipt, .. } if heard.insert(from) => {
                ciphertexts[usize::from(from < world.agent_port(400))]
                    [receipt.ciphertext.verdicts as usize % 4] += 1;
            }
            FromAgent::Witness { .. } => {
                assert!(heard.contains(&from));
                testified.insert(from);
            }
            _ => {}
        }
    }
    assert!(testified.range(world.agent_port(400)..).count() >= 88);
    assert!(ciphertexts[0].iter().all(|times| (150..250).contains(times)), "{ciphertexts:?}");
    assert!(ciphertexts[1].iter().all(|times| (65..135).contains(times)), "{ciphertexts:?}");
}

#[test]
fn a_store_that_is_hidden_from_questions_and_let_through_for_idle_sweeps_is_listed_every_time() {
    let mut world = World::new(240, 12, 3, 31);
    world.watch();
    for _ in 0..4 {
        world.unplug(|n| n % 12 == 5);
        assert_eq!(world.ask("n == 5").unheard_stores, ["s5"]);
        world.heal();
        world.wait(20);
        assert_eq!(world.querier.health().unheard_stores, [""; 0]);
    }
    assert_eq!(world.ask("n == 5").unheard_stores, [""; 0]);
}

#[test]
fn matches_that_relays_know_beforehand_are_counted() {
    let mut world = fleet(4);
    open_quickly(&mut world);
    hide(&mut world, |n| n < 3);
    assert_exactly(&world.ask("n < 3"), 3);
}

#[test]
fn without_the_direct_path_they_are_only_listed_and_inside_the_interval() {
    let mut world = fleet(4);
    world.unplug(|n| n < 3);
    let answer = world.ask("n < 3");
    assert_eq!((answer.count, answer.exact), (Some(0), true));
    assert_eq!(answer.unheard_hosts, ["h0", "h1", "h2"]);
    assert_eq!((answer.status, answer.interval), (Status::Verified, Some([0, 3])));
}

/// So without the direct path, no rule can flag the one without the other.
#[test]
fn hidden_matches_give_the_querier_the_same_bytes_as_dead_hosts_that_do_not_match() {
    let [hidden, dead] = [0, 7].map(|fact| {
        let mut world = World::new(600, 12, 3, 4);
        world.set_fact(0..3, fact);
        world.unplug(|n| n < 3);
        let received =
            world.tap(|sent| (sent.to() == 0).then(|| (sent.now, sent.datagram.bytes.to_vec())));
        assert_eq!(world.ask("n < 3").interval, Some([0, 3]));
        Vec::from_iter(received.try_iter())
    });
    assert!(!hidden.is_empty() && hidden == dead);
}

/// A third of the stores gave notice last night. Nothing that they send has got through since, and
/// it is now an hour at which they were open last week.
#[test]
fn stores_that_are_kept_from_saying_that_they_have_opened_are_flagged() {
    let mut world = World::with_stores(600, 12, 12, 3, 4);
    let mut noticed = Vec::from_iter((0..600).filter(|n| n % 12 < 4).map(AgentId));
    let (now, week) = (2_000_000, 7 * 24 * 3600 / SLOT_S);
    let looks = (now - week - 8..=now - week).map(|slot| (slot, vec![Look::Open; 12])).collect();
    Hours { looks, ..Hours::default() }
        .overdue(now, &[50; 12])
        .lapse(&mut noticed, &world.registry);
    world.switch_off(noticed.iter().map(|it| it.0));
    world.unplug(|n| n % 12 < 4);
    let answer = world.ask("n % 12 < 4");
    assert_eq!((answer.unheard_count, answer.interval), (200, Some([0, 200])));
    assert_right_or_flagged(&answer, 200);
}

#[test]
fn a_store_of_which_only_two_hosts_are_let_through_is_listed_and_widens_the_interval() {
    let mut world = fleet(3);
    world.unplug(|n| n % 60 == 0 && n < 5880);
    let answer = world.ask(OUTBREAK);
    assert_eq!((answer.count, answer.interval), (Some(0), Some([0, 98])));
    assert_eq!(answer.unheard_stores, ["s0"]);
}

#[test]
fn a_lone_host_that_goes_silent_after_its_witness_was_withheld_is_not_taken_for_crashed() {
    let mut world = fleet(4);
    world.withhold(&world.store_relays(0));
    assert_eq!(world.ask("n < 5").withheld_hosts, ["h0"]);
    world.heal();
    world.unplug(|n| n == 0);
    let answer = world.ask("n <= 4");
    assert_eq!((answer.status, answer.silent_hosts), (Status::Suspect, vec!["h0".into()]));
}

#[test]
fn one_match_that_crashes_before_it_testifies_puts_only_its_own_question_in_doubt() {
    for (question, reworded) in [("n == 60", "60 == n"), ("n >= 60 && n < 63", "n < 63 && n > 59")]
    {
        let mut world = fleet(14);
        world.withhold(&world.store_relays(0));
        assert_eq!(world.ask(question).withheld_hosts, ["h60"]);
        world.heal();
        world.unplug(|n| n == 60);
        assert_exactly(&world.ask("n == 700"), 1);
        assert_exactly(&world.ask("n == 9000"), 0);
        assert_eq!([question, reworded].map(|it| world.ask(it).status), [Status::Suspect; 2]);
    }
}

#[test]
fn a_querier_that_restores_the_saved_matches_notices_that_they_are_hidden() {
    let mut world = fleet(15);
    assert_exactly(&world.ask("n < 40"), 40);
    let (saved, nothing) = (world.querier.earlier_matches().clone(), Default::default());
    assert!(saved.changes_since(&saved).iter().all(Vec::is_empty));
    let [rows, _] = saved.changes_since(&nothing);
    let rows = Vec::from_iter(rows.iter().map(|it| postcard::to_stdvec(it).unwrap()));

    world.restart_querier(9);
    world
        .querier
        .restore_matches(rows.iter().map(|it| postcard::from_bytes(it).unwrap()).collect());
    world.unplug(|n| n < 40);
    assert_eq!(world.ask("n <= 39").status, Status::Suspect);
}

#[test]
fn earlier_matches_in_a_dark_store_put_in_doubt_only_the_questions_that_overlap_theirs() {
    let mut world = fleet(5);
    assert_exactly(&world.ask("n % 60 < 2 && n < 1200"), 40);
    world.unplug(|n| n % 60 == 0);
    assert_exactly(&world.ask("n == 7"), 1);
    assert_eq!(world.ask("n % 60 <= 1 && n < 600").status, Status::Suspect);
}

#[test]
fn a_large_outage_is_only_probed_and_its_end_is_noticed_over_any_route() {
    let mut world = fleet(6);
    world.warm_up();
    world.unplug(|n| n % 60 > 5);
    (0..2).for_each(|_| _ = world.ask("n < 0"));
    world.wait(3);
    let asks = world.tap(|sent| sent.request().map(drop));
    assert_eq!(world.ask("n < 0").status, Status::Suspect);
    let asks = asks.try_iter().count();
    assert!(asks < 2 * 6000, "{asks} requests");

    // The hosts come back, but some of their relays do not.
    world.heal();
    world.kill(&world.store_relays(10)[1..]);
    assert_exactly(&world.ask("n < 300"), 300);
}

/// The first answer lists the earlier matches of both questions as silent, and the crashed hosts
/// have the lowest IDs among them.
#[test]
fn a_new_leader_does_not_take_the_silent_matches_of_one_question_for_those_of_another() {
    let mut world = fleet(7);
    let (common, rare) = ("n < 500", "n >= 5880 && n % 60 > 56");
    let mut saved = Vec::new();
    let mut ask = |world: &mut World, question| {
        let status = world.ask(question).status;
        saved.push(world.evidence.take().unwrap().statement);
        status
    };
    assert_eq!([common, rare].map(|it| ask(&mut world, it)), [Status::Verified; 2]);
    world.unplug(|n| n < 4 || (n % 60 > 56 && !(500..5940).contains(&n)));
    assert_eq!(ask(&mut world, rare), Status::Suspect);

    world.heal();
    world.unplug(|n| n < 4 || n % 200 == 199 && n > 500 && n < 5880);
    world.restart_querier(9);
    saved.iter().for_each(|it| world.querier.learn_from(0, it));
    (0..2).for_each(|_| assert_exactly(&world.ask(rare), 6));
}

#[test]
fn hosts_that_had_crashed_when_an_outbreak_was_cured_put_no_later_question_in_doubt() {
    let mut world = fleet(8);
    let outbreak = "n < 500";
    assert_exactly(&world.ask(outbreak), 500);
    world.set_fact(2..500, 9000);
    world.unplug(|n| n % 101 == 100);
    for _ in 0..3 {
        let answer = world.ask(outbreak);
        assert_exactly(&answer, 2);
        assert_eq!(answer.silent_hosts, ["h100", "h201", "h302", "h403"]);
        assert_exactly(&world.ask("n == 700"), 1);
    }
}

#[test]
fn hosts_that_were_hidden_when_an_outbreak_was_cured_are_not_taken_for_crashed() {
    for is_hidden_for_cover in [|_| false, |n| n % 3 == 0 && n >= 40] {
        let mut world = fleet(9);
        assert_exactly(&world.ask("n < 40"), 40);
        world.set_fact(10..40, 9000);
        world.unplug(move |n| n < 10 || is_hidden_for_cover(n));
        assert_eq!(world.ask("n < 40").status, Status::Suspect);
        world.heal();
        world.unplug(|n| n < 10);
        (0..2).for_each(|_| assert_eq!(world.ask("n < 40").status, Status::Suspect));
    }
}

#[test]
fn a_new_leader_notices_hidden_matches_though_many_others_have_been_cured() {
    let mut world = fleet(10);
    assert_exactly(&world.ask("n < 40"), 40);
    let before = world.evidence.take().unwrap().statement;
    world.set_fact(10..40, 9000);
    assert_exactly(&world.ask("n < 40"), 10);

    world.restart_querier(9);
    world.querier.learn_from(0, &before);
    world.querier.learn_from(0, &world.evidence.take().unwrap().statement);
    world.unplug(|n| n < 10);
    assert_eq!(world.ask("n <= 39").status, Status::Suspect);
}

#[test]
fn a_reworded_question_is_suspect_if_the_matches_that_were_not_cured_are_hidden() {
    // Scattered over ten stores, or all in `s0`.
    for step in [1, 60] {
        for let_through in [0, 1] {
            let mut world = fleet(11);
            assert_exactly(&world.ask(&format!("n % {step} == 0 && n < {}", 40 * step)), 40);
            world.set_fact(10 * step..40 * step, 9000);
            world.unplug(move |n| n % step == 0 && (let_through..10).contains(&(n / step)));
            let answer = world.ask(&format!("n < {} && n % {step} < 1", 40 * step));
            assert_eq!(answer.status, Status::Suspect, "{step}, {let_through}");
            assert_exactly(&world.ask("false"), 0);
        }
    }
}

/// Evidence cannot tell a cured host from the one on which the question fails.
#[test]
fn a_new_leader_notices_hidden_matches_after_a_cure_though_the_question_fails_on_some_host() {
    let (mut world, question) = (fleet(12), "n < 500 || 1 / (n - 5999) > 5");
    world.unplug(|n| n % 143 == 71 && n > 500);
    assert_exactly(&world.ask(question), 500);
    let before = world.evidence.take().unwrap().statement;
    world.set_fact(10..500, 9000);
    assert_exactly(&world.ask(question), 10);

    world.restart_querier(9);
    world.querier.learn_from(0, &before);
    world.querier.learn_from(0, &world.evidence.take().unwrap().statement);
    world.unplug(|n| n < 10);
    assert_eq!(world.ask(question).status, Status::Suspect);
}

/// With 1.9% of the fleet unheard, chance explains 19 silent hosts of 500.
#[test]
fn matches_that_are_hidden_during_a_cure_look_crashed_only_while_as_many_others_are_silent() {
    for next in ["n < 500", "n <= 499"] {
        let mut world = fleet(13);
        assert_exactly(&world.ask("n < 500"), 500);
        world.set_fact(19..500, 9000);
        world.unplug(|n| n < 19 || (n > 1000 && n % 53 == 0));
        let answer = world.ask("n < 500");
        assert_exactly(&answer, 0);
        assert_eq!((answer.likely_interval, answer.silent_hosts.len()), (Some([0, 19]), 19));
        assert_eq!(answer.interval, Some([0, 114]));

        world.heal();
        world.unplug(|n| n < 19);
        assert_eq!(world.ask(next).status, Status::Suspect);
    }
}
