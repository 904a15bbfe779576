//! Hostile relays and stolen agents follow plans that are drawn at random, against sweeps that hold
//! plain questions, grouped ones and monitors' together.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use rand::{
    RngExt, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, IteratorRandom, SliceRandom},
};
use tallyproof_protocol::{
    Prompt, Scope, Ticket,
    wire::{Aggregate, Content, FromAgent, Reply, Request},
};
use tallyproof_registry::{Bytes, RelayId};
use tallyproof_sketch::{Answer, AskOptions, Ciphertext, PerWitness, Receipt, Status};

use crate::{
    batching::ask_together,
    direct::{cut_off, fleet, hide, is_direct, open_quickly},
    healing::{in_layer, ping, run, watched},
    world::{BUDGET, World, assert_exactly, ms, port},
};

/// No question matches a host from this one on. Only those are stolen, so the truth is known.
const MATCHING: usize = 90;

/// What a relay does to a reply on its way up.
#[derive(Clone, Copy, Debug)]
enum Trick {
    Drop,
    DropAllButReceipts,
    Garble,
    /// It gives witnesses and texts to other queries, and receipts to other seats.
    Relabel,
    /// It relabels a child's report, and passes that up as rejected.
    Frame,
    /// It sends an earlier reply's content, perhaps of another sweep.
    Replay,
}

impl Trick {
    const ALL: [Self; 6] = [
        Self::Drop,
        Self::DropAllButReceipts,
        Self::Garble,
        Self::Relabel,
        Self::Frame,
        Self::Replay,
    ];

    fn play(
        self,
        mut reply: Reply,
        queries: u8,
        seen: &[Content],
        rng: &mut StdRng,
    ) -> Option<Reply> {
        match (self, &mut reply.content) {
            (Self::DropAllButReceipts, Content::Receipts { .. }) => {}
            (Self::Drop | Self::DropAllButReceipts, _) => return None,
            (Self::Replay, content) => *content = seen.choose(rng)?.clone(),
            (Self::Garble, Content::Receipts { receipts, .. }) => garble_one(receipts, rng),
            (Self::Garble, Content::Text { text, .. }) => text.shuffle(rng),
            (Self::Garble, Content::Witnesses { report, .. }) => report.witnesses.shuffle(rng),
            (Self::Relabel, Content::Receipts { receipts, .. }) => {
                edit(receipts, |it| it.shuffle(rng))
            }
            (Self::Relabel, Content::Text { query, .. }) => *query = rng.random_range(0..queries),
            (Self::Relabel | Self::Frame, Content::Witnesses { query, report }) => {
                *query =
                    PerWitness::new(report.witnesses.iter().map(|_| rng.random_range(0..queries)))?;
                if let Self::Frame = self {
                    reply.content =
                        Content::Rejected { query: query.clone(), report: report.clone() };
                }
            }
            _ => {}
        }
        Some(reply)
    }
}

/// Changes the ciphertexts, and keeps the seats and the tag.
fn edit(receipts: &mut Aggregate, change: impl FnOnce(&mut [Ciphertext])) {
    let (seats, mut ciphertexts): (Vec<_>, Vec<_>) = receipts.iter().unzip();
    change(&mut ciphertexts);
    let before = std::mem::take(receipts);
    for (seat, ciphertext) in seats.into_iter().zip(ciphertexts) {
        receipts.insert(seat, Receipt { ciphertext, tag: 0, run: before.run_of(seat) });
    }
    receipts.tag = before.tag;
}

fn garble(text: &mut Ciphertext, rng: &mut StdRng) {
    match rng.random_range(0..3) {
        0 => text.verdicts ^= 1 << rng.random_range(0..8),
        1 => text.fingerprints = text.fingerprints.iter().rev().copied().collect(),
        _ => text.fingerprints = (0..rng.random_range(0..4)).map(|_| Bytes(rng.random())).collect(),
    }
}

fn garble_one(receipts: &mut Aggregate, rng: &mut StdRng) {
    edit(receipts, |all| all.iter_mut().choose(rng).into_iter().for_each(|it| garble(it, rng)));
}

/// Who is hostile. Its attacks last until [`World::heal`].
#[derive(Debug)]
pub struct Plan {
    relays: BTreeMap<RelayId, Trick>,
}

impl Plan {
    /// All the relays of one store are hostile, and up to two more.
    pub fn draw(world: &mut World, rng: &mut StdRng) -> Self {
        let mut hostile = world.store_relays(rng.random_range(0..world.registry.stores.len()));
        let relays = world.relays.len() as u32;
        hostile.extend((0..rng.random_range(0..3)).map(|_| RelayId(rng.random_range(0..relays))));
        Self::with_relays(world, hostile, rng)
    }

    fn with_relays(world: &mut World, hostile: Vec<RelayId>, rng: &mut StdRng) -> Self {
        let relays = BTreeMap::from_iter(
            hostile.into_iter().map(|it| (it, *Trick::ALL.choose(rng).unwrap())),
        );
        for (&relay, &trick) in &relays {
            let (mut rng, mut seen) = (StdRng::from_rng(rng), Vec::new());
            let share = *[0.3, 0.9, 1.0].choose(&mut rng).unwrap();
            world.corrupt(&[relay], move |sweep, reply| {
                seen.push(reply.content.clone());
                match rng.random_bool(share) {
                    true => trick.play(reply, sweep.sweep.queries, &seen, &mut rng),
                    false => Some(reply),
                }
            });
        }
        let ports = Vec::from_iter(relays.keys().copied().map(port));
        world.hold_back(move |it| ports.contains(&it), *[0, 0, 150, 500].choose(rng).unwrap());
        for n in (MATCHING..world.agents.len()).sample(rng, 2) {
            let mut rng = StdRng::from_rng(rng);
            world.steal(n, move |_, mut message| {
                match &mut message {
                    FromAgent::Receipt { receipt, .. } => garble(&mut receipt.ciphertext, &mut rng),
                    FromAgent::Collected { receipts, .. } => garble_one(receipts, &mut rng),
                    FromAgent::Witness { query, .. } | FromAgent::Text { query, .. } => *query ^= 1,
                    _ => {}
                }
                Some(message)
            });
        }
        let hidden = (0..MATCHING / 4).sample(rng, 2);
        hide(world, move |n| hidden.contains(&n));
        Self { relays }
    }

    pub fn relays(&self) -> impl Iterator<Item = String> {
        self.relays.keys().map(|it| format!("r{}", it.0))
    }
}

/// A question that the hosts below `matches` match.
#[derive(Debug)]
pub struct Asked {
    pub ticket: Ticket,
    matches: u64,
    /// If it is grouped, by the remainder of `n` over this.
    groups: Option<u64>,
}

impl Asked {
    pub fn question(world: &mut World, rng: &mut StdRng) -> Option<Self> {
        let matches = rng.random_range(1..MATCHING as u64);
        let groups = rng.random_bool(0.6).then(|| rng.random_range(2..60));
        let options = AskOptions::grouped_by(groups.map(|it| format!("n % {it}")));
        let ticket = world.submit_prompt(Prompt::new(format!("n < {matches}"), options), BUDGET)?;
        Some(Self { ticket, matches, groups })
    }

    /// It goes ahead of the queue.
    fn monitor(world: &mut World, rng: &mut StdRng) -> Self {
        let matches = rng.random_range(1..30);
        let prompt = Prompt::from(&*format!("n < {matches}"));
        let scope = Scope::new(world.querier.topology(), &prompt.expression).unwrap();
        let (now, unix_ms) = (world.now, world.now.micros / 1000);
        let ticket = world.querier.ask_first(now, unix_ms, (prompt, scope), BUDGET).unwrap();
        Self { ticket, matches, groups: None }
    }

    /// Holds for a fleet whose path with no relay is open. Returns whether the answer is `verified`.
    pub fn judge(&self, answer: &Answer, plan: &Plan) -> bool {
        let is_verified = answer.status == Status::Verified;
        let heard = answer.matching_receipts.or(answer.count).unwrap_or(0);
        assert!(heard <= self.matches, "a match was added: {self:?} {plan:?}");
        if is_verified {
            let [low, high] = answer.interval.unwrap();
            assert!((low..=high).contains(&self.matches), "{low} to {high}: {self:?} {plan:?}");
            assert_eq!(heard, self.matches, "{:?} are hidden: {plan:?}", answer.unheard_hosts);
        }
        let Some(modulus) = self.groups.filter(|_| is_verified) else { return is_verified };
        let groups = answer.groups.as_ref().unwrap();
        let size = |value| (0..self.matches).filter(|n| n % modulus == value).count() as u64;
        let sizes = Vec::from_iter((0..modulus.min(self.matches)).map(size));
        assert_eq!(Vec::from_iter(groups.iter().map(|it| it.count)), sizes, "{self:?} {plan:?}");
        for group in groups {
            assert_eq!(group.value.as_u64().map(size), Some(group.count), "{group:?} {plan:?}");
        }
        true
    }
}

#[track_caller]
pub fn assert_names_only(answer: &Answer, hostile: &BTreeSet<String>) {
    for named in &answer.named_relays {
        assert!(hostile.contains(&named.relay), "{named:?} is not among {hostile:?}");
    }
}

fn submit_some(world: &mut World, rng: &mut StdRng) -> Vec<Asked> {
    let mut asked = Vec::from_iter((0..rng.random_range(1..4)).map(|_| Asked::monitor(world, rng)));
    asked.extend((0..rng.random_range(0..5)).filter_map(|_| Asked::question(world, rng)));
    asked
}

#[test]
fn no_plan_hides_a_match_changes_a_group_or_gets_an_honest_relay_named() {
    let (mut all, mut verified) = (0, 0);
    for seed in 0..6 {
        let mut world = World::with_stores(720, 60, 40, 3, seed);
        let rng = &mut world.fork_rng();
        (0..480).for_each(|n| world.plug(n, n as u32 % 60));
        world.watch();
        // The first stores are far away, by both paths.
        let (first, far) = (world.agent_port(0), rng.random_range(0..3) * 8);
        world.queue = Box::new(move |sent| {
            let is_far = sent.from >= first && (sent.from - first) % 60 < far;
            Some(ms(if is_far && (sent.to() < first || is_direct(sent)) { 500 } else { 0 }))
        });
        open_quickly(&mut world);
        let plan = Plan::draw(&mut world, rng);
        let mut asked = Vec::new();
        for _ in 0..8 {
            asked.extend(submit_some(&mut world, rng));
            world.pass(ms(rng.random_range(50..2500)));
        }
        world.wait(25);
        for asked in asked {
            all += 1;
            let Some(answer) = &world.replies[&asked.ticket] else { continue };
            assert_names_only(answer, &plan.relays().collect());
            verified += usize::from(asked.judge(answer, &plan));
        }
    }
    assert!(verified * 3 > all, "only {verified} of {all} were verified");
}

#[test]
fn no_plan_hides_a_match_or_gets_an_honest_relay_named_on_extra_paths() {
    let mut verified = 0;
    for (seed, (relays, layer)) in (0..).zip([(30, 0), (30, 1), (200, 1), (200, 2)]) {
        let mut world = watched(relays, seed);
        let rng = &mut world.fork_rng();
        open_quickly(&mut world);
        let dead = in_layer(&world, layer);
        world.kill(&dead);
        let mut answers = run(&mut world, 16);
        assert!(!world.registry.extra_paths.is_empty());
        let routes = world.primary_routes();
        let in_use =
            BTreeSet::from_iter(routes.into_values().flatten().filter(|it| !dead.contains(it)));
        let plan = Plan::with_relays(&mut world, in_use.into_iter().sample(rng, 2), rng);
        for _ in 0..4 {
            let asked = submit_some(&mut world, rng);
            while asked.iter().any(|it| !world.replies.contains_key(&it.ticket)) {
                ping(&mut world, 1);
            }
            let judged = asked.iter().filter(|it| {
                world.replies[&it.ticket].iter().any(|answer| it.judge(answer, &plan))
            });
            verified += judged.count();
            answers.extend(run(&mut world, 2));
        }
        answers.iter().for_each(|it| assert_names_only(it, &plan.relays().collect()));
    }
    assert!(verified >= 16, "only {verified} were verified");
}

/// Relays bring the last `decoys` hosts this late, so that those fill the bound of the direct path.
fn delay_decoys(world: &mut World, decoys: usize, late_ms: u64) {
    let first = world.agent_port(world.agents.len() - decoys);
    world.queue = Box::new(move |sent| {
        Some(ms(if sent.from >= first && !is_direct(sent) { late_ms } else { 0 }))
    });
}

/// `conceal` hides some of a store's 50 hosts, and returns the seats that are to match. The deadline
/// finds the path with no relay at any stage of its work.
fn hurry(conceal: fn(&mut World, usize, &mut StdRng) -> Range<usize>) {
    let mut world = fleet(1);
    let (rng, mut verified) = (&mut world.fork_rng(), 0);
    for _ in 0..40 {
        let store = rng.random_range(0..60);
        let Range { start, end } = conceal(&mut world, store, rng);
        delay_decoys(&mut world, rng.random_range(0..120), rng.random_range(0..1500));
        let question = format!("n % 60 == {store} && n / 60 >= {start} && n / 60 < {end}");
        let ticket = world.submit_within(&question, ms(rng.random_range(400..2200))).unwrap();
        world.pass(ms(2200));
        for answer in world.replies[&ticket].iter().filter(|it| it.status == Status::Verified) {
            assert_eq!(answer.count, Some((end - start) as u64), "{:?}", answer.unheard_hosts);
            verified += 1;
        }
        world.heal();
        world.wait(3);
        world.ask("n < 0");
    }
    assert!((10..40).contains(&verified), "{verified} of 40 were verified");
}

#[test]
fn an_answer_at_its_deadline_is_verified_only_with_the_hidden_matches() {
    hurry(|world, store, rng| {
        let first = rng.random_range(20..50);
        // The later seats are on no LAN.
        match first {
            ..34 => cut_off(world, move |it| it == store),
            _ => hide(world, move |n| n % 60 == store && n / 60 >= first),
        }
        first..50
    });
}

#[test]
fn so_is_one_whose_hidden_matches_no_collector_hears() {
    hurry(|world, store, rng| {
        let hidden = rng.random_range(1..50);
        match hidden {
            41.. => cut_off(world, move |it| it == store),
            _ => hide(world, move |n| n % 60 == store && n / 60 < hidden),
        }
        0..hidden
    });
}

/// The hosts' LAN carries nothing of theirs either, so the direct path loses time on collectors.
#[test]
fn a_hidden_host_that_no_collector_hears_gets_a_second_request_before_a_hurried_answer() {
    let mut world = fleet(3);
    world.loss = 0.0;
    for store in 0..12 {
        let (first, is_hidden) = (world.agent_port(0), move |n| n % 60 == store && n < 660);
        hide(&mut world, is_hidden);
        let mut is_first = true;
        world.drop_if(move |sent| {
            is_direct(sent)
                && sent.request() == Some(Request::Receipt)
                && is_hidden(sent.to() - first)
                && std::mem::take(&mut is_first)
        });
        let ticket =
            world.submit_within(&format!("n % 60 == {store} && n < 660"), ms(1000)).unwrap();
        let answer = world.answer(ticket, |_| {});
        assert!(
            answer.status != Status::Verified || answer.count == Some(11),
            "{:?} are hidden from a verified answer",
            answer.unheard_hosts
        );
        world.heal();
        world.wait(3);
        world.ask("n < 0");
    }
}

/// A third of the stores are this much further away, and common questions share the sweep. The relays
/// of one near store pass no witness.
fn withhold_beside_far_stores(further_ms: u64) {
    let mut world = World::with_stores(3000, 60, 150, 3, 2);
    world.loss = 0.0;
    world.slow_down(0..20, further_ms);
    world.open_direct_paths();
    world.warm_up();
    world.withhold(&world.store_relays(59));
    let mut questions = Vec::from_iter((0..8).map(|n| format!("n >= {n}")));
    questions.push("n % 60 == 59 && n < 600".into());
    let answer = ask_together(&mut world, &questions).pop().unwrap();
    assert_eq!(answer.withheld_hosts, [""; 0], "witnesses stay withheld: {:?}", answer.status);
    assert_exactly(&answer, 10);
}

#[test]
fn witnesses_that_relays_withhold_from_a_wide_sweep_come_directly() {
    withhold_beside_far_stores(0);
}

#[test]
fn far_stores_leave_the_direct_path_room_for_them() {
    withhold_beside_far_stores(250);
}
