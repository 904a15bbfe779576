//! Attacks that once worked. Tests named `limit_*` show attacks that still work, and that the
//! threat model lists.

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tallyproof_protocol::{
    Node, Outbox,
    wire::{
        Aggregate, Content, Down, FromAgent, Kind, PartId, Request, WITNESSES_PER_REPORT,
        WitnessRequest,
    },
};
use tallyproof_registry::{AgentId, Bytes, Edit, RelayId};
use tallyproof_sketch::Status;

use crate::{
    interception::{datagram, matching_receipt, matching_witness, receipts_of, reply, report},
    world::{World, address, assert_exactly, ms, port},
};

/// A hostile top relay hands a sweep straight to a hostile leaf, which then gets to an agent before
/// the agent's honest relays have heard of it.
#[test]
fn asking_an_agent_ahead_of_its_honest_relays_neither_hides_it_nor_makes_it_testify() {
    let mut world = World::new(1200, 150, 3, 20);
    let relay = world.store_relays(0)[0];
    let said =
        world.tap(move |sent| sent.message(Kind::FromAgent).filter(|_| sent.to() == port(relay)));
    world.kill(&[relay]);
    let mut has_asked = false;
    let answer = world.ask_while("n == 0", |world| {
        let Some(sweep) = world.sweeps.first().filter(|_| !has_asked).cloned() else { return };
        has_asked = true;
        let witness = Request::Witness(WitnessRequest { queries: 1.into(), token: Bytes([0; 8]) });
        for request in [Request::Receipt, witness] {
            world.ask_agent(relay, 0, &sweep, request);
        }
    });
    assert_exactly(&answer, 1);
    assert!(matches!(Vec::from_iter(said.try_iter())[..], [FromAgent::Receipt { .. }]));
}

#[test]
fn a_parent_that_brings_an_order_first_does_not_keep_the_replies_from_the_others() {
    let mut world = World::new(1200, 40, 3, 21);
    let relays = world.store_relays(0);
    let parents = world.registry.relays[relays[0].index()].parents.clone();
    world.kill(&relays[1..]);
    world.corrupt(&parents[..2], |_, _| None);
    world.hold_back(move |from| from == port(parents[2]), 70);
    assert_exactly(&world.ask("n % 12 == 0"), 100);
}

#[test]
fn a_parent_cannot_invent_work_for_a_stores_relay() {
    let mut world = World::new(120, 12, 3, 22);
    world.loss = 0.0;
    world.meddle(|sent, out| match sent.message(Kind::FromParent) {
        Some(Down::Orders { sweep, mut orders }) => {
            orders.to_mut().iter_mut().for_each(|order| order.task.round += 100);
            sent.rewrite(&Down::Orders { sweep, orders }, out);
        }
        _ => sent.pass(out),
    });
    let asks = world.tap(|sent| sent.request());
    assert_eq!((world.ask("true").count, asks.try_iter().count()), (None, 0));
}

#[test]
fn the_keys_of_revoked_hosts_cannot_crowd_matches_out_of_the_sketch() {
    let mut world = World::new(3000, 12, 3, 22);
    world.amend(&Vec::from_iter((300..3000).map(|n| Edit::RemoveAgent(AgentId(n)))));
    let (top, mut has_lied) = (RelayId(0), false);
    let answer = world.ask_while("n < 20", |world| {
        let Some(sweep) = world.sweeps.first().filter(|_| !has_lied).cloned() else { return };
        has_lied = true;
        for n in 300..3000 {
            let entry = &world.registry.agents[n];
            let (part, seat) = PartId::of(entry.store, entry.seat);
            let receipts = Aggregate::single(seat, matching_receipt(&world.registry, &sweep, n));
            world.reply_from(top, reply(&[top], receipts_of(part, receipts)));
        }
        let witnesses: Vec<_> =
            (300..3000).map(|n| matching_witness(world, &sweep, n, "n < 20")).collect();
        for some in witnesses.chunks(WITNESSES_PER_REPORT) {
            let report = report(&world.registry, (&sweep, 0), top, some);
            world.reply_from(top, reply(&[top], Content::Witnesses { query: 0.into(), report }));
        }
    });
    assert_exactly(&answer, 20);
    assert_eq!((answer.matching_receipts, answer.named_relays), (Some(20), vec![]));
}

#[test]
fn datagrams_that_anyone_could_have_made_change_neither_an_answer_nor_its_time() {
    let outcome = |is_attacked: bool| {
        let (mut world, mut rng) = (World::new(120, 12, 3, 23), StdRng::seed_from_u64(23));
        let seen = world.tap(|sent| Some((sent.from, sent.to(), sent.datagram.bytes.to_vec())));
        let answer = world.ask_while("n < 30", |world| {
            for (from, to, mut bytes) in seen.try_iter().filter(|_| is_attacked) {
                // Inject a copy ahead of the real datagram, with one bit of its header or message
                // flipped.
                let at =
                    rng.random_range(0..8 + usize::from(u16::from_be_bytes([bytes[6], bytes[7]])));
                bytes[at] ^= 1 << rng.random_range(0..8);
                world.inject(from, to, bytes);
            }
        });
        (answer, world.now)
    };
    assert_eq!(outcome(true), outcome(false));
}

/// The MAC does not cover the sweep, so the altered copy has the same MAC as the real datagram.
#[test]
fn a_copy_with_another_sweep_does_not_make_a_node_ignore_the_real_one() {
    let mut world = World::new(120, 12, 3, 24);
    let seen = world.tap(|sent| {
        (!sent.frame().sweep.is_empty())
            .then(|| (sent.from, sent.to(), sent.datagram.bytes.to_vec()))
    });
    let answer = world.ask_while("n < 30", |world| {
        for (from, to, mut bytes) in seen.try_iter() {
            *bytes.last_mut().unwrap() ^= 1;
            world.inject(from, to, bytes);
        }
    });
    assert_exactly(&answer, 30);
}

/// Nobody sees an idle sweep's answer, so no operator could tell which hosts to revoke.
#[test]
fn hosts_that_claim_to_match_an_idle_sweep_cannot_make_later_answers_suspect() {
    let mut world = World::new(1200, 12, 3, 25);
    world.watch();
    (0..2).for_each(|n| world.claim_and_never_sign(n));
    world.wait(6);
    assert_eq!(world.sweeps.len(), 1);
    world.unplug(|n| n < 2);
    let answer = world.ask("false");
    assert_exactly(&answer, 0);
    assert_eq!(answer.silent_hosts, [""; 0]);
}

#[test]
fn hosts_that_claim_to_match_an_idle_sweep_cannot_make_later_ones_repeat() {
    let requests = |have_claimed: bool| {
        let mut world = World::new(1200, 12, 3, 25);
        world.loss = 0.0;
        world.watch();
        (0..2).filter(|_| have_claimed).for_each(|n| world.claim_and_never_sign(n));
        world.wait(8);
        world.unplug(|n| n < 2);
        let requests = world.tap_requests();
        while world.sweeps.len() < 2 {
            world.tick();
        }
        world.wait(5);
        requests.try_iter().count()
    };
    let (with_claims, without) = (requests(true), requests(false));
    assert!(with_claims <= without, "{with_claims} requests, against {without}");
}

#[test]
fn limit_two_hosts_that_match_and_go_silent_make_that_question_suspect_but_are_named() {
    let mut world = World::new(1200, 12, 3, 26);
    world.set_fact(0..2, 5000);
    assert_exactly(&world.ask("n == 5000"), 2);
    world.unplug(|n| n < 2);
    let answer = world.ask("n == 5000");
    assert_eq!(
        (answer.status, answer.silent_hosts),
        (Status::Suspect, vec!["h0".into(), "h1".into()])
    );
}

#[test]
fn a_hello_replayed_from_elsewhere_diverts_no_path_even_if_it_is_of_an_earlier_release() {
    let mut world = World::new(12, 3, 3, 28);
    let own = world.agent_port(0);
    let (keepalive_s, segment) = (100_u16, None::<u32>);
    let hello = datagram((own, 1), (Kind::FromAgent, 0), &(0_u8, keepalive_s, segment), &[]);
    world.relays[0].receive(world.now, address(9999), &hello, &mut Outbox::default());
    assert_eq!(world.relays[0].contacts()[0].1.address, address(own));
    assert_exactly(&world.ask("n == 0"), 1);

    // Nor does it once the agent's usual hellos have stopped.
    let later = world.now + ms(201_000);
    world.relays[0].receive(later, address(9999), &hello, &mut Outbox::default());
    assert_eq!(world.relays[0].contacts()[0].1.address, address(own));
}
