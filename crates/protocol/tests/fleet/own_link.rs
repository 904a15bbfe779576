//! What pings show. A sweeper whose own link spoils its answers must look less fit than the others.

use std::time::Duration;

use tallyproof_protocol::{Node, Outbox, Reach, wire::Kind};
use tallyproof_registry::Pulse;

use crate::{
    healing::in_layer,
    world::{World, ms, port},
};

/// Pings once, and waits until the next is due.
fn gauge(world: &mut World) -> Reach {
    let mut out = Outbox::default();
    let reach = world.querier.gauge_reach(world.now, &mut out);
    world.send(0, &mut out);
    world.pass(ms(100));
    reach
}

/// Whether a querier with the `sound` reach would be handed the role at once.
fn is_outdone(own: Reach, sound: Reach) -> bool {
    own.is_deaf
        || own.stores < sound.stores
        || 2 * own.top_relays <= sound.top_relays
        || own.loss_percent > 50
}

fn sound_reach(world: &mut World) -> Reach {
    world.warm_up();
    (0..10).fold(Reach::default(), |_, _| gauge(world))
}

/// Its replies then come late from everywhere, as those of an overloaded fleet do.
fn behind_a_narrow_link() -> (World, Reach) {
    let mut world = World::with_stores(4000, 21, 30, 3, 6);
    let (sound, mut free_at) = (sound_reach(&mut world), world.now);
    // It passes 10 kB/s.
    world.queue = Box::new(move |sent| {
        if sent.to() == 0 {
            (free_at - sent.now <= ms(300)).then_some(())?;
            let bytes = sent.datagram.bytes.len() as u64;
            free_at = free_at.max(sent.now) + Duration::from_micros(100 * bytes);
        }
        Some(Duration::ZERO)
    });
    (world, sound)
}

/// Asks four questions in 2.4 s, and returns the last reach.
fn ask_four(world: &mut World, mut before_each_ping: impl FnMut(&mut World)) -> Reach {
    (0..24).fold(Reach::default(), |_, step| {
        if step % 6 == 0 {
            world.submit(&format!("n % 10 == {}", step / 6));
        }
        before_each_ping(world);
        gauge(world)
    })
}

#[test]
fn a_busy_sweeper_whose_link_narrows_is_outdone_in_time_to_ask_again() {
    let (mut world, sound) = behind_a_narrow_link();
    let reach = ask_four(&mut world, |_| {});
    assert!(is_outdone(reach, sound), "it took its own link for overload: {reach:?}");
}

#[test]
fn a_top_relay_cannot_mask_a_full_link_with_copies_in_the_names_of_the_others() {
    let (mut world, sound) = behind_a_narrow_link();
    let tops = in_layer(&world, 0);
    let liar = port(tops[0]);
    let own = world.tap(move |sent| {
        (sent.from == liar && sent.to() == 0)
            .then(|| (sent.datagram.to, sent.datagram.bytes.to_vec()))
    });
    let reach = ask_four(&mut world, |world| {
        for (address, mut copy) in own.try_iter() {
            for other in tops[1..].repeat(30) {
                copy[2..6].copy_from_slice(&other.0.to_be_bytes());
                world.querier.receive(world.now, address, &copy, &mut Outbox::default());
            }
        }
    });
    assert!(is_outdone(reach, sound), "one relay masked it: {reach:?}");
}

/// A link that drops most long datagrams does this.
#[test]
// Known bug (degraded): journal/second-reading-of-the-merge.md
#[should_panic(expected = "it keeps the role")]
fn a_sweeper_whose_link_passes_pongs_and_few_replies_is_outdone() {
    let mut world = World::new(1200, 12, 3, 6);
    let (sound, mut replies) = (sound_reach(&mut world), 0);
    world.drop_if(move |sent| {
        let is_reply = sent.to() == 0 && sent.frame().kind == Kind::FromChild;
        replies += usize::from(is_reply);
        is_reply && replies % 100 != 1
    });
    let reach = (0..120).fold(Reach::default(), |_, step| {
        if step % 40 == 0 {
            world.submit("true");
        }
        gauge(&mut world)
    });
    assert!(is_outdone(reach, sound), "it keeps the role, and every answer is poor: {reach:?}");
}

#[test]
fn a_top_relay_that_was_behind_with_its_work_is_shown_as_down_within_6_s_of_dying() {
    let mut world = World::new(240, 24, 3, 6);
    world.watch();
    let (top, began) = (in_layer(&world, 0)[0], world.now);
    world.queue = Box::new(move |sent| {
        let behind_ms = (sent.now - began).as_millis().min(2000) as u64;
        Some(ms(if sent.to() == port(top) { behind_ms } else { 0 }))
    });
    let is_down_after = |world: &mut World, pings: usize| {
        for n in 0..pings {
            if n % 3 == 0 {
                world.submit(&format!("n > {n}"));
            }
            gauge(world);
        }
        world.querier.pulses().unwrap()[top.index()] == Pulse::Down
    };
    assert!(!is_down_after(&mut world, 80), "it dropped nothing");
    world.drop_if(move |sent| sent.from == port(top));
    assert!(is_down_after(&mut world, 60));
}
