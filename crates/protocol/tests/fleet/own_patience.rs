//! A caller can say how long to wait for a host that is newly late, and each answer says what it
//! waited for.

use std::time::Duration;

use tallyproof_protocol::Prompt;
use tallyproof_sketch::{Answer, AskOptions, WaitedFor};

use crate::world::{World, assert_exactly, ms};

fn prompt(patience_ms: Option<u64>) -> Prompt {
    Prompt::new("n < 3", AskOptions { patience: patience_ms.map(ms), ..AskOptions::default() })
}

fn warm() -> World {
    let mut world = World::with_stores(1200, 40, 40, 3, 4);
    world.loss = 0.0;
    world.warm_up();
    world
}

fn with_a_late_match(delay_ms: u64) -> World {
    let mut world = warm();
    let slow = world.agent_port(0);
    world.hold_back(move |port| port == slow, delay_ms);
    world
}

fn timed(world: &mut World, patience_ms: Option<u64>) -> (Answer, Duration) {
    let asked_at = world.now;
    (world.put(prompt(patience_ms)), world.now - asked_at)
}

#[test]
fn a_newly_late_host_is_counted_or_listed_as_the_callers_patience_has_it() {
    let (hasty, wait) = timed(&mut with_a_late_match(1200), Some(0));
    assert_eq!((hasty.count, hasty.interval, hasty.patience_ms), (Some(2), Some([2, 3]), Some(0)));
    assert!(wait < ms(700), "{wait:?}");
    for patience_ms in [None, Some(2000)] {
        let (answer, _) = timed(&mut with_a_late_match(1200), patience_ms);
        assert_exactly(&answer, 3);
        assert_eq!(answer.waited_for, Some(WaitedFor::Replies));
    }
}

#[test]
fn a_host_that_is_known_to_be_slow_is_counted_with_no_patience() {
    let mut world = with_a_late_match(1000);
    world.ask("n < 3");
    world.wait(3);
    assert_exactly(&world.put(prompt(Some(0))), 3);
    world.unplug(|n| n == 0);
    assert_eq!(world.put(prompt(Some(0))).waited_for, Some(WaitedFor::SlowHosts));
}

#[test]
fn one_callers_haste_does_not_shorten_the_same_question_of_another() {
    let mut world = with_a_late_match(1200);
    let tickets = [Some(0), None].map(|it| world.submit_prompt(prompt(it), ms(4000)).unwrap());
    world.wait(4);
    assert_eq!(tickets.map(|it| world.replies[&it].as_ref().unwrap().count), [Some(2), Some(3)]);
}

#[test]
fn an_answer_names_the_wait_that_ended_last() {
    let waited_for = |is_down: fn(usize) -> bool, expression| {
        let mut world = warm();
        world.unplug(is_down);
        world.ask(expression).waited_for.unwrap()
    };
    assert_eq!(waited_for(|_| false, "n < 3"), WaitedFor::Replies);
    assert_eq!(waited_for(|n| n == 500, "n < 3"), WaitedFor::SmallCount);
    assert_eq!(waited_for(|n| n == 500, "n < 30"), WaitedFor::MissingHosts);
    assert_eq!(waited_for(|n| n % 40 == 39, "n < 30"), WaitedFor::SilentStores);
}
