//! Asks the hosts that the relays have not brought, over paths that cross no relay.
//!
//! The querier does for them what a relay would, with the same jobs, collectors and kind of budget. It is
//! a fallback with a bound: it asks no more hosts at a time than may be unheard in a verified answer. So
//! relays that hide few hosts fail, and relays that hide many are flagged.

mod inherited;
mod probes;
mod second_runs;
mod unrelayed;

use std::{
    collections::{BTreeMap, HashSet},
    sync::Arc,
    time::Duration,
};

use rand::{Rng, seq::SliceRandom};
use tallyproof_registry::AgentId;
use tallyproof_sketch::{DirectPath, Sketch, Witness};

use super::{
    Flow, OpenQuery, OpenSweep, Presence, Receipts, TRIES, by_part::ByPart, canaries::Canaries,
    intake::Way, replies::TEACHES_FOR,
};
use crate::{
    Dated, Outbox, Time,
    querier::{
        Topology, fleet_state::FleetState, pace::MODEST_WIDTH, paths::Paths, topology::Place,
    },
    relay::{Budget, Context, Job, Part},
    tuning::TUNING,
    wire::{Aggregate, DIRECT, FromAgent, Method, Route, Seats, SignedSweep, Task, Turn, Work},
};

/// This long after its last flow has started, a sweep asks for all that relays are not still bringing.
const AT_THE_LATEST: Duration = Duration::from_secs(1);

/// More hosts of a part than this are costly to ask one by one.
const MANY: usize = 2 * TUNING.few_hosts;

/// The most hosts of a sweep that are asked here only because their witnesses are overdue, and
/// the most because they are far away.
const MAX_OVERDUE: usize = Sketch::MATCHES + Sketch::NON_MATCHES;

/// A sweep may ask as many again for every so many queries, up to so many samples in all.
const QUERIES_PER_SAMPLE: usize = 4;
const MOST_SAMPLES: usize = 8;

/// Each query may ask so many more, if it cannot be verified without them.
const MAX_DECISIVE: usize = 16;

pub struct Direct {
    /// The most hosts to have asked for that no relay has brought. A collector may bring more.
    bound: usize,
    /// In near stores and in far ones, so that neither can use up the room of the other.
    more_witnesses: [usize; 2],
    latest_at: Time,
    /// By part, its unheard hosts that have a path, once that has been looked up.
    reachable: Vec<Option<Seats>>,
    asked: ByPart<Asked>,
    /// What answers wait for here, as of the last tick.
    waits: Vec<Wait>,
    /// How many hosts of each part the bound has left unasked.
    left_out: Vec<(usize, usize)>,
    /// The parts that have [`unrelayed`] hosts, once those have been chosen, each with those of them that a
    /// relay has brought all the same.
    unrelayed: Option<BTreeMap<usize, Seats>>,
    pub second_runs: second_runs::SecondRuns,
    canaries: Canaries,
    pub(super) probes: probes::Probes,
    /// The hosts that are down and have yet to be called a second time, and when that is due. `None`
    /// until they have been called.
    recall: Option<(Time, Vec<AgentId>)>,
}

/// For the missing hosts of one part.
struct Wait {
    part: usize,
    /// When their first tries are over, and when the rest are.
    tried_at: Time,
    until: Time,
}

impl Wait {
    /// For hosts that have yet to be asked.
    fn untried(part: usize) -> Self {
        Self { part, tried_at: Time::NEVER, until: Time::NEVER }
    }
}

/// One part's share. Every review reads them all, so what is large is boxed.
struct Asked {
    links: Box<Part>,
    receipts: Chore,
    witnesses: Chore,
    method: Method,
    /// Whether its store has any, and its hosts are enough to be worth the time that they take.
    has_collectors: bool,
    /// Whether no time is left to ask them one by one if their collectors fail.
    is_rushed: bool,
    round_trip: Duration,
    /// When its latest hosts were first asked, and when one of many was last heard here.
    asked_at: Time,
    heard_at: Time,
    /// Whether they have been asked for long enough that their silence shows them to be down.
    has_had_its_tries: bool,
    /// The hosts that have replied with no receipt that counts.
    running: Seats,
    /// The witnesses that have been checked, by seat and query, so that a false one costs only once.
    checked: HashSet<(u8, u8)>,
}

#[derive(Default)]
pub(super) struct Chore {
    seats: Seats,
    pub job: Option<Box<Job>>,
    rounds: u8,
    pub order_at: Time,
}

impl Direct {
    pub fn new(all_started_at: Time, bound: usize, parts: usize) -> Self {
        Self {
            bound,
            more_witnesses: [0; 2],
            latest_at: all_started_at + AT_THE_LATEST,
            reachable: vec![None; parts],
            asked: ByPart::new(parts),
            waits: Vec::new(),
            left_out: Vec::new(),
            unrelayed: None,
            second_runs: <_>::default(),
            canaries: Canaries::default(),
            probes: <_>::default(),
            recall: None,
        }
    }

    /// How many hosts may be asked at a time while the relays could still bring them.
    fn early(&self) -> usize {
        (self.bound / 4).max(self.bound.min(usize::from(u8::MAX)))
    }

    /// Only first tries outlast the query's last moment. That is its own, since a later question of
    /// the same sweep may have its last moment after this one's deadline.
    pub fn holds_up(&self, now: Time, query: &OpenQuery) -> bool {
        let is_open = |it: &Wait| now < it.tried_at.max(it.until.min(query.last_moment));
        self.waits.iter().any(|it| is_open(it) && query.waits_for(it.part))
    }

    /// Whether some missing host has yet to have its time here, be it of use to an answer or not.
    pub fn awaits_hosts(&self, now: Time) -> bool {
        self.waits.iter().any(|it| now < it.tried_at.max(it.until))
    }

    /// Zero if the part has not been asked here.
    pub fn round_trip(&self, part: usize) -> Duration {
        self.asked.get(part).map_or(Duration::ZERO, |it| it.round_trip)
    }

    /// Goes on as if this time, in which the querier was frozen and asked nobody, had not passed.
    pub fn skip(&mut self, gap: Duration) {
        self.latest_at = self.latest_at + gap;
        for (_, asked) in self.asked.iter_mut() {
            (asked.asked_at, asked.heard_at) = (asked.asked_at + gap, asked.heard_at + gap);
        }
        self.canaries.skip(gap);
    }

    /// Whether each host that it could ask has had its tries, or else too many were missing for a verified
    /// answer. Decoys can hold a host's turn back until the deadline, and absent hosts that are heard after
    /// all raise the tolerance above the bound.
    pub fn is_complete(&self, now: Time, query: &OpenQuery, receipts: &Receipts) -> bool {
        let are_too_many = || {
            let (counts, tolerance) =
                (receipts.counts(), receipts.topology.registry.settings.into());
            counts.unheard + self.heard(receipts) > counts.most_tolerated(tolerance)
        };
        !self.holds_up(now, query) && (self.left_out(query) == 0 || are_too_many())
    }

    fn heard(&self, receipts: &Receipts) -> u32 {
        self.asked.parts().map(|part| receipts.bypassed[part].len() as u32).sum()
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
        self.asked.get_or_insert_with(part, || Asked {
            links: Part::beside(topology.parts[topology.parts_beside(part).end - 1].id).into(),
            receipts: Chore::default(),
            witnesses: Chore::default(),
            method: topology.method(part),
            has_collectors: false,
            is_rushed: false,
            round_trip: round_trip((part, flow), topology, paths),
            asked_at: Time::default(),
            heard_at: Time::default(),
            has_had_its_tries: false,
            running: Seats::default(),
            checked: HashSet::new(),
        })
    }
}

pub(super) fn link(
    links: &mut Part,
    (part, seats): (usize, Seats),
    topology: &Topology,
    paths: &Paths,
) {
    for (seat, agent) in seats.iter().zip(topology.agents(part, seats)) {
        if let Some((contact, key)) = paths.contact(agent).zip(topology.direct_key(agent)) {
            links.add(seat, agent, contact, key);
        }
    }
}

impl Asked {
    /// The hosts may have to do without their collectors, which take as long as the tries to fail.
    fn tried_at(&self) -> Time {
        self.asked_at
            + self.round_trip
            + TRIES * if self.has_collectors && !self.is_rushed { 2 } else { 1 }
    }

    /// These hosts have replied with a tag that did not open, or that they lack pages. Each lengthens the
    /// wait once, since it is running, and may only have yet to name its run or to read the sweep.
    fn note_running(&mut self, now: Time, seats: Seats) {
        if !(seats - self.running).is_empty() {
            self.running |= seats;
            self.heard_at = self.heard_at.max(now + TUNING.wary_patience);
            self.receipts.order_at = self.receipts.order_at.min(now + TUNING.shortest_pause);
        }
    }

    /// While many are missing, each reply shows that more may come.
    fn waits_until(&self) -> Time {
        self.heard_at + self.round_trip + TRIES
    }
}

impl Chore {
    fn is_due(&self, now: Time) -> bool {
        self.order_at <= now
            || self.job.as_deref().and_then(Job::wake_at).is_some_and(|at| at <= now)
    }

    /// Gives the job its work anew at each pause, as orders would, and lets it ask.
    pub fn run(&mut self, task: impl FnOnce(u8) -> Task, cx: &mut Context<'_>, out: &mut Outbox) {
        if self.order_at <= cx.now {
            let task = task(self.rounds);
            let job = self.job.get_or_insert_with(|| Job::new(&task, cx).into());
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
        if !self.agenda.is_review {
            return;
        }
        // Relays go on asking their hosts once every query is answered, and so must this path its own.
        let is_answered = self.is_answered();
        if is_answered {
            self.direct.waits.clear();
        } else {
            self.call_those_down(now, paths, out);
            self.ask_unrelayed(now, paths, out);
            self.choose_hosts(now, paths, rng, out);
            self.choose_witnesses(now, paths);
            self.ask_canaries(now, paths, rng, out);
            self.probe(now, paths, out);
        }
        let (receipts, topology) = (&*self.receipts, &*self.receipts.topology);
        let Direct { asked, waits, .. } = &mut self.direct;
        for (part, asked) in asked.iter_mut() {
            if is_answered && (receipts.unrelayed[part].is_empty() || asked.waits_until() <= now) {
                continue;
            }
            let id = topology.parts[part].id;
            let method = match asked.method {
                Method::OverLan if !asked.has_collectors => Method::Folded,
                method => method,
            };
            let expected = asked.receipts.seats - receipts.seats(part, Presence::Heard);
            asked.has_collectors &= expected.len() > TUNING.few_hosts;
            let (tried_at, until) = (asked.tried_at(), asked.waits_until());
            asked.has_had_its_tries = tried_at <= now && !(asked.has_collectors && asked.is_rushed);
            waits.extend((!expected.is_empty()).then_some(Wait { part, tried_at, until }));
            let testimony = &self.flows[part].testimony;
            // Most parts are asked only for receipts, and their flows are not in the cache.
            let owing = match asked.witnesses.seats {
                none if none.is_empty() => none,
                seats => testimony.seats() & seats,
            };
            let asks_receipts = !expected.is_empty() && asked.receipts.is_due(now);
            let asks_witnesses = !is_answered && !owing.is_empty() && asked.witnesses.is_due(now);
            if !asks_receipts && !asks_witnesses {
                continue;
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
            if asks_receipts {
                let work = Work::Receipts { expected, absent: Seats::default(), method };
                asked.receipts.run(|round| task(round, work), cx, out);
            }
            if asks_witnesses {
                let owed = testimony.owed.iter().filter(|it| owing.contains(*it.0));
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

    fn ask_canaries(&mut self, now: Time, paths: &Paths, rng: &mut impl Rng, out: &mut Outbox) {
        let (receipts, topology) = (&*self.receipts, &*self.receipts.topology);
        let Direct { canaries, asked, waits, .. } = &mut self.direct;
        let round_trip = |part| round_trip((part, &self.flows[part]), topology, paths);
        let lacking = asked.iter().filter(|it| !it.1.receipts.seats.is_empty());
        let is_far =
            |it: usize| self.flows[it].outlook.trip > self.median_trip + TUNING.short_patience;
        canaries.want(lacking.map(|it| it.0), (receipts, is_far), paths);
        let sweep = (&self.signed, receipts, &self.flows[..]);
        let owed = canaries.send(now, sweep, (paths, round_trip), rng, out);
        waits.extend(owed.into_iter().map(|(part, until)| Wait {
            part,
            tried_at: Time::default(),
            until,
        }));
    }

    fn probe(&mut self, now: Time, paths: &Paths, out: &mut Outbox) {
        let (receipts, topology) = (&*self.receipts, &*self.receipts.topology);
        let is_overdue =
            self.awake_for(now) >= self.spread + self.median_trip + TUNING.short_patience;
        if !is_overdue || !receipts.may_lack_much() {
            return;
        }
        let round_trip = |part| round_trip((part, &self.flows[part]), topology, paths);
        let sweep = (&self.signed, receipts);
        self.direct.probes.send(now, sweep, (paths, round_trip), &mut self.queries[0].rng, out);
    }

    /// No answer waits for these, and one call in 60 is lost at 20% loss. So each gets two.
    fn call_those_down(&mut self, now: Time, paths: &mut Paths, out: &mut Outbox) {
        let sweep = (&self.signed, &*self.receipts);
        let first = || (now + TUNING.shortest_pause, paths.call_those_down(now, sweep, out));
        let (due_at, hosts) = self.direct.recall.get_or_insert_with(first);
        if *due_at <= now {
            paths.call(now, &std::mem::take(hosts), sweep, out);
        }
    }

    /// Hosts are asked once their relays have gone quiet, while that costs little of the bound. The rest
    /// are asked when the relays are given up, at the latest time unless many are still coming, or when
    /// their tries only just fit before a query's deadline.
    fn choose_hosts(&mut self, now: Time, paths: &Paths, rng: &mut impl Rng, out: &mut Outbox) {
        let (is_lagging, is_loaded) = (self.is_lagging(), self.queries.len() > 1);
        let (direct, receipts) = (&mut self.direct, &*self.receipts);
        let topology = &*receipts.topology;
        let is_final = direct.latest_at <= now
            || self.awaited.iter().all(|&it| {
                !receipts.bypassed[it].is_empty()
                    && (self.flows[it].expected - receipts.bypassed[it]).is_empty()
            });
        // While many parts lack hosts, their relays are most likely still bringing them.
        let has_room = !self.survey.lacks_many_receipts();
        let open = self.queries.iter().filter(|it| !it.is_answered);
        let deadline = open.map(|it| it.request.deadline).min().unwrap_or(Time::NEVER);
        let only_just_fits = |trip: Duration| deadline <= now + trip + TRIES + TUNING.longest_pause;
        let (mut due, mut in_use) = (Vec::new(), 0);
        direct.waits.clear();
        direct.left_out.clear();
        let mut awaited = self.awaited.iter().copied().peekable();
        for (part, flow) in self.flows.iter().enumerate() {
            let unheard = receipts.seats(part, Presence::Unheard);
            let asked = direct.asked.get(part).map(|it| it.receipts.seats).unwrap_or_default();
            let is_given_up = awaited.next_if_eq(&part).is_none();
            in_use +=
                ((asked - receipts.unrelayed[part]) & (unheard | receipts.bypassed[part])).len();
            if (unheard - asked).is_empty() {
                continue;
            }
            let has_nobody = |reachable: Seats| ((reachable & unheard) - asked).is_empty();
            if is_given_up && direct.reachable[part].is_some_and(has_nobody) {
                continue;
            }
            let is_pressed = || {
                only_just_fits(TUNING.longest_trip)
                    && flow.due_at() <= now
                    && only_just_fits(round_trip((part, flow), topology, paths))
            };
            // While its relays are still bringing many, asking for those again would only fill a narrow link.
            // Under load the store's other parts may be ahead of it in one queue.
            let alike = || if is_loaded { topology.parts_beside(part) } else { part..part + 1 };
            let is_streaming = (unheard & flow.expected).len() > TUNING.few_hosts
                && alike().any(|it| now < self.flows[it].news_at + self.flows[it].outlook.trip);
            let is_needed = is_final && !is_streaming || is_given_up || is_pressed();
            // Many hosts cost more to ask for again, so they wait for the other relays.
            let is_quiet = match flow.expected.len() > MANY {
                _ if flow.expected.is_empty() => flow.is_overdue(now),
                true => {
                    has_room
                        && flow.is_contested(now)
                        && flow.news_at + flow.outlook.trip <= now
                        && !is_streaming
                }
                // Most of the last few come by themselves, if they have the time.
                false => {
                    let spare = self.terms.patience.saturating_sub(flow.outlook.trip + TRIES);
                    let was_retried = flow.news_at + TUNING.queueing <= now;
                    flow.heard > 0
                        && flow.is_overdue(now)
                        && flow.bulk_at + spare.min(TUNING.short_patience) <= now
                        && (has_room || was_retried)
                }
            };
            if is_needed || is_quiet {
                let has_path = |&seat: &u8| paths.contact(topology.host(part, seat).0).is_some();
                let reachable = direct.reachable[part]
                    .get_or_insert_with(|| unheard.iter().filter(has_path).collect());
                let seats = (*reachable & unheard) - asked;
                due.extend((!seats.is_empty()).then_some((part, seats, is_needed)));
            } else {
                // However impatient a caller is, no host is given up on its relays' word.
                direct.waits.push(Wait::untried(part));
            }
        }
        let mut room = direct.bound.saturating_sub(in_use);
        // More asking would only add to the load that has made so many hosts late.
        let is_strained = is_lagging || self.heard == 0;
        // Whole parts in an outage must not keep out the last few hosts of the others.
        let mut early = if is_strained { 0 } else { direct.early().saturating_sub(in_use) };
        due.sort_by_key(|it| it.1.len());
        due.retain(|&(part, seats, is_needed)| {
            let is_taken =
                is_needed || early.checked_sub(seats.len()).map(|left| early = left).is_some();
            direct.waits.extend((!is_taken).then_some(Wait::untried(part)));
            is_taken
        });
        let fit =
            |due: &[(usize, Seats, bool)]| due.iter().map(|it| it.1.len()).sum::<usize>() <= room;
        if !fit(&due) {
            // Hosts that no answer needs must not crowd out the others.
            due.retain(|it| {
                self.queries.iter().any(|query| !query.is_answered && query.is_about(it.0))
            });
        }
        if !fit(&due) {
            // No relay can tell whom it may still hide. The parts that most questions need go first,
            // and of those the hosts that relays have cut off before.
            due.shuffle(rng);
            due.sort_by_cached_key(|&(part, seats, _)| {
                let sparing =
                    self.queries.iter().filter(|it| !it.is_answered && !it.is_about(part));
                (sparing.count(), (seats & receipts.cut_off[part]).is_empty())
            });
            room = if is_final && !is_strained { room } else { 0 };
        }
        for (part, seats, _) in due {
            let taken: Seats = seats.iter().take(room).collect();
            room -= taken.len();
            if taken != seats {
                direct.left_out.push((part, (seats - taken).len()));
                direct.waits.extend((!is_final).then_some(Wait::untried(part)));
            }
            if !taken.is_empty() {
                let asked = direct.part((part, &self.flows[part]), topology, paths);
                link(&mut asked.links, (part, taken), topology, paths);
                // A job makes its plan once.
                asked.receipts = Chore { seats: asked.receipts.seats | taken, ..Chore::default() };
                asked.asked_at = now;
                asked.is_rushed = only_just_fits(asked.round_trip + TRIES);
                // On a full link so many would not get their tries one by one either.
                let budget = paths.budgets.get(&self.flows[part].outlook.store);
                let is_full = is_loaded && budget.is_some_and(|it| it.has_queued(now));
                let hosts = asked.receipts.seats.len();
                // The more parts a store has, the more hosts each poll disturbs.
                let many = MANY.max(2 * topology.parts_beside(part).len());
                asked.has_collectors = asked.method == Method::OverLan
                    && hosts > many
                    && (!asked.is_rushed || is_full && hosts > 4 * MANY);
                let guesses = topology
                    .agents(part, taken)
                    .filter_map(|it| Some((it, paths.second_guess(it)?)));
                guesses.for_each(|guess| {
                    topology.call(now, guess, (&self.signed, &self.signed.bytes), out)
                });
            }
        }
    }

    /// A host that only this path has brought testifies over it too. So does one whose witness is long
    /// overdue, and one so far away that it has no time for a second trip. The last few that would make an answer
    /// `suspect` are asked whatever the load.
    fn choose_witnesses(&mut self, now: Time, paths: &Paths) {
        // Only a queue delays the typical receipt. Losses make the last witnesses as late, and asking mends that.
        let (is_queued, needy) = (self.lag.of_most() >= TUNING.lag, self.needy_queries());
        let most = MAX_OVERDUE * (1 + self.queries.len() / QUERIES_PER_SAMPLE).min(MOST_SAMPLES);
        let topology = &*self.receipts.topology;
        let mut decisive = BTreeMap::<usize, Seats>::new();
        let open = self.queries.iter().filter(|it| !it.is_answered);
        for Place { part, seat } in
            open.flat_map(|it| it.last_needed(MAX_DECISIVE)).filter_map(|it| topology.place(it))
        {
            decisive.entry(part as usize).or_default().insert(seat);
        }
        for (part, flow) in self.flows.owing() {
            let is_queued = is_queued || self.is_link_busy(now, part);
            let direct = &mut self.direct;
            let asked = direct.asked.get(part).map(|it| it.witnesses.seats).unwrap_or_default();
            let overdue_at =
                flow.testimony.waits_since() + flow.outlook.trip + TUNING.short_patience;
            let is_overdue = flow.outlook.is_far || overdue_at <= now;
            let decisive = decisive.get(&part).copied().filter(|_| is_overdue).unwrap_or_default();
            let has_path = |&seat: &u8| paths.contact(topology.host(part, seat).0).is_some();
            let taken = &mut direct.more_witnesses[usize::from(flow.outlook.is_far)];
            let room = if is_overdue && !is_queued { most - *taken } else { 0 };
            let bypassed = self.receipts.bypassed[part] | self.receipts.unrelayed[part];
            if room == 0 && (bypassed | decisive).is_empty() {
                continue;
            }
            let (owed, needed) = (flow.testimony.seats() - asked, flow.testimony.seats_in(needy));
            let overdue: Seats =
                ((owed & needed) - bypassed).iter().filter(has_path).take(room).collect();
            *taken += overdue.len();
            let decisive: Seats = (owed & decisive).iter().filter(has_path).collect();
            let seats = overdue | decisive | (owed & bypassed);
            if !seats.is_empty() {
                let asked = direct.part((part, flow), topology, paths);
                link(&mut asked.links, (part, seats), topology, paths);
                asked.witnesses.seats |= seats;
                asked.witnesses.order_at = now;
            }
        }
    }

    /// Takes a reply that this agent is known to have sent.
    pub fn take_direct(
        &mut self,
        at @ Dated { came_at, now }: Dated,
        agent: AgentId,
        reply: &FromAgent,
        paths: &mut Paths,
        fleet: &mut FleetState,
    ) -> Option<()> {
        let topology = Arc::clone(&self.receipts.topology);
        let Place { part, seat } = topology.place(agent)?;
        let store = topology.parts[part as usize].id.store;
        self.direct.canaries.take_reply(store, paths.is_by_tunnel(agent));
        if paths.contact(agent).is_none() {
            // It was taken to be down, and so may the rest of its store have been.
            paths.note(agent, true);
            topology.parts_beside(part as usize).for_each(|it| self.direct.reachable[it] = None);
        }
        let part = part as usize;
        let id = topology.parts[part].id;
        if let Some((_, Some(echo))) = reply.answers() {
            paths.budgets.entry(id.store).or_default().take_echo(came_at, (id, seat), echo);
        }
        let was_asked =
            self.direct.asked.get(part).is_some_and(|it| it.receipts.seats.contains(seat));
        self.direct.probes.take_reply(came_at, agent);
        match *reply {
            FromAgent::Text { .. } => {
                return self.take_direct_text(now, (part, seat), reply, paths);
            }
            // It was only called. Its later replies would come in fewer copies, so this one must count.
            FromAgent::Receipt { receipt, .. } if !was_asked => {
                let is_unheard = self.receipts.presence(agent) == Some(Presence::Unheard);
                (is_unheard || self.receipts.unrelayed[part].contains(seat)).then_some(())?;
                self.direct.part((part, &self.flows[part]), &topology, paths);
                self.take_direct_receipts(at, part, &Aggregate::single(seat, receipt), fleet)?;
                self.direct.asked.get_mut(part)?.receipts.seats.insert(seat);
                return Some(());
            }
            _ => {}
        }
        let asked = self.direct.asked.get_mut(part)?;
        let is_witness = matches!(reply, FromAgent::Witness { .. });
        let chore = if is_witness { &mut asked.witnesses } else { &mut asked.receipts };
        chore.seats.contains(seat).then_some(())?;
        let budget = paths.budgets.entry(id.store).or_default();
        let cx = &mut context(now, &self.signed, &mut asked.links, budget);
        chore.job.iter_mut().for_each(|job| job.take_reply(seat, reply, cx));
        match reply {
            &FromAgent::Receipt { receipt, .. } => {
                self.take_direct_receipts(at, part, &Aggregate::single(seat, receipt), fleet)
            }
            FromAgent::Collected { receipts, .. } if asked.method == Method::OverLan => {
                self.take_direct_receipts(at, part, receipts, fleet)
            }
            FromAgent::Short { .. } => {
                asked.note_running(now, Seats::only(seat));
                None
            }
            &FromAgent::Witness { query: index, seal, signature, .. } => {
                self.queries.get(usize::from(index)).filter(|it| it.was_requested(agent))?;
                asked.checked.insert((seat, index)).then_some(())?;
                self.direct_witnesses.push(
                    came_at,
                    index.into(),
                    Witness { agent, seal, signature },
                );
                Some(())
            }
            _ => None,
        }
    }

    /// An aggregate also has all that its collector has gathered for any relay.
    fn take_direct_receipts(
        &mut self,
        at: Dated,
        part: usize,
        aggregate: &Aggregate,
        fleet: &mut FleetState,
    ) -> Option<()> {
        let (asked, heard) =
            (self.direct.asked.get_mut(part)?, self.receipts.seats(part, Presence::Heard));
        (!(aggregate.seats() - heard).is_empty()).then_some(())?;
        let Some(mut new) = self.receipts.open(&self.signed, part, aggregate) else {
            asked.method = Method::Singly;
            asked.note_running(at.now, aggregate.seats() - heard);
            return None;
        };
        self.take_receipts(at, &mut new, Way::Direct, fleet);
        Some(())
    }

    /// Learns from the hosts that this path has brought.
    pub(super) fn hear_directly(
        &mut self,
        Dated { came_at, now }: Dated,
        (part, seats): (usize, Seats),
        fleet: &mut FleetState,
    ) {
        let Some(asked) = self.direct.asked.get_mut(part) else { return };
        if (asked.receipts.seats - self.receipts.seats(part, Presence::Heard)).len()
            > TUNING.few_hosts
        {
            asked.heard_at = asked.heard_at.max(now);
        }
        // As for a receipt that a relay brings, or relays could keep a slow host from ever being awaited.
        if came_at - self.started_at < TEACHES_FOR {
            let topology = &self.receipts.topology;
            topology.agents(part, seats).for_each(|it| fleet.expect(now, topology, it));
            let flow = &mut self.flows[part];
            if asked.tried_at().max(flow.late_at(TUNING.short_patience)) < came_at {
                flow.allow_for_slow_witnesses(now, seats);
                if !flow.is_covered(came_at, fleet.patience(now)) {
                    let (is_very_late, is_loaded) =
                        (flow.is_very_late(came_at), self.company > MODEST_WIDTH);
                    fleet.learn(topology.parts[part].id).note_slow(
                        now,
                        seats,
                        is_very_late,
                        is_loaded,
                    );
                }
            }
        }
    }

    /// For the query's evidence.
    pub fn account_for_direct(
        &self,
        query: &OpenQuery,
        paths: &Paths,
        fleet: &FleetState,
    ) -> DirectPath {
        let lacks_a_path = |(part, &scope): (usize, &Seats)| {
            let unheard = self.receipts.seats(part, Presence::Unheard) & scope;
            unheard.iter().any(|seat| !self.could_have_replied((part, seat), paths, fleet))
        };
        DirectPath {
            heard: self.direct.heard(&self.receipts),
            left_out: self.direct.left_out(query),
            was_down: query.request.scope.seats.iter().enumerate().any(lacks_a_path),
        }
    }

    /// Whether an unheard host's path works, as far as anything shows. A neighbour's reply speaks for the store,
    /// and not for a host behind a firewall of its own.
    fn could_have_replied(
        &self,
        (part, seat): (usize, u8),
        paths: &Paths,
        fleet: &FleetState,
    ) -> bool {
        let (receipts, topology) = (&*self.receipts, &*self.receipts.topology);
        let agent = topology.host(part, seat).0;
        // A host with no address is not asked, and so has no canary.
        let neighbour_knocks = || {
            let heard = |it| topology.agents(it, receipts.seats(it, Presence::Heard));
            let mut heard = topology.parts_beside(part).flat_map(heard);
            heard.any(|it| {
                !paths.is_by_tunnel(it) && paths.open(self.started_at, it, topology).is_some()
            })
        };
        let ran_at = match receipts.cut_off[part].contains(seat) {
            true => Some(self.started_at),
            false => fleet.ran_at(agent, &self.roll()),
        };
        let store = topology.parts[part].id.store;
        let store_is_in_reach = self.direct.canaries.has_answered(store, paths.is_by_tunnel(agent))
            || !paths.knows(agent) && neighbour_knocks();
        store_is_in_reach && paths.shows_it_stopped((self.started_at, ran_at), agent, topology)
    }

    /// Whether a host has had its tries on a path that works, so that no relay can be hiding it.
    pub fn has_stopped(&self, agent: AgentId, paths: &Paths, fleet: &FleetState) -> bool {
        let Some(Place { part, seat }) = self.receipts.topology.place(agent) else { return false };
        let asked = self.direct.asked.get(part as usize);
        let is_down = paths.knows(agent) && paths.contact(agent).is_none();
        self.receipts.presence(agent) == Some(Presence::Unheard)
            && (is_down
                || asked.is_some_and(|it| it.has_had_its_tries && it.receipts.seats.contains(seat)))
            && self.could_have_replied((part as usize, seat), paths, fleet)
    }

    /// Tells the paths who was down. Returns the hosts that only this path has brought.
    pub fn end_direct(&self, paths: &mut Paths) -> Vec<AgentId> {
        let (receipts, topology) = (&self.receipts, &self.receipts.topology);
        for (&part, &relayed) in self.direct.unrelayed.iter().flatten() {
            paths.relayless.entry(topology.parts[part].id).and_modify(|it| *it -= relayed);
        }
        paths.relayless.retain(|_, it| !it.is_empty());
        for (part, asked) in self.direct.asked.iter() {
            let is_blocked = self.direct.canaries.were_lost(topology.parts[part].id.store);
            for agent in topology.agents(part, asked.receipts.seats) {
                let was_heard = receipts.presence(agent) == Some(Presence::Heard);
                if was_heard || (asked.has_had_its_tries && !is_blocked) {
                    paths.note(agent, was_heard);
                }
            }
        }
        self.direct
            .asked
            .parts()
            .flat_map(|part| topology.agents(part, receipts.bypassed[part]))
            .collect()
    }
}

/// What the hosts have said in their knocks. That is minutes old, and too long if they started in a crowd,
/// so it is cut once both the `flow` and several hosts' replies on this path have been quicker. The flow
/// alone does not do, since this path may be the longer one. It stands in until hosts have knocked.
fn round_trip((part, flow): (usize, &Flow), topology: &Topology, paths: &Paths) -> Duration {
    let said = paths.round_trip(topology.agents(part, topology.parts[part].seats));
    let timed = paths.budgets.get(&flow.outlook.store).and_then(|it| it.estimate.agreed_trip());
    let longest = timed.unwrap_or(Duration::MAX).max(flow.outlook.trip).min(TUNING.longest_trip);
    said.unwrap_or(flow.outlook.trip).min(longest)
}

/// The querier reads the hosts' replies itself, so its jobs sign no reports.
pub(super) fn context<'a>(
    now: Time,
    sweep: &'a SignedSweep,
    part: &'a mut Part,
    budget: &'a mut Budget,
) -> Context<'a> {
    Context { now, relay: DIRECT, signer: None, sweep, part, budget }
}
