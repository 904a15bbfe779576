//! Relays that hold receipts back, and try to learn from the querier's requests which to drop.

use std::collections::BTreeSet;

use tallyproof_protocol::wire::{
    Content, FromAgent, Kind, Reply, Route, WITNESSES_PER_REPORT, Work,
};
use tallyproof_registry::{AgentId, RelayId};
use tallyproof_sketch::{Status, Witness};

use crate::{
    interception::{Sent, report},
    world::World,
};

const STORES: usize = 60;

/// The hosts whose witness the querier requests in this trip, as its top relays see.
fn requested(sent: Sent<'_>, trip: u8) -> Vec<usize> {
    let mut hosts = Vec::new();
    for task in sent.orders().into_iter().map(|it| it.task).filter(|it| it.trip == trip) {
        if let Work::Witnesses(requests) = task.work {
            let host = |&(seat, _): &(u8, _)| usize::from(seat) * STORES + task.part.store.index();
            hosts.extend(requests.iter().map(host));
        }
    }
    hosts
}

/// Holds back the receipts of the `held` hosts until `trip`. From then on, drops only the receipts
/// of hosts whose witness that trip requests.
fn hide_whoever_is_requested(world: &mut World, trip: u8, held: impl Fn(usize) -> bool + 'static) {
    let (first, mut hidden) = (world.agent_port(0), BTreeSet::new());
    world.drop_if(move |sent| {
        hidden.extend(requested(sent, trip));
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
    hide_whoever_is_requested(&mut world, 1, |n| n < 780);
    let answer = world.ask("n < 3000");
    let found = (answer.status, answer.count, answer.unheard_count);
    assert!(answer.status == Status::Suspect || answer.count >= Some(2550), "{found:?}");
}

/// A top relay passes on a store's witnesses with their seals, and with bad signatures.
#[test]
fn how_a_bad_witness_is_treated_does_not_show_whether_its_missing_host_matches() {
    let mut world = World::with_stores(6000, STORES, 12, 3, 51);
    world.warm_up();
    let (first, top, mut spoiled) = (world.agent_port(0), RelayId(0), BTreeSet::new());
    let seals = world.tap(move |sent| match sent.message(Kind::FromAgent)? {
        FromAgent::Witness { seal, .. } if (sent.from - first) % STORES == 0 => {
            let agent = AgentId((sent.from - first) as u32);
            Some(Witness { agent, seal, signature: Default::default() })
        }
        _ => None,
    });
    world.withhold(&world.store_relays(0));
    hide_whoever_is_requested(&mut world, 2, |n| n % STORES == 0);

    let mut has_lied = false;
    let answer = world.ask_while("n % 60 == 0 && n < 480", |world| {
        spoiled.extend(seals.try_iter());
        if spoiled.len() == 100 && !std::mem::replace(&mut has_lied, true) {
            for some in Vec::from_iter(spoiled.clone()).chunks(WITNESSES_PER_REPORT) {
                let mut report =
                    report(&world.registry, (world.sweeps.last().unwrap(), 0), top, some);
                report.signature = Default::default();
                let content = Content::Witnesses { query: 0, report };
                world.reply_from(top, Reply { route: Route::from_iter([top]), trip: 1, content });
            }
        }
    });
    let found = (answer.status, answer.count, answer.exact, answer.unheard_hosts);
    assert!(has_lied && answer.unheard_stores == ["s0"], "{found:?}");
}

/// The first query gets no witness, and so stays open until its time runs out.
#[test]
fn matches_that_a_stalled_query_reveals_cannot_be_hidden_from_a_later_query() {
    let mut world = World::with_stores(6000, STORES, 12, 3, 52);
    world.warm_up();
    let (first, known, mut hidden) = (world.agent_port(0), world.sweeps.len(), BTreeSet::new());
    world.drop_if(move |sent| {
        hidden.extend(requested(sent, 1).into_iter().filter(|_| sent.sweeps.len() == known + 1));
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
    let (first, mut testifying) = (world.agent_port(0), BTreeSet::new());
    world.drop_if(move |sent| {
        for task in sent.orders().into_iter().map(|order| order.task) {
            if let Work::Witnesses(requests) = task.work {
                let seats = requests.iter().map(|&(seat, _)| seat).filter(|&seat| seat >= 4);
                testifying.extend(seats.map(|seat| (task.part.store.index(), seat)));
            }
        }
        sent.from.checked_sub(first).filter(|&n| n < 1200).is_some_and(|n| {
            testifying.is_empty() || testifying.range((n % 300, 0)..(n % 300, 20)).count() > 8
        })
    });
    let answer = world.ask("n % 300 < 10");
    assert_eq!((answer.status, answer.count), (Status::Suspect, Some(160)));
    assert_eq!(answer.interval, Some([160, 200]));
    assert!(answer.reason.unwrap().contains("40 hosts that probably match"));
    assert_eq!(answer.unheard_hosts.len(), 40);
}
