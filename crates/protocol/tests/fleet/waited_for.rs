//! An answer names the wait that held it up.

use tallyproof_sketch::WaitedFor;

use crate::world::World;

/// The last witnesses are requested only once the silent hosts have been given up.
#[test]
fn witnesses_that_follow_a_long_wait_for_silent_stores_do_not_hide_it() {
    let mut world = World::new(2400, 12, 3, 1);
    world.warm_up();
    world.unplug(|n| n % 12 < 3);
    assert_eq!(world.ask("true").waited_for, Some(WaitedFor::SilentStores));
}
