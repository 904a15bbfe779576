//! An answer names the wait that held it up.

use tallyproof_sketch::WaitedFor;

use crate::world::{World, ms};

/// The last witnesses are requested only once the silent hosts have been given up.
#[test]
fn witnesses_that_follow_a_long_wait_for_silent_stores_do_not_hide_it() {
    let mut world = World::new(2400, 12, 3, 1);
    world.warm_up();
    world.unplug(|n| n % 12 < 3);
    assert_eq!(world.ask("true").waited_for, Some(WaitedFor::SilentStores));
}

#[test]
fn a_sweeper_that_wakes_late_names_the_wait_that_ended_meanwhile() {
    for late_ms in [0, 3, 20, 150, 2500] {
        let mut world = World::new(240, 12, 3, 1);
        world.loss = 0.0;
        world.warm_up();
        world.unplug(|n| n == 100);
        let ticket = world.submit("n < 3").unwrap();
        world.pass(ms(900));
        let answer = world.answer(ticket, |world| world.now = world.now + ms(late_ms));
        // A freeze puts the sweep's clocks back, to the first part of the wait for that host.
        let wait = if late_ms < 400 { WaitedFor::SmallCount } else { WaitedFor::MissingHosts };
        assert_eq!(answer.waited_for, Some(wait), "late by {late_ms} ms");
    }
}
