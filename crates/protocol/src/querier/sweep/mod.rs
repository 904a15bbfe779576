//! A sweep in progress: a flow for each part of the fleet, and the queries that share them.
//!
//! Every few milliseconds the replies that have come are checked. `tick` then requests the witnesses
//! that are due, and repeats the orders of the flows that lack something. A query is ready once no flow
//! in its scope is worth waiting for, and it has its witnesses.

mod canaries;
mod direct;
mod flow;
mod hiding;
mod orders;
mod own_time;
mod query;
mod receipts;
mod replies;
mod reports;
mod strain;
mod waits;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, HashSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use rand::{CryptoRng, RngExt};
use tallyproof_registry::{AgentId, RelayId, StoreId};
use tallyproof_sketch::Serial;

use self::{
    direct::Direct,
    flow::Flow,
    orders::{Orders, ROUTES_TO_RELAY},
    own_time::Freezes,
    replies::Arrival,
    reports::Reports,
    strain::{LateReplies, SpareCopies},
};
pub use self::{
    flow::next_round_trip,
    hiding::Hiding,
    query::OpenQuery,
    receipts::{Absences, Presence, Presences, Receipts},
    strain::Strain,
};
use super::{
    Cores, Topology, fleet_state::FleetState, late::Listener, pings::weigh, queue::Request,
};
use crate::{
    Outbox, Time,
    tuning::TUNING,
    wire::{Contents, Extent, Mac, PartId, SignedSweep, Sweep},
};

/// Orders that fall due within this time leave together, and share datagrams.
const TICK: Duration = Duration::from_millis(8);

/// One store's late hosts count as at most this share of the fleet, so that it slows no other.
const STORE_WEIGHT: f64 = 0.0005;

/// This many stores cannot hold up the next sweep, unless they are most of the fleet.
const FEW_STORES: usize = 4;

/// While a sweep is stalled, one silent part in this many is still repeated, and at least this many parts.
const PARTS_PER_SCOUT: usize = 15;
const LEAST_SCOUTS: usize = 8;

/// Up to one part in this many can be silent, and still be repeated often and over every route. More
/// share that many repeats.
const PARTS_PER_RESCUE: usize = 10;

/// A sweep asks this many very slow hosts for their witnesses ahead of their receipts, at most.
const MAX_ASKED_AHEAD: usize = 128;

pub struct OpenSweep {
    pub signed: SignedSweep,
    pub started_at: Time,
    pub unix_ms: u64,
    /// The number of the latest ping when it began.
    pub first_ping: u64,
    pub receipts: Arc<Receipts>,
    /// The hosts whose run has been looked at for [`crate::Querier::take_strays`].
    pub runs_noted: std::collections::BTreeSet<AgentId>,
    pub queries: Vec<OpenQuery>,
    /// The senders and MACs of the datagrams that have been taken, so that their copies are dropped
    /// cheaply. A copy is not authenticated, so it counts only for the relay that sent the first.
    pub seen: HashSet<(RelayId, Mac)>,
    pub spare_copies: SpareCopies,
    /// Whether it was late while the querier's own link was full. Another querier may then do better.
    pub is_choked: bool,
    /// By part.
    arrivals: BTreeMap<usize, Vec<Arrival>>,
    pub reports: Reports,
    pub direct: Direct,
    /// One for each answered query whose late record is still open.
    pub listeners: Vec<Listener>,
    /// By part.
    flows: Vec<Flow>,
    /// The parts that some query could still have to wait for.
    awaited: Vec<usize>,
    /// The parts that may have more orders to send. News puts a part back on both these lists.
    lacking: Vec<usize>,
    /// The parts that lack a host which should be running.
    short: Vec<usize>,
    asked_ahead: usize,
    /// The time over which the flows start, and how long it takes those that lack something to be
    /// repeated once each.
    pub spread: Duration,
    repeat_turn: Duration,
    /// The median part's usual round trip.
    pub median_trip: Duration,
    /// Whether three in four of the parts are silent, and so are the scouts. The fleet is then dark or has fallen
    /// behind, and repeats for the other silent parts would be useless or worse.
    is_stalled: bool,
    /// How often a silent part is repeated over every route, unless too many are silent for that.
    silent_pause: Option<Duration>,
    /// The same for the parts that have brought none of their witnesses.
    mute_pause: Option<Duration>,
    /// How many hosts have been heard.
    heard: usize,
    /// When many more last had been, and how many that made.
    last_surge: (Time, usize),
    /// When the median part should have brought its receipts and witnesses. A query waits no longer
    /// than that for a store outside its scope.
    usually_done_at: Time,
    /// The latest of the queries' own.
    last_moment: Time,
    orders: Orders,
    tick_at: Time,
    /// Whether the fleet's state has been told who was heard.
    pub is_accounted: bool,
    /// Whether the pace has been told if the fleet was behind, and whether it was.
    pub has_shown_queue: bool,
    /// How many receipts and witnesses it lacks, while it is late and a poor answer is coming.
    pub shortfall: Option<u32>,
    /// Whether that is many, and how many whole stores it may have lost with a top relay.
    pub is_poor: bool,
    pub lost_stores: usize,
    pub was_behind: bool,
    /// Whether an earlier sweep has measured the round trips, so that a long link is no queue.
    pub knows_trips: bool,
    late_replies: LateReplies,
    pub strain: Strain,
    /// Whether any answer has lacked too much to be verified.
    is_spoiled: bool,
    /// The same, for a caller who was in no hurry.
    has_failed: bool,
    /// Whether hosts that are running were too late, which mere silence does not show.
    is_swamped: bool,
    /// Whether the fleet was still working off earlier sweeps, which its own load does not show.
    pub meets_backlog: bool,
    /// The most work that has been in flight while it was, its own included.
    pub load: f64,
    /// Whether its queries were told to answer at once, or the querier was frozen. Neither is the fleet's doing.
    pub is_cut_short: bool,
    freezes: Freezes,
}

impl OpenSweep {
    pub fn new(
        now: Time,
        (serial, open_behind, requests): (Serial, u8, Vec<Request>),
        (topology, late_by): (Arc<Topology>, Duration),
        fleet: &FleetState,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let prompts = &Vec::from_iter(requests.iter().map(|it| &it.prompt));
        let (version, key) = (topology.registry.version, &topology.key);
        let contents =
            Contents { prompts, hint: fleet.indicators, definitions: &fleet.definitions };
        let unix_ms = requests.first().map_or(0, |it| it.unix_ms_at(now));
        let nonce = Sweep::nonce((unix_ms / 1000) as u32, rng.random());
        let sweep = Sweep {
            term: fleet.term,
            open_behind,
            moved: fleet.moved_stores(&topology.registry, serial.number),
            ..Sweep::new(serial, version, nonce, contents, &key.question_secret())
        };
        let signed =
            sweep.sign_with(fleet.has_met_strangers.then(|| Extent::of(&topology.registry)), key);
        let reports = Reports::new(&topology.registry, signed.extent().is_some());
        let last_moment = requests.iter().map(Request::last_moment).max().unwrap_or(now);
        let open = |(index, request)| OpenQuery::new(request, index, &signed, &topology, rng);
        let queries = requests.into_iter().enumerate().map(open).collect();
        let receipts = Receipts::new(Arc::clone(&topology), &fleet.absences)
            .with_runs(Arc::clone(&fleet.runs.with_leave));
        let spread = fleet.pace.spread(topology.hosts.len(), signed.sweep.queries());
        // A sweep that starts late makes that up, so that its last flow has the time that it needs.
        let spread = spread.saturating_sub(late_by).max(spread / 2);
        let (flows, median_trip) = plan_flows((now, spread), &receipts, fleet, rng);
        Self {
            signed,
            started_at: now,
            unix_ms,
            first_ping: fleet.pings.latest(),
            direct: Direct::new(now, spread, &receipts),
            listeners: Vec::new(),
            receipts: Arc::new(receipts),
            runs_noted: <_>::default(),
            queries,
            seen: HashSet::new(),
            spare_copies: SpareCopies::default(),
            is_choked: false,
            arrivals: BTreeMap::new(),
            reports,
            awaited: (0..flows.len()).collect(),
            lacking: (0..flows.len()).collect(),
            short: (0..flows.len()).collect(),
            asked_ahead: 0,
            spread,
            repeat_turn: Duration::ZERO,
            median_trip,
            is_stalled: false,
            silent_pause: None,
            mute_pause: None,
            heard: 0,
            last_surge: (now, 0),
            usually_done_at: now + spread + median_trip * 5 / 2,
            last_moment,
            orders: Orders::default(),
            tick_at: now,
            is_accounted: false,
            has_shown_queue: false,
            shortfall: None,
            is_poor: false,
            lost_stores: 0,
            was_behind: false,
            knows_trips: flows.iter().any(|it| !it.is_guess),
            late_replies: LateReplies::default(),
            strain: Strain::None,
            is_spoiled: false,
            has_failed: false,
            is_swamped: false,
            meets_backlog: false,
            load: 0.0,
            is_cut_short: false,
            freezes: Freezes::default(),
            flows,
        }
    }

    pub fn tick(
        &mut self,
        now: Time,
        (fleet, others): (&FleetState, &[Self]),
        (rng, cores): (&mut impl CryptoRng, &Cores),
        out: &mut Outbox,
    ) {
        let topology = Arc::clone(&self.receipts.topology);
        // If nobody at all is heard for long, it may be the querier's own link that is out.
        if self.heard == 0 {
            let half = TUNING.longest_outage / 2;
            let until = self.started_at + (now - self.started_at).saturating_sub(half).min(half);
            self.flows.iter_mut().for_each(|flow| flow.excuse_until(until));
        }

        self.learn_of_slow_hosts(now, fleet);
        let is_awaited = |&part: &usize| {
            now < self.flows[part].waits_until(self.last_moment)
                && topology.routes(part).iter().any(|route| fleet.is_open(route))
        };
        self.awaited.sort_unstable();
        self.awaited.dedup();
        self.awaited.retain(is_awaited);
        if self.queries.iter().any(|it| it.doubts_fleet) {
            let doubts_fleet = self.receipts.may_lack_a_fifth();
            self.queries.iter_mut().for_each(|it| it.doubts_fleet = doubts_fleet);
        }
        let coming: usize = self.awaited.iter().map(|&part| self.flows[part].coming(now)).sum();
        let share = self.heard as f64 / (self.heard + coming).max(1) as f64;
        let due = cores.map(self.queries.iter_mut().filter(|it| !it.is_answered), |query| {
            let is_waiting = lacks_receipts(now, query, &self.awaited, &self.flows);
            (query.index, query.request_due(if is_waiting { share } else { 1.0 }))
        });
        for (query, agents) in due {
            for agent in agents {
                let place = topology.place(agent).expect("only members are heard");
                self.flows[place.part as usize].request(now, place.seat, query);
                self.lacking.push(place.part as usize);
            }
        }

        self.ask_ahead(now);
        self.short.clear();
        self.short.extend((0..self.flows.len()).filter(|&it| !self.flows[it].expected.is_empty()));

        // A fleet that is near its limit has no room for trials of sweeps that may yet end well.
        let is_late = self.is_late(now, fleet);
        let copies = || others.iter().chain([&*self]).map(|it| &it.spare_copies);
        self.is_choked |= is_late && SpareCopies::together(copies()).are_lost();
        let is_full = !self.is_choked && (self.is_crowded() || self.leaves_no_room(&fleet.pace));
        let is_late = is_late && !is_full;
        let asked = self.queries.iter().filter(|it| !it.is_answered && is_late);
        let asked = asked.filter(|it| !it.request.callers.is_empty());
        let unsigned = asked.map(OpenQuery::unsigned_matches).max();
        self.lost_stores = unsigned.map_or(0, |_| self.count_lost_stores(now, fleet));
        let weight = unsigned.map(|it| self.weigh_with(it));
        self.is_poor = weight.is_some_and(|(_, is_poor)| is_poor);
        self.shortfall = weight.filter(|_| self.is_poor || self.lost_stores > 0).map(|it| it.0);

        self.weigh_silence(now, fleet.pace.is_behind());
        self.weigh_strain(now, fleet);
        self.find_held_up(now);
        // A fleet that is overloaded is spared all that no answer needs.
        if self.strain == Strain::Overloaded && self.is_answered() {
            self.lacking.clear();
        }
        let mut lacking = std::mem::take(&mut self.lacking);
        lacking.sort_unstable();
        lacking.dedup();
        lacking.retain(|&part| {
            !self.flows[part].has_started(now) || self.order(now, part, fleet, rng)
        });
        self.lacking = lacking;
        let share = self.lacking.len() as f64 / self.flows.len().max(1) as f64;
        self.repeat_turn = fleet.pace.turn((topology.hosts.len(), self.queries.len()), share);
        self.orders.send(&self.signed, now - self.started_at < 2 * TICK, &topology, out);
        self.tick_at = now + TICK;
    }

    /// An earlier sweep may show that missing hosts are slow, and not dead, only after this one has begun.
    fn learn_of_slow_hosts(&mut self, now: Time, fleet: &FleetState) {
        for &part in self.short.iter().filter(|_| self.strain == Strain::None) {
            let flow = &mut self.flows[part];
            if !flow.lacks_most() {
                let learned = fleet.learned(self.receipts.topology.parts[part].id);
                let new = (learned.very_slow.at(now) & flow.expected) - flow.very_slow;
                flow.very_slow |= new;
                self.awaited.extend((!new.is_empty()).then_some(part));
            }
        }
    }

    /// Very slow hosts testify whatever their verdicts, so that shows relays nothing. Many of one
    /// part do so only once the rest have shown that its link is not what is slow.
    fn ask_ahead(&mut self, now: Time) {
        for &part in &self.awaited {
            if self.asked_ahead >= MAX_ASKED_AHEAD {
                return;
            }
            let flow = &mut self.flows[part];
            let has_room = self.strain == Strain::None && !flow.lacks_most();
            let most = if has_room { MAX_ASKED_AHEAD - self.asked_ahead } else { 0 };
            for seat in flow.ask_ahead(most.max(TUNING.few_hosts)).iter() {
                let agent = self.receipts.topology.host(part, seat).0;
                for query in self.queries.iter_mut().filter(|it| !it.is_answered) {
                    query.request_extra(agent);
                    flow.request(now, seat, query.index);
                }
                self.lacking.push(part);
                self.asked_ahead += 1;
            }
        }
    }

    /// Whether nearly all receipts and witnesses should long have come. A new leader knows that less well.
    fn is_late(&self, now: Time, fleet: &FleetState) -> bool {
        let slack = TUNING.longest_outage / if fleet.is_new(now) { 1 } else { 3 };
        self.usually_done_at + slack <= now
            && self.started_at + self.spread + self.measured_trip() * 5 / 2 + slack <= now
    }

    /// What an answer that lacked this many witnesses would lack in all, and if that is more than usual.
    fn weigh_with(&self, unsigned: usize) -> (u32, bool) {
        weigh(&self.receipts.topology, self.receipts.counts().unheard, unsigned)
    }

    /// The stores that were running, are long overdue, and have a route that pings show to be lost.
    fn count_lost_stores(&self, now: Time, fleet: &FleetState) -> usize {
        let topology = &self.receipts.topology;
        let is_lost = |it: &Flow| it.is_silent() && it.lateness(now) > TUNING.longest_outage / 3;
        let stores = topology.stores().filter(|(_, parts)| {
            let flows = &self.flows[parts.clone()];
            flows.iter().all(is_lost)
                && flows.iter().any(Flow::lacks_most)
                && fleet.has_lost_a_route(topology, parts.start)
        });
        stores.count()
    }

    /// Stops waiting for the hosts that have given notice since it began.
    pub fn take_notices(&mut self, switched_off: &[AgentId]) {
        let noticed = self.receipts.topology.seats_of(switched_off.iter().copied());
        for (part, seats) in noticed.into_iter().enumerate() {
            let new = seats & self.receipts.seats(part, Presence::Unheard);
            if !new.is_empty() {
                Arc::make_mut(&mut self.receipts).noticed[part] |= new;
                self.flows[part].excuse(new);
            }
        }
    }

    fn weigh_silence(&mut self, now: Time, is_behind: bool) {
        let (mut all, mut silent, mut scouts, mut silent_scouts) = (0, 0, 0, 0);
        for (part, flow) in self.flows.iter().enumerate() {
            if flow.should_have_replied(now) {
                all += 1;
                silent += usize::from(flow.is_silent());
                scouts += usize::from(self.is_scout(part));
                silent_scouts += usize::from(self.is_scout(part) && flow.is_silent());
            }
        }
        let was_stalled = self.is_stalled;
        self.is_stalled = silent > (all * 3 / 4).max(FEW_STORES) && silent_scouts * 4 >= scouts * 3;
        // Only the scouts were repeated, so the silence of the others has said little so far.
        if was_stalled && !self.is_stalled && !is_behind {
            for part in 0..self.flows.len() {
                if !self.is_scout(part) && self.flows[part].is_silent() {
                    self.flows[part].excuse_until(now);
                }
            }
        }
        let few = (self.flows.len() / PARTS_PER_RESCUE).max(FEW_STORES);
        let most = if is_behind || self.is_stalled { few } else { few * ROUTES_TO_RELAY };
        let pause = |parts: usize| {
            (parts <= most).then(|| TUNING.longest_pause * parts.max(few) as u32 / few as u32)
        };
        self.silent_pause = pause(silent);
        self.mute_pause = pause(self.flows.iter().filter(|it| it.is_mute(now)).count());
        // Other answers wait for a trial, and a fleet that is behind needs no longer sweeps.
        let has_time = silent <= (self.flows.len() / PARTS_PER_RESCUE).max(FEW_STORES / 2)
            && !is_behind
            && !self.queries.iter().all(OpenQuery::is_trial);
        self.flows.iter_mut().for_each(|it| it.is_sought = has_time);
    }

    /// The scouts are repeated whatever happens, and so find out when repeats have begun to work.
    fn is_scout(&self, part: usize) -> bool {
        // An even step would take only parts that start together.
        let step = (self.flows.len() / LEAST_SCOUTS).clamp(1, PARTS_PER_SCOUT);
        (part + self.signed.sweep.serial.number as usize).is_multiple_of((step - 1) | 1)
    }

    pub fn is_answered(&self) -> bool {
        self.queries.iter().all(|it| it.is_answered)
    }

    /// Whether a sweep of its age has usually brought its receipts and witnesses.
    pub fn is_usually_done(&self) -> bool {
        self.usually_done_at <= self.tick_at
    }

    pub fn wake_at(&self) -> Time {
        let unanswered = self.queries.iter().filter(|it| !it.is_answered);
        unanswered.map(|it| it.request.deadline).fold(self.tick_at, Time::min)
    }

    fn has_enough(&self, now: Time, index: usize) -> bool {
        let (query, topology) = (&self.queries[index], &self.receipts.topology);
        let part = |agent| topology.place(agent).map(|it| it.part as usize);
        let is_given_up = |part: usize| {
            self.flows[part].witnesses_due_at(topology.routes(part).len(), query.last_moment) <= now
        };
        let can_spare_others = self.usually_done_at <= now && query.has_a_witness();
        let is_excused = |part: usize| !query.waits_for(part) && can_spare_others;
        // Other answers wait for a trial, so it waits for no stragglers.
        let has_passed = query.is_trial()
            && !self.flows.iter().any(|it| it.lacks_most() || it.awaits_return(now))
            && self.usually_done_at <= now
            && !self.weigh_with(query.unsigned_matches()).1;
        if has_passed {
            return true;
        }
        !lacks_receipts(now, query, &self.awaited, &self.flows)
            && query.has_enough_matches(|it| part(it).is_none_or(is_given_up))
            && query.has_enough_others(|it| {
                part(it).is_none_or(|part| is_given_up(part) || is_excused(part))
            })
            && !self.is_too_soon_to_blame(now, query)
            && !self.needs_a_witness(now, query)
    }

    /// No answer is verified without any witness, so one that could be waits for the first.
    fn needs_a_witness(&self, now: Time, query: &OpenQuery) -> bool {
        let is_wanted = !query.request.callers.is_empty() && now < query.last_moment;
        is_wanted && self.heard > 0 && !query.has_a_witness() && self.has_heard_enough()
    }

    /// Whether no more hosts are unheard than a verified answer may lack.
    fn has_heard_enough(&self) -> bool {
        !self.receipts.counts().exceeds(self.receipts.topology.registry.settings.into())
    }

    /// The parts whose receipts are still worth waiting for.
    pub fn awaited(&self) -> &[usize] {
        &self.awaited
    }

    /// Whether more than a few stores, and more than a fiftieth, have yet to bring most of their
    /// receipts. One slow machine can serve that many, but the usual stragglers are fewer.
    pub fn is_busy(&self) -> bool {
        let (mut stores, mut behind) = (0, 0);
        for (_, parts) in self.receipts.topology.stores() {
            stores += 1;
            behind += usize::from(self.flows[parts].iter().any(Flow::lacks_most));
        }
        // Resting hosts are not waited for, but a fleet that is behind has to get through them too.
        let silent = self.flows.iter().filter(|it| it.is_silent()).count();
        silent * 2 > self.flows.len() || behind > (stores / 50).max(FEW_STORES).min(stores / 2)
    }

    /// The median part's round trip, with what this sweep has measured so far.
    pub fn measured_trip(&self) -> Duration {
        let mut trips = Vec::from_iter(self.flows.iter().map(|it| it.round_trip));
        trips.sort_unstable();
        trips.get(trips.len() / 2).copied().unwrap_or(self.median_trip)
    }

    /// Whether three in four of the flows that were heard met a long queue, or `None` if too few
    /// were heard to tell. Loss delays many flows too, but never nearly all.
    pub fn is_behind(&self) -> Option<bool> {
        let delays = Vec::from_iter(self.flows.iter().filter_map(Flow::measured_delay));
        let late = delays.iter().filter(|&&it| it > TUNING.longest_pause).count();
        (delays.len() > FEW_STORES).then_some(late * 4 > delays.len() * 3)
    }

    /// Whether it has heard nobody, though some hosts may well be running.
    pub fn is_silent(&self) -> bool {
        self.heard == 0 && self.flows.iter().any(Flow::is_silent)
    }

    /// A sweep listens for as long as an outage lasts even if it waits for nobody, or hosts that
    /// were once too late would never be expected again. One that has heard nobody stays open, as
    /// the sign that the querier may be cut off.
    pub fn is_over(&self, now: Time) -> bool {
        let is_listening =
            self.heard == 0 || now - self.started_at < self.spread + TUNING.longest_outage;
        let is_idle = self.lacking.is_empty() && self.awaited.is_empty() && !is_listening;
        self.is_answered() && (is_idle || now - self.started_at >= TUNING.sweep_lifetime)
    }

    /// The parts whose primary relay has failed them, each with the number of that primary.
    pub fn failed_primaries(&self) -> impl Iterator<Item = (PartId, usize)> {
        let flows = self.receipts.topology.parts.iter().zip(&self.flows);
        flows
            .filter(|(_, flow)| flow.has_primary_failed())
            .filter_map(|(part, flow)| Some((part.id, flow.primary?.1)))
    }

    /// The few parts that should have been running, and brought nothing.
    pub fn lost_parts(&self) -> impl Iterator<Item = PartId> {
        let flows = self.receipts.topology.parts.iter().zip(&self.flows);
        flows.filter(|(_, it)| it.is_sought && it.is_silent() && it.lacks_most()).map(|it| it.0.id)
    }

    /// Whether a query that must be answered now has had its time. No late witness makes it
    /// incomplete after the last moment, or relays could arrange that.
    pub fn is_complete(&self, now: Time, index: usize) -> bool {
        let query = &self.queries[index];
        self.has_enough(now, index)
            || (!lacks_receipts(now, query, &self.awaited, &self.flows)
                && now >= query.last_moment
                && !self.is_too_soon_to_blame(now, query))
    }

    /// How much longer than usual the flows took: the most that five in six of them kept within.
    pub fn queue(&self) -> Option<Duration> {
        let mut samples = Vec::from_iter(self.flows.iter().filter_map(Flow::delay));
        samples.sort_unstable();
        samples.get((samples.len() * 5).saturating_sub(1) / 6).copied()
    }

    /// The share of the hosts that were expected, and came very late or not at all.
    pub fn late_share(&self) -> f64 {
        let topology = &self.receipts.topology;
        let of_store = |(_, parts): (_, Range<usize>)| {
            let late: usize = self.flows[parts].iter().map(|it| it.late + it.expected.len()).sum();
            (late as f64 / topology.hosts.len().max(1) as f64).min(STORE_WEIGHT)
        };
        topology.stores().map(of_store).sum()
    }

    /// Each part that has brought witnesses and was asked for them over every route, with the first
    /// few of their hosts. A store's parts share its uplink and its relays' budgets, so all of them
    /// must have kept up, and so must the fleet.
    pub fn witnessed(&self) -> impl Iterator<Item = (usize, Vec<AgentId>)> {
        let topology = &self.receipts.topology;
        let hosts = move |(part, flow): (usize, &Flow)| {
            (part, flow.testified.keys().map(|&seat| topology.host(part, seat).0).collect())
        };
        let store = |part: usize| topology.parts[part].id.store;
        let flows = self.flows.iter().enumerate();
        let behind: BTreeSet<_> =
            flows.clone().filter(|(_, it)| !it.kept_up()).map(|(part, _)| store(part)).collect();
        flows
            .filter(|_| self.strain < Strain::Overloaded)
            .filter(|(_, it)| usize::from(it.witness_orders.sent) > ROUTES_TO_RELAY)
            .filter(move |&(part, it)| !it.testified.is_empty() && !behind.contains(&store(part)))
            .map(hosts)
    }

    /// The hosts that were heard although they had given notice of being off.
    pub fn back_on(&self) -> Vec<AgentId> {
        let Receipts { topology, noticed, .. } = &*self.receipts;
        let heard = |part| {
            topology.agents(part, noticed[part] & self.receipts.seats(part, Presence::Heard))
        };
        (0..noticed.len()).flat_map(heard).collect()
    }

    /// The store that a query waited for longest, for its receipts or its witnesses.
    pub fn slowest_store(&self, query: &OpenQuery) -> Option<StoreId> {
        let topology = &self.receipts.topology;
        let done_at = |part: usize| self.flows[part].done_at(query.last_moment);
        let receipts =
            (0..self.flows.len()).filter(|&it| query.waits_for(it)).map(|it| (done_at(it), it));
        let witness = query
            .last_witness
            .and_then(|(at, agent)| Some((at, topology.place(agent)?.part as usize)));
        receipts.chain(witness).max().map(|(_, part)| topology.parts[part].id.store)
    }
}

/// Whether a query still waits for any of these parts. It goes by its own last moment, so a caller
/// who is in a hurry shortens no other's wait.
fn lacks_receipts(now: Time, query: &OpenQuery, parts: &[usize], flows: &[Flow]) -> bool {
    parts.iter().any(|&it| query.waits_for(it) && now < flows[it].holds_until(query))
}

/// The flows start one after another, and the farthest first. The rest are interleaved, since stores
/// that are alike may share a link or a machine, which would get all its work at once.
/// Returns them with the median round trip.
fn plan_flows(
    (now, spread): (Time, Duration),
    receipts: &Receipts,
    fleet: &FleetState,
    rng: &mut impl CryptoRng,
) -> (Vec<Flow>, Duration) {
    let topology = &receipts.topology;
    let back_on = topology.seats_of(fleet.back_on.iter().copied());
    let learned = Vec::from_iter(topology.parts.iter().map(|part| fleet.learned(part.id)));
    let mut order = Vec::from_iter(0..learned.len());
    order.sort_by_key(|&part| Reverse(learned[part].round_trip));
    let median = order.get(order.len() / 2).and_then(|&part| learned[part].round_trip);
    let median = median.unwrap_or(TUNING.initial_rtt);
    let is_far = |part: usize| learned[part].round_trip > Some(median + TUNING.queueing);
    order.sort_by_key(|&part| (!is_far(part), (part as u32).reverse_bits()));
    let (mut starts, mut hosts) = (vec![now; order.len()], 0);
    for part in order {
        starts[part] = now + spread.mul_f64(hosts as f64 / topology.hosts.len() as f64);
        hosts += topology.parts[part].seats.len();
    }
    let tolerated = topology.registry.settings.tolerance() * hosts as f64;
    let is_wary = fleet.may_have_slow_hosts(now);
    let flow = |part: usize| {
        let [off, away] =
            [Presence::SwitchedOff, Presence::Away].map(|it| receipts.seats(part, it));
        let absent = (learned[part].resting, (off | away) - back_on[part]);
        let mut flow = Flow::new(
            starts[part],
            topology.parts[part].seats,
            absent,
            learned[part].round_trip,
            tolerated,
            rng,
        );
        flow.fleet_trip = median;
        flow.may_lack_routes = fleet.may_lack_routes(now, topology, part);
        (flow.slow, flow.is_wary) = (fleet.slow(now, &learned[part]), is_wary);
        flow.very_slow = learned[part].very_slow.at(now);
        flow
    };
    ((0..learned.len()).map(flow).collect(), median)
}
