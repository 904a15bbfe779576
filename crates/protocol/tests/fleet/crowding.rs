//! Links with short queues, which drop whatever is sent while they are full.

use std::{cell::Cell, collections::BTreeSet, rc::Rc};

use tallyproof_protocol::{
    Outbox,
    wire::{Frame, Kind},
};
use tallyproof_sketch::Status;

use crate::{counting::assert_exactly, world::World};

fn kind(bytes: &[u8]) -> Kind {
    Frame::parse(bytes).unwrap().kind
}

#[test]
fn a_match_is_counted_though_all_that_it_sends_at_one_moment_is_lost() {
    let mut world = World::new(2400, 40, 3, 1);
    world.wait(1);
    let (matching, mut spoken) = (1 + world.relays.len()..6 + world.relays.len(), BTreeSet::new());
    world.meddle = Box::new(move |port, out| {
        if matching.contains(&port) && !out.is_empty() && spoken.insert(port) {
            out.clear();
        }
    });
    assert_exactly(&world.ask("n < 5"), 5);
}

/// Has all the relays share one interface, which passes so many asks in each tick of 5 ms. Returns
/// a count of those that it has dropped.
fn share_an_interface(world: &mut World, asks_per_tick: u32) -> Rc<Cell<u32>> {
    let (dropped, mut room) = (Rc::new(Cell::new(0)), 0);
    let counter = dropped.clone();
    world.meddle = Box::new(move |port, out: &mut Outbox| {
        if port == 0 {
            room = (room + asks_per_tick).min(8 * asks_per_tick);
        }
        for datagram in std::mem::take(out).iter() {
            let cost = if kind(datagram.bytes) == Kind::Ask { datagram.copies.into() } else { 0 };
            match room.checked_sub(cost) {
                Some(left) => {
                    room = left;
                    out.push(datagram.to, datagram.bytes, datagram.copies);
                }
                None => counter.set(counter.get() + cost),
            }
        }
    });
    dropped
}

#[test]
fn sweeps_slow_down_until_the_network_carries_them() {
    const SWEEP: u32 = 6 * 12_000;
    let mut world = World::with_stores(12_000, 120, 90, 3, 2);
    let dropped = share_an_interface(&mut world, SWEEP / 25);
    let mut ask = || {
        let answer = world.ask("n < 100");
        (dropped.take(), answer.status == Status::Verified && answer.count == Some(100))
    };
    assert!(ask().0 > SWEEP / 2);
    let later: Vec<_> = (0..20).map(|_| ask()).skip(10).collect();
    assert!(later.iter().all(|&(dropped, _)| dropped < SWEEP / 4), "{later:?}");
    assert!(later.iter().filter(|&&(_, is_exact)| is_exact).count() >= 9, "{later:?}");
}
