//! Asks the hosts that the relays have not brought, over paths that cross no relay.
//!
//! The querier does for them what a relay would, with the same jobs, collectors and kind of budget. It is
//! a fallback with a bound: it asks no more hosts at a time than may be unheard in a verified answer. So
//! relays that hide few hosts fail, and relays that hide many are flagged.

use std::{
    collections::{BTreeMap, HashSet},
    sync::Arc,
    time::Duration,
};

use rand::{Rng, seq::SliceRandom};
use tallyproof_registry::AgentId;
use tallyproof_sketch::{DirectPath, Sketch, Witness};

use super::{
    Flow, OpenQuery, OpenSweep, Presence, Receipts, Strain, canaries::Canaries, receipts::Opened,
    replies::TEACHES_FOR,
};
use crate::{
    Outbox, Time,
    querier::{
        Topology,
        fleet_state::{FleetState, LastHeard},
        paths::Paths,
        topology::Place,
    },
    relay::{Budget, Context, Job, Part},
    tuning::TUNING,
    wire::{Aggregate, DIRECT, FromAgent, Method, Route, Seats, SignedSweep, Task, Turn, Work},
};

/// This long after its last flow has started, a sweep asks for all that relays are not still bringing.
const AT_THE_LATEST: Duration = Duration::from_secs(1);

/// A host is given up this long after its reply was due, which is time for about three tries.
pub(super) const TRIES: Duration = Duration::from_millis(320);

/// Stolen agents cannot make a store seem further away than this.
const LONGEST_TRIP: Duration = Duration::from_millis(900);

/// The most hosts of a sweep that are asked here only because their witnesses are overdue.
const MAX_OVERDUE: usize = Sketch::MATCHES + Sketch::NON_MATCHES;

pub struct Direct {
    /// The most hosts to have asked for that no relay has brought. A collector may bring more.
    bound: usize,
    /// How many more may be asked while the relays could still bring them.
    early: usize,
    overdue_witnesses: usize,
    latest_at: Time,
    /// By part, its unheard hosts that have a path, once that has been looked up.
    reachable: Vec<Option<Seats>>,
    asked: BTreeMap<usize, Asked>,
    /// The parts with hosts that have yet to have their first tries, as of the last tick.
    untried: Vec<usize>,
    /// The other parts whose replies were still coming, and when that tick was.
    replying: Vec<usize>,
    ticked_at: Time,
    /// How many hosts of each part the bound has left unasked.
    left_out: Vec<(usize, usize)>,
    canaries: Canaries,
}

/// One part's share.
struct Asked {
    links: Part,
    receipts: Chore,
    witnesses: Chore,
    method: Method,
    round_trip: Duration,
    /// When its latest hosts were first asked, and when any was last heard here.
    asked_at: Time,
    heard_at: Time,
    /// Whether they have been asked for long enough that their silence shows them to be down.
    has_had_its_tries: bool,
    /// The hosts that have replied with a tag which did not open. Each lengthens the wait once, since it is
    /// running, and may only have yet to name its run.
    garbled: Seats,
    /// The witnesses that have been checked, by seat and query, so that a false one costs only once.
    checked: HashSet<(u8, u8)>,
}

#[derive(Default)]
struct Chore {
    seats: Seats,
    job: Option<Job>,
    rounds: u8,
    order_at: Time,
}

impl Direct {
    pub fn new(started_at: Time, spread: Duration, receipts: &Receipts) -> Self {
        let tolerance = receipts.topology.registry.settings.into();
        let bound = receipts.counts().most_tolerated(tolerance) as usize;
        Self {
            bound,
            early: (bound / 4).max(bound.min(usize::from(u8::MAX))),
            overdue_witnesses: 0,
            latest_at: started_at + spread + AT_THE_LATEST,
            reachable: vec![None; receipts.topology.parts.len()],
            asked: BTreeMap::new(),
            untried: Vec::new(),
            replying: Vec::new(),
            ticked_at: started_at,
            left_out: Vec::new(),
            canaries: Canaries::default(),
        }
    }

    /// Only first tries outlast the query's last moment. That is its own, since a later question of
    /// the same sweep may have its last moment after this one's deadline.
    pub fn holds_up(&self, query: &OpenQuery) -> bool {
        let replying = self.replying.iter().filter(|_| self.ticked_at < query.last_moment);
        self.untried.iter().chain(replying).any(|&part| query.waits_for(part))
    }

    /// Whether each host that it could ask has had its tries, or else too many were missing for a verified
    /// answer. Decoys can hold a host's turn back until the deadline, and absent hosts that are heard after
    /// all raise the tolerance above the bound.
    pub fn is_complete(&self, query: &OpenQuery, receipts: &Receipts) -> bool {
        let are_too_many = || {
            let (counts, tolerance) =
                (receipts.counts(), receipts.topology.registry.settings.into());
            counts.unheard + self.heard(receipts) > counts.most_tolerated(tolerance)
        };
        !self.holds_up(query) && (self.left_out(query) == 0 || are_too_many())
    }

    fn heard(&self, receipts: &Receipts) -> u32 {
        self.asked.keys().map(|&part| receipts.bypassed[part].len() as u32).sum()
    }

    fn left_out(&self, query: &OpenQuery) -> u32 {
        self.left_out.iter().filter(|it| query.waits_for(it.0)).map(|it| it.1 as u32).sum()
    }

    fn part(
        &mut self,
        (part, flow): (usize, &Flow),
        topology: &Topology,
        paths: &Paths,
    ) -> &mut Asked {
        self.asked.entry(part).or_insert_with(|| Asked {
            links: Part::default(),
            receipts: Chore::default(),
            witnesses: Chore::default(),
            method: topology.method(part),
            round_trip: round_trip((part, flow), topology, paths),
            asked_at: Time::default(),
            heard_at: Time::default(),
            has_had_its_tries: false,
            garbled: Seats::default(),
            checked: HashSet::new(),
        })
    }
}

impl Asked {
    fn link(&mut self, (part, seats): (usize, Seats), topology: &Topology, paths: &Paths) {
        for (seat, agent) in seats.iter().zip(topology.agents(part, seats)) {
            if let Some((contact, key)) = paths.contact(agent).zip(topology.direct_key(agent)) {
                self.links.add(seat, agent, contact, key);
            }
        }
    }

    fn tried_at(&self) -> Time {
        self.asked_at + self.round_trip + TRIES
    }

    /// Each reply shows that more may come.
    fn is_replying(&self, now: Time) -> bool {
        now < self.heard_at + self.round_trip + TRIES
    }
}

impl Chore {
    /// Gives the job its work anew at each pause, as orders would, and lets it ask.
    fn run(&mut self, task: impl FnOnce(u8) -> Task, cx: &mut Context<'_>, out: &mut Outbox) {
        if self.order_at <= cx.now {
            let task = task(self.rounds);
            let job = self.job.get_or_insert_with(|| Job::new(&task, cx));
            job.take_order(Route::new(), task, cx);
            (self.rounds, self.order_at) =
                (self.rounds.saturating_add(1), cx.now + TUNING.longest_pause);
        }
        if let Some(job) =
            self.job.as_mut().filter(|it| it.wake_at().is_some_and(|at| at <= cx.now))
        {
            job.wake(cx, out);
        }
    }
}

impl OpenSweep {
    /// Call it after each tick.
    pub fn ask_directly(
        &mut self,
        now: Time,
        paths: &mut Paths,
        rng: &mut impl Rng,
        out: &mut Outbox,
    ) {
        if self.is_answered() {
            return;
        }
        self.choose_hosts(now, paths, rng, out);
        self.choose_witnesses(now, paths);
        let (receipts, topology) = (&*self.receipts, &*self.receipts.topology);
        let Direct { canaries, asked, replying, .. } = &mut self.direct;
        let round_trip = |part| round_trip((part, &self.flows[part]), topology, paths);
        canaries.want(asked.keys().copied(), receipts, paths);
        replying.extend(canaries.send(
            now,
            (&self.signed, receipts),
            (paths, round_trip),
            rng,
            out,
        ));
        for (&part, asked) in &mut self.direct.asked {
            let (id, method) = (topology.parts[part].id, asked.method);
            let expected = asked.receipts.seats - receipts.seats(part, Presence::Heard);
            asked.has_had_its_tries = asked.tried_at() <= now;
            if !expected.is_empty() && !asked.has_had_its_tries {
                self.direct.untried.push(part);
            } else if !expected.is_empty() && asked.is_replying(now) {
                self.direct.replying.push(part);
            }
            let budget = paths.budgets.entry(id.store).or_default();
            let cx = &mut context(now, &self.signed, &mut asked.links, budget);
            let task = |round, work| Task {
                round,
                part: id,
                turn: Turn::ALONE,
                copies: 1,
                last_copies: 1,
                work,
            };
            if !expected.is_empty() {
                let work = Work::Receipts { expected, absent: Seats::default(), method };
                asked.receipts.run(|round| task(round, work), cx, out);
            }
            let seats = asked.witnesses.seats;
            let mut owed =
                self.flows[part].witnesses.iter().filter(|it| seats.contains(*it.0)).peekable();
            if owed.peek().is_some() {
                let requests = owed.map(|(&seat, &it)| {
                    (seat, receipts.witness_request(&self.signed, (part, seat), it))
                });
                asked.witnesses.run(
                    |round| task(round, Work::Witnesses(requests.collect())),
                    cx,
                    out,
                );
            }
        }
    }

    /// Hosts are asked once their relays have gone quiet, while that costs little of the bound. The rest
    /// are asked when the relays are given up, at the latest time unless many are still coming, or when
    /// their tries only just fit before a query's deadline.
    fn choose_hosts(&mut self, now: Time, paths: &Paths, rng: &mut impl Rng, out: &mut Outbox) {
        let (direct, receipts) = (&mut self.direct, &*self.receipts);
        let topology = &*receipts.topology;
        let is_final = direct.latest_at <= now || self.awaited.is_empty();
        let open = self.queries.iter().filter(|it| !it.is_answered);
        let deadline = open.map(|it| it.request.deadline).min().unwrap_or(Time::NEVER);
        let only_just_fits = |trip: Duration| deadline <= now + trip + TRIES + TUNING.longest_pause;
        let (mut due, mut in_use) = (Vec::new(), 0);
        for (part, flow) in self.flows.iter_mut().enumerate() {
            let unheard = receipts.seats(part, Presence::Unheard);
            let asked = direct.asked.get(&part).map(|it| it.receipts.seats).unwrap_or_default();
            in_use += (asked & (unheard | receipts.bypassed[part])).len();
            let is_pressed = only_just_fits(LONGEST_TRIP)
                && !(unheard - asked).is_empty()
                && flow.should_have_replied(now)
                && only_just_fits(round_trip((part, flow), topology, paths));
            // While its relays are still bringing many, asking for those again would only fill a narrow link.
            let is_streaming =
                unheard.len() > TUNING.few_hosts && !flow.is_quiet(now, unheard.len());
            let is_needed = is_final && !is_streaming
                || is_pressed
                || self.awaited.binary_search(&part).is_err();
            if !(unheard - asked).is_empty() && (is_needed || flow.is_quiet(now, unheard.len())) {
                let has_path = |&seat: &u8| paths.contact(topology.host(part, seat).0).is_some();
                let reachable = direct.reachable[part]
                    .get_or_insert_with(|| unheard.iter().filter(has_path).collect());
                let seats = (*reachable & unheard) - asked;
                flow.is_asked_directly = seats.is_empty();
                due.extend((!seats.is_empty()).then_some((part, seats, is_needed)));
            }
        }
        let mut room = direct.bound.saturating_sub(in_use);
        let fit =
            |due: &[(usize, Seats, bool)]| due.iter().map(|it| it.1.len()).sum::<usize>() <= room;
        if !fit(&due) {
            // Hosts that no answer needs must not crowd out the others.
            due.retain(|it| {
                self.queries.iter().any(|query| !query.is_answered && query.waits_for(it.0))
            });
        }
        let fits = fit(&due);
        // More asking would only add to the load that has made so many hosts late.
        let is_strained = self.strain > Strain::None || self.heard == 0;
        if !fits {
            // No relay can tell whom it may still hide. Hosts that relays have cut off before go first.
            due.shuffle(rng);
            due.sort_by_key(|&(part, seats, _)| (seats & receipts.cut_off[part]).is_empty());
            room = if is_final && !is_strained { room } else { 0 };
        }
        (direct.untried, direct.replying, direct.left_out) = Default::default();
        direct.ticked_at = now;
        for (part, seats, is_needed) in due {
            let is_early = !is_needed && !is_strained && seats.len() <= direct.early;
            let taken: Seats =
                seats.iter().take(if is_needed || is_early { room } else { 0 }).collect();
            room -= taken.len();
            direct.early -= if is_early { taken.len() } else { 0 };
            if taken != seats {
                direct.left_out.push((part, (seats - taken).len()));
                direct.untried.extend((!is_final).then_some(part));
            }
            if !taken.is_empty() {
                let asked = direct.part((part, &self.flows[part]), topology, paths);
                asked.link((part, taken), topology, paths);
                // A job makes its plan once.
                asked.receipts = Chore { seats: asked.receipts.seats | taken, ..Chore::default() };
                asked.asked_at = now;
                let guesses = topology
                    .agents(part, taken)
                    .filter_map(|it| Some((it, paths.second_guess(it)?)));
                guesses.for_each(|guess| {
                    topology.call(now, guess, (&self.signed, &self.signed.bytes), out)
                });
            }
        }
    }

    /// A host that only this path has brought testifies over it too. So does one whose witness is long overdue.
    fn choose_witnesses(&mut self, now: Time, paths: &Paths) {
        let (direct, topology) = (&mut self.direct, &*self.receipts.topology);
        for (part, flow) in self.flows.iter().enumerate().filter(|it| !it.1.witnesses.is_empty()) {
            let asked = direct.asked.get(&part).map(|it| it.witnesses.seats).unwrap_or_default();
            let owed = flow.witnesses.keys().copied().collect::<Seats>() - asked;
            let is_overdue = self.strain == Strain::None && flow.are_witnesses_overdue(now);
            let has_path = |&seat: &u8| paths.contact(topology.host(part, seat).0).is_some();
            let room = if is_overdue { MAX_OVERDUE - direct.overdue_witnesses } else { 0 };
            let bypassed = self.receipts.bypassed[part];
            let overdue: Seats = (owed - bypassed).iter().filter(has_path).take(room).collect();
            direct.overdue_witnesses += overdue.len();
            let seats = overdue | (owed & bypassed);
            if !seats.is_empty() {
                let asked = direct.part((part, flow), topology, paths);
                asked.link((part, seats), topology, paths);
                asked.witnesses.seats |= seats;
                asked.witnesses.order_at = now;
            }
        }
    }

    /// Takes a reply that this agent is known to have sent.
    pub fn take_direct(
        &mut self,
        now: Time,
        agent: AgentId,
        reply: &FromAgent,
        paths: &mut Paths,
        fleet: &mut FleetState,
    ) -> Option<()> {
        let topology = Arc::clone(&self.receipts.topology);
        let Place { part, seat } = topology.place(agent)?;
        self.direct.canaries.take_reply(topology.parts[part as usize].id.store);
        if paths.contact(agent).is_none() {
            // It was taken to be down, and so may the rest of its store have been.
            paths.note(now, agent, true);
            topology.parts_beside(part as usize).for_each(|it| self.direct.reachable[it] = None);
        }
        let (part, asked) = (part as usize, self.direct.asked.get_mut(&(part as usize))?);
        let is_witness = matches!(reply, FromAgent::Witness { .. });
        let chore = if is_witness { &mut asked.witnesses } else { &mut asked.receipts };
        chore.seats.contains(seat).then_some(())?;
        let budget = paths.budgets.entry(topology.parts[part].id.store).or_default();
        let cx = &mut context(now, &self.signed, &mut asked.links, budget);
        chore.job.iter_mut().for_each(|job| job.take_reply(seat, reply, cx));
        match reply {
            &FromAgent::Receipt { receipt, .. } => {
                self.take_direct_receipts(now, part, &Aggregate::single(seat, receipt), fleet)
            }
            FromAgent::Collected { receipts, .. } if asked.method == Method::OverLan => {
                self.take_direct_receipts(now, part, receipts, fleet)
            }
            &FromAgent::Witness { query: index, seal, signature, .. } => {
                let query = self
                    .queries
                    .get_mut(usize::from(index))
                    .filter(|it| it.was_requested(agent))?;
                asked.checked.insert((seat, index)).then_some(())?;
                let witness = Witness { agent, seal, signature };
                let witness = witness.check(&query.digest, &topology.registry.agent_key(agent)?)?;
                query
                    .insert(now, witness, &topology)
                    .then(|| self.flows[part].strike_off(seat, index.into()))
            }
            _ => None,
        }
    }

    /// The part's flow is not told, and so goes on finding out whether its relays bring these hosts.
    /// An aggregate also has all that its collector has gathered for any relay.
    fn take_direct_receipts(
        &mut self,
        now: Time,
        part: usize,
        aggregate: &Aggregate,
        fleet: &mut FleetState,
    ) -> Option<()> {
        let (asked, heard) =
            (self.direct.asked.get_mut(&part)?, self.receipts.seats(part, Presence::Heard));
        (!(aggregate.seats() - heard).is_empty()).then_some(())?;
        let Some(mut new) = Opened::new(&self.receipts, &self.signed, (part, heard), aggregate)
        else {
            asked.method = Method::Singly;
            if !(aggregate.seats() - heard - asked.garbled).is_empty() {
                asked.garbled |= aggregate.seats();
                asked.heard_at = now + TUNING.slow_host;
            }
            return None;
        };
        asked.heard_at = asked.heard_at.max(now);
        // As for a receipt that a relay brings, or relays could keep a slow host from ever being awaited.
        if now - self.started_at < TEACHES_FOR {
            let topology = &self.receipts.topology;
            topology.agents(part, new.seats).for_each(|it| fleet.expect(now, topology, it));
            if asked.tried_at() < now {
                let flow = &mut self.flows[part];
                flow.allow_for_slow_witnesses(now, new.seats);
                fleet.note_slow(now, topology.parts[part].id, new.seats, flow.is_very_late(now));
            }
        }
        self.queries.iter_mut().for_each(|query| query.vet(&mut new));
        let receipts = Arc::make_mut(&mut self.receipts);
        receipts.insert(&new);
        receipts.bypassed[part] |= new.seats;
        self.queries.iter_mut().filter(|it| !it.is_answered).for_each(|it| it.take_receipts(&new));
        Some(())
    }

    /// For the query's evidence.
    pub fn account_for_direct(
        &self,
        query: &OpenQuery,
        paths: &Paths,
        last_heard: &LastHeard,
    ) -> DirectPath {
        let (receipts, topology) = (&*self.receipts, &*self.receipts.topology);
        // A neighbour's reply speaks for the store, and not for a host behind a firewall of its own.
        let lacks_a_path = |(part, &scope): (usize, &Seats)| {
            (receipts.seats(part, Presence::Unheard) & scope).iter().any(|seat| {
                let agent = topology.host(part, seat).0;
                let heard_ms =
                    last_heard.silent.get(&agent).copied().unwrap_or(last_heard.swept_at);
                let checks_in = receipts.cut_off[part].contains(seat);
                let silent_ms =
                    if checks_in { 0 } else { self.unix_ms.saturating_sub(heard_ms.unwrap_or(0)) };
                let running_for = (self.started_at - Time::default())
                    .saturating_sub(Duration::from_millis(silent_ms));
                !self.direct.canaries.has_answered(topology.parts[part].id.store)
                    || !paths.could_reach((self.started_at, running_for.into()), agent, topology)
            })
        };
        DirectPath {
            heard: self.direct.heard(receipts),
            left_out: self.direct.left_out(query),
            was_down: query.request.scope.seats.iter().enumerate().any(lacks_a_path),
        }
    }

    /// Tells the paths who was down. Returns the hosts that only this path has brought.
    pub fn end_direct(&self, now: Time, paths: &mut Paths) -> Vec<AgentId> {
        let (receipts, topology) = (&self.receipts, &self.receipts.topology);
        for (&part, asked) in &self.direct.asked {
            let is_blocked = self.direct.canaries.were_lost(topology.parts[part].id.store);
            for agent in topology.agents(part, asked.receipts.seats) {
                let was_heard = receipts.presence(agent) == Some(Presence::Heard);
                if was_heard || (asked.has_had_its_tries && !is_blocked) {
                    paths.note(now, agent, was_heard);
                }
            }
        }
        self.direct
            .asked
            .keys()
            .flat_map(|&part| topology.agents(part, receipts.bypassed[part]))
            .collect()
    }
}

/// Until hosts have said how far away they are, the `flow`'s round trip stands in.
fn round_trip((part, flow): (usize, &Flow), topology: &Topology, paths: &Paths) -> Duration {
    let measured = paths.round_trip(topology.agents(part, topology.parts[part].seats));
    measured.unwrap_or(flow.round_trip).min(LONGEST_TRIP)
}

/// The querier reads the hosts' replies itself, so its jobs sign no reports.
fn context<'a>(
    now: Time,
    sweep: &'a SignedSweep,
    part: &'a mut Part,
    budget: &'a mut Budget,
) -> Context<'a> {
    Context { now, relay: DIRECT, signer: None, sweep, part, budget }
}
