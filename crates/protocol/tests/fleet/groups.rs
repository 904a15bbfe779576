//! Each receipt has a fingerprint of its host's value, and each different value is fetched once.

mod attacks;
mod decoys;
mod old_agents;

use std::collections::BTreeSet;

use serde_json::{Value, json};
use tallyproof_protocol::{
    Prompt,
    wire::{FromAgent, Kind},
};
use tallyproof_registry::Bytes;
use tallyproof_sketch::{
    Answer, AskOptions, Fingerprint, Fingerprints, GroupValue, Grouping, ListVersion, MAX_GROUPS,
    Rejection, Statement, Verdict,
    values::{HostValue, Order, Paging, ValueCount},
};

use crate::{
    direct::fleet,
    world::{BUDGET, World, assert_exactly, key, ms},
};

pub fn counts(answer: &Answer) -> Value {
    answer.groups.iter().flatten().map(|group| json!([group.value, group.count])).collect()
}

/// Of the last answer.
pub fn rarest(world: &World) -> Vec<ValueCount> {
    let grouped = world.evidence.as_ref().unwrap().statement.grouped(&world.registry).unwrap();
    let paging = Paging { order: Some(Order::Rarest), ..Paging::default() };
    grouped.unwrap().page(paging, &world.registry).groups
}

#[test]
fn a_few_matches_are_grouped_exactly_even_if_one_store_has_them_all() {
    let mut world = World::new(3000, 12, 3, 1);
    let group_by = "n < 1200 ? 'low' : (n < 1800 ? n / 600 : missing)";
    let answer = world.ask_by("n % 12 == 0 && n < 1920", group_by);
    assert_exactly(&answer, 160);
    assert_eq!(counts(&answer), json!([["low", 100], [2, 50], [null, 10]]));
    let groups = answer.groups.unwrap();
    assert!(groups[2].failed);
    assert_eq!(
        Vec::from_iter(groups.iter().map(|it| it.interval)),
        [[100, 110], [50, 60], [10, 10]]
    );

    let answer = world.ask_by("n % 12 == 0 && n < 1800", group_by);
    assert_eq!(counts(&answer), json!([["low", 100], [2, 50]]));
    assert!(answer.groups.unwrap().iter().all(|it| it.interval == [it.count; 2]));
    assert_eq!((answer.groups_exact, answer.other_groups), (Some(true), None));
}

#[test]
fn many_matches_are_grouped_exactly_down_to_one_host() {
    let mut world = World::new(3000, 12, 3, 2);
    let answer = world.ask_by("true", "n == 1234 ? 7 : (n % 4 == 0 ? 1 : 0)");
    assert_eq!(counts(&answer), json!([[0, 2249], [1, 750], [7, 1]]));
    assert_eq!((answer.groups_exact, answer.unnamed_groups), (Some(true), Some(0)));
    assert_eq!(answer.groups_summary.unwrap().sum, 757.into());
    assert_eq!(rarest(&world)[0].hosts, ["h1234"]);

    world.unplug(|n| n == 1);
    let answer = world.ask_by("n % 12 < 3 && n > 0", "store");
    assert_eq!(counts(&answer), json!([["s2", 250], ["s0", 249], ["s1", 249]]));
    let intervals: Vec<_> = answer.groups.unwrap().iter().map(|it| it.interval).collect();
    assert_eq!(intervals, [[250, 250], [249, 249], [249, 250]]);
    assert_eq!((answer.groups_exact, world.sweeps[1].sweep.grouped), (Some(true), 0));
    assert_eq!(rarest(&world)[0].hosts.len(), 10);
    assert_eq!(world.ask_by("n < 3", "7").groups.unwrap()[0].interval, [2, 3]);
}

#[test]
fn every_host_gets_its_own_value_over_lans_and_with_or_without_the_direct_path() {
    for mut world in [fleet(8), World::with_stores(3000, 60, 40, 3, 8)] {
        let answer = world.ask_by("n % 3 > 0", "'value of ' + string(n)");
        assert_eq!((answer.count, answer.unnamed_groups), (Some(2000), Some(0)));
        let grouped = world.evidence.unwrap().statement.grouped(&world.registry).unwrap().unwrap();
        let is_own = |&it| grouped.value_of(it).unwrap().value == format!("value of {}", it.0);
        assert!(grouped.matches.iter().all(is_own));
    }
}

#[test]
fn equal_json_is_one_value() {
    let by = "n % 3 == 0 ? {'a': 1, 'b': 2} : (n % 3 == 1 ? {'b': 2.0, 'a': 1u} : {'a': '1'})";
    let answer = World::new(120, 12, 3, 9).ask_by("true", by);
    assert_eq!(counts(&answer), json!([[{"a": 1, "b": 2}, 80], [{"a": "1"}, 40]]));
}

#[test]
fn the_answer_says_when_values_are_too_many_or_too_long() {
    let mut world = World::new(1200, 12, 3, 3);
    let answer = world.ask_by("n < 130", "host");
    let others = answer.other_groups.unwrap();
    assert_eq!((answer.groups.unwrap().len(), others.values), (MAX_GROUPS, 30));
    assert_eq!((others.count, others.interval), (30, [30, 30]));

    let end = "(n < 100 ? '' : (n < 129 ? 'a' : 'b'))";
    let by = format!("['{}'].map(x, x + x + x + x + {end})[0]", "x".repeat(256));
    let (answer, start) = (world.ask_by("n < 130", &by), "x".repeat(1024));
    assert_eq!(counts(&answer), json!([[start, 100], [start, 29], [start, 1]]));
    let groups = answer.groups.unwrap();
    assert!(groups[1].digest != groups[2].digest);
    assert!(groups.iter().map(|it| it.cut).eq([false, true, true]));
}

#[test]
fn hashes_that_differ_in_their_last_digit_are_two_groups_and_are_shown_whole() {
    let start = "a".repeat(63);
    let answer = World::new(120, 3, 3, 3).ask_by("n < 6", &format!("'{start}' + string(n / 4)"));
    assert_eq!(counts(&answer), json!([[format!("{start}0"), 4], [format!("{start}1"), 2]]));
    assert_eq!(answer.groups_exact, Some(true));
}

#[test]
fn a_match_that_lacks_a_list_is_in_no_group_but_may_be_in_any() {
    let mut world = World::new(120, 3, 3, 4);
    let lists = vec![ListVersion { name: "bad".into(), version: 1, digest: Bytes([1; 16]) }];
    let options = AskOptions {
        lists,
        ..AskOptions::grouped_by(Some("hits(n < 6 || host in lists.bad)".into()))
    };
    let answer = world.put(Prompt::new("n < 6", options));
    assert!(answer.has_no_group_value() && answer.groups_exact == Some(false), "{answer:?}");

    let answer = world.ask_by("n < 6", "n < 4 || missing");
    assert_eq!(
        Vec::from_iter(answer.groups.unwrap().iter().map(|it| it.interval)),
        [[4, 6], [2, 2]]
    );
    assert_eq!(answer.groups_exact, Some(false));
}

#[test]
fn every_receipt_and_witness_of_a_question_is_one_size_and_no_value_shows() {
    let mut world = World::new(120, 12, 3, 4);
    // The echo is the relay's own, so its size tells the relay nothing.
    let sent = world.tap(|sent| {
        let (message, bytes) = (sent.message::<FromAgent>(Kind::FromAgent)?, sent.datagram.bytes);
        let size = bytes.len() - postcard::to_stdvec(&message.answers()?.1?).unwrap().len();
        Some((Some(size).filter(|_| !matches!(message, FromAgent::Text { .. })), bytes.to_vec()))
    });
    world.ask("n < 20");
    world.wait(2);
    assert_eq!(BTreeSet::from_iter(sent.try_iter().map(|it| it.0)), [34, 106].map(Some).into());

    world.ask_by("n < 20", "n < 5 ? 'secret-' + host : (n < 10 ? 1 : missing)");
    let (sizes, datagrams): (BTreeSet<_>, Vec<_>) = sent.try_iter().unzip();
    assert_eq!(sizes, [None, Some(48), Some(106)].into());
    assert!(!datagrams.concat().windows(6).any(|text| text == b"secret"));
    let witnesses = world.evidence.unwrap().statement.witnesses;
    let decoys: Vec<_> = witnesses.iter().filter(|it| it.verdict != Verdict::Match).collect();
    assert!(
        decoys.len() > 50 && decoys.iter().all(|it| it.fingerprint == Some(Fingerprint::default()))
    );
}

#[test]
fn a_question_with_groups_shares_a_sweep_with_others() {
    let mut world = World::new(1200, 12, 3, 5);
    let plain = world.submit("n < 30").unwrap();
    let answer = world.ask_by("n < 9", "n % 2");
    world.wait(2);
    assert_eq!((counts(&answer), world.sweeps.len()), (json!([[0, 5], [1, 4]]), 1));
    let plain = world.replies[&plain].as_ref().unwrap();
    assert_exactly(plain, 30);
    assert_eq!(plain.groups, None);
}

#[test]
fn more_grouped_questions_than_a_sweep_holds_each_get_their_own_groups() {
    let mut world = fleet(10);
    let tickets = Vec::from_iter((0..20).map(|n| {
        world.submit(&format!("n == {n}")).unwrap();
        let options = AskOptions::grouped_by(Some(format!("n % 3 / 2 + {n}")));
        world.submit_prompt(Prompt::new("n < 30", options), BUDGET).unwrap()
    }));
    world.pass(BUDGET);
    for (n, ticket) in tickets.iter().enumerate() {
        assert_eq!(counts(world.replies[ticket].as_ref().unwrap()), json!([[n, 20], [n + 1, 10]]));
    }
    assert_eq!(
        world.sweeps.iter().map(|it| it.sweep.grouped.into()).max(),
        Some(Fingerprints::MAX)
    );
}

#[test]
fn a_querier_cannot_change_a_group_value_or_the_group_by_expression() {
    let mut world = World::new(120, 12, 3, 7);
    world.ask_by("n < 20", "n % 2");
    let (genuine, registry) = (world.evidence.unwrap().statement, &world.registry);
    let verify = |alter: &dyn Fn(&mut Statement)| {
        let mut statement = genuine.clone();
        alter(&mut statement);
        statement.conclude(registry, &registry.members_in(1), &key(0)).1.verify(registry)
    };
    let changes: [fn(&mut Statement); 5] = [
        |it| it.witnesses[0].fingerprint = it.witnesses[1].fingerprint,
        |it| it.witnesses.last_mut().unwrap().fingerprint = None,
        |it| it.witnesses[0].value = Some(GroupValue::new("1")),
        |it| it.group_by = Some("n % 3".into()),
        |it| it.group_by = None,
    ];
    assert!(changes.iter().all(|it| matches!(verify(it), Err(Rejection::InvalidWitness(_)))));
    assert_eq!(verify(&|it| it.groups = None), Err(Rejection::WrongGroups));

    let regroup = |change: fn(&mut Grouping)| {
        let mut grouping = genuine.groups.as_ref().unwrap().open(20).unwrap();
        change(&mut grouping);
        verify(&|it| it.groups = Some(grouping.to_saved()))
    };
    let changes: [fn(&mut Grouping); 5] = [
        |it| it.values[1] = HostValue::string("1"),
        |it| it.of_matches[0] = 1,
        |it| (it.unnamed, it.of_matches[0]) = (1, 2),
        |it| (it.values, it.unnamed, it.of_matches) = (vec![], 1, vec![0; 20]),
        |it| (it.values, it.unnamed, it.of_matches[0]) = (vec![], 3, 2),
    ];
    assert!(changes.into_iter().all(|it| matches!(regroup(it), Err(Rejection::WrongGroup(_)))));
    let unnamed = regroup(|it| (it.values, it.unnamed) = (vec![], 2));
    assert_eq!(unnamed.unwrap().unnamed_groups, Some(2));
}

#[test]
fn a_group_that_is_all_in_one_slow_store_is_counted_and_named() {
    let mut world = World::new(3000, 30, 3, 2);
    let first = world.agent_port(0);
    world.hold_back(move |port| port.checked_sub(first).is_some_and(|n| n % 30 == 0), 300);
    assert_eq!(counts(&world.ask_by("true", "n % 30 == 0")), json!([[false, 2900], [true, 100]]));
}

#[test]
fn among_many_groups_a_slow_host_with_a_value_of_its_own_is_waited_for_only_once() {
    let mut world = World::with_stores(1500, 30, 40, 3, 11);
    world.loss = 0.0;
    let slow = world.agent_port(7);
    world.hold_back(move |port| port == slow, 900);
    let first_at = world.tap(move |sent| {
        let is_text = matches!(sent.message(Kind::FromAgent), Some(FromAgent::Text { .. }));
        (sent.from == slow && is_text).then_some(sent.now)
    });
    let asked_at = world.now;
    let answer = world.ask_by("true", "n < 700 ? n : 0");
    assert_eq!((answer.count, answer.unnamed_groups), (Some(1500), Some(0)));
    assert!(first_at.try_recv().unwrap() - asked_at < ms(900), "it was asked after its receipt");
}
