//! What a querier knows about its own links, and what it passes to the querier that takes over.

use std::time::Duration;

use tallyproof_protocol::{
    Outbox, Prompt,
    wire::{Kind, Work},
};
use tallyproof_registry::RelayId;
use tallyproof_sketch::Status;

use crate::world::{STORES, World, assert_exactly, ms, port};

fn tops(world: &World) -> Vec<RelayId> {
    world.registry.serving().filter(|(_, it)| it.parents.is_empty()).map(|(id, _)| id).collect()
}

/// Pings for a second, and returns how many stores are then in reach.
fn ping(world: &mut World) -> usize {
    for _ in 0..10 {
        let mut out = Outbox::default();
        world.querier.ping(&mut out);
        world.send(0, &mut out);
        world.pass(ms(100));
    }
    world.querier.stores_in_reach()
}

#[test]
fn a_querier_reaches_the_stores_that_it_would_hear() {
    let mut world = World::new(240, 8, 3, 1);
    let tops = tops(&world);
    for dead in [0, 2, 5, 7, 8, 0] {
        world.heal();
        world.kill(&tops[..dead]);
        let reached = ping(&mut world);
        assert_eq!(reached, STORES - world.ask("true").unheard_stores.len(), "{dead} are dead");
    }
}

#[test]
fn a_querier_whose_pings_pass_and_whose_sweeps_do_not_reaches_nothing_but_a_slow_one_does() {
    let mut world = World::new(240, 8, 3, 6);
    world.hold_back(|port| port == 0, 1000);
    ping(&mut world);
    ping(&mut world);
    world.submit("true");
    assert_eq!(ping(&mut world), STORES);

    let mut world = World::new(240, 8, 3, 6);
    world.drop_if(|sent| !sent.orders().is_empty());
    world.submit("true");
    ping(&mut world);
    assert_eq!(ping(&mut world), 0);
}

#[test]
fn a_querier_is_in_trouble_while_its_link_passes_pongs_and_few_replies() {
    let mut world = World::new(1200, 12, 3, 6);
    world.warm_up();
    assert_eq!(world.querier.troubled_spell(), None);
    let mut replies = 0;
    world.drop_if(move |sent| {
        let is_reply = sent.to() == 0 && sent.frame().kind == Kind::FromChild;
        replies += usize::from(is_reply);
        is_reply && replies % 100 != 1
    });
    for _ in 0..3 {
        world.submit("true");
        (0..4).for_each(|_| _ = ping(&mut world));
    }
    assert!(world.querier.troubled_spell().is_some());
    world.heal();
    (0..4).for_each(|_| _ = world.ask("true"));
    assert_eq!(world.querier.troubled_spell(), None);
}

#[test]
fn one_poor_answer_is_trouble_whether_it_lacks_receipts_or_witnesses() {
    for (loses_receipts, dead_tops) in [(true, 0), (true, 1), (false, 0)] {
        let mut world = World::new(1200, 12, 3, 6);
        world.warm_up();
        world.kill(&tops(&world)[..dead_tops]);
        let first = world.agent_port(0);
        world.drop_if(move |sent| match loses_receipts {
            true => sent.from >= first && sent.from % 2 == 0,
            false => sent.orders().iter().any(|it| matches!(it.task.work, Work::Witnesses(_))),
        });
        ping(&mut world);
        assert_eq!(world.querier.troubled_spell(), None);
        assert_eq!(world.ask("true").status, Status::Suspect);
        assert!(world.querier.troubled_spell().is_some());
    }
}

#[test]
fn a_spell_of_trouble_ends_with_a_sound_sweep() {
    let mut world = World::new(1200, 12, 3, 6);
    world.warm_up();
    let mut spell_after = |sound: Option<Prompt>| {
        world.heal();
        sound.into_iter().cycle().take(4).for_each(|it| _ = world.put(it));
        world.unplug(|n| n % 24 < 12);
        assert_eq!(world.ask("n < 0").status, Status::Suspect);
        world.querier.troubled_spell().unwrap()
    };
    assert_eq!([None, None, Some("n < 0".into())].map(&mut spell_after), [1, 1, 2]);
}

#[test]
fn hosts_that_switch_off_during_a_sweep_are_no_trouble() {
    let mut world = World::new(1200, 12, 3, 6);
    world.warm_up();
    world.unplug(|n| n >= 300);
    let (notices_at, mut in_doubt) = (world.now + ms(400), false);
    let answer = world.ask_while("true", |world| {
        if world.now == notices_at {
            world.switch_off(300..1200);
        }
        in_doubt |= world.querier.troubled_spell().is_some();
    });
    assert_eq!((answer.status, answer.count), (Status::Verified, Some(300)));
    assert_eq!((answer.switched_off, in_doubt), (900, false));
}

#[test]
fn a_notice_that_comes_during_a_sweep_hides_no_match_that_is_heard() {
    let mut heard_in_time = 0;
    for after_ms in (0..400).step_by(40) {
        let mut world = World::new(120, 12, 3, after_ms);
        world.warm_up();
        world.unplug(|n| n % 10 == 0);
        let notices_at = world.now + ms(1 + after_ms);
        let answer = world.ask_while("n % 5 == 0", |world| {
            if world.now == notices_at {
                world.switch_off((0..120).step_by(5));
            }
        });
        let count = answer.count.unwrap();
        assert_eq!(count + answer.switched_off, 24, "after {after_ms} ms");
        assert!(count <= 12);
        heard_in_time += usize::from(count == 12);
    }
    assert!(heard_in_time >= 5, "{heard_in_time}");
}

#[test]
fn replies_to_old_orders_do_not_hide_that_a_querier_can_no_longer_send() {
    let mut world = World::new(1200, 12, 3, 6);
    ping(&mut world);
    // These hosts keep the relays reporting for a second.
    let first = world.agent_port(0);
    world.delay = Box::new(move |port| ms(port.saturating_sub(first) as u64));
    world.submit("true");
    world.pass(ms(50));
    world.drop_if(|sent| sent.from == 0);
    assert_eq!(ping(&mut world), 0);
}

#[test]
fn relays_that_withhold_pongs_change_nothing_while_each_store_has_another() {
    let mut world = World::new(240, 150, 3, 2);
    let liars: Vec<_> = tops(&world).into_iter().take(2).map(port).collect();
    world.drop_if(move |sent| sent.frame().kind == Kind::Pong && liars.contains(&sent.from));
    assert_eq!(ping(&mut world), STORES);
}

#[test]
fn a_relay_that_died_a_moment_after_its_last_pong_has_not_answered_a_probe() {
    let mut world = World::new(240, 8, 3, 1);
    world.loss = 0.0;
    let pair = [tops(&world)[0], tops(&world)[1]];
    ping(&mut world);
    world.kill(&pair[..1]);
    let mut out = Outbox::default();
    world.querier.ping(&mut out);
    world.querier.probe(&pair, &mut out);
    world.send(0, &mut out);
    world.pass(ms(100));
    assert_eq!(pair.map(|it| world.querier.has_answered_probe(it)), [false, true]);
}

#[test]
fn pongs_that_are_replayed_forged_or_meant_for_another_querier_count_for_nothing() {
    let mut world = World::new(240, 8, 3, 3);
    let pongs = world.tap(|sent| {
        (sent.frame().kind == Kind::Pong).then(|| (sent.from, sent.datagram.bytes.to_vec()))
    });
    assert_eq!(ping(&mut world), STORES);
    let old: Vec<_> = pongs.try_iter().collect();
    for is_another in [false, true] {
        if is_another {
            world.restart_querier(9);
        }
        world.heal();
        let old = old.clone();
        world.meddle(move |sent, out| {
            if sent.frame().kind != Kind::Pong {
                return sent.pass(out);
            }
            let mut forged = sent.datagram.bytes.to_vec();
            *forged.last_mut().unwrap() ^= 1;
            let replays = old.iter().filter(|(from, _)| *from == sent.from).map(|(_, it)| it);
            replays.chain([&forged]).for_each(|bytes| out.push(sent.datagram.to, bytes, 1));
        });
        ping(&mut world);
        assert_eq!(ping(&mut world), 0);
    }
}

#[test]
fn a_querier_that_has_never_swept_sends_its_first_round_past_dead_top_relays() {
    let mut world = World::new(1200, 150, 3, 4);
    let dead = tops(&world)[..2].to_vec();
    world.kill(&dead);
    ping(&mut world);
    let orders = world.tap(|sent| sent.orders());
    assert_exactly(&world.ask("n < 30"), 30);
    assert!(orders.try_iter().all(|it| it.task.round > 0 || !dead.contains(&it.route[0])));
}

#[test]
fn dead_top_relays_cost_a_querier_that_has_never_swept_no_round_trip() {
    let [usual, with_dead] = [0, 2].map(|dead| {
        let mut world = World::new(1200, 150, 3, 4);
        world.kill(&tops(&world)[..dead]);
        let first_wait = |seed| {
            world.restart_querier(seed);
            ping(&mut world);
            world.time("n < 30", 30)
        };
        (2..10).map(first_wait).sum::<Duration>() / 8
    });
    assert!(with_dead < usual + ms(200), "{with_dead:?}, and {usual:?} is usual");
}

#[test]
fn hosts_that_testified_in_a_query_that_was_cut_short_cannot_be_hidden_from_the_next_querier() {
    let mut world = World::new(6000, 12, 3, 5);
    world.drop_if(|sent| sent.orders().iter().any(|it| matches!(it.task.work, Work::Witnesses(_))));
    let ticket = world.submit("n < 8").unwrap();
    world.pass(ms(800));
    assert!(world.replies.is_empty());
    world.querier.cut_short(world.now);
    world.tick();
    assert_ne!(world.replies.remove(&ticket).flatten().unwrap().status, Status::Verified);

    world.heal();
    world.restart_querier(9);
    world.querier.learn_matches(world.now.micros / 1000, &world.evidence.take().unwrap().statement);
    world.unplug(|n| n < 8);
    assert_eq!(world.ask("n < 8").status, Status::Suspect);
}

/// Suppose that the query that revealed these hosts was cut short and never saved, and that the
/// leader then changes again.
#[test]
fn hosts_that_an_answer_took_for_hidden_cannot_be_hidden_from_a_querier_that_has_read_it() {
    let mut world = World::new(6000, 12, 3, 7);
    assert_exactly(&world.ask("n < 8"), 8);
    world.unplug(|n| n < 8);
    assert_eq!(world.ask("n < 8").status, Status::Suspect);

    world.restart_querier(9);
    world.querier.learn_from(world.now.micros / 1000, &world.evidence.take().unwrap().statement);
    let answer = world.ask("n < 8");
    assert_eq!((answer.status, answer.silent_hosts.len()), (Status::Suspect, 8));
}

#[test]
fn relays_of_any_layer_are_down_while_they_answer_no_pings_and_loss_makes_no_other_so() {
    let mut world = World::new(240, 150, 3, 8);
    world.watch();
    let dead = [tops(&world)[0], world.store_relays(0)[0]];
    let mut names = dead.map(|it| world.registry.relays[it.index()].name.clone());
    names.sort();
    let down_after = |world: &mut World, seconds| {
        (0..seconds).for_each(|_| _ = ping(world));
        let mut down = world.querier.health().down_relays;
        down.sort();
        down
    };
    world.kill(&dead);
    assert_eq!(down_after(&mut world, 17), names);
    world.heal();
    assert!(down_after(&mut world, 31).is_empty());
}

#[test]
fn an_answer_that_left_hosts_unasked_does_not_tell_the_next_querier_that_they_were_heard() {
    let mut world = World::new(240, 8, 3, 9);
    world.unplug(|n| n == 0);
    world.ask("true");
    let whole = world.evidence.take().unwrap().statement;
    let mut scoped = whole.clone();
    std::mem::swap(&mut scoped.hosts.unheard, &mut scoped.hosts.not_asked);

    world.restart_querier(9);
    [(1, &whole), (2, &scoped), (3, &whole)]
        .iter()
        .for_each(|it| world.querier.learn_from(it.0, it.1));
    assert_eq!(Vec::from_iter(world.querier.last_heard().silent.values().copied()), [None]);
}
