//! Relays that hold receipts back, and try to learn from the querier's requests which to drop.

use std::collections::BTreeSet;

use tallyproof_protocol::wire::{FromAgent, Kind, Work};
use tallyproof_sketch::Status;

use crate::{
    interception::Sent,
    world::{World, ms},
};

const STORES: usize = 60;

/// The hosts whose witness the querier requests in this datagram, as its top relays see.
fn requested(sent: Sent<'_>) -> Vec<usize> {
    let mut hosts = Vec::new();
    for task in sent.orders().into_iter().map(|it| it.task) {
        if let Work::Witnesses(requests) = task.work {
            let host = |&(seat, _): &(u8, _)| usize::from(seat) * STORES + task.part.store.index();
            hosts.extend(requests.iter().map(host));
        }
    }
    hosts
}

/// Holds back the receipts of the `held` hosts until witnesses are requested. From then on, drops
/// only the receipts of hosts whose witness is requested.
fn hide_whoever_is_requested(world: &mut World, held: impl Fn(usize) -> bool + 'static) {
    let (first, mut hidden) = (world.agent_port(0), BTreeSet::new());
    world.drop_if(move |sent| {
        hidden.extend(requested(sent));
        sent.from.checked_sub(first).is_some_and(|n| {
            let is_receipt =
                matches!(sent.message(Kind::FromAgent), Some(FromAgent::Receipt { .. }));
            is_receipt && held(n) && (hidden.is_empty() || hidden.contains(&n))
        })
    });
}

#[test]
fn requests_to_missing_hosts_do_not_show_which_of_them_are_in_the_sample() {
    let mut world = World::with_stores(12_000, STORES, 12, 3, 50);
    hide_whoever_is_requested(&mut world, |n| n < 780);
    let answer = world.ask("n < 3000");
    let found = (answer.status, answer.count, answer.unheard_count);
    assert!(answer.status == Status::Suspect || answer.count >= Some(2550), "{found:?}");
}

/// So nothing that relays do with a witness can show whether a host that they hold back matches.
#[test]
fn no_host_is_asked_for_a_witness_before_its_receipt_has_arrived() {
    let mut world = World::with_stores(6000, STORES, 12, 3, 51);
    world.warm_up();
    let (first, released_at) = (world.agent_port(0), world.now + ms(900));
    let requests =
        world.tap(|sent| Vec::from_iter(requested(sent).into_iter().map(|n| (sent.now, n))));
    // The relays hold back all of `s0` for a while, and a fifth of `s1` for good.
    let is_hidden = |n: usize| n % (5 * STORES) == 1;
    world.drop_if(move |sent| {
        let is_held = |n| is_hidden(n) || (n % STORES == 0 && sent.now < released_at);
        sent.from.checked_sub(first).is_some_and(is_held)
    });
    let answer = world.ask("n % 60 < 2 && n < 480");
    assert_eq!((answer.count, answer.unheard_count), (Some(14), 20));
    world.wait(2);
    let requests = Vec::from_iter(requests.try_iter());
    assert!(requests.iter().any(|&(at, _)| at < released_at), "other stores need not wait");
    assert!(requests.iter().any(|&(_, n)| n == 0));
    for (at, n) in requests {
        assert!(!is_hidden(n) && (n % STORES != 0 || at > released_at), "h{n}");
    }
}

/// The first query gets no witness, and so stays open until its time runs out.
#[test]
fn matches_that_a_stalled_query_reveals_cannot_be_hidden_from_a_later_query() {
    let mut world = World::with_stores(6000, STORES, 12, 3, 52);
    world.warm_up();
    let (first, known, mut hidden) = (world.agent_port(0), world.sweeps.len(), BTreeSet::new());
    world.drop_if(move |sent| {
        hidden.extend(requested(sent).into_iter().filter(|_| sent.sweeps.len() == known + 1));
        sent.from.checked_sub(first).is_some_and(|n| hidden.contains(&n))
    });
    world.submit("n < 8");
    world.wait(1);
    let answer = world.ask("n < 8");
    assert_eq!(
        (answer.status, answer.count, answer.silent_hosts.len()),
        (Status::Suspect, Some(0), 8)
    );
}

/// Relays hold back 4 hosts of every 20, and release them except where the others testify.
#[test]
fn a_fifth_of_an_outbreak_hidden_in_small_stores_is_suspect_and_in_the_interval() {
    let mut world = World::with_stores(6000, 300, 12, 3, 53);
    world.warm_up();
    let (first, mut testifying, mut decides_at) = (world.agent_port(0), BTreeSet::new(), None);
    world.drop_if(move |sent| {
        for task in sent.orders().into_iter().map(|order| order.task) {
            if let Work::Witnesses(requests) = task.work {
                let seats = requests.iter().map(|&(seat, _)| seat).filter(|&seat| seat >= 4);
                // The requests come in several batches, and the relays wait to see most of them.
                decides_at.get_or_insert(sent.now + ms(150));
                testifying.extend(seats.map(|seat| (task.part.store.index(), seat)));
            }
        }
        sent.from.checked_sub(first).filter(|&n| n < 1200).is_some_and(|n| {
            decides_at.is_none_or(|at| sent.now < at)
                || testifying.range((n % 300, 0)..(n % 300, 20)).count() > 8
        })
    });
    let answer = world.ask("n % 300 < 10");
    assert_eq!((answer.status, answer.count), (Status::Suspect, Some(160)));
    assert_eq!(answer.interval, Some([160, 200]));
    assert!(answer.reason.unwrap().contains("40 hosts that probably match"));
    assert_eq!(answer.unheard_hosts.len(), 40);
}
