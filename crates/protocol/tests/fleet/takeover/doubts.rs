//! A resumed sweep says no only where one that was never interrupted would.

use std::{collections::BTreeSet, sync::Arc};

use tallyproof_protocol::{Ticket, wire::Request};
use tallyproof_registry::AgentId;
use tallyproof_sketch::{Answer, Status};

use super::Pair;
use crate::{
    direct::{hide, is_direct, open_quickly, says_it_was_down},
    world::assert_exactly,
};

const HOSTS: usize = 480;

/// From before the first replies until after the answer.
fn moments() -> impl Iterator<Item = u64> {
    (40..2600).step_by(230)
}

fn with_direct_paths(seed: u64) -> Pair {
    let mut pair = Pair::new(HOSTS, seed);
    open_quickly(&mut pair.world);
    pair.successor.restore_paths(pair.world.querier.known_paths());
    pair
}

fn resumed(pair: &mut Pair, expression: &str, lost_after_ms: u64) -> Answer {
    pair.submit(expression);
    pair.pass(lost_after_ms);
    pair.lose_the_sweeper();
    pair.claimed_answer()
}

#[test]
fn a_successor_asks_again_for_a_match_that_only_the_direct_path_had_brought() {
    for lost_after in moments() {
        let mut pair = with_direct_paths(lost_after);
        hide(&mut pair.world, |n| n == 7);
        assert_exactly(&resumed(&mut pair, "n == 7", lost_after), 1);
    }
}

/// The last sweeper reaches host 7's neighbours with no relay. If it reaches that host too, its receipt
/// may be among the copies.
#[test]
fn a_successor_says_that_its_own_direct_path_was_down_though_the_last_sweepers_worked() {
    for (lost_after, is_in_reach) in moments().flat_map(|it| [(it, false), (it, true)]) {
        let mut pair = with_direct_paths(lost_after);
        match is_in_reach {
            true => hide(&mut pair.world, |n| n == 7),
            false => pair.world.unplug(|n| n == 7),
        }
        pair.submit("n == 7");
        pair.pass(lost_after);
        pair.world.drop_if(is_direct);
        pair.lose_the_sweeper();
        let answer = pair.claimed_answer();
        let was_copied = is_in_reach && answer.count == Some(1) && answer.unheard_count == 0;
        assert!(was_copied || says_it_was_down(&answer), "lost after {lost_after} ms");
        assert_ne!(answer.interval, Some([0, 0]));
    }
}

/// The ledger has given a copy leave, and only the successor has read that.
#[test]
fn a_copied_no_counts_only_if_its_run_has_leave_by_the_successors_own_knowledge() {
    for lost_after in moments() {
        let mut pair = Pair::new(HOSTS, lost_after);
        let mut runs = vec![0; HOSTS];
        runs[7] = 9;
        pair.successor.set_runs(runs.into());
        let answer = resumed(&mut pair, "n < 0", lost_after);
        assert_ne!(answer.interval, Some([0, 0]), "lost after {lost_after} ms");
    }
}

#[test]
fn a_run_without_leave_that_only_the_last_sweeper_heard_is_reported_by_the_successor() {
    let mut pair = Pair::new(HOSTS, 1);
    pair.world.loss = 0.0;
    let mut runs = vec![0; HOSTS];
    runs[7] = 9;
    let runs = Arc::new(runs);
    pair.world.querier.set_runs(Arc::clone(&runs));
    pair.successor.set_runs(runs);
    let ticket = pair.submit("n < 0");
    assert_eq!(pair.answer(ticket).failed_count, 1);
    pair.pass(100);
    pair.world.unplug(|n| n == 7);
    pair.lose_the_sweeper();
    let answer = pair.claimed_answer();
    assert_eq!((answer.interval, answer.failed_count), (Some([0, 1]), 1));
    assert_eq!(
        pair.world.querier.take_strays().into_keys().collect::<std::collections::BTreeSet<_>>(),
        BTreeSet::from([(AgentId(7), 0)])
    );
}

#[test]
fn a_notice_that_the_successor_has_read_hides_no_match_among_its_copies() {
    let mut pair = Pair::new(HOSTS, 2);
    pair.world.loss = 0.0;
    let ticket = pair.submit("n == 7");
    assert_exactly(&pair.answer(ticket), 1);
    pair.pass(100);
    pair.world.unplug(|n| n == 7);
    pair.successor.set_switched_off(Arc::new(vec![AgentId(7)]));
    pair.lose_the_sweeper();
    assert_exactly(&pair.claimed_answer(), 1);
}

/// Relays hide eight matches once they have seen them asked to testify, and `then` has played. Nobody claims
/// that question, since its caller went with the sweeper.
fn status_after_hiding_matches_that_testified(then: impl FnOnce(&mut Pair, Ticket)) -> Status {
    let mut pair = Pair::new(6000, 3);
    let first = pair.world.agent_port(0);
    let asked = pair
        .world
        .tap(move |sent| matches!(sent.request()?, Request::Witness(_)).then(|| sent.to() - first));
    let ticket = pair.submit("n < 8");
    let mut testified = BTreeSet::new();
    while testified.range(..8).count() < 8 {
        pair.pass(1);
        testified.extend(asked.try_iter());
    }
    then(&mut pair, ticket);
    pair.lose_the_sweeper();
    pair.world.restart_relays();
    pair.world.unplug(|n| n < 8);
    pair.world.ask("n < 8").status
}

#[test]
fn matches_that_testified_to_the_last_sweeper_cannot_be_hidden_from_a_new_question() {
    assert_eq!(status_after_hiding_matches_that_testified(|_, _| {}), Status::Suspect);
    let until_answered = |pair: &mut Pair, ticket| _ = pair.answer(ticket);
    assert_eq!(status_after_hiding_matches_that_testified(until_answered), Status::Suspect);
}

#[test]
fn matches_of_an_answer_that_was_lost_unsaved_cannot_be_hidden_from_a_new_question() {
    let status = status_after_hiding_matches_that_testified(|pair, ticket| {
        pair.answer(ticket);
        pair.pass(200);
    });
    assert_eq!(status, Status::Suspect, "the successor has forgotten them");
}
