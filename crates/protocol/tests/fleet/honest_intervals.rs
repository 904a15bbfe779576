//! A `verified` answer must allow for every host that the querier has reason to think is running
//! and may match. Each test accepts any remedy: counting the host, an answer that is not
//! `verified`, or an interval that holds the truth. Each test has a control.

use std::sync::Arc;

use tallyproof_registry::AgentId;
use tallyproof_sketch::{Answer, Status};

use crate::world::{World, assert_exactly};

/// What is wrong with the answer, if it is `verified` and its interval rules out the truth.
fn misleads(answer: &Answer, truth: u64) -> Option<String> {
    let [low, high] = answer.interval.unwrap();
    (answer.status == Status::Verified && !(low..=high).contains(&truth)).then(|| {
        format!("verified {:?}, exact {}, interval [{low}, {high}]", answer.count, answer.exact)
    })
}

#[track_caller]
fn assert_none_misleads(case: &str, answers: &[Answer], truth: u64) {
    let mut wrong = Vec::from_iter(answers.iter().filter_map(|it| misleads(it, truth)));
    let (some, all) = (wrong.len(), answers.len());
    wrong.dedup();
    assert!(some == 0, "{case}: {some} of {all} answers rule out the true {truth}: {wrong:?}");
}

/// Forty hosts match, one in each of 40 stores. Relays hide all of them, or every other one, and they
/// go on checking in.
#[test]
fn hosts_that_check_in_while_they_are_hidden_are_allowed_for() {
    assert_exactly(&World::with_stores(6000, 60, 12, 3, 5).ask("n < 40"), 40);
    let answers = [1, 2].map(|step| {
        let mut world = World::with_stores(6000, 60, 12, 3, 5);
        world.unplug(move |n| n < 40 && n % step == 0);
        world.ask("false");
        world.querier.set_cut_off(Arc::new((0..40).step_by(step).map(AgentId).collect()));
        let answer = world.ask("n < 40");
        assert_eq!(answer.cut_off, 40 / step as u64, "the set-up failed");
        answer
    });
    assert_none_misleads("cut off", &answers, 40);
}

/// Relays hide the only host that testified as a match. Nothing is cured, and nobody else is silent.
#[test]
fn a_space_in_the_question_does_not_make_the_querier_overlook_the_host_that_testified() {
    let mut world = World::new(1200, 12, 3, 6);
    world.set_fact(0..1, 5000);
    assert_exactly(&world.ask("n == 5000"), 1);
    world.unplug(|n| n == 0);
    assert_none_misleads("the same words", &[world.ask("n == 5000")], 1);
    assert_none_misleads("with a space", &[world.ask("n == 5000 ")], 1);
}

/// The hosts of 18 stores of 60 gave notice last night. They are running again, but relays flood
/// their uplinks, so that they can neither be heard nor give notice. One store is all infected.
#[test]
fn the_interval_allows_for_whole_stores_that_are_switched_off_as_it_does_for_unheard_ones() {
    let [unheard, off] = [false, true].map(|gave_notice| {
        let mut world = World::with_stores(6000, 60, 12, 3, 7);
        let stores = if gave_notice { 18 } else { 1 };
        world.switch_off((0..6000).filter(|n| gave_notice && n % 60 < 18));
        world.unplug(move |n| n % 60 < stores);
        world.ask("n % 60 == 0")
    });
    assert_none_misleads("unheard", &[unheard], 100);
    assert_none_misleads("switched off", &[off], 100);
}

/// The only match is running again, but cannot say so, and all its relays hide it. They let through
/// the rest of its store, or only one host of a store that had closed.
#[test]
fn the_interval_allows_for_a_host_that_is_back_though_its_neighbours_were_heard() {
    for (is_away, others_off) in [(false, 0), (true, 0), (false, 48)] {
        let mut world = World::with_stores(3000, 60, 12, 3, 8);
        let absent = (0..=others_off).map(|seat| seat * 60);
        match is_away {
            true => world.querier.set_away(Arc::new(absent.map(AgentId).collect())),
            false => world.switch_off(absent),
        }
        world.unplug(move |n| n % 60 == 0 && n as u32 <= others_off * 60);
        assert_none_misleads("back", &[world.ask("n == 0")], 1);
    }
}
