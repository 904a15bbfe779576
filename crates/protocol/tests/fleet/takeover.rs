//! A successor resumes the sweeps of a sweeper that is lost.

mod attacks;
mod doubts;
mod own_link;
mod poor_answers;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use rand::RngExt;
use tallyproof_protocol::{
    Claim, Copies, Outbox, Prompt, Querier, Reach, Ticket, Time,
    forwarding::OVERTIME,
    succession::{Reign, Roles},
    wire::{Kind, Request},
};
use tallyproof_registry::{QuerierEntry, QuerierId};
use tallyproof_sketch::{Answer, AskOptions, Status};

use crate::{
    direct::{hide, open_quickly},
    healing::in_layer,
    pages::{page_in, volley},
    world::{BUDGET, World, assert_exactly, ms, on_most_seeds, port},
};

const CLAIM: Claim = Claim([7; 16]);
/// From a sweeper's loss until its successor takes over.
const GAP_MS: u64 = 350;

/// The world has room for one querier. So the successor waits outside it, and then takes that place.
struct Pair {
    world: World,
    successor: Querier,
    epoch: u32,
    /// One way, between the two.
    delay: Duration,
    copies: Vec<(Time, Copies)>,
    confirmations: Vec<(Time, u64)>,
}

/// Each epoch's sweeper has that number.
fn roles(epoch: u32) -> Roles<u64> {
    let sweeper = epoch.into();
    Roles {
        reign: Some(Reign { epoch, sweeper, retiring: None }),
        sweeper: Some(sweeper),
        successor: Some(sweeper + 1),
        finishing: None,
    }
}

impl Pair {
    fn new(hosts: usize, seed: u64) -> Self {
        let mut world = World::new(hosts, 24, 3, seed);
        for n in 1..5 {
            let entry =
                QuerierEntry { name: format!("q{}", n + 1), address: ([127, 0, 1, n], 0).into() };
            Arc::make_mut(&mut world.registry).queriers.push(entry);
        }
        world.amend(&[]);
        world.querier.follow_roles(world.now, 0, roles(0));
        world.warm_up();
        let successor = Querier::new(QuerierId(1), world.querier.topology(), [11; 32]);
        let (copies, confirmations) = Default::default();
        let mut pair = Self { world, successor, epoch: 0, delay: ms(30), copies, confirmations };
        pair.pass(100);
        pair
    }

    fn submit(&mut self, prompt: impl Into<Prompt>) -> Ticket {
        let ticket = self.world.submit_prompt(prompt.into(), BUDGET).unwrap();
        self.world.querier.allow_claim(ticket, CLAIM);
        ticket
    }

    fn pass(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds {
            self.world.tick();
            let (now, sweeper) = (self.world.now, &mut self.world.querier);
            self.copies.extend(sweeper.poll_copies(now).map(|it| (now + self.delay, it.1)));
            for (_, copies) in self.copies.extract_if(.., |it| it.0 <= now) {
                self.confirmations.push((now + self.delay, copies.number));
                // As queriers encode them.
                let sent = rmp_serde::to_vec_named(&copies).unwrap();
                self.successor.keep_copies(now, rmp_serde::from_slice(&sent).unwrap());
            }
            self.confirmations
                .extract_if(.., |it| it.0 <= now)
                .for_each(|it| sweeper.confirm_copies(it.1));
        }
    }

    /// The sweeper's power fails, and the copies on their way are lost with it.
    fn lose_the_sweeper(&mut self) {
        self.epoch += 1;
        (self.copies, self.confirmations) = Default::default();
        let (world, next) = (&mut self.world, self.epoch as u8 + 1);
        world.querier = Querier::new(QuerierId(next), world.querier.topology(), [10 + next; 32]);
        world.pass(ms(GAP_MS));
        std::mem::swap(&mut world.querier, &mut self.successor);
        world.querier.follow_roles(world.now, self.epoch.into(), roles(self.epoch));
    }

    fn claim(&mut self) -> Option<Ticket> {
        self.world.querier.claim(self.world.now, CLAIM)
    }

    fn answer(&mut self, ticket: Ticket) -> Answer {
        let until = self.world.now + BUDGET;
        while !self.world.replies.contains_key(&ticket) && self.world.now < until {
            self.pass(1);
        }
        self.world.answer(ticket, |_| {})
    }

    fn claimed_answer(&mut self) -> Answer {
        let ticket = self.claim().expect("the successor has the question");
        self.answer(ticket)
    }
}

#[test]
fn whenever_the_sweeper_is_lost_the_same_sweep_is_answered_at_most_800_ms_later() {
    on_most_seeds((3, 3), 1, |seed| {
        let time = |lost_after: Option<u64>| {
            let mut pair = Pair::new(240, seed);
            pair.world.unplug(|n| n == 100);
            let (asked_at, sweeps) = (pair.world.now, pair.world.sweeps.len());
            let mut ticket = pair.submit("n < 30");
            if let Some(ms) = lost_after {
                pair.pass(ms);
                pair.lose_the_sweeper();
                ticket = pair.claim().unwrap();
            }
            assert_exactly(&pair.answer(ticket), 30);
            assert_eq!(pair.world.sweeps.len(), sweeps + 1);
            pair.world.now - asked_at
        };
        let usual = time(None);
        for lost_after in (40..usual.as_millis() as u64).step_by(130) {
            let took = time(Some(lost_after));
            assert!(
                took < usual + ms(800),
                "{took:?} against {usual:?}, if lost after {lost_after} ms"
            );
        }
    });
}

#[test]
fn a_successor_sends_the_pages_of_a_sweep_that_no_relay_has_had() {
    let mut pair = Pair::new(120, 1);
    let sweeps = pair.world.sweeps.len();
    pair.world.drop_if(|sent| page_in(sent).is_some());
    let questions = volley();
    pair.submit(&*questions[5]);
    questions[..5].iter().for_each(|it| _ = pair.world.submit(it).unwrap());
    pair.pass(200);
    pair.lose_the_sweeper();
    pair.world.heal();
    assert_exactly(&pair.claimed_answer(), 5);
    assert!(pair.world.sweeps.len() == sweeps + 1 && pair.world.sweeps[sweeps].pages_needed() > 1);
}

#[test]
fn a_sweeper_that_retires_answers_its_open_question_and_its_successor_leaves_that_alone() {
    let mut pair = Pair::new(240, 1);
    let ticket = pair.submit("n < 30");
    pair.pass(100);
    let reign = Some(Reign { epoch: 1, sweeper: 1, retiring: Some(0) });
    let (roles, now) = (Roles { reign, finishing: Some(0), ..roles(1) }, pair.world.now);
    pair.world.querier.follow_roles(now, 0, roles);
    pair.successor.follow_roles(now, 1, roles);
    assert_exactly(&pair.answer(ticket), 30);
    assert_eq!(pair.successor.claim(pair.world.now, CLAIM), None);
}

/// Hostile relays own every path, and the path with no relay is blocked.
#[test]
fn relays_cannot_hide_from_the_successor_a_match_that_they_have_seen_testify() {
    let mut exposed = 0;
    for lost_after in (200..800).step_by(100) {
        let mut pair = Pair::new(1200, lost_after);
        pair.delay = ms(120);
        let first = pair.world.agent_port(0);
        let asked = pair.world.tap(move |sent| {
            matches!(sent.request()?, Request::Witness(_)).then(|| sent.to() - first)
        });
        pair.submit("n < 8");
        pair.pass(lost_after);
        pair.lose_the_sweeper();
        // They forget what they have of these hosts, and pass on nothing more.
        let hidden = BTreeSet::from_iter(asked.try_iter().filter(|&n| n < 8));
        exposed += hidden.len();
        pair.world.restart_relays();
        pair.world.unplug(move |n| hidden.contains(&n));
        pair.claimed_answer();
        let matched = pair.world.evidence.unwrap().statement.coverage.matched;
        assert_eq!(matched, 8, "lost after {lost_after} ms");
    }
    assert!(exposed >= 16, "only {exposed} had been asked to testify");
}

#[test]
fn the_successor_draws_the_same_witnesses_and_its_answer_has_an_id_of_its_own() {
    let mut pair = Pair::new(1200, 2);
    pair.world.loss = 0.0;
    let ticket = pair.submit("n % 2 == 0");
    let first = pair.answer(ticket);
    let rank_key = |pair: &Pair| pair.world.evidence.as_ref().unwrap().statement.rank_key;
    let first_key = rank_key(&pair);
    pair.pass(100);
    pair.lose_the_sweeper();
    let requests = pair.world.tap(|sent| sent.request().map(drop));
    pair.pass(200);
    assert_eq!(pair.world.querier.load().open_sweeps, 0, "nobody has claimed that answer");
    let second = pair.claimed_answer();
    assert_eq!(
        (second.status, second.count, rank_key(&pair)),
        (Status::Verified, Some(600), first_key)
    );
    assert_ne!(second.id, first.id);
    assert_eq!(requests.try_iter().count(), 0, "the copies had everything");
}

#[test]
fn a_sweep_outlives_three_sweepers_with_its_scope_and_its_groups() {
    let mut pair = Pair::new(240, 3);
    pair.submit(Prompt::new(
        "store != 's0' && n < 24",
        AskOptions::grouped_by(Some("n % 2".into())),
    ));
    for _ in 0..3 {
        pair.pass(120);
        pair.lose_the_sweeper();
    }
    let answer = pair.claimed_answer();
    assert_exactly(&answer, 22);
    assert_eq!(Vec::from_iter(answer.groups.unwrap().iter().map(|it| it.count)), [12, 10]);
}

#[test]
fn a_successor_begins_sweeps_of_its_own_beside_those_that_it_resumes() {
    let mut pair = Pair::new(240, 12);
    pair.submit("n < 30");
    pair.pass(100);
    pair.lose_the_sweeper();
    assert_exactly(&pair.world.ask("n < 40"), 40);
    assert_exactly(&pair.claimed_answer(), 30);
}

#[test]
fn an_answer_and_its_late_record_wait_for_their_claim() {
    let mut pair = Pair::new(240, 4);
    pair.submit("n < 30");
    pair.pass(100);
    pair.world.late.clear();
    pair.lose_the_sweeper();
    pair.pass(2500);
    assert!(pair.world.replies.is_empty() && pair.world.late.is_empty());
    assert_eq!(pair.world.querier.claim(pair.world.now, Claim([8; 16])), None);
    let (claimed_at, answer) = (pair.world.now, pair.claimed_answer());
    assert_exactly(&answer, 30);
    assert_eq!((pair.world.now - claimed_at, pair.world.late[0].answer), (ms(1), answer.id));
    assert_eq!(pair.claim(), None);
}

#[test]
fn an_outage_is_reported_however_late_in_the_question_its_sweeper_is_lost() {
    for lost_after in [300, 1200, 2800] {
        let mut pair = Pair::new(240, 5);
        pair.world.unplug(|n| n % 12 < 3);
        pair.submit("n < 30");
        pair.pass(lost_after);
        pair.lose_the_sweeper();
        assert_eq!(pair.claimed_answer().status, Status::Suspect, "lost after {lost_after} ms");
    }
}

#[test]
fn a_late_host_comes_into_the_successors_late_record() {
    let mut pair = Pair::new(240, 6);
    pair.world.loss = 0.0;
    let late = pair.world.agent_port(3);
    pair.world.hold_back(move |port| port == late, 6000);
    pair.submit("n < 30");
    pair.pass(400);
    pair.lose_the_sweeper();
    let answer = pair.claimed_answer();
    let addresses = pair.world.tap(|sent| (sent.to() == 0).then_some(sent.datagram.to));
    pair.pass(8000);
    let record = pair.world.late.iter().find(|it| it.answer == answer.id).unwrap();
    assert_eq!((answer.count, record.matched.len()), (Some(29), 1));
    assert!(addresses.try_iter().all(|it| it == pair.world.registry.queriers[1].address));
}

#[test]
fn recorded_orders_of_the_last_sweeper_do_not_win_a_top_relay_back() {
    let mut pair = Pair::new(240, 7);
    pair.world.loss = 0.0;
    let old =
        pair.world.tap(|sent| (sent.from == 0).then(|| (sent.to(), sent.datagram.bytes.to_vec())));
    pair.submit("n < 30");
    pair.pass(100);
    let old = Vec::from_iter(old.try_iter());
    pair.lose_the_sweeper();
    pair.pass(40);
    old.into_iter().for_each(|(to, bytes)| pair.world.inject(0, to, bytes));
    let successor = pair.world.registry.queriers[1].address;
    pair.world.drop_if(move |sent| sent.to() == 0 && sent.datagram.to != successor);
    assert_exactly(&pair.claimed_answer(), 30);
}

#[test]
fn a_sweeper_that_steps_down_refuses_its_questions_and_sends_no_more_orders() {
    let mut pair = Pair::new(240, 8);
    let ticket = pair.submit("n < 30");
    pair.pass(200);
    pair.world.querier.follow_roles(pair.world.now, 0, roles(1));
    let orders = pair.world.tap(|sent| sent.orders());
    pair.pass(4000);
    assert_eq!((pair.world.replies.remove(&ticket), orders.try_iter().count()), (Some(None), 0));
}

#[test]
fn a_successor_that_confirms_nothing_costs_under_half_a_second() {
    let [usual, slowed] = [30, 60_000].map(|delay_ms| {
        let mut pair = Pair::new(240, 9);
        (pair.world.loss, pair.delay) = (0.0, ms(delay_ms));
        let (asked_at, ticket) = (pair.world.now, pair.submit("n < 30"));
        assert_exactly(&pair.answer(ticket), 30);
        pair.world.now - asked_at
    });
    assert!(slowed < usual + ms(500), "{slowed:?} against {usual:?}");
}

#[test]
fn a_successors_first_sweep_waits_for_no_host_that_its_forerunner_knew_to_be_down() {
    let mut pair = Pair::new(240, 10);
    pair.world.loss = 0.0;
    pair.world.unplug(|n| n == 100);
    pair.pass(5000);
    let [.., usual] = [(); 3].map(|()| pair.world.time("n < 30", 30));
    pair.pass(100);
    pair.lose_the_sweeper();
    assert!(pair.world.time("n < 30", 30) < usual + ms(100));
}

/// Pings once, and waits until the next is due.
fn gauge(world: &mut World) -> Reach {
    let mut out = Outbox::default();
    let reach = world.querier.gauge_reach(world.now, &mut out);
    world.send(0, &mut out);
    world.pass(ms(100));
    reach
}

/// How the querier gauges its reach after 4 s at five questions a second.
fn reach_under_load(world: &mut World) -> Reach {
    (0..40_usize).fold(Reach::default(), |_, n| {
        if n.is_multiple_of(2) {
            world.submit(&format!("n < 20 && n != -{}", n + 1));
        }
        gauge(world)
    })
}

#[test]
fn a_link_that_is_too_narrow_for_the_load_shows_as_lost_pings() {
    for (hosts, mbit_s) in [(240, 1), (6100, 4)] {
        let mut world = World::with_stores(hosts, 20, 24, 3, 18);
        (0..hosts).for_each(|n| world.plug(n, (n % 40) as u32));
        world.wait(3);
        world.warm_up();
        let mut free_at = Time::default();
        // It has room for a second's worth.
        world.queue = Box::new(move |sent| {
            if sent.to() != 0 {
                return Some(Duration::ZERO);
            }
            let wait = Some(free_at - sent.now).filter(|&it| it < ms(1000))?;
            free_at = sent.now
                + wait
                + Duration::from_micros(8 * sent.datagram.bytes.len() as u64 / mbit_s);
            Some(ms(wait.as_millis() as u64))
        });
        let worst =
            [(); 3].map(|()| reach_under_load(&mut world).loss_percent).into_iter().skip(1).max();
        let answers = world.replies.values().flatten().count();
        assert!(worst > Some(50) || answers > 50, "{answers} answers, and {worst:?}% lost");
    }
}

#[test]
fn neither_a_slow_fleet_nor_one_top_relay_makes_the_queriers_own_link_look_bad() {
    let mut world = World::new(240, 24, 3, 11);
    world.loss = 0.0;
    world.warm_up();
    let liar = port(world.primary_routes()[&0][0]);
    world.slow_down(0..12, 900);
    world.drop_if(move |sent| sent.from == liar && sent.frame().kind == Kind::Pong);
    let reach = reach_under_load(&mut world);
    assert_eq!((reach.stores, reach.loss_percent), (12, 0));
}

/// On a full link, the liars' pongs all get through. On a clear one, they send none.
fn reach_with_a_third_of_the_top_relays_lying(is_full: bool) -> Reach {
    let mut world = World::new(240, 24, 3, 13);
    let tops = in_layer(&world, 0);
    let liars = Vec::from_iter(tops[..tops.len() / 3].iter().copied().map(port));
    assert!(!liars.is_empty());
    let mut rng = world.fork_rng();
    world.drop_if(move |sent| match liars.contains(&sent.from) {
        true => !is_full,
        false => is_full && sent.to() == 0 && rng.random_bool(0.8),
    });
    reach_under_load(&mut world)
}

#[test]
fn a_few_top_relays_can_neither_fake_a_full_link_nor_hide_one() {
    let [clear, full] = [false, true].map(reach_with_a_third_of_the_top_relays_lying);
    assert!(clear.loss_percent <= 50 && !clear.is_congested, "{clear:?}");
    assert!(full.loss_percent > 50, "{full:?}");
}

/// A sweeper that takes its losses for its own link's fault hands the role on, with the load.
#[test]
fn a_few_top_relays_cannot_hide_that_load_has_filled_the_link() {
    let reach = reach_with_a_third_of_the_top_relays_lying(true);
    assert!(reach.is_congested, "it does not blame the load: {reach:?}");
}

/// A busy sweeper is excused its congestion, and must not be excused a cut.
#[test]
fn a_link_that_is_cut_from_most_top_relays_is_never_taken_for_a_full_one() {
    let mut world = World::new(240, 24, 3, 13);
    world.loss = 0.0;
    (0..10).for_each(|_| _ = gauge(&mut world));
    world.kill(&in_layer(&world, 0)[1..]);
    let gauged = Vec::from_iter((0..40).map(|_| gauge(&mut world)));
    assert!(gauged[6..].iter().all(|it| it.top_relays == 1 && !it.is_congested), "{gauged:?}");
}

#[test]
fn a_lost_top_relay_shows_in_the_queriers_reach_within_a_second() {
    let mut world = World::new(240, 24, 3, 14);
    world.loss = 0.0;
    let tops = in_layer(&world, 0);
    for dead in [0, 1] {
        world.kill(&tops[..dead]);
        let reach = (0..10).fold(Reach::default(), |_, _| gauge(&mut world));
        assert_eq!(reach.top_relays, tops.len() - dead);
    }
}

#[test]
fn a_question_whose_time_runs_out_during_the_takeover_is_still_verified() {
    let mut pair = Pair::new(240, 1);
    let ticket = pair.submit("n < 30");
    assert_exactly(&pair.answer(ticket), 30);
    let ticket = pair.submit("n < 31");
    // The successor lacks the sweep's last replies, and takes over just after its deadline.
    pair.pass(60);
    pair.world.pass(BUDGET - ms(GAP_MS + 50));
    pair.world.replies.remove(&ticket);
    pair.lose_the_sweeper();
    assert_exactly(&pair.claimed_answer(), 31);
}

/// Host 100 is dead, and relays hide host 3. The successor has no time to ask either.
#[test]
fn a_successor_keeps_what_the_path_with_no_relay_had_brought_and_the_tries_that_hosts_have_had() {
    let mut pair = Pair::new(240, 1);
    open_quickly(&mut pair.world);
    pair.successor.restore_paths(pair.world.querier.known_paths());
    pair.world.loss = 0.0;
    pair.world.unplug(|n| n == 100);
    hide(&mut pair.world, |n| n == 3);
    let ticket = pair.submit("n < 4");
    pair.pass(1400);
    assert!(!pair.world.replies.contains_key(&ticket), "a small count waits for longer");
    pair.world.pass(BUDGET + OVERTIME - ms(1400 + GAP_MS + 20));
    pair.world.replies.remove(&ticket);
    pair.lose_the_sweeper();
    let answer = pair.claimed_answer();
    assert_eq!((answer.status, answer.count), (Status::Verified, Some(4)));
    assert_eq!((answer.direct_path.heard, answer.unheard_count), (1, 1));
}

#[test]
fn a_resumed_question_that_is_verified_without_overtime_leaves_that_time_for_saving() {
    let mut pair = Pair::new(240, 1);
    pair.world.loss = 0.0;
    let mute = pair.world.agent_port(3);
    pair.world
        .drop_if(move |it| it.to() == mute && matches!(it.request(), Some(Request::Witness(_))));
    let (asked_at, ticket) = (pair.world.now, pair.submit("n < 30"));
    pair.pass(800);
    pair.world.pass(BUDGET - ms(800 + GAP_MS + 600));
    pair.world.replies.remove(&ticket);
    pair.lose_the_sweeper();
    assert_eq!(pair.claimed_answer().status, Status::Verified);
    let took = pair.world.now - asked_at;
    assert!(took < BUDGET + OVERTIME / 2, "{took:?}");
}
