//! What comes before an answer, and after it.

use tallyproof_protocol::{LATE_WITHIN, Late};
use tallyproof_registry::AgentId;

use crate::world::{World, assert_exactly, ms};

/// The record of a question that `h0` matches, `h1` fails and `h2` does not match. They are this late, and
/// `h3` is dead. Other questions go on meanwhile.
fn record(late_ms: u64, has_direct_path: bool) -> Late {
    let mut world = World::new(1200, 150, 3, late_ms);
    (0..600).for_each(|n| world.plug(n, n as u32 % 12));
    if has_direct_path {
        world.open_direct_paths();
    }
    world.warm_up();
    let first = world.agent_port(0);
    world.unplug(|n| n == 3);
    world.hold_back(move |port| (first..first + 3).contains(&port), late_ms);
    let began = world.now;
    let answer = world.ask("n / (n - 1) >= 0 && n != 2 && n < 24");
    assert_exactly(&answer, 20);
    assert_eq!(answer.unheard_count, 4);
    while world.now - began <= LATE_WITHIN + ms(1000) {
        world.submit("n < 0");
        world.wait(1);
    }
    let mut records = world.late.into_iter().filter(|it| it.answer == answer.id);
    let record = records.next().expect("the record is still open");
    assert!(records.next().is_none());
    record
}

#[test]
fn hosts_that_are_up_to_ten_seconds_late_are_in_the_late_record() {
    for (late_ms, has_direct_path) in
        [(3800, false), (7000, false), (10_000, false), (10_000, true)]
    {
        let Late { matched, failed, not_matched, is_complete, .. } =
            record(late_ms, has_direct_path);
        assert_eq!(
            [matched, failed, not_matched],
            [0, 1, 2].map(|n| vec![AgentId(n)]),
            "{late_ms}"
        );
        assert!(is_complete);
    }
}

#[test]
fn the_record_of_an_answer_that_lacks_nobody_closes_at_once() {
    let mut world = World::new(120, 3, 3, 1);
    let answer = world.ask("n < 30");
    assert_eq!(answer.unheard_count, 0);
    let [late] = &world.late[..] else { panic!("there is not one record") };
    assert!(late.answer == answer.id && late.is_complete && late.matched.is_empty());
}

#[test]
fn progress_only_grows_and_ends_with_the_answer() {
    let mut world = World::new(1200, 12, 3, 2);
    world.unplug(|n| n == 0);
    let (ticket, mut seen) = (world.submit("n < 300").unwrap(), Vec::new());
    while let Some(progress) = world.querier.progress(ticket) {
        assert_eq!(progress.heard + progress.pending, 1200);
        seen.push((progress.heard, progress.matched));
        world.tick();
    }
    assert!(seen.is_sorted() && world.replies.contains_key(&ticket));
    assert_eq!([seen[0], seen[seen.len() - 1]], [(0, 0), (1199, 299)]);
}
