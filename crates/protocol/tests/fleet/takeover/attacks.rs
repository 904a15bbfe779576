//! Relays try to gain from a takeover.

use std::{collections::BTreeSet, sync::mpsc::Receiver};

use rand::RngExt;
use tallyproof_protocol::{
    Claim,
    wire::{Content, PartId, Request},
};
use tallyproof_registry::StoreId;
use tallyproof_sketch::Status;

use super::{AskOptions, Pair, Prompt, ms};
use crate::{
    direct::open_quickly,
    drawn_attacks::{Asked, Plan, assert_names_only},
    interception::reply,
};

#[test]
fn no_plan_hides_a_match_from_a_successor_that_has_the_direct_path() {
    let mut verified = 0;
    for seed in 0..8 {
        let mut pair = Pair::new(480, seed);
        let rng = &mut pair.world.fork_rng();
        open_quickly(&mut pair.world);
        let (paths, plan) = (pair.world.querier.known_paths(), Plan::draw(&mut pair.world, rng));
        let mut asked = Vec::new();
        for claim in (0..6).map(|n| Claim([n; 16])) {
            let question = Asked::question(&mut pair.world, rng).unwrap();
            pair.world.querier.allow_claim(question.ticket, claim);
            asked.push((claim, question));
            pair.pass(rng.random_range(0..2) * 150);
        }
        for _ in 0..rng.random_range(1..3) {
            pair.pass(rng.random_range(60..900));
            pair.successor.restore_paths(paths.clone());
            pair.lose_the_sweeper();
        }
        let world = &mut pair.world;
        let claim = |(claim, it)| Some((world.querier.claim(world.now, claim)?, it));
        for (ticket, question) in Vec::<(_, Asked)>::from_iter(asked.into_iter().filter_map(claim))
        {
            while !pair.world.replies.contains_key(&ticket) {
                pair.pass(1);
            }
            let Some(answer) = &pair.world.replies[&ticket] else { continue };
            assert_names_only(answer, &plan.relays().collect());
            verified += usize::from(question.judge(answer, &plan));
        }
    }
    assert!(verified >= 8, "only {verified} were verified");
}

/// The hosts that relays are ordered to send such requests.
fn watch(pair: &mut Pair, is_telling: fn(Request) -> bool) -> Receiver<usize> {
    let first = pair.world.agent_port(0);
    pair.world.tap(move |sent| is_telling(sent.request()?).then(|| sent.to() - first))
}

/// The sweeper is lost. Relays own every path, and pass on nothing more of the `hidden` hosts.
fn assert_still_counted(mut pair: Pair, hidden: BTreeSet<usize>, matches: u64) {
    pair.lose_the_sweeper();
    pair.world.restart_relays();
    pair.world.unplug(move |n| hidden.contains(&n));
    let answer = pair.claimed_answer();
    assert!(
        answer.status != Status::Verified || answer.count == Some(matches),
        "a verified {:?} of {matches}",
        answer.count
    );
}

#[test]
fn relays_cannot_hide_from_the_successor_a_match_that_they_have_asked_for_its_text() {
    let mut pair = Pair::new(1200, 1);
    (pair.world.loss, pair.delay) = (0.0, ms(120));
    let asked = watch(&mut pair, |it| matches!(it, Request::Text(_)));
    pair.submit(Prompt::new("n == 7", AskOptions::grouped_by(Some("n".into()))));
    let first = (0..1000).find_map(|_| {
        pair.pass(1);
        asked.try_recv().ok()
    });
    pair.pass(30);
    assert_still_counted(pair, asked.try_iter().chain([first.unwrap()]).collect(), 1);
}

#[test]
fn a_top_relay_cannot_crowd_the_receipts_out_of_the_successors_copies() {
    let mut pair = Pair::new(6000, 2);
    pair.world.loss = 0.0;
    let route = pair.world.primary_routes().remove(&0).unwrap();
    pair.pass(2000);
    let asked = watch(&mut pair, |it| matches!(it, Request::Witness(_)));
    let ticket = pair.submit("n < 3");
    pair.pass(5);
    for n in 0..6000_u32 {
        let (part, text) = (PartId { store: StoreId(0), number: 0 }, n.to_be_bytes().into());
        pair.world
            .reply_from(route[0], reply(&route, Content::Text { part, seat: 0, query: 0, text }));
    }
    let mut testified = BTreeSet::new();
    while testified.range(..3).count() < 3 {
        assert!(!pair.world.replies.contains_key(&ticket));
        pair.pass(1);
        testified.extend(asked.try_iter());
    }
    assert_still_counted(pair, testified, 3);
}
