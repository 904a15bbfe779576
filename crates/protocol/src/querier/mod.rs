//! The querier's state machine. It queues questions, puts them to the fleet in sweeps, and remembers
//! what the sweeps showed about the fleet.
//!
//! `wake` is the main loop. `schedule` starts a sweep, `sweep` runs its flows, and `answer` emits
//! each result as an [`Event::Collected`].

mod accusations;
mod blame;
mod cores;
mod coverage;
mod fleet_state;
mod greetings;
mod health;
mod late;
mod lookup;
mod overload;
mod pace;
mod paths;
mod pings;
mod progress;
mod queue;
mod receipts;
mod runs;
mod schedule;
mod scope;
mod sweep;
mod takeover;
mod timeline;
mod topology;
mod trouble;
mod window;

use std::{collections::VecDeque, net::SocketAddr, sync::Arc, time::Duration};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tallyproof_registry::{AgentId, Bytes, QuerierId, Registry, RelayId};
use tallyproof_sketch::{AskOptions, Obstacle, Proof, Serial, Statement, WaitedFor};

use self::{
    accusations::Accusations,
    fleet_state::FleetState,
    lookup::Lookups,
    paths::Paths,
    pings::Pings,
    queue::{Queue, Request},
    sweep::{OpenQuery, OpenSweep},
    takeover::Takeover,
};
pub use self::{
    blame::{Asked, EarlierMatches, PathChanges, Terms},
    cores::Cores,
    coverage::Collected,
    fleet_state::LastHeard,
    health::{FlowHealth, Health, Load},
    late::Late,
    pace::Pace,
    paths::PathState,
    progress::Progress,
    queue::{Capacity, Ticket},
    scope::{Scope, Scoping, TooCostly},
    takeover::{Claim, Copies, Reach},
    timeline::Timeline,
    topology::Topology,
};
use crate::{
    Dated, Node, Outbox, Time,
    farewell::Farewells,
    tuning::TUNING,
    wire::{
        Announcement, Definitions, Down, Fill, Frame, FromAgent, Hint, Kind, Prompt, Sweep, Up,
    },
};

/// How long after its start a sweep still takes receipts.
pub const LATE_WITHIN: Duration = TUNING.listen_for;

pub struct Querier {
    next_ticket: Ticket,
    topology: Arc<Topology>,
    queue: Queue,
    /// See [`Self::set_gathering`].
    gathering: Duration,
    lookups: Lookups,
    /// Oldest first.
    sweeps: Vec<OpenSweep>,
    /// The sweeps that are over, but still listen for late hosts.
    closed: Vec<OpenSweep>,
    next_serial: Serial,
    /// When the latest sweep began.
    started_at: Time,
    fleet: FleetState,
    earlier: EarlierMatches,
    paths: Paths,
    farewells: Farewells,
    /// When the next idle sweep is due, and then one instant on both the monotonic and the Unix
    /// clock, for dating that sweep. `None` if idle sweeps are off.
    idle_sweep: Option<(Time, (Time, u64))>,
    /// The same for a querier that is not watching, but whose last sweeps heard nobody.
    recheck: Option<(Time, (Time, u64))>,
    /// See [`Self::note_awake`].
    awake_at: Option<Time>,
    takeover: Takeover,
    events: VecDeque<Event>,
    cores: Cores,
    rng: StdRng,
}

pub enum Event {
    Collected(Ticket, Box<Collected>),
    /// The question was queued for so long that too little time was left to run it, or the fleet had
    /// been given too much to answer it in time.
    Refused(Ticket),
    /// One follows each `Collected` that has no errand, within [`LATE_WITHIN`] of the start of its sweep.
    Late(Box<Late>),
    /// Proof against a relay that is not yet in quarantine.
    Proven(Proof),
    /// A sweep that began at this time heard these hosts, which had given notice of being off.
    BackOn(Time, Vec<AgentId>),
}

impl From<Late> for Event {
    fn from(late: Late) -> Self {
        Self::Late(Box::new(late))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the fleet has too many questions in flight; try again shortly")]
pub struct Overloaded;

impl Querier {
    /// `seed` must be secret and never used before: nonces and the keys of ranks are drawn from it.
    pub fn new(id: QuerierId, topology: Arc<Topology>, seed: [u8; 32]) -> Self {
        let mut rng = StdRng::from_seed(seed);
        let mut fleet = FleetState::default();
        fleet.pings = Pings::new(&seed);
        Self {
            next_serial: Serial { querier: id, boot: Bytes(rng.random()), number: 0 },
            started_at: Time::default(),
            next_ticket: Ticket(rng.random::<u32>().into()),
            topology,
            queue: Queue::default(),
            gathering: Duration::ZERO,
            lookups: Lookups::default(),
            sweeps: Vec::new(),
            closed: Vec::new(),
            fleet,
            earlier: EarlierMatches::default(),
            paths: Paths::new(u64::from_be_bytes(
                Bytes::truncated(&blake3::derive_key("tallyproof knock cookies v1", &seed)).0,
            )),
            farewells: Farewells::default(),
            idle_sweep: None,
            recheck: None,
            awake_at: None,
            takeover: Takeover::default(),
            events: VecDeque::new(),
            cores: Cores::default(),
            rng,
        }
    }

    pub fn set_cores(&mut self, cores: Cores) {
        self.cores = cores;
    }

    /// The version of the registry for which to work out a [`Scope`].
    pub fn topology(&self) -> Arc<Topology> {
        Arc::clone(&self.topology)
    }

    /// Like [`Self::ask_in`], but first works out the scope, which can take seconds. So it suits
    /// only virtual time.
    pub fn ask_with(
        &mut self,
        now: Time,
        unix_ms: u64,
        expression: &str,
        options: AskOptions,
        budget: Duration,
    ) -> Result<Ticket, Overloaded> {
        self.put(now, unix_ms, Prompt::new(expression, options), budget)
    }

    /// Like [`Self::ask_with`], for a question that may have an errand.
    pub fn put(
        &mut self,
        now: Time,
        unix_ms: u64,
        prompt: Prompt,
        budget: Duration,
    ) -> Result<Ticket, Overloaded> {
        let scope = Scope::new(self.topology(), &prompt.expression).map_err(|_| Overloaded)?;
        self.ask_in(now, unix_ms, (prompt, scope), budget)
    }

    /// Queues a question. [`Self::poll`] returns an event with the same ticket within `budget`. The
    /// caller must have checked that `expression` compiles.
    pub fn ask_in(
        &mut self,
        now: Time,
        unix_ms: u64,
        question: (Prompt, Scope),
        budget: Duration,
    ) -> Result<Ticket, Overloaded> {
        let (prompt, scope) = &question;
        let is_admitted = self.room_for(now, prompt) > 0 || self.can_look_up(now, prompt, scope);
        is_admitted.then_some(()).ok_or(Overloaded)?;
        self.enqueue((now, unix_ms), question, budget, false)
    }

    /// Like [`Self::ask_in`], but ahead of all that wait, and however many they are. The caller must
    /// itself limit how much it asks in this way.
    pub fn ask_first(
        &mut self,
        now: Time,
        unix_ms: u64,
        question: (Prompt, Scope),
        budget: Duration,
    ) -> Result<Ticket, Overloaded> {
        self.enqueue((now, unix_ms), question, budget, true)
    }

    fn enqueue(
        &mut self,
        (now, unix_ms): (Time, u64),
        (prompt, scope): (Prompt, Scope),
        budget: Duration,
        goes_first: bool,
    ) -> Result<Ticket, Overloaded> {
        if !Sweep::can_carry(&[&prompt]) {
            return Err(Overloaded);
        }
        let (ticket, deadline) = (self.next_ticket, now + budget.min(TUNING.sweep_lifetime));
        self.next_ticket.0 += 1;
        let came_alone = self.queue.len() == 0 && self.has_no_caller();
        let request = Request {
            callers: vec![(ticket, unix_ms)],
            weight: Fill::weight(&prompt),
            prompt,
            is_narrow: (1..scope.seats.len() / 2)
                .contains(&scope.seats.iter().filter(|it| !it.is_empty()).count()),
            came_alone,
            goes_first,
            scope: scope.into(),
            asked_at: now,
            unix_ms,
            deadline,
        };
        if let Some(request) = self.look_up(now, request) {
            self.queue.push(request);
        }
        Ok(ticket)
    }

    /// Turns idle sweeps on or off. One querier should run them, so that unheard stores are noticed
    /// while nobody is asking, and so that agents know that their links work.
    pub fn set_watching(&mut self, now: Time, unix_ms: u64, is_watching: bool) {
        self.fleet.changed_paths.date(now);
        if is_watching != self.idle_sweep.is_some() {
            // A querier often loses the lead for a fault of its own link, which looks like theirs.
            self.fleet.droppers = Default::default();
        }
        self.fleet.is_current &= is_watching && self.idle_sweep.is_some();
        let due = self.idle_sweep.map_or(now + TUNING.long_patience, |(due, _)| due);
        self.idle_sweep = is_watching.then_some((due, (now, unix_ms)));
        let due = self.recheck.map_or(now + schedule::RECHECK_EVERY, |(due, _)| due);
        self.recheck =
            (!is_watching && self.fleet.pings.is_deaf()).then_some((due, (now, unix_ms)));
    }

    /// Later sweeps carry the sweeper's epoch, by which relays tell them from recordings.
    pub fn set_term(&mut self, term: u64) {
        self.fleet.term = self.fleet.term.max(term.try_into().unwrap_or(u32::MAX));
    }

    /// Tells relays to fetch this version of the registry, ahead of [`Self::set_topology`]. Those that
    /// their parents may not tell are told directly.
    pub fn announce(&self, registry_version: u32, out: &mut Outbox) {
        let message = Down::Announcement(Announcement::new(&self.topology.key, registry_version));
        let is_untold = |parents: &[RelayId]| {
            let answering = parents.iter().filter(|&&it| !self.fleet.pings.is_silent(it));
            answering.count() * 2 <= parents.len()
        };
        for (id, relay) in self.topology.registry.serving().filter(|it| is_untold(&it.1.parents)) {
            let Some(key) = self.topology.relay_key(id) else { continue };
            out.write(relay.address, 2 * TUNING.copies, |buffer| {
                key.write(
                    buffer,
                    Kind::FromQuerier,
                    self.next_serial.querier.0.into(),
                    &message,
                    &[],
                );
            });
        }
    }

    /// Sweeps in progress finish under the version that they began with.
    pub fn set_topology(&mut self, topology: Arc<Topology>) {
        self.expect_registry(&topology.registry);
        // Hosts that have long had no sweep all check in, so they get one by the new paths at once.
        if !topology.registry.extra_paths.is_subset(&self.topology.registry.extra_paths) {
            self.idle_sweep.iter_mut().for_each(|(due, _)| *due = self.started_at);
        }
        self.topology = topology;
        self.check_proofs();
    }

    /// Takes a version that has been announced. Relays and hosts may follow it before sweeps do.
    pub fn expect_registry(&mut self, next: &Registry) {
        let mut changes = PathChanges::since(&self.topology.registry);
        changes.add(next, Duration::ZERO);
        self.expect_paths(changes);
    }

    /// Takes changes that hosts may have yet to learn of, such as those from before this querier started.
    pub fn expect_paths(&mut self, changes: PathChanges) {
        self.fleet
            .changed_paths
            .note(changes)
            .into_iter()
            .for_each(|it| self.fleet.droppers.forget(it));
    }

    /// No order is routed through these relays.
    pub fn set_quarantine(&mut self, proofs: Vec<Proof>) {
        self.set_quarantine_of(proofs.into_iter().map(|proof| (proof.relay(), proof)));
    }

    /// The same, for relays that may have had other IDs when they were convicted.
    pub fn set_quarantine_of(&mut self, relays: impl IntoIterator<Item = (RelayId, Proof)>) {
        self.fleet.quarantined.keys().for_each(|&relay| self.fleet.droppers.forget(relay));
        let FleetState { quarantined, proven_since, .. } = &mut self.fleet;
        let before = std::mem::replace(quarantined, relays.into_iter().collect());
        proven_since.retain(|it, _| quarantined.get(it) == before.get(it));
        self.check_proofs();
    }

    fn check_proofs(&mut self) {
        let FleetState { quarantined, proven_since, .. } = &mut self.fleet;
        let registry = &self.topology.registry;
        for (&relay, proof) in quarantined.iter().filter(|(id, proof)| **id == proof.relay()) {
            if !proven_since.contains_key(&relay) && proof.holds(registry) {
                proven_since.insert(relay, registry.version);
            }
        }
    }

    /// Names this catalogue in every later sweep. If it is new, the next idle sweep starts at once.
    pub fn set_content(&mut self, now: Time, hint: Hint) {
        let version = |hint: Hint| hint.edition.map_or(0, |it| it.version);
        if version(std::mem::replace(&mut self.fleet.indicators, hint)) < version(hint) {
            self.idle_sweep.iter_mut().for_each(|(due, _)| *due = now);
        }
    }

    pub fn set_definitions(&mut self, definitions: Definitions) {
        self.fleet.definitions = definitions;
    }

    /// Those that have come since the last call. They excuse nobody until they are saved as notices.
    pub fn take_farewells(&mut self) -> Farewells {
        std::mem::take(&mut self.farewells)
    }

    /// A host stops before its notice is saved, so open sweeps take new notices too.
    pub fn set_switched_off(&mut self, agents: Arc<Vec<AgentId>>) {
        let open = self.sweeps.iter_mut().filter(|it| !it.is_answered());
        open.for_each(|sweep| sweep.take_notices(&agents));
        self.fleet.absences.switched_off = agents;
    }

    /// A host has shown over HTTPS that it is running. The next sweeps wait for it, however long it
    /// has been silent.
    pub fn expect(&mut self, now: Time, agent: AgentId) {
        self.fleet.expect(now, &self.topology, agent);
    }

    /// The hosts that are listed as away, but have shown this querier that they are running.
    pub fn returns(&self) -> Vec<AgentId> {
        let (away, returned) = (&self.fleet.absences.away, &self.fleet.absences.returned);
        returned.keys().copied().filter(|it| away.binary_search(it).is_ok()).collect()
    }

    /// Takes the sweeper's [`Self::returns`], so that a new sweeper expects those hosts too.
    pub fn learn_returns(&mut self, now: Time, agents: &[AgentId]) {
        self.fleet.forget_returns(now, &self.topology);
        agents.iter().for_each(|&agent| self.expect(now, agent));
    }

    /// The hosts that have for long been neither heard nor checked in, in order of ID. Later sweeps
    /// count those that they do not hear as away, and not as unheard.
    pub fn set_away(&mut self, agents: Arc<Vec<AgentId>>) {
        self.fleet.absences.away = agents;
    }

    /// The hosts that have checked in since they fell silent. Later sweeps list those that are
    /// still unheard as cut off.
    pub fn set_cut_off(&mut self, agents: Arc<Vec<AgentId>>) {
        self.fleet.absences.cut_off = agents;
    }

    /// Learns from a saved answer that was collected by another querier, or before a restart. This
    /// keeps the querier ready to take over, so relays gain nothing by waiting for a failover.
    pub fn learn_from(&mut self, unix_ms: u64, saved: &Statement) {
        self.learn_matches(unix_ms, saved);
        if saved.coverage.fleet.heard > 0 && self.fleet.last_heard.swept_at < Some(unix_ms) {
            self.fleet.pings.end_silence();
        }
        if self.fleet.last_heard.swept_at < Some(unix_ms) && saved.shows_whole_fleet() {
            self.fleet.own_sweep = None;
            let absent = saved.hosts.absent(|_| true);
            self.fleet.last_heard.update(unix_ms, saved.registry_version, absent);
            let unheard = self.topology.seats_of(saved.hosts.unheard.iter());
            self.fleet.miss(&self.topology, unheard.into_iter());
        }
    }

    /// When the sweep behind [`Self::last_heard`] began, unless that is from a saved answer.
    pub fn own_sweep(&self) -> Option<Time> {
        self.fleet.own_sweep
    }

    /// Learns only which hosts testified or were judged hidden, and not which hosts were heard.
    /// This suits a query that was cut short.
    pub fn learn_matches(&mut self, unix_ms: u64, saved: &Statement) {
        self.earlier.remember_saved(unix_ms, saved, &self.topology);
    }

    /// Runs the sweep, answers its queries that are ready or out of time, and learns from it.
    /// Returns false once it is over.
    fn advance(&mut self, now: Time, sweep: &mut OpenSweep, out: &mut Outbox) -> bool {
        let known = sweep.reports.proofs.len();
        sweep.note_freeze(now);
        sweep.uncopied_since = self.uncopied_since();
        sweep.check_replies(now, &mut self.fleet, &self.cores);
        self.fleet.forgers.update(now, std::mem::take(&mut sweep.reports.forgeries));
        self.fleet.has_met_strangers |= sweep.reports.has_strangers;
        let refused = sweep.give_turns(now, &self.sweeps, &mut self.fleet.limits);
        self.events.extend(refused.into_iter().map(Event::Refused));
        sweep.tick(now, &self.fleet, &mut self.rng, out);
        sweep.ask_directly(now, &mut self.paths, &mut self.rng, out);
        sweep.seek_texts(now, (&self.fleet, &mut self.paths), &mut self.rng, out);
        self.events.extend(sweep.reports.proofs[known..].iter().cloned().map(Event::Proven));
        if sweep.is_overdue(now) && !sweep.is_crowded(&self.fleet) {
            self.fleet.trouble.note(now);
        }
        if sweep.awaited().is_empty() && !std::mem::replace(&mut sweep.is_accounted, true) {
            self.fleet.account(now, sweep.account(&self.fleet));
        }
        if !sweep.awaits_hosts(now) && !std::mem::replace(&mut sweep.has_called_roll, true) {
            self.fleet.call_roll(sweep.roll());
        }
        self.vouch(now, sweep);
        sweep.end_overtime(now);
        let mut given = 0;
        for index in 0..sweep.queries.len() {
            if !sweep.queries[index].is_answered
                && !sweep.queries[index].awaits_turn()
                && let Some(waited_for) = sweep.answer_due(now, index, given)
            {
                self.answer(now, sweep, index, waited_for);
                given += 1;
            }
        }
        sweep.weigh_load(now, &mut self.fleet);
        self.events.extend(sweep.close_records(now, &self.fleet).into_iter().map(Event::from));
        if !sweep.is_over(now) {
            return true;
        }
        self.fleet.changed_paths.date(now);
        let FleetState { droppers, quarantined, changed_paths, pings, .. } = &mut self.fleet;
        droppers.update(
            now,
            (sweep.crossings(), sweep.witnessed()),
            quarantined,
            changed_paths,
            pings,
        );
        let bypassed = sweep.end_direct(&mut self.paths);
        self.fleet.end_sweep(sweep.roll(), sweep.had_many_slow_hosts(), bypassed);
        let back_on = sweep.back_on();
        self.events
            .extend((!back_on.is_empty()).then_some(Event::BackOn(sweep.started_at, back_on)));
        false
    }

    fn answer(&mut self, now: Time, sweep: &mut OpenSweep, index: usize, waited_for: WaitedFor) {
        sweep.queries[index].is_answered = true;
        if !sweep.lacks_many() {
            self.fleet.trouble.note_sound(now, sweep.started_at);
        }
        if sweep.queries[index].request.callers.is_empty() {
            return;
        }
        // Relays could stall another query, and hide from this query the matches that the stalled
        // one has revealed. So remember the matches of all open queries first.
        for OpenSweep { queries, receipts, unix_ms, .. } in &mut self.sweeps {
            for open in queries.iter_mut().filter(|it| it.has_shown_more) {
                self.earlier.remember_open(
                    open.show(),
                    Vec::new(),
                    (receipts, *unix_ms),
                    &self.fleet.runs.doubted,
                );
            }
        }
        self.earlier.excuse_witnesses(|it| sweep.has_stopped(it, &self.paths, &self.fleet));
        let query = &sweep.queries[index];
        let complete = sweep.is_complete(now, query);
        let (asked, sampled) = query.result(now, &sweep.receipts, complete);
        let withheld = sampled.withheld();
        let mut collected =
            Collected::new(asked, sampled, Arc::clone(&sweep.receipts), self.earlier.clone());
        (collected.complete, collected.was_interrupted) = (complete, sweep.was_interrupted());
        collected.waited_for = waited_for;
        collected.direct_path = sweep.account_for_direct(query, &self.paths, &self.fleet);
        // The hosts that have filled the direct path's bound count, wherever they are.
        if collected.direct_path.left_out == 0 {
            collected.parts_not_awaited = sweep.parts_spared_by(query);
        }
        let in_part = |&part: &usize| sweep.receipts.counts_in(part..part + 1).unheard;
        let not_awaited: u32 = collected.parts_not_awaited.iter().map(in_part).sum();
        let slowest_store = sweep.slowest_store(query);
        collected.timeline = sweep.timeline(now, query, slowest_store);
        let is_spoiled = collected.is_spoiled(not_awaited);
        collected.obstacle = sweep::find_obstacle(sweep, &query.request.scope, &self.fleet);
        let is_refused = sweep.judge(now, index, is_spoiled, &mut self.fleet)
            && !matches!(collected.obstacle, Some(Obstacle::TopRelaysDown | Obstacle::RelaysDown));
        if is_spoiled && !is_refused {
            self.fleet.trouble.note(now);
            // Another querier would meet the same late stores, and bring them the same load.
            let query = &sweep.queries[index];
            if sweep.company == 1 || !sweep.lacks_only_late_replies(now, query, &self.fleet) {
                self.count_poor_answer(now, sweep);
            }
        } else if !is_spoiled && not_awaited == 0 {
            self.count_sound_answer();
        }
        self.fleet.droppers.clear(now, sweep.crossings(), &self.fleet.pings);
        if let Some(store) = slowest_store {
            *self.fleet.waited_for.entry(store).or_default() += 1;
        }
        if !is_refused && sweep.queries[index].request.prompt.errand.is_none() {
            sweep.listen(index, &collected.parts_not_awaited, self.fleet.pings.latest());
        }
        // No relay is then to blame for the witnesses that are missing.
        let withheld = if is_refused { Vec::new() } else { withheld };
        let (began, found) =
            ((sweep.started_at, sweep.unix_ms), (&*sweep.reports.proofs, withheld));
        self.deliver((&mut sweep.queries[index], began), collected, found, is_refused);
    }

    /// Every answer leaves by this, be it a sweep's or a lookup's. So a check that all need goes here.
    fn deliver(
        &mut self,
        (query, (started_at, unix_ms)): (&mut OpenQuery, (Time, u64)),
        mut collected: Collected,
        (proofs, withheld): (&[Proof], Vec<AgentId>),
        is_refused: bool,
    ) {
        let topology = Arc::clone(&collected.receipts().topology);
        (collected.proofs, collected.suspected_forgers, collected.suspected_relays) =
            Accusations::new(&topology, &self.fleet, proofs).for_evidence(&topology.registry);
        let (receipts, doubted) = (collected.receipts(), &self.fleet.runs.doubted);
        self.earlier.remember_open(query.show(), withheld, (receipts, unix_ms), doubted);
        let awaits_knocks =
            self.awaits_knocks((receipts, started_at), (&query.request.scope, query.matched));
        collected.awaits_knocks = awaits_knocks && collected.complete;
        collected.complete &= !awaits_knocks;
        for (caller, &(ticket, asked_ms)) in query.callers().zip(&query.request.callers) {
            self.events.push_back(match is_refused {
                true => Event::Refused(ticket),
                false => Event::Collected(ticket, Box::new(collected.for_caller(caller, asked_ms))),
            });
        }
    }

    /// Authenticates a datagram from a top relay, and hands its replies to their sweep.
    fn take_up(&mut self, at @ Dated { now, .. }: Dated, frame: Frame<'_>) -> Option<()> {
        let (top, id) = (RelayId(frame.id), frame.peek()?);
        let is_closed = self.closed.iter().any(|it| it.signed.id() == id);
        let sweep =
            self.sweeps.iter_mut().chain(&mut self.closed).find(|it| it.signed.id() == id)?;
        if sweep.seen.contains(&(top, frame.mac)) {
            return None;
        }
        // A sweep keeps the layers and the keys that it began with.
        let is_top = sweep.receipts.topology.registry.reports_to_queriers(top);
        (is_top && !self.fleet.quarantined.contains_key(&top)).then_some(())?;
        let Up { replies, .. } = sweep.receipts.topology.relay_key(top)?.open(frame)?;
        sweep.seen.insert((top, frame.mac));
        if is_closed {
            sweep.take_late(at, (top, replies.into_owned()), &mut self.fleet);
            self.events.extend(sweep.close_records(now, &self.fleet).into_iter().map(Event::from));
            return Some(());
        }
        sweep.take(at, top, replies.into_owned());
        Some(())
    }

    /// Takes a datagram of the path with no relay.
    fn take_direct(
        &mut self,
        at @ Dated { now, .. }: Dated,
        from: SocketAddr,
        frame: Frame<'_>,
        out: &mut Outbox,
    ) -> Option<()> {
        let (agent, message) = (AgentId(frame.id), frame.peek::<FromAgent>()?);
        if let FromAgent::Knock(knock) = message {
            let key = self.topology.direct_key(agent).filter(|it| it.verifies(frame))?;
            self.paths.take_knock(now, (agent, &key, from), knock, out);
            self.expect_if_away(now, agent);
            self.tell_of_moves((agent, &key, from), frame.peek::<(FromAgent, _)>()?.1, out);
            return Some(());
        }
        if let FromAgent::Greeting(greeting) = message {
            let key = self.topology.direct_key(agent).filter(|it| it.verifies(frame))?;
            let path = self.direct_address(agent);
            self.paths.greetings.pass_on(now, (agent, &key, from), (path, greeting), out);
            return Some(());
        }
        self.take_for_lookup(now, frame, &message);
        let (id, _) = message.answers()?;
        let sweep =
            self.sweeps.iter_mut().chain(&mut self.closed).find(|it| it.signed.id() == id)?;
        sweep.receipts.topology.direct_key(agent).filter(|it| it.verifies(frame))?;
        self.paths.take_reply(agent, from, &sweep.receipts.topology);
        sweep.take_direct(at, agent, &message, &mut self.paths, &mut self.fleet)?;
        self.events.extend(sweep.close_records(now, &self.fleet).into_iter().map(Event::from));
        Some(())
    }
}

impl Node for Querier {
    fn receive(&mut self, now: Time, from: SocketAddr, datagram: &[u8], out: &mut Outbox) {
        self.receive_dated(now.into(), from, datagram, out);
    }

    fn receive_dated(&mut self, at: Dated, from: SocketAddr, datagram: &[u8], out: &mut Outbox) {
        Frame::parse(datagram).and_then(|frame| match frame.kind {
            Kind::FromChild => self.take_and_copy(at, frame, datagram),
            Kind::FromAgent => self.take_direct_and_copy(at, from, frame, out),
            Kind::Farewell => self.farewells.take(&self.topology, from, frame),
            Kind::Pong => self
                .fleet
                .pings
                .take_pong(&self.topology, frame)
                .and_then(|()| self.count_pong(at.now, frame)),
            _ => None,
        });
    }

    fn wake(&mut self, now: Time, out: &mut Outbox) {
        while self.wake_at().is_some_and(|due| due <= now) {
            self.wake_lookups(now, out).into_iter().for_each(|it| self.queue.push(it));
            if self.next_start().is_some_and(|start| start <= now) {
                self.start_sweep(now);
                self.copy_newest_sweep();
            }

            self.events.extend(self.queue.take_late(now, schedule::LEAST_TIME).map(Event::Refused));
            for _ in 0..self.sweeps.len() {
                let mut sweep = self.sweeps.remove(0);
                if sweep.wake_at() > now || self.advance(now, &mut sweep, out) {
                    self.sweeps.push(sweep);
                } else {
                    sweep.note_strays(&mut self.fleet.runs);
                    self.closed.extend(sweep.close());
                }
            }
            for mut over in self.closed.extract_if(.., |it| it.listens_until() <= now) {
                over.note_strays(&mut self.fleet.runs);
                self.events
                    .extend(over.close_records(now, &self.fleet).into_iter().map(Event::from));
            }
        }
    }

    fn note_sent(&mut self, now: Time) {
        self.sweeps.iter_mut().for_each(|it| it.note_sent(now));
    }

    fn wake_at(&self) -> Option<Time> {
        (self.sweeps.iter().map(OpenSweep::wake_at))
            .chain(self.queue.next_late(schedule::LEAST_TIME))
            .chain(self.closed.iter().map(OpenSweep::listens_until))
            .chain(self.next_start())
            .chain(self.lookups.wake_at())
            .min()
    }
}
