//! What comes before an answer, and after it.

use std::ops::Range;

use tallyproof_protocol::succession::{Reign, Roles};
use tallyproof_protocol::{LATE_WITHIN, Late, Outbox, Prompt};
use tallyproof_registry::{AgentId, Edit, Settings, StoreId};
use tallyproof_sketch::AskOptions;

use crate::world::{World, assert_exactly, key, ms, port};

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
        let Late { matched, failed, not_matched, gap, .. } = record(late_ms, has_direct_path);
        assert_eq!(
            [matched, failed, not_matched],
            [0, 1, 2].map(|n| vec![AgentId(n)]),
            "{late_ms}"
        );
        assert_eq!(gap, None);
    }
}

#[test]
fn the_record_of_an_answer_that_lacks_nobody_closes_at_once() {
    let mut world = World::new(120, 3, 3, 1);
    let answer = world.ask("n < 30");
    assert_eq!(answer.unheard_count, 0);
    let [late] = &world.late[..] else { panic!("there is not one record") };
    assert!(late.answer == answer.id && late.gap.is_none() && late.matched.is_empty());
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

/// Why the record of an answer that lacks a dead host is not complete. Ten times a second, `is_awake`
/// is given the number of that tick.
fn gap(relays: usize, mut is_awake: impl FnMut(&mut World, u32) -> bool) -> Option<&'static str> {
    let mut world = World::new(120, relays, 3, 3);
    world.unplug(|n| n == 0);
    let answer = world.ask("n < 30");
    for tick in 0..130 {
        if is_awake(&mut world, tick) {
            let mut out = Outbox::default();
            world.querier.gauge_reach(world.now, &mut out);
            world.send(0, &mut out);
        }
        world.pass(ms(100));
    }
    world.late.iter().find(|it| it.answer == answer.id).unwrap().gap
}

#[test]
fn a_querier_that_was_cut_off_or_frozen_meanwhile_calls_no_record_complete() {
    let cut_off = |ticks: Range<u32>| {
        gap(3, |world, tick| {
            world.loss = if ticks.contains(&tick) { 1.0 } else { 0.2 };
            true
        })
        .is_none()
    };
    assert_eq!([0..0, 20..40, 60..130].map(cut_off), [true, false, false]);
    assert!(gap(3, |_, tick| !(20..70).contains(&tick)).unwrap().contains("frozen"));
}

#[test]
fn a_record_is_complete_only_if_one_of_the_stores_own_relays_has_lasted() {
    let lose = |(relays, ticks): (usize, Range<u32>)| {
        gap(24, |world, tick| {
            if tick == ticks.end {
                world.heal();
                world.unplug(|n| n == 0);
            } else if tick == ticks.start {
                let lost = Vec::from_iter(world.store_relays(0).into_iter().take(relays).map(port));
                world.drop_if(move |sent| lost.contains(&sent.from));
            }
            true
        })
    };
    assert_eq!(lose((2, 0..130)), None);
    for ticks in [0..130, 75..130, 10..60] {
        let gap = lose((3, ticks)).unwrap();
        assert!(gap.contains("every route") && !gap.contains("querier was"), "{gap}");
    }
}

#[test]
fn nor_is_it_if_the_host_or_its_store_has_been_moved() {
    let after = |edits: &dyn Fn(&World) -> Vec<Edit>| {
        let mut world = World::new(120, 24, 3, 3);
        world.unplug(|n| n == 0);
        let answer = world.ask("n < 30");
        world.wait(13);
        let mut newer = (*world.registry).clone();
        newer.amend(newer.amendment(&edits(&world)));
        world.late.iter().find(|it| it.answer == answer.id).unwrap().is_undisturbed_by(&newer)
    };
    assert!(after(&|_| {
        let [host, store, region] = ["till", "s0", "west"].map(String::from);
        let key = key(9999).public();
        vec![Edit::RemoveAgent(AgentId(12)), Edit::AddAgent { host, store, region, key }]
    }));
    assert!(!after(&|world| vec![Edit::RemoveRelay(world.store_relays(0)[0])]));
    let keeping = |kept: usize| {
        after(&|world| {
            let (old, all) = (world.store_relays(0), world.registry.lowest_relays());
            let new = old[..kept].iter().chain(all.iter().filter(|it| !old.contains(it)));
            vec![Edit::MoveStore(StoreId(0), new.take(3).copied().collect())]
        })
    };
    assert_eq!([1, 0].map(keeping), [false, false]);
    assert!(!after(&|world| {
        let [host, store, region] = ["till", "s0", "west"].map(String::from);
        let key = world.registry.agents[0].key;
        vec![Edit::RemoveAgent(AgentId(0)), Edit::AddAgent { host, store, region, key }]
    }));
}

#[test]
fn no_record_is_complete_while_the_hosts_of_a_moved_store_may_not_know_their_relays() {
    let may_be_complete = |kept: usize, wait_s: u64| {
        let mut world = World::new(120, 24, 3, 3);
        let (old, all) = (world.store_relays(0), world.registry.lowest_relays());
        let new = old[..kept].iter().chain(all.iter().filter(|it| !old.contains(it)));
        let edits = [Edit::MoveStore(StoreId(0), new.take(3).copied().collect())];
        let mut next = (*world.registry).clone();
        next.amend(next.amendment(&edits));
        world.querier.expect_registry(&next);
        world.amend(&edits);
        world.unplug(|n| n == 0);
        world.ask("n < 0");
        world.wait(wait_s);
        let answer = world.ask("n < 30");
        world.wait(13);
        let late = world.late.iter().find(|it| it.answer == answer.id).unwrap();
        late.gap.is_none() && late.is_undisturbed_by(&world.registry)
    };
    let settled_s = u64::from(Settings::default().check_in_s) + 60;
    let found =
        [(0, 8), (1, 8), (0, settled_s)].map(|(kept, wait_s)| may_be_complete(kept, wait_s));
    assert_eq!(found, [false, true, true]);
}

/// For ten answers while a store of 100 is 5 s late, whether the record is complete and how many it lacks.
fn records_of_a_slow_store() -> Vec<(bool, usize)> {
    let mut world = World::with_stores(1200, 12, 12, 3, 4);
    world.warm_up();
    let slow = world.registry.members().filter(|(_, it)| it.store.index() == 0);
    let slow = Vec::from_iter(slow.map(|(agent, _)| world.agent_port(agent.index())));
    world.hold_back(move |port| slow.contains(&port), 5000);
    world.late.clear();
    (0..10).for_each(|_| _ = world.ask("true"));
    world.wait(13);
    Vec::from_iter(world.late.iter().map(|it| (it.gap.is_none(), it.silent.len())))
}

/// See journal/bugs/r3-new-complete-record-lacks-a-slow-store.md.
#[test]
// Known bug (degraded): journal/bugs/r3-new-complete-record-lacks-a-slow-store.md
#[should_panic(expected = "late hosts are in no record")]
fn every_host_of_a_slow_store_is_in_the_late_record() {
    assert!(records_of_a_slow_store().iter().all(|it| it.1 == 0), "late hosts are in no record");
}

#[test]
fn a_record_that_lacks_most_of_a_slow_store_is_not_complete() {
    let records = records_of_a_slow_store();
    assert!(
        records.iter().all(|&(is_complete, silent)| !is_complete || silent <= 50),
        "{records:?}"
    );
}

/// Its relays had asked most hosts before they found it to be slow.
#[test]
fn nor_is_one_that_lacks_a_few_hosts_of_a_slow_store() {
    let mut world = World::with_stores(1200, 12, 12, 3, 4);
    world.warm_up();
    world.slow_down(0..1, 5000);
    let spared = [0, 12, 24].map(|n| world.agent_port(n));
    world.drop_if(move |sent| sent.request().is_some() && spared.contains(&sent.to()));
    let answer = world.ask("true");
    world.wait(13);
    let record = world.late.iter().find(|it| it.answer == answer.id).unwrap();
    assert!(record.matched.len() > 50 && record.silent.len() >= 3);
    assert!(record.gap.unwrap().contains("too slow"));
}

#[test]
fn a_host_that_was_long_frozen_and_wakes_in_time_is_in_a_complete_record() {
    let mut world = World::new(120, 3, 3, 5);
    world.warm_up();
    let (frozen, wakes_at) = (world.agent_port(0), world.now + ms(600_000));
    world.queue = Box::new(move |it| {
        let is_held = it.from == frozen || usize::from(it.datagram.to.port()) == frozen;
        Some(if is_held { wakes_at - it.now } else { ms(0) })
    });
    (0..3).for_each(|_| _ = world.ask("true"));
    world.pass(wakes_at - world.now - ms(5000));
    let answer = world.ask("n == 0");
    world.wait(13);
    let record = world.late.iter().find(|it| it.answer == answer.id).unwrap();
    assert!(
        record.gap.is_some() || !record.matched.is_empty(),
        "a complete record lacks the host that woke"
    );
}

/// One question of the sweep has its answer, and the other is still open.
#[test]
// Known bug (degraded): journal/bugs/r4-late-record-is-incomplete-with-no-querier-at-fault.md
#[should_panic(expected = "the handover cost the record")]
fn a_late_record_is_complete_although_its_sweep_is_handed_over() {
    let roles = |epoch: u32| {
        let reign = Some(Reign { epoch, sweeper: epoch.into(), retiring: None });
        Roles { reign, sweeper: Some(epoch.into()), successor: None, finishing: None }
    };
    let mut world = World::new(120, 3, 3, 6);
    world.querier.follow_roles(world.now, 0, roles(0));
    world.warm_up();
    world.unplug(|n| n == 0);
    let [hasty, _] = [0, 3000].map(|patience| {
        let options = AskOptions { patience: Some(ms(patience)), ..AskOptions::default() };
        world.submit_prompt(Prompt::new("n < 30", options), ms(4000)).unwrap()
    });
    let answer = world.answer(hasty, |_| {});
    world.querier.follow_roles(world.now, 0, roles(1));
    world.wait(13);
    let record = world.late.iter().find(|it| it.answer == answer.id).unwrap();
    assert!(record.gap.is_none(), "the handover cost the record");
}
