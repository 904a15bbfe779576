//! Group values travel inside the witnesses' seals.

use std::collections::BTreeSet;

use serde_json::{Value, json};
use tallyproof_protocol::Prompt;
use tallyproof_protocol::wire::{Content, FromAgent, Kind};
use tallyproof_registry::Bytes;
use tallyproof_sketch::{
    Answer, AskOptions, GroupValue, ListVersion, MAX_GROUPS, Offence, Rejection, Verdict,
};

use crate::{
    interception::report,
    world::{World, assert_exactly, key},
};

fn counts(answer: &Answer) -> Value {
    answer.groups.iter().flatten().map(|group| json!([group.value, group.count])).collect()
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
fn many_matches_are_grouped_by_estimate_and_by_store_exactly() {
    let mut world = World::new(3000, 12, 3, 2);
    let answer = world.ask_by("true", "n % 4 == 0");
    assert_eq!(answer.groups_exact, Some(false));
    for (group, (value, truth)) in answer.groups.unwrap().iter().zip([(false, 2250), (true, 750)]) {
        let [low, high] = group.interval;
        assert!(group.value == value && (low..=high).contains(&truth), "{group:?}");
        assert!(high - low < 300, "{group:?}");
    }

    world.unplug(|n| n == 1);
    let answer = world.ask_by("n % 12 < 3 && n > 0", "store");
    assert_eq!(counts(&answer), json!([["s2", 250], ["s0", 249], ["s1", 249]]));
    let intervals: Vec<_> = answer.groups.unwrap().iter().map(|it| it.interval).collect();
    assert_eq!(intervals, [[250, 250], [249, 249], [249, 250]]);
    assert_eq!(answer.groups_exact, Some(true));
}

#[test]
fn the_answer_says_when_values_are_too_many_or_too_long() {
    let mut world = World::new(1200, 12, 3, 3);
    let answer = world.ask_by("n < 130", "host");
    let others = answer.other_groups.unwrap();
    assert_eq!((answer.groups.unwrap().len(), others.values), (MAX_GROUPS, 30));
    assert_eq!((others.count, others.interval), (30, [30, 30]));

    let answer = world.ask_by("n < 130", &format!("'{}' + string(n / 100)", "x".repeat(70)));
    assert_eq!(counts(&answer), json!([["x".repeat(50), 100], ["x".repeat(50), 30]]));
    let groups = answer.groups.unwrap();
    assert!(groups[0].cut && groups[0].digest != groups[1].digest);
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
fn every_witness_of_a_question_is_one_size_and_only_groups_make_that_larger() {
    let mut world = World::new(120, 12, 3, 4);
    // The echo is the relay's own, so its size tells the relay nothing.
    let sent = world.tap(|sent| {
        let FromAgent::Witness { echo, .. } = sent.message(Kind::FromAgent)? else { return None };
        let bytes = sent.datagram.bytes;
        Some((bytes.len() - postcard::to_stdvec(&echo).unwrap().len(), bytes.to_vec()))
    });
    world.ask("n < 20");
    world.wait(2);
    assert_eq!(BTreeSet::from_iter(sent.try_iter().map(|it| it.0)), [106].into());

    world.ask_by("n < 20", "n < 5 ? 'secret-' + host : (n < 10 ? 1 : missing)");
    let (sizes, datagrams): (BTreeSet<_>, Vec<_>) = sent.try_iter().unzip();
    assert_eq!(sizes, [178].into());
    assert!(!datagrams.concat().windows(6).any(|text| text == b"secret"));
    let witnesses = world.evidence.unwrap().statement.witnesses;
    let decoys: Vec<_> = witnesses.iter().filter(|it| it.verdict != Verdict::Match).collect();
    assert!(decoys.len() > 50 && decoys.iter().all(|it| it.value == Some(GroupValue::EMPTY)));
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
fn a_relay_that_changes_or_strips_a_value_is_convicted_and_the_groups_stand() {
    for is_stripped in [false, true] {
        let mut world = World::new(1200, 12, 3, 6);
        let (forger, registry) = (world.store_relays(0)[0], world.registry.clone());
        world.corrupt(&[forger], move |sweep, mut reply| {
            if let Content::Witnesses { query, report: signed } = &mut reply.content {
                let value = &mut signed.witnesses[0].seal.value;
                value.as_mut().unwrap().0[0] ^= 1;
                value.take_if(|_| is_stripped);
                *signed = report(&registry, (sweep, *query), forger, &signed.witnesses);
            }
            Some(reply)
        });
        let answer = world.ask_by("n < 300", "n < 100");
        assert_eq!(counts(&answer), json!([[false, 200], [true, 100]]));
        assert_eq!(answer.named_relays[0].offence, Offence::ForgedWitness);
    }
}

#[test]
fn a_querier_cannot_change_a_group_value_or_the_group_by_expression() {
    let mut world = World::new(120, 12, 3, 7);
    world.ask_by("n < 20", "n % 2");
    let (genuine, registry) = (world.evidence.unwrap().statement, &world.registry);
    let mut altered = [(); 4].map(|()| genuine.clone());
    altered[0].witnesses[0].value = Some(GroupValue::new("1"));
    altered[1].witnesses.last_mut().unwrap().value = None;
    altered[2].group_by = Some("n % 3".into());
    altered[3].group_by = None;
    for statement in altered {
        let (_, evidence) = statement.conclude(registry, &registry.members_in(1), &key(0));
        assert!(matches!(evidence.verify(registry), Err(Rejection::InvalidWitness(_))));
    }
}

#[test]
fn a_group_that_is_all_in_one_slow_store_is_not_left_out_of_the_sample() {
    let mut world = World::new(3000, 30, 3, 2);
    let first = world.agent_port(0);
    world.hold_back(move |port| port.checked_sub(first).is_some_and(|n| n % 30 == 0), 300);
    let groups = world.ask_by("true", "n % 30 == 0").groups.unwrap();
    let slow = groups.iter().find(|it| it.value == true).expect("the slow store's group is shown");
    assert!((slow.interval[0]..=slow.interval[1]).contains(&100), "{groups:?}");
}
