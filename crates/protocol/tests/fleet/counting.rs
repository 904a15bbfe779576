use std::{cell::Cell, collections::BTreeSet, rc::Rc, time::Duration};

use proptest::prelude::*;
use tallyproof_protocol::{
    Relay,
    wire::{FromAgent, Kind},
};
use tallyproof_registry::{Edit, RelayId, RelayViews};
use tallyproof_sketch::{Answer, Status};

use crate::world::{STORES, World, assert_exactly, key, ms, port};

#[test]
fn three_lossy_layers_count_exactly_at_any_size() {
    let mut world = World::new(6000, 150, 3, 1);
    assert!(world.registry.relays.iter().any(|relay| relay.layer == 2));
    assert_exactly(&world.ask("n < 0"), 0);
    assert_exactly(&world.ask("n < 100"), 100);
    assert_exactly(&world.ask("n < 512"), 512);
    for _ in 0..60 {
        let answer = world.ask("true");
        assert_eq!((answer.status, answer.count), (Status::Verified, Some(6000)));
    }
    for (question, status, error_share, noes) in [
        ("n < 1200 || missing", Status::Incomplete, 0.8, 0),
        ("n < 1200 || (n < 4800 && missing)", Status::Verified, 0.6, 1200),
    ] {
        let answer = world.ask(question);
        assert_eq!((answer.status, answer.withheld_hosts.len()), (status, 0));
        assert!((600 - 512 / 20 - 88 / 10..=600).contains(&answer.witnesses));
        assert_eq!(answer.witnesses as u64 + answer.not_awaited, 600);
        assert!(answer.estimate.unwrap().abs_diff(1200) <= 180);
        assert!(answer.complement_estimate.unwrap().abs_diff(noes) <= noes.min(360));
        assert_eq!(answer.complement, Some(noes));
        assert_eq!((answer.count, answer.error_share), (Some(1200), error_share));
    }
}

#[test]
fn a_store_with_one_live_path_is_still_counted_exactly() {
    let mut world = World::new(3600, 150, 3, 2);
    let mut dead = Vec::new();
    let mut paths = &world.registry.stores[0].relays;
    while let [first, second, third] = paths[..] {
        dead.extend([first, second]);
        paths = &world.registry.relays[third.index()].parents;
    }
    world.kill(&dead);
    assert_exactly(&world.ask(&format!("n % {STORES} == 0 && n < 1200")), 100);
}

#[test]
fn a_tree_counts_100_exactly_every_time() {
    let mut world = World::new(2000, 60, 1, 8);
    (0..40).for_each(|n| assert_exactly(&world.ask(&format!("n >= {n} && n < {n} + 100")), 100));
}

#[test]
fn a_sixth_of_the_stores_cut_off_is_suspect() {
    let mut world = World::new(2400, 40, 3, 3);
    world.unplug(|n| n % STORES < 2);
    for question in ["true", "false"] {
        let answer = world.ask(question);
        assert_eq!((answer.status, answer.unheard_count), (Status::Suspect, 400));
        assert_eq!(answer.unheard_stores, ["s0", "s1"]);
    }
}

#[test]
fn hearing_nothing_is_suspect_within_the_budget() {
    let mut world = World::new(2, 3, 3, 4);
    world.loss = 1.0;
    let answer = world.ask("true");
    assert_eq!(
        (answer.status, answer.count, answer.interval),
        (Status::Suspect, None, Some([0, 2]))
    );
}

#[test]
fn a_network_that_comes_back_in_mid_query_costs_only_time() {
    for is_warm in [false, true] {
        let mut world = World::new(3000, 40, 3, 9);
        if is_warm {
            world.warm_up();
        }
        let back_at = world.now + ms(1500);
        world.drop_if(move |sent| sent.now < back_at);
        assert_exactly(&world.ask("n < 50"), 50);
    }
}

#[test]
fn a_question_that_fails_everywhere_is_incomplete_and_not_exact() {
    let answer = World::new(600, 12, 3, 5).ask("missing == 1");
    assert_eq!((answer.status, answer.exact, answer.error_share), (Status::Incomplete, false, 1.0));
}

#[test]
fn a_dark_store_makes_only_the_questions_about_it_suspect() {
    let mut world = World::with_stores(1000, 100, 12, 3, 6);
    world.unplug(|n| n % 100 == 7);
    for (question, status, interval) in [
        ("store == 's8' && n >= 0", Status::Verified, [10, 10]),
        ("store == 's7' && n >= 0", Status::Suspect, [0, 10]),
        ("host == 'h107'", Status::Suspect, [0, 1]),
        ("host == 'h108'", Status::Verified, [1, 1]),
        ("region == 'west' && n < 5", Status::Verified, [5, 15]),
    ] {
        let answer = world.ask(question);
        assert_eq!((answer.status, answer.interval), (status, Some(interval)), "{question}");
        // A question does not wait for a store that is out of its scope, so it cannot miss it.
        let is_in_scope = status == Status::Suspect || question.starts_with("region");
        assert_eq!(answer.unheard_stores, Vec::from_iter(is_in_scope.then_some("s7")));
    }
}

#[test]
fn hosts_that_are_switched_off_are_counted_apart_up_to_the_ceiling() {
    let mut world = World::new(1200, 12, 3, 7);
    assert_exactly(&world.ask("n == 0"), 1);
    for (off, status) in
        [(360, Status::Verified), (1080, Status::Verified), (1081, Status::Suspect)]
    {
        world.switch_off(0..off);
        world.unplug(move |n| n < off as usize);
        let answer = world.ask("n == 0");
        assert_eq!(
            (answer.status, answer.switched_off, answer.unheard_count),
            (status, off.into(), 0)
        );
        assert_eq!(answer.switched_off_hosts, ["h0"]);
    }
}

#[test]
fn a_host_that_runs_in_spite_of_its_notice_is_counted_and_its_notice_ended() {
    let mut world = World::new(120, 3, 3, 8);
    world.loss = 0.0;
    for off in [5, 120] {
        world.switch_off(0..off);
        let answer = world.ask("n < 10");
        world.wait(2);
        assert_exactly(&answer, 10);
        assert_eq!(std::mem::take(&mut world.back_on).len(), off as usize);
    }
}

/// The notice ends only once the ledger has saved that, which is too late for the next question.
#[test]
fn a_host_that_was_heard_in_spite_of_its_notice_is_waited_for_by_the_next_question() {
    let mut world = World::new(120, 3, 3, 8);
    world.loss = 0.0;
    world.switch_off(0..1);
    assert_exactly(&world.ask("n < 10"), 10);
    let slow = world.agent_port(0);
    world.delay = Box::new(move |port| if port == slow { ms(150) } else { ms(0) });
    assert_eq!(world.ask("n > 500").switched_off, 0);
}

#[test]
fn a_registry_cannot_tolerate_so_much_silence_that_a_sixth_of_the_fleet_could_hide() {
    let mut world = World::new(2400, 12, 3, 9);
    std::sync::Arc::make_mut(&mut world.registry).settings.tolerated_offline = 0.3;
    world.amend(&[]);
    world.unplug(|n| n < 400);
    assert_eq!(world.ask("false").status, Status::Suspect);
}

#[test]
fn restarted_relays_answer_at_once_with_their_disks_and_within_half_a_minute_without() {
    let mut world = World::new(120, 9, 3, 7);
    world.watch();
    for has_disk in [true, false] {
        let views = RelayViews::new(&world.registry);
        for (id, relay) in (0..).map(RelayId).zip(&mut world.relays) {
            let contacts = if has_disk { relay.contacts() } else { Vec::new() };
            *relay = Relay::new(key(port(id)), views.of(id), world.now.micros);
            relay.restore(contacts);
        }
        world.wait(if has_disk { 0 } else { 30 });
        assert_exactly(&world.ask("n < 30"), 30);
    }
}

#[test]
fn what_the_querier_learns_follows_a_fleet_that_grows_from_nothing() {
    let mut world = World::with_stores(0, 0, 30, 3, 10);
    world.watch();
    world.wait(60);
    assert_exactly(&world.ask("true"), 0);
    for size in [1, 30, 6000] {
        let enrol = |n| Edit::AddAgent {
            host: format!("h{n}"),
            store: format!("s{}", n / 200),
            region: "west".into(),
            key: key(world.agent_port(n)).public(),
        };
        let edits: Vec<_> = (world.agents.len()..size).map(enrol).collect();
        world.amend(&edits);
        for _ in 0..8 {
            let wait = world.time("n < 40", size.min(40) as u64);
            assert!(wait < ms(800), "{wait:?} with {size} hosts");
        }
        // The round trip crosses three links in each direction.
        let flows = world.querier.health().flows;
        let mean = flows.values().map(|it| it.round_trip).sum::<Duration>() / flows.len() as u32;
        assert!((ms(120)..ms(220)).contains(&mean), "{flows:?}");
    }
    let admitted = (1..=385).filter_map(|n| world.submit(&format!("n == -{n}"))).count();
    assert_eq!(admitted, 385);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(6))]

    #[test]
    fn duplicated_reordered_and_replayed_datagrams_never_change_an_answer(
        seed: u64, duplication in 0.1..1.0,
    ) {
        let answers = |seed, duplication| {
            let mut world = World::new(2000, 12, 3, seed);
            (world.loss, world.duplication) = (0.0, duplication);
            [(2, "n < 600"), (3, "n < 20"), (4, "n >= 20")].map(|(boot, expression)| {
                // So that both fleets get the same query, and the same sample.
                world.restart_querier(boot);
                let answer = world.ask(expression);
                // Which few of the sample are not awaited is a matter of timing.
                let statement = world.evidence.take().unwrap().statement;
                let signed = statement.witnesses.iter().map(|it| it.agent);
                let sample = BTreeSet::from_iter(signed.chain(statement.not_awaited.iter()));
                let (asked_at, answered_at, witnesses, not_awaited, complement_estimate) =
                    Default::default();
                let mut answer = Answer {
                    asked_at, answered_at, witnesses, not_awaited, complement_estimate, ..answer
                };
                if !answer.exact {
                    (answer.estimate, answer.hosts) = Default::default();
                }
                (answer, sample, statement.hosts.matched)
            })
        };
        prop_assert_eq!(answers(seed, duplication), answers(0, 0.0));
    }

    /// Unlike in the test above, the querier is not restarted, so it still has the replayed sweeps
    /// open.
    #[test]
    fn replays_of_its_earlier_sweeps_never_change_a_queriers_next_answer(
        seed: u64, duplication in 0.1..1.0
    ) {
        let mut world = World::new(2000, 12, 3, seed);
        (world.loss, world.duplication) = (0.0, duplication);
        for (expression, hosts) in [("n < 500", 0..500), ("n < 20", 0..20), ("n >= 1500", 1500..2000)] {
            let answer = world.ask(expression);
            let count = hosts.len() as u64;
            assert_exactly(&answer, count);
            prop_assert_eq!((answer.matching_receipts, answer.complement), (Some(count), Some(2000 - count)));
            prop_assert_eq!(BTreeSet::from_iter(answer.hosts), hosts.map(|n| format!("h{n}")).collect());
            prop_assert_eq!(answer.named_relays, []);
        }
    }
}

#[test]
fn a_host_that_is_back_links_to_all_its_relays_once_one_has_answered() {
    let mut world = World::new(120, 9, 3, 7);
    world.unplug(|n| n == 0);
    world.wait(300);
    world.heal();
    let port = world.agent_port(0);
    world.loss = 0.0;
    let hellos = world.tap(move |sent| (sent.from == port).then_some(()));
    while hellos.try_recv().is_err() {
        world.tick();
    }
    world.pass(ms(200));
    assert!(world.agents[0].is_linked());
}

#[test]
fn witnesses_that_are_slow_but_keep_coming_are_waited_for() {
    let mut world = World::new(240, 40, 3, 14);
    world.warm_up();
    // As if the agents shared one processor, and took 1.4 s to sign in all.
    let (first, is_witness) = (world.agent_port(0), Rc::new(Cell::new(false)));
    let seen = is_witness.clone();
    world.drop_if(move |sent| {
        seen.set(matches!(sent.message(Kind::FromAgent), Some(FromAgent::Witness { .. })));
        false
    });
    world.delay =
        Box::new(move |port| ms(if is_witness.get() { 6 * (port - first) as u64 } else { 0 }));
    assert_exactly(&world.ask("true"), 240);
}
