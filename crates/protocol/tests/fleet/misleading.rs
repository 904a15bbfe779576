//! Attacks on what a querier learns from one query and carries over to the next.

use std::{ops::Range, time::Duration};

use tallyproof_protocol::{Outbox, wire::News};
use tallyproof_registry::RelayId;
use tallyproof_sketch::Status;

use crate::{
    counting::assert_exactly,
    world::{BUDGET, World, host},
};

const RELAYS: usize = 12;
const RELAY_PORTS: Range<usize> = 1..1 + RELAYS;

#[test]
fn an_asking_that_relays_cut_short_does_not_stop_the_next_from_recalling() {
    let mut world = World::new(6000, RELAYS, 3, 40);
    assert_exactly(&world.ask("n < 24"), 24);

    // The first wave comes back when it is too late for a second.
    hold_back(&mut world, RELAY_PORTS, 980);
    let stalled = world.ask("n < 24");
    assert!(stalled.status != Status::Verified && stalled.count > Some(0), "{stalled:?}");
    hold_back(&mut world, RELAY_PORTS, 0);
    world.wait(5);

    world.unplug(|n| n < 4);
    let answer = world.ask("n < 24");
    assert_eq!((answer.status, answer.silent_hosts.len()), (Status::Suspect, 4));
}

/// No wave of a small fleet is narrow enough to go out all at once.
#[test]
fn a_slow_first_wave_does_not_slow_every_answer_after_it() {
    let mut world = World::new(1200, RELAYS, 3, 41);
    hold_back(&mut world, RELAY_PORTS, 130);
    let slow = wait_for(&mut world, "n < 5");
    hold_back(&mut world, RELAY_PORTS, 0);
    let later = [(); 3].map(|()| wait_for(&mut world, "n < 5"));
    assert!(later[2] < slow / 2, "{slow:?}, then {later:?}");
}

#[test]
fn a_top_relay_cannot_vouch_for_a_dropper_that_is_not_below_it() {
    let mut world = World::new(1200, 120, 3, 42);
    let dropper = world.registry.stores[0].relays[0];
    let parents = &world.registry.relays[dropper.index()].parents;
    let stranger = (0..).map(RelayId).find(|top| !parents.contains(top)).unwrap();
    assert_eq!([stranger, dropper].map(|it| world.registry.relays[it.index()].layer), [0, 1]);

    world.corrupt(dropper, |_| None);
    let mut dropping = std::mem::replace(&mut world.meddle, Box::new(|_, _| {}));
    world.corrupt(stranger, move |news| {
        let News::Report { report, heard } = news else { return None };
        Some(News::Report { report, heard: [heard, vec![dropper]].concat() })
    });
    let mut vouching = std::mem::replace(&mut world.meddle, Box::new(|_, _| {}));
    world.meddle = Box::new(move |port, out| {
        dropping(port, out);
        vouching(port, out);
    });

    let answers = [(); 8].map(|()| world.ask("n < 30"));
    let named: Vec<_> = answers[7].named_relays.iter().map(|it| it.relay.clone()).collect();
    assert_eq!(named, [format!("r{}", dropper.0)]);
}

#[test]
fn limit_two_recalled_hosts_that_answer_late_leave_a_busy_fleet_room_for_only_a_few_questions() {
    let mut world = World::new(1200, RELAYS, 3, 43);
    world.agents[..2].iter_mut().for_each(|liar| liar.set_host(host(5000)));
    assert_exactly(&world.ask("n == 5000"), 2);
    assert_eq!(world.querier.room(world.now), 500);

    hold_back(&mut world, RELAY_PORTS.end..RELAY_PORTS.end + 2, 1000);
    for _ in 0..12 {
        let mut out = Outbox::default();
        for _ in 0..5 {
            world.querier.ask(world.now, 0, "n == 5000", BUDGET, &mut out).unwrap();
        }
        out.iter().for_each(|sent| world.inject(0, sent.to.port().into(), sent.bytes.to_vec()));
        world.wait(2);
    }
    let room = world.querier.room(world.now);
    assert!((4..=10).contains(&room), "{room}");
    world.wait(10);
    assert_eq!(world.querier.room(world.now), room + 10);
}

#[test]
fn limit_relays_that_make_sweeps_late_slow_those_that_follow_by_half_a_second_at_most() {
    let mut world = World::new(1200, RELAYS, 3, 44);
    let usual = wait_for(&mut world, "n < 5");
    hold_back(&mut world, RELAY_PORTS, 45);
    for _ in 0..20 {
        world.ask("n < 5");
    }
    hold_back(&mut world, RELAY_PORTS, 0);
    let slowed_ms = (wait_for(&mut world, "n < 5") - usual).as_millis();
    assert!((300..=500).contains(&slowed_ms), "{slowed_ms}");
}

#[test]
fn limit_relays_that_sit_out_the_first_sending_of_two_sweeps_slow_the_next_four() {
    let mut world = World::new(1200, RELAYS, 3, 45);
    let usual = wait_for(&mut world, "n < 50");
    for _ in 0..2 {
        world.unplug(|n| n % 2 == 0);
        let until = world.now + Duration::from_millis(200);
        world.ask_while("n < 50", |world| {
            if world.now > until {
                world.unplug(|_| false);
            }
        });
    }
    let waits = [(); 6].map(|()| wait_for(&mut world, "n < 50"));
    assert_eq!(waits.map(|wait| wait > 3 * usual), [true, true, true, true, false, false]);
    assert!(waits.iter().all(|&wait| wait < BUDGET / 2 + usual), "{waits:?}");
}

fn hold_back(world: &mut World, ports: Range<usize>, delay_ms: u64) {
    let delay = Duration::from_millis(delay_ms);
    world.delay = Box::new(move |port| if ports.contains(&port) { delay } else { Duration::ZERO });
}

fn wait_for(world: &mut World, expression: &str) -> Duration {
    let asked_at = world.now;
    assert_eq!(world.ask(expression).status, Status::Verified);
    world.now - asked_at
}
