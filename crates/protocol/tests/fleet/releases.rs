//! A fleet is upgraded a node at a time.

use serde::{Serialize, Serializer, ser::SerializeTuple};
use tallyproof_protocol::wire::{
    AGENT_VERSION, Down, Frame, Kind, LinkKey, More, Up, VERSION, split_to_fit,
};
use tallyproof_sketch::Status;

use crate::{
    interception::link,
    world::{STORES, World, assert_exactly, key, port},
};

/// What these ports send, and what they are sent, is of another version.
fn speak_another_version(world: &mut World, version: u8, ports: impl Fn(usize) -> bool + 'static) {
    world.meddle(move |sent, out| {
        let mut bytes = sent.datagram.bytes.to_vec();
        if ports(sent.from) != ports(sent.to()) {
            bytes[0] = version;
        }
        out.push(sent.datagram.to, &bytes, sent.datagram.copies);
    });
}

#[test]
fn hosts_of_another_version_are_listed_as_unheard_and_never_counted() {
    for version in [AGENT_VERSION - 1, AGENT_VERSION + 1] {
        let mut world = World::new(1200, 12, 3, 1);
        let others = world.agent_port(0)..world.agent_port(3);
        speak_another_version(&mut world, version, move |port| others.contains(&port));
        let answer = world.ask("n < 30");
        assert_exactly(&answer, 27);
        assert_eq!(answer.unheard_hosts, ["h0", "h1", "h2"]);
    }
}

#[test]
fn relays_of_another_version_cost_nothing_until_they_are_all_that_a_store_has() {
    let mut world = World::new(1200, 150, 3, 2);
    let question = format!("n % {STORES} == 0");
    for count in 1..=3 {
        let others: Vec<_> = world.store_relays(0).into_iter().take(count).map(port).collect();
        world.heal();
        speak_another_version(&mut world, VERSION + 1, move |port| others.contains(&port));
        let answer = world.ask(&question);
        if count < 3 {
            assert_exactly(&answer, 100);
        } else {
            assert_eq!((answer.status, answer.count), (Status::Suspect, Some(0)));
            assert_eq!(answer.unheard_stores, ["s0"]);
        }
        assert_eq!(world.proofs, []);
    }
}

/// Encodes as these very bytes.
struct Raw(Vec<u8>);

impl Serialize for Raw {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut tuple = to.serialize_tuple(self.0.len())?;
        self.0.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}

#[test]
fn fields_that_a_later_release_appends_to_any_message_are_ignored() {
    let mut world = World::with_stores(60, 1, 12, 3, 3);
    let lan_key = LinkKey::of_store(&key(0).question_secret(), world.registry.agents[0].store);
    world.meddle(move |sent, out| {
        let (bytes, Frame { kind, id, sweep, mac, .. }) = (sent.datagram.bytes, sent.frame());
        let message = Raw([&bytes[8..bytes.len() - sweep.len() - mac.len()], b"\x01\x02"].concat());
        let key = match kind {
            Kind::Poll | Kind::ToCollector => lan_key,
            _ => link(sent.from, sent.to()),
        };
        out.write(sent.datagram.to, sent.datagram.copies, |to| {
            key.write(to, kind, id, &message, sweep)
        });
    });
    let collected = world.tap(|sent| (sent.frame().kind == Kind::ToCollector).then_some(()));
    (0..40).for_each(|n| world.plug(n, 0));
    world.wait(3);
    let answer = world.ask("n % 2 == 0");
    assert_exactly(&answer, 30);
    assert!(answer.complement == Some(30) && collected.try_iter().count() >= 39);
}

/// The querier and the last relays are of a later release, and the relays between them are not.
#[test]
fn fields_that_a_later_release_adds_to_orders_and_replies_get_through_older_relays() {
    let (mut world, more) = (World::new(1200, 150, 3, 4), || More(vec![1, 2, 3]));
    world.meddle(move |sent, out| {
        if let Some(Down::Orders { sweep, mut orders }) = sent.message(Kind::FromQuerier) {
            let digest = sent.sweeps.last().unwrap().digest;
            for order in orders.to_mut() {
                order.more = more();
                order.mac = order.mac_under(&link(0, port(*order.route.last().unwrap())), &digest);
                order.pass = order.middle().map(|it| order.pass_under(&link(0, port(it)), &digest));
            }
            for orders in split_to_fit(&orders, sent.frame().sweep.len()) {
                sent.rewrite(&Down::Orders { sweep, orders: orders.into() }, out);
            }
        } else if let Some(Up { sweep, mut replies }) = sent.message::<Up>(Kind::FromChild)
            && sent.from == port(*replies[0].route.last().unwrap())
        {
            replies.to_mut().iter_mut().for_each(|it| it.more = more());
            for replies in split_to_fit(&replies, 0) {
                sent.rewrite(&Up { sweep, replies: replies.into() }, out);
            }
        } else {
            sent.pass(out);
        }
    });
    let arrived = world.tap(|sent| sent.message::<Up>(Kind::FromChild).filter(|_| sent.to() == 0));
    assert_exactly(&world.ask("n < 300"), 300);
    assert!(arrived.try_iter().all(|up| up.replies.iter().all(|it| it.more == more())));
}
