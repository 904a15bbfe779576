//! What lets one querier serve many questions: several cores, fewer copies, and spaced sweeps.

use std::{
    collections::HashMap,
    sync::{Arc, mpsc},
};

use rayon::ThreadPoolBuilder;
use tallyproof_protocol::{
    Cores,
    wire::{Content, Kind, Reply, ToAgent},
};
use tallyproof_registry::{Bytes, RelayId};
use tallyproof_sketch::{Answer, Status, Witness};

use crate::{
    interception::{receipts_of, report, with_ciphertexts},
    world::{BUDGET, World, assert_exactly, ms, on_every_seed, on_most_seeds, port},
};

/// Asks this many questions in one sweep, and checks their answers.
fn ask_together(world: &mut World, questions: u64) -> Vec<Answer> {
    let counts = (1..=questions).map(|it| 3 * it);
    let tickets = Vec::from_iter(counts.map(|it| (world.submit(&format!("n < {it}")), it)));
    world.pass(BUDGET);
    let answer = |(ticket, count): (Option<_>, _)| {
        let answer = world.replies.remove(&ticket.unwrap()).unwrap().unwrap();
        assert_exactly(&answer, count);
        answer
    };
    tickets.into_iter().map(answer).collect()
}

/// One relay spoils aggregates and forges witnesses, so that the failing checks are compared too.
#[test]
fn a_querier_sends_and_answers_exactly_the_same_on_any_number_of_threads() {
    let run = |threads| {
        let mut world = World::new(1200, 12, 3, 1);
        world
            .querier
            .set_cores(ThreadPoolBuilder::new().num_threads(threads).build().unwrap().into());
        let (registry, forger) = (world.registry.clone(), world.store_relays(0)[0]);
        world.corrupt(&[forger], move |sweep, reply| {
            let content = match reply.content {
                Content::Receipts { part, receipts, .. } => {
                    receipts_of(part, with_ciphertexts(&receipts, |it| it ^ 1))
                }
                Content::Witnesses { query, report: honest } => {
                    let forged = Witness { signature: Bytes([0; 64]), ..honest.witnesses[0] };
                    let report = report(&registry, (sweep, query.clone()), forger, &[forged]);
                    Content::Witnesses { query, report }
                }
                unchecked @ (Content::Rejected { .. } | Content::Text { .. }) => unchecked,
            };
            Some(Reply { content, ..reply })
        });
        let sent = world.tap(|it| (it.from == 0).then(|| (it.now, it.datagram.bytes.to_vec())));
        let answers = ask_together(&mut world, 20);
        assert_eq!(Vec::from_iter(world.proofs.iter().map(|it| it.relay())), [forger]);
        (answers, Vec::from_iter(sent.try_iter()))
    };
    assert!(run(1) == run(4));
}

/// The one other thread works only now and then. In the longer pause, the path with no relay brings
/// hosts whose receipts that thread has yet to open.
#[test]
fn a_querier_whose_other_threads_fall_behind_counts_each_host_once() {
    for pause in [30, 450] {
        let mut world = World::with_stores(1400, 700, 12, 3, 1);
        world.open_direct_paths();
        world.warm_up();
        let pool = Arc::new(ThreadPoolBuilder::new().num_threads(1).build().unwrap());
        world.querier.set_cores(Cores::in_background(pool.clone(), pool.clone()));
        let counts = (1..60).map(|it| 2 * it).chain([900, 1400]);
        let tickets = Vec::from_iter(counts.map(|it| (world.submit(&format!("n < {it}")), it)));
        for _ in 0..5000 / pause {
            let (open, gate) = mpsc::channel::<()>();
            pool.spawn(move || _ = gate.recv());
            world.pass(ms(pause));
            drop(open);
            pool.install(|| ());
        }
        for (ticket, count) in tickets {
            let answer = world.replies[&ticket.unwrap()].as_ref().unwrap();
            assert_eq!((answer.status, answer.count), (Status::Verified, Some(count)), "{pause}");
            assert_eq!(answer.unheard_count, 0);
        }
    }
}

#[test]
fn the_more_questions_share_a_sweep_the_fewer_bytes_each_costs_the_queriers_link() {
    on_most_seeds((3, 5), 2, share_a_sweep);
}

#[test]
fn each_costs_that_little_on_every_seed() {
    (3..30).for_each(share_a_sweep);
}

fn share_a_sweep(seed: u64) {
    for (questions, most_kb_each) in [(11, 280), (12, 235), (40, 220)] {
        let mut world = World::new(1200, 12, 3, seed);
        let bytes = world.tap(|sent| {
            (sent.to() == 0).then(|| sent.datagram.bytes.len() * usize::from(sent.datagram.copies))
        });
        let answers = on_every_seed(|| ask_together(&mut world, questions));
        assert!(answers.iter().all(|it| it.unheard_count == 0));
        let each = bytes.try_iter().sum::<usize>() as u64 / questions;
        assert!(each < 1000 * most_kb_each, "{each} bytes for each of {questions}");
    }
}

#[test]
fn a_wide_sweep_hears_every_host_through_a_single_top_relay() {
    for seed in 0..3 {
        let mut world = World::new(1200, 12, 3, seed);
        let tops = world.registry.serving().filter(|(_, it)| it.parents.is_empty());
        let hostile: Vec<RelayId> = tops.map(|(id, _)| id).skip(1).collect();
        assert_eq!(hostile.len(), 2);
        world.drop_if(move |sent| {
            hostile.iter().any(|&it| port(it) == sent.from) && sent.frame().kind == Kind::FromChild
        });
        let answers = ask_together(&mut world, 40);
        assert!(answers.iter().all(|it| it.unheard_count == 0));
    }
}

/// A tenth of the stores share a processor, which needs half a second to read a sweep for all their
/// agents. The other stores are quick, so the median shows nothing.
#[test]
fn load_that_starts_on_an_idle_fleet_does_not_bury_its_slowest_machine() {
    let mut world = World::with_stores(1800, 60, 45, 3, 1);
    let (first, mut free_at, mut read_at) = (world.agent_port(0), world.now, HashMap::new());
    world.queue = Box::new(move |sent| {
        let is_slow = sent.to().checked_sub(first).is_some_and(|n| n % 10 == 0);
        let Some(ToAgent::Ask { sweep, .. }) = sent.message(Kind::ToAgent).filter(|_| is_slow)
        else {
            return Some(ms(0));
        };
        let read_at = read_at.entry((sent.to(), sweep)).or_insert_with(|| {
            free_at = free_at.max(sent.now) + ms(3);
            free_at
        });
        Some(*read_at - sent.now)
    });
    world.warm_up();
    let ask = |n| {
        world.pass(ms(100));
        world.submit(&format!("n < 20 && n != -{n}")).unwrap()
    };
    let tickets = Vec::from_iter((1..=60).map(ask));
    world.pass(BUDGET);
    for ticket in tickets {
        assert_exactly(world.replies[&ticket].as_ref().expect("it was refused"), 20);
    }
}

/// Each sweep is over as it is answered, while its silent stores would still keep it busy.
#[test]
fn sweeps_that_gave_up_on_many_stores_hold_up_no_later_one() {
    let mut world = World::with_stores(60, 30, 3, 3, 2);
    world.loss = 0.0;
    world.warm_up();
    for third in 0..3 {
        world.heal();
        world.unplug(move |n| n % 3 == third);
        assert_eq!(world.ask("n < 0").unheard_count, 20);
    }
}

/// The querier's link carries 100 Mbit/s, so a sweep takes longer with each query.
#[test]
fn what_a_sweep_could_not_finish_is_refused_at_once_and_the_rest_is_verified() {
    let mut world = World::with_stores(16_000, 160, 120, 3, 1);
    world.warm_up();
    let mut free_at = world.now;
    world.queue = Box::new(move |sent| {
        if sent.to() != 0 {
            return Some(ms(0));
        }
        free_at = free_at.max(sent.now) + ms(1) * sent.datagram.bytes.len() as u32 / 12_500;
        Some(ms((free_at - sent.now).as_millis() as u64))
    });
    let questions = (0..1000).map(|n| format!("n < 20 && n != -{}", n + 1));
    let taken = Vec::from_iter(questions.filter_map(|it| world.submit(&it)));
    world.pass(BUDGET);
    let is_verified =
        |it: &&_| world.replies[*it].as_ref().is_some_and(|it| it.status == Status::Verified);
    let verified = taken.iter().filter(is_verified).count();
    assert!(verified == taken.len() && verified >= 100, "{verified} of {}", taken.len());
}
