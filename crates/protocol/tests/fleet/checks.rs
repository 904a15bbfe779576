//! Monitors' checks: they need no witnesses until they have news, and take the room that analysts leave.

use std::ops::Range;

use tallyproof_protocol::{Prompt, wire::Line};
use tallyproof_sketch::{Answer, Status};

use crate::world::{World, assert_exactly, ms};

fn check(world: &mut World, expression: &str, known: Range<u32>, new: u32) -> Answer {
    let ticket = world.submit_check(expression, known, new);
    world.answer(ticket, |_| {})
}

#[test]
fn a_check_has_witnesses_and_evidence_only_once_enough_of_its_matches_are_new() {
    let mut world = World::new(900, 3, 3, 1);
    world.loss = 0.2;
    for (count, known, new) in [(0, 0..0, 1), (700, 0..800, 1), (700, 5..900, 6)] {
        let quiet = check(&mut world, &format!("n < {count}"), known, new);
        assert_eq!((quiet.status, quiet.interval), (Status::Verified, Some([count; 2])));
        assert_eq!((quiet.witnesses, quiet.evidence_version), (0, None));
    }
    for (count, known, new) in [(0, 0..0, 0), (1, 1..900, 1), (300, 5..900, 5)] {
        let answer = check(&mut world, &format!("n < {count}"), known, new);
        assert_exactly(&answer, count);
        assert!(answer.witnesses >= count as usize + 70, "decoys testify too");
    }
}

#[test]
fn a_host_that_lacks_the_page_of_a_question_never_says_no() {
    let mut world = World::new(30, 3, 3, 1);
    let line = Some(Line { page: Default::default(), number: 0 });
    world.put(Prompt { line, ..Prompt::from("n < 0").for_monitor(Default::default(), 1) });
    let evidence = world.evidence.unwrap();
    assert_eq!((evidence.status, evidence.statement.hosts.lacking.len()), (Status::Incomplete, 30));
}

#[test]
fn a_quiet_check_is_suspect_if_the_matches_that_once_testified_go_silent() {
    let mut world = World::new(360, 3, 3, 5);
    assert_exactly(&check(&mut world, "n < 12", 0..0, 1), 12);
    world.unplug(|n| n < 6);
    let answer = check(&mut world, "n < 12", 0..12, 1);
    assert_eq!((answer.status, answer.count, answer.witnesses), (Status::Suspect, Some(6), 0));
}

#[test]
fn hosts_fail_the_checks_that_they_have_no_time_for_and_still_answer_analysts() {
    let mut world = World::new(3, 3, 3, 1);
    let costly = "host.matches('(a|b)*a(a|b){12}') || n >= 0";
    let mut last = Vec::new();
    for _ in 0..4 {
        last = Vec::from_iter((0..60).map(|_| world.submit_check(costly, 0..3, 1)));
        last.push(world.submit_check("n < 2", 0..3, 1));
        last.push(world.submit(costly).unwrap());
        world.pass(ms(500));
    }
    world.wait(5);
    let of = |at: usize| world.replies[&last[at]].as_ref().map(|it| (it.count, it.failed_count));
    assert_eq!([59, 60, 61].map(of), [(Some(0), 3), (Some(2), 0), (Some(3), 0)].map(Some));
}

#[test]
fn fifty_checks_a_second_are_all_answered_and_cost_analysts_under_a_fifth() {
    let mean_wait = |checks_each_second: u32| {
        let mut world = World::new(600, 6, 3, 3);
        world.loss = 0.2;
        world.warm_up();
        let (mut checks, mut questions, mut ticks) = (Vec::new(), Vec::new(), 0);
        for step in 0..2000 {
            for n in (0..checks_each_second).filter(|_| step % 100 == 0) {
                checks.push(world.submit_check(&format!("n == -{}", step + n + 1), 0..0, 1));
            }
            if step % 10 == 0 {
                questions.push(world.submit(&format!("n < 20 && n != -{}", step + 1)).unwrap());
            }
            world.pass(ms(10));
            questions.retain(|it| !world.replies.contains_key(it));
            ticks += questions.len();
        }
        world.wait(5);
        assert!(checks.iter().all(|it| world.replies.contains_key(it)));
        assert!(world.replies.values().all(|it| it.as_ref().unwrap().status == Status::Verified));
        ticks
    };
    let [alone, beside] = [0, 50].map(mean_wait);
    assert!(beside * 5 <= alone * 6, "{beside} against {alone}");
}
