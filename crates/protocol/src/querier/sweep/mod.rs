//! A sweep in progress: a flow for each part of the fleet, and the queries that share them.
//!
//! Every few milliseconds the replies that have come are checked. `tick` then requests the witnesses
//! that are due, and sends the orders of the flows on its [`agenda`]. A query is ready once no flow
//! in its scope is worth waiting for, and it has its witnesses.

mod agenda;
mod by_part;
mod canaries;
mod carriers;
mod closing;
mod direct;
mod direct_witnesses;
mod flow;
mod flows;
mod groups;
mod hiding;
mod intake;
mod lag;
mod learned;
mod listening;
mod load;
mod low_ranks;
mod obstacle;
mod opening;
mod orders;
mod own_time;
mod patience;
mod query;
mod replies;
mod reports;
mod resuming;
mod routes;
mod summons;
mod survey;
mod testimony;
mod texts;
mod timeline;
mod turns;
mod witness_orders;

use std::{
    collections::{BTreeSet, HashSet},
    sync::Arc,
    time::Duration,
};

use rand::{CryptoRng, RngExt};
use tallyproof_registry::{AgentId, RelayId, StoreId};
use tallyproof_sketch::{HostCounts, QueryMask, Serial};

use self::{
    agenda::Agenda,
    direct::Direct,
    direct_witnesses::DirectWitnesses,
    flow::{Flow, Outlook},
    flows::Flows,
    hiding::Surge,
    lag::Lag,
    opening::Arrivals,
    own_time::Freezes,
    patience::Terms,
    reports::Reports,
    routes::Orders,
    survey::Survey,
    texts::Texts,
    timeline::Milestones,
};
pub use self::{intake::admit, obstacle::find_obstacle, query::OpenQuery, resuming::Tried};
use super::{
    Topology,
    fleet_state::FleetState,
    late::Listener,
    overload::Stage,
    pace::Size,
    queue::Request,
    receipts::{Opened, Presence, Receipts},
};
use crate::{
    Outbox, Time,
    tuning::TUNING,
    wire::{Contents, Extent, Mac, SignedSweep, Sweep},
};

/// Orders that fall due within this time leave together, and share datagrams.
const TICK: Duration = Duration::from_millis(8);

/// A tick does more with more flows and queries. So a sweep's are longer by one [`TICK`] for every so many
/// parts, and by up to two more with many queries.
const PARTS_PER_TICK: usize = 5000;

/// A host is given up this long after its reply was due. Relays may never have asked it, so it gets the
/// short patience from the path with no relay. That is time for about three tries.
const TRIES: Duration = TUNING.short_patience.saturating_add(TUNING.shortest_pause);

/// A sweep asks this many very slow hosts for their witnesses ahead of their receipts, at most.
const MAX_ASKED_AHEAD: usize = 128;

/// Each of them signs for every query. With several, no store is asked ahead that could owe more witnesses
/// than this. They would fill a narrow link, and so make more of its hosts seem slow.
const MAX_AHEAD_IN_A_STORE: usize = 32;

pub struct OpenSweep {
    pub signed: SignedSweep,
    pub started_at: Time,
    pub unix_ms: u64,
    /// The number of the latest ping when it began.
    pub first_ping: u64,
    pub receipts: Arc<Receipts>,
    /// The hosts whose run has been looked at for [`crate::Querier::take_strays`].
    runs_noted: BTreeSet<AgentId>,
    pub queries: Vec<OpenQuery>,
    /// The senders and MACs of the datagrams that have been taken, so that their copies are dropped
    /// cheaply. A copy is not authenticated, so it counts only for the relay that sent the first.
    pub seen: HashSet<(RelayId, Mac)>,
    arrivals: Arrivals,
    pub reports: Reports,
    pub direct: Direct,
    direct_witnesses: DirectWitnesses,
    texts: Texts,
    /// One for each answered query whose late record is still open.
    pub listeners: Vec<Listener>,
    flows: Flows,
    /// The parts that lack some host, and that some query could still wait for. News puts a part back.
    short: Vec<usize>,
    /// Those that a query with the usual patience still waits for.
    awaited: Vec<usize>,
    /// The hosts that have been heard, and those that probably will be, as of the last review.
    likely_heard: usize,
    agenda: Agenda,
    survey: Survey,
    milestones: Milestones,
    lag: Lag,
    asked_ahead: usize,
    /// The time over which the flows start.
    pub spread: Duration,
    /// The median part's usual round trip.
    pub median_trip: Duration,
    /// How many hosts may be unheard in a verified answer, and how many have been heard.
    tolerated: usize,
    heard: usize,
    last_surge: Surge,
    /// When the median part should have brought its receipts and witnesses. A query waits no longer
    /// than that for a store outside its scope.
    usually_done_at: Time,
    /// The usual patience, unless every query has less, with the latest of the queries' own times.
    terms: Terms,
    orders: Orders,
    /// When the oldest reply came that the successor may lack.
    pub uncopied_since: Option<Time>,
    tick: Duration,
    tick_at: Time,
    /// The open queries that wait for no more receipts.
    pressing: QueryMask,
    /// Whether the fleet's state has been told how the relays did, and whether it has been told who was heard.
    pub is_accounted: bool,
    pub has_called_roll: bool,
    /// The most queries that have been open at once while this sweep had any, its own included.
    pub company: usize,
    /// Whether any of its answers has lacked too much to be verified.
    is_spoiled: bool,
    /// Whether late replies alone were the cause.
    was_too_late: bool,
    /// Whether it is little work, and began with no other in its way.
    pub is_lone: bool,
    /// How long it took to hear half of the hosts.
    half_after: Option<Duration>,
    /// Whether most of the fleet still has work to do for it.
    pub is_busy: bool,
    /// Whether so much of it has that its answers could not yet be verified.
    has_work: bool,
    /// Whether its queries were told to answer at once, or the querier was frozen. Neither is the fleet's doing.
    pub is_cut_short: bool,
    freezes: Freezes,
}

impl FleetState {
    /// The sweep that puts these questions to hosts.
    pub fn sign(
        &self,
        now: Time,
        (serial, open_behind): (Serial, u8),
        requests: &[Request],
        topology: &Topology,
        rng: &mut impl CryptoRng,
    ) -> SignedSweep {
        let prompts = &Vec::from_iter(requests.iter().map(|it| &it.prompt));
        let (version, key) = (topology.registry.version, &topology.key);
        let contents = Contents { prompts, hint: self.indicators, definitions: &self.definitions };
        let unix_ms = requests.first().map_or(0, |it| it.unix_ms_at(now));
        let nonce = Sweep::nonce((unix_ms / 1000) as u32, rng.random());
        let mut sweep = Sweep {
            term: self.term,
            open_behind,
            moved: self.moved_stores(&topology.registry, serial.number),
            callers: self.runs.callers(self.unheard_hosts),
            ..Sweep::new(serial, version, nonce, contents, &key.question_secret())
        };
        if sweep.is_long() && self.takes_briefs(topology) {
            sweep.add_brief(contents, &key.question_secret());
        }
        let extent = self.has_met_strangers.then(|| Extent::of(&topology.registry));
        sweep.sign_with(extent, key)
    }
}

impl OpenSweep {
    pub fn new(
        now: Time,
        (serial, open_behind, requests): (Serial, u8, Vec<Request>),
        topology: Arc<Topology>,
        fleet: &FleetState,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let signed = fleet.sign(now, (serial, open_behind), &requests, &topology, rng);
        Self::of(now, (signed, requests), topology, fleet, rng)
    }

    pub fn of(
        now: Time,
        (signed, requests): (SignedSweep, Vec<Request>),
        topology: Arc<Topology>,
        fleet: &FleetState,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let unix_ms = requests.first().map_or(0, |it| it.unix_ms_at(now));
        let terms = Terms {
            patience: fleet.patience(now).min(
                requests
                    .iter()
                    .map(|it| it.prompt.options.patience.unwrap_or(Duration::MAX))
                    .max()
                    .unwrap_or(Duration::MAX),
            ),
            last_moment: requests.iter().map(Request::last_moment).max().unwrap_or(now),
            deadline: requests.iter().map(|it| it.deadline).max().unwrap_or(now),
        };
        let first_deadline = requests.iter().map(|it| it.deadline).min().unwrap_or(now);
        let mut grouped = 0;
        let open = |(index, request): (usize, Request)| {
            let query = OpenQuery::new(request, (index, grouped), &signed, &topology, rng);
            grouped += query.groups.iter().len();
            query
        };
        let queries = requests.into_iter().enumerate().map(open).collect();
        let receipts =
            Receipts::new(Arc::clone(&topology), &fleet.absences).with_leave(fleet.runs.leave());
        let spread = fleet.limits.spread(topology.hosts.len(), signed.sweep.queries());
        // A sweep that starts late makes that up, so that its last flow has the time that it needs.
        let spread =
            spread.min((first_deadline - now).saturating_sub(TUNING.flow_time).max(spread / 2));
        let (counts, settings) = (receipts.counts(), topology.registry.settings);
        let tolerated = (settings.tolerance() * f64::from(counts.unheard)) as usize;
        let (flows, median_trip) = plan_flows(now, spread, &receipts, fleet, rng);
        let work = flows.len() * (8 + signed.sweep.queries()) / 9;
        let tick = TICK * (1 + work / PARTS_PER_TICK).min(3 + flows.len() / PARTS_PER_TICK) as u32;
        Self {
            reports: Reports::new(&topology.registry, signed.extent().is_some()),
            signed,
            started_at: now,
            unix_ms,
            first_ping: fleet.pings.latest(),
            direct: Direct::new(
                now + spread,
                counts.most_tolerated(settings.into()) as usize,
                flows.len(),
            ),
            direct_witnesses: DirectWitnesses::default(),
            texts: Texts::default(),
            listeners: Vec::new(),
            receipts: Arc::new(receipts),
            runs_noted: BTreeSet::new(),
            queries,
            seen: HashSet::new(),
            arrivals: Arrivals::default(),
            awaited: (0..flows.len()).collect(),
            likely_heard: 0,
            agenda: Agenda::new(flows.len()),
            short: (0..flows.len()).collect(),
            asked_ahead: 0,
            spread,
            survey: Survey::default(),
            milestones: Milestones::default(),
            lag: Lag::default(),
            median_trip,
            tolerated,
            heard: 0,
            last_surge: Surge::default(),
            usually_done_at: now + spread + median_trip * 9 / 4,
            terms,
            orders: Orders::default(),
            uncopied_since: None,
            tick,
            tick_at: now,
            pressing: QueryMask::default(),
            is_accounted: false,
            has_called_roll: false,
            company: 0,
            is_spoiled: false,
            was_too_late: false,
            is_lone: false,
            half_after: None,
            is_busy: true,
            has_work: true,
            is_cut_short: false,
            freezes: Freezes::default(),
            flows: Flows::new(flows),
        }
    }

    pub fn tick(
        &mut self,
        now: Time,
        fleet: &FleetState,
        rng: &mut impl CryptoRng,
        out: &mut Outbox,
    ) {
        self.short.sort();
        self.short.dedup();
        self.agenda.begin(now, self.short.len());
        if self.agenda.is_review {
            self.review(now, fleet);
        }
        self.request_witnesses(now);
        if self.agenda.is_review {
            self.ask_ahead(now);
        }
        // A fleet that is overloaded is spared all that no answer needs.
        if !self.is_answered() || fleet.overload.until(Stage::Overloaded) <= now {
            let due = self.agenda.due(now);
            self.note_first_orders(now, &due);
            for part in due {
                let next = self.order(now, part, fleet, rng);
                self.agenda.set(part, next);
            }
        } else {
            self.agenda.due(now).into_iter().for_each(|part| self.agenda.set(part, None));
        }
        let is_new = now - self.started_at < 2 * self.tick;
        self.orders.send(&self.signed, is_new, &self.receipts.topology, out);
        self.tick_at = now + self.tick;
    }

    /// Works out how the flows stand all together, and which of them are still waited for.
    fn review(&mut self, now: Time, fleet: &FleetState) {
        let topology = Arc::clone(&self.receipts.topology);
        self.note_milestones(now);
        let survey = Survey::new(now, &mut self.flows, self.signed.sweep.serial.number);
        // Only the scouts were repeated, so the silence of the others has said little so far.
        if std::mem::replace(&mut self.survey, survey).is_stalled && !survey.is_stalled {
            (0..self.flows.len()).for_each(|part| self.wait_anew(now, part));
        }
        self.note_surge(now);
        self.learn_of_slow_hosts(now, fleet);
        let mut short = std::mem::take(&mut self.short);
        self.awaited.clear();
        short.retain(|&part| {
            let flow = &self.flows[part];
            // Most flows are not due yet, and working out just how long they may take is costly.
            let due_at = flow.due_at().min(flow.news_at);
            let until = match now < due_at && !flow.expected.is_empty() {
                true => due_at,
                false => self.wait(flow, flow.expected | flow.absent, self.terms).0,
            };
            let is_open = topology.routes(part).iter().any(|route| fleet.is_open(route));
            self.awaited.extend((is_open && now < until).then_some(part));
            // It stays for one more tick, so that an answer can say what it waited for.
            is_open && (!flow.expected.is_empty() || self.tick_at <= until + self.tick)
        });
        self.short = short;

        if self.queries.iter().any(|it| it.doubts_fleet) {
            let doubts_fleet =
                self.receipts.may_lack_much_besides(self.still_on_their_way(now, fleet));
            self.queries.iter_mut().for_each(|it| it.doubts_fleet = doubts_fleet);
        }

        // Hosts that are far behind their neighbours are still waited for, but most have crashed.
        let flows = self.awaited.iter().map(|&part| &self.flows[part]);
        let flows = flows.filter(|it| match it.heard {
            // The last witnesses are then here by the time that a silent part is given up.
            0 => now + self.median_trip < it.news_at + TUNING.long_patience,
            _ => now - it.news_at < TUNING.wary_patience,
        });
        let coming: usize = flows.map(|it| it.expected.len()).sum();
        self.likely_heard = self.heard + coming;

        let pressing = self.queries.iter().filter(|it| !it.is_answered && !self.awaits(now, it));
        self.pressing = pressing.map(|it| it.index as u8).collect();
    }

    /// An earlier sweep may show that missing hosts are slow, and not dead, only after this one has begun.
    fn learn_of_slow_hosts(&mut self, now: Time, fleet: &FleetState) {
        if self.is_lagging() {
            return;
        }
        for &part in &self.short {
            let flow = &self.flows[part];
            if !flow.lacks_most() && !flow.expected.is_empty() {
                let learned = fleet.learned(self.receipts.topology.parts[part].id);
                let slow = flow.outlook.slow | (learned.slow.at(now) & flow.expected);
                let very_slow =
                    flow.outlook.very_slow | (learned.very_slow.at(now) & flow.expected);
                let new = (slow, very_slow, learned.missed);
                if new != (flow.outlook.slow, flow.outlook.very_slow, flow.missed) {
                    let flow = &mut self.flows[part];
                    (flow.outlook.slow, flow.outlook.very_slow, flow.missed) = new;
                }
            }
        }
    }

    /// If this part has yet to bring most of its hosts, its silence so far says nothing.
    fn wait_anew(&mut self, now: Time, part: usize) {
        let flow = &mut self.flows[part];
        if flow.lacks_most() {
            flow.news_at = flow.news_at.max(now);
            self.agenda.note_news(part);
        }
    }

    fn request_witnesses(&mut self, now: Time) {
        let share = self.heard as f64 / self.likely_heard.max(self.heard).max(1) as f64;
        let asking = self.queries.iter_mut().filter(|it| !it.is_answered && it.turn_at.is_some());
        let due = asking.map(|query| {
            let share = if self.pressing.contains(query.index as u8) { 1.0 } else { share };
            (query.index, query.request_due(now, share))
        });
        for (query, agents) in due {
            for agent in agents {
                let place = self.receipts.topology.place(agent).expect("only members are heard");
                self.flows[place.part as usize].testimony.request(now, place.seat, query);
                self.agenda.note_news(place.part as usize);
            }
        }
    }

    /// Very slow hosts testify whatever their verdicts, so that shows relays nothing. Many of one
    /// part do so only once the rest have shown that its link is not what is slow.
    fn ask_ahead(&mut self, now: Time) {
        let is_lagging = self.is_lagging();
        for &part in &self.awaited {
            let late = self.flows[part].outlook.very_slow & self.flows[part].expected;
            if late.is_empty() {
                continue;
            }
            if self.asked_ahead >= MAX_ASKED_AHEAD {
                return;
            }
            let store = &self.flows[self.receipts.topology.parts_beside(part)];
            let very_slow: usize = store.iter().map(|it| it.outlook.very_slow.len()).sum();
            if self.queries.len() > 1 && very_slow * self.queries.len() > MAX_AHEAD_IN_A_STORE {
                continue;
            }
            let flow = &mut self.flows[part];
            let has_room = !is_lagging && !flow.lacks_most();
            let most = if has_room { MAX_ASKED_AHEAD - self.asked_ahead } else { 0 };
            if flow.orders.tries < 2
                || !flow.testimony.asked_ahead.is_empty()
                || late.len() > most.max(TUNING.few_hosts)
            {
                continue;
            }
            flow.testimony.asked_ahead = late;
            for seat in late.iter() {
                let agent = self.receipts.topology.host(part, seat).0;
                for query in self.queries.iter_mut().filter(|it| !it.is_answered) {
                    if !query.was_requested(agent) {
                        query.request_extra(now, agent);
                        flow.testimony.request(now, seat, query.index);
                    }
                }
                self.agenda.note_news(part);
                self.asked_ahead += 1;
            }
        }
    }

    /// Stops waiting for the hosts that have given notice since it began.
    pub fn take_notices(&mut self, switched_off: &[AgentId]) {
        let noticed = self.receipts.topology.seats_of(switched_off.iter().copied());
        for (part, seats) in noticed.into_iter().enumerate() {
            let new = seats & self.receipts.seats(part, Presence::Unheard);
            if !new.is_empty() {
                Arc::make_mut(&mut self.receipts).take_notices(part, new);
                self.flows[part].excuse(new);
            }
        }
    }

    pub fn is_answered(&self) -> bool {
        self.queries.iter().all(|it| it.is_answered)
    }

    pub fn counts(&self) -> HostCounts {
        self.receipts.counts()
    }

    /// Whether it lacks more hosts than an answer may.
    pub fn lacks_many(&self) -> bool {
        self.counts().unheard as usize > self.tolerated
    }

    /// Whether an answer is well past its usual time, and still lacks many hosts.
    pub fn is_overdue(&self, now: Time) -> bool {
        self.usually_done_at + TUNING.long_patience <= now
            && self.survey.pending > self.tolerated
            && self.queries.iter().any(|it| !it.is_answered && !it.request.callers.is_empty())
    }

    pub fn wake_at(&self) -> Time {
        let unanswered = self.queries.iter().filter(|it| !it.is_answered);
        unanswered.map(|it| it.request.deadline).fold(self.tick_at, Time::min)
    }

    /// Whether some host has yet to have its time, on any path.
    pub fn awaits_hosts(&self, now: Time) -> bool {
        !self.awaited.is_empty() || self.direct.awaits_hosts(now)
    }

    /// The parts whose relays are still worth waiting for.
    pub fn awaited(&self) -> &[usize] {
        &self.awaited
    }

    pub fn size(&self) -> Size {
        let (hosts, queries) = (self.receipts.topology.hosts.len(), self.queries.len());
        Size { started_at: self.started_at, hosts, queries }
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
            self.heard == 0 || now - self.started_at < self.spread + TUNING.long_patience;
        let is_idle = self.agenda.is_empty() && !self.awaits_hosts(now) && !is_listening;
        self.is_answered()
            && self.arrivals.is_idle()
            && (is_idle || now - self.started_at >= TUNING.sweep_lifetime)
    }

    pub fn lacks_most(&self) -> bool {
        self.survey.pending > self.heard
    }

    /// The store that a query waited for longest, for its receipts or its witnesses.
    pub fn slowest_store(&self, query: &OpenQuery) -> Option<StoreId> {
        let topology = &self.receipts.topology;
        let news = self.flows.iter().map(|it| it.news_at).zip(0..);
        let waits = self.short.iter().map(|&it| (self.wait_in(it, query).0, it));
        let receipts = news.chain(waits).filter(|it| query.waits_for(it.1));
        let witness = query
            .last_witness
            .and_then(|(at, agent)| Some((at, topology.place(agent)?.part as usize)));
        receipts.chain(witness).max().map(|(_, part)| topology.parts[part].id.store)
    }
}

/// The value that this share of them are below.
fn quantile(values: impl Iterator<Item = Duration>, share: f64) -> Option<Duration> {
    let mut values = Vec::from_iter(values);
    let at = (values.len().checked_sub(1)? as f64 * share) as usize;
    Some(*values.select_nth_unstable(at).1)
}

/// The flows start one after another, and far stores first. The rest are interleaved, since stores that are
/// alike may share a link or a machine. Their order is new for each sweep, or the queue that the last ones
/// meet would pass for their distance. Returns them with the median round trip.
fn plan_flows(
    now: Time,
    spread: Duration,
    receipts: &Receipts,
    fleet: &FleetState,
    rng: &mut impl CryptoRng,
) -> (Vec<Flow>, Duration) {
    let topology = &receipts.topology;
    let back_on = topology.seats_of(fleet.back_on.iter().copied());
    let learned = Vec::from_iter(topology.parts.iter().map(|part| fleet.learned(part.id)));
    let trip = |part: usize| Some(learned[part].trips.trip()?.min(TUNING.longest_trip));
    let median = quantile((0..learned.len()).filter_map(trip), 0.5).unwrap_or(TUNING.initial_rtt);
    let (mut order, lot) = (Vec::from_iter(0..learned.len()), rng.random::<u32>());
    let is_far = |part: usize| {
        let is_slow = |it| trip(it) > Some(median + TUNING.queueing);
        is_slow(part) && topology.parts_beside(part).all(is_slow)
    };
    order.sort_by_cached_key(|&it| (!is_far(it), (it as u32 ^ lot).reverse_bits()));
    let (mut starts, mut hosts) = (vec![now; order.len()], 0);
    for part in order {
        starts[part] = now + spread.mul_f64(hosts as f64 / topology.hosts.len() as f64);
        hosts += topology.parts[part].seats.len();
    }
    let flow = |part: usize| {
        let [off, away] =
            [Presence::SwitchedOff, Presence::Away].map(|it| receipts.seats(part, it));
        let outlook = Outlook {
            store: topology.parts[part].id.store,
            routes: topology.routes(part).len(),
            asked_at: starts[part],
            trip: trip(part).unwrap_or(median),
            is_far: is_far(part)
                && topology.parts_beside(part).all(|it| learned[it].trips.is_steady()),
            slack: learned[part].trips.slack(),
            nearly_late: learned[part].nearly_late,
            slow: learned[part].slow.at(now),
            very_slow: learned[part].very_slow.at(now),
            is_fragile: fleet.may_lack_routes(now, topology, part),
        };
        Flow::new(
            outlook,
            topology.parts[part].seats,
            learned[part].resting,
            (off | away) - back_on[part],
        )
    };
    ((0..learned.len()).map(flow).collect(), median)
}
