//! A node that has fallen behind does no work that only an answer could use, once that has been given.

use std::{collections::BTreeSet, sync::mpsc};

use tallyproof_protocol::wire::{FromAgent, Kind, Request, ToAgent};

use crate::{
    interception::Sent,
    world::{World, port},
};

/// Asks three questions, of which the first is over before the others. The datagrams that `is_held` picks then
/// come all at once and in order, as from a socket's buffer.
fn fall_behind(world: &mut World, is_held: impl Fn(Sent<'_>) -> bool + 'static) {
    let (hold, held) = mpsc::channel();
    world.drop_if(move |sent| {
        is_held(sent) && hold.send((sent.from, sent.to(), sent.datagram.bytes.to_vec())).is_ok()
    });
    for pause_s in [7, 0, 0] {
        world.ask("n < 20");
        world.wait(pause_s);
    }
    world.heal();
    held.try_iter().for_each(|(from, to, bytes)| world.inject(from, to, bytes));
}

#[test]
fn a_relay_that_was_frozen_asks_for_the_receipts_of_a_sweep_that_has_ended_but_for_no_witness() {
    let mut world = World::new(240, 24, 3, 1);
    world.warm_up();
    // Its stores' other relays are asked for receipts too.
    world.unplug(|n| n < 12);
    let (frozen, first) = (port(world.store_relays(0)[1]), world.sweeps.len());
    fall_behind(&mut world, move |sent| sent.to() == frozen);
    let asked = world.tap(move |sent| match sent.message(Kind::ToAgent)? {
        ToAgent::Ask { sweep, request, .. } if sent.from == frozen => {
            let nth = sent.sweeps.iter().position(|it| it.id() == sweep)?;
            Some((nth - first, matches!(request, Request::Witness(_))))
        }
        _ => None,
    });
    world.wait(2);
    let asked = BTreeSet::from_iter(asked.try_iter());
    assert!(asked.contains(&(0, false)) && asked.contains(&(2, true)), "{asked:?}");
    assert!(!asked.contains(&(0, true)), "it served a sweep that had ended");
}

#[test]
fn an_agent_signs_nothing_for_a_sweep_that_it_read_longer_ago_than_any_lasts() {
    let mut world = World::new(24, 12, 3, 1);
    world.loss = 0.0;
    world.warm_up();
    let host = world.agent_port(0);
    let is_for_a_witness = |sent: Sent<'_>| matches!(sent.request(), Some(Request::Witness(_)));
    let signed = [1, 7].map(|late_s| {
        let (hold, held) = mpsc::channel();
        world.drop_if(move |sent| {
            (sent.to() == host && is_for_a_witness(sent))
                && hold.send((sent.from, sent.datagram.bytes.to_vec())).is_ok()
        });
        world.submit(&format!("n < 20 && n != -{late_s}"));
        world.wait(late_s);
        let signed = world.tap(move |sent| {
            matches!(sent.message(Kind::FromAgent)?, FromAgent::Witness { .. })
                .then_some(())
                .filter(|()| sent.from == host)
        });
        held.try_iter().for_each(|(from, bytes)| world.inject(from, host, bytes));
        world.wait(7);
        let has_signed = signed.try_iter().count() > 0;
        world.heal();
        has_signed
    });
    assert_eq!(signed, [true, false]);
}
