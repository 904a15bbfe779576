//! A question about a few hosts is put to just those hosts, over the path with no relay.
//!
//! Such a *lookup* asks for each receipt and witness together, since no relay is there to learn from that. It
//! gives an answer only if every host in the scope has signed, so it never has to judge a silence. If that is
//! slow to happen, the question also joins a sweep of the fleet, and the first answer stands.
//!
//! A lookup cannot see relays hide the fleet. So it is tried only just after a sweep has shown that they do
//! not. It teaches nothing of presence, blame or load.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, VecDeque},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use tallyproof_registry::{AgentId, Bytes, StoreId};
use tallyproof_sketch::{HostCounts, QueryMask, Serial, Tolerance, Witness};

use super::{
    Collected, Late, Querier, Scope, Ticket, Timeline,
    paths::Paths,
    queue::Request,
    receipts::{Absences, Presence, Receipts},
    sweep::{OpenQuery, OpenSweep, admit},
    topology::Place,
};
use crate::{
    Outbox, Time,
    tuning::TUNING,
    wire::{
        self, Aggregate, DIRECT, Frame, FromAgent, Kind, Prompt, SignedSweep, Stamp, Sweep, ToAgent,
    },
};

/// The most hosts of one lookup. It is also the most that are looked up in one store within [`PER`], which
/// takes a few percent of a DSL line.
const MAX_HOSTS: usize = 16;
const PER: Duration = Duration::from_secs(1);

/// Nor is more than one host in this many looked up. A sweep of so small a fleet costs little more, and tests
/// its relays.
const LEAST_MEMBERS_PER_HOST: usize = 10;

/// For how long it counts that a sweep has shown relays not to be hiding the fleet.
const VOUCHES_FOR: Duration = Duration::from_secs(2);

/// No sweep vouches for this long after one has given up on a fifth. Relays could otherwise hide that from all
/// but every third sweep, and have most lookups verified.
const DOUBTED_FOR: Duration = Duration::from_secs(10);

/// A question joins a sweep too once a reply is overdue. It waits for that only as long as leaves it the usual
/// time, or for this share of its own.
const SHARE_ALONE: f64 = 1.0 / 16.0;

#[derive(Default)]
pub struct Lookups {
    open: Vec<Lookup>,
    /// How many have begun.
    number: u32,
    /// The store of each host that has lately been looked up, oldest first.
    lately: VecDeque<(Time, StoreId)>,
    /// When the rest of the fleet is vouched for.
    vouched: Range<Time>,
    /// When each recent sweep began that has had its say in that.
    judged: Vec<Time>,
    /// The questions that a lookup has answered while they were in a sweep too, and whether the first of
    /// their two events has been passed on.
    doubled: HashMap<Ticket, bool>,
}

struct Lookup {
    ticket: Ticket,
    signed: SignedSweep,
    query: OpenQuery,
    receipts: Receipts,
    /// The hosts whose run has been looked at for [`Querier::take_strays`].
    runs_noted: BTreeSet<AgentId>,
    /// Whether each host has sent a witness. Only its first is checked.
    has_testified: BTreeMap<AgentId, bool>,
    round_trip: Duration,
    ask_at: Time,
    /// `None` once the question has joined a sweep.
    join_at: Option<Time>,
}

impl Querier {
    /// Whether this question would be looked up, and so needs no room in a sweep.
    pub fn can_look_up(&self, now: Time, prompt: &Prompt, scope: &Scope) -> bool {
        self.hosts_to_look_up(now, prompt, scope).is_some()
    }

    fn hosts_to_look_up(&self, now: Time, prompt: &Prompt, scope: &Scope) -> Option<Vec<AgentId>> {
        let is_plain = prompt.errand.is_none() && !prompt.options.needs_fingerprints();
        (is_plain && self.lookups.vouched.contains(&now)).then_some(())?;
        let hosts = Vec::from_iter(scope.agents().take(MAX_HOSTS + 1));
        // The scope may be of another version of the registry.
        hosts.iter().try_for_each(|&it| self.topology.place(it).map(drop))?;
        let store_of = |agent: AgentId| self.topology.registry.agents[agent.index()].store;
        let has_room = |store| {
            let lately = self.lookups.lately.iter().filter(|it| it.1 == store && now - it.0 < PER);
            lately.count() + hosts.iter().filter(|&&it| store_of(it) == store).count() <= MAX_HOSTS
        };
        let should_answer = |&agent: &AgentId| {
            self.has_heard_with_leave(agent) == Some(true)
                && !self.fleet.runs.doubted.contains(&agent)
                && self.paths.contact(agent).is_some()
                && has_room(store_of(agent))
        };
        let most = MAX_HOSTS.min(self.topology.members.len() / LEAST_MEMBERS_PER_HOST);
        let are_few = (1..=most).contains(&hosts.len());
        (are_few && hosts.iter().all(should_answer) && Sweep::can_carry(&[prompt])).then_some(hosts)
    }

    /// Begins a lookup, or else gives the request back.
    pub(super) fn look_up(&mut self, now: Time, mut request: Request) -> Option<Request> {
        let topology = self.topology();
        request.scope = request.scope.under(&topology);
        let Some(hosts) = self.hosts_to_look_up(now, &request.prompt, &request.scope) else {
            return Some(request);
        };
        // Lookups count as another run of this querier, so none can push a sweep out of a replay window.
        let (boot, number) = (Bytes(self.next_serial.boot.0.map(|it| !it)), self.lookups.number);
        let serial = (Serial { boot, number, ..self.next_serial }, 0);
        let requests = std::slice::from_ref(&request);
        let signed = self.fleet.sign(now, serial, requests, &topology, &mut self.rng);
        let (ticket, time) = (request.callers[0].0, request.deadline - request.asked_at);
        let mut query = OpenQuery::new(request, (0, 0), &signed, &topology, &mut self.rng);
        hosts.iter().for_each(|&agent| query.request_extra(now, agent));

        let Lookups { open, number, lately, .. } = &mut self.lookups;
        *number += 1;
        lately.retain(|it| now - it.0 < PER);
        lately.extend(hosts.iter().map(|it| (now, topology.registry.agents[it.index()].store)));
        let round_trip = self.paths.round_trip(hosts.iter().copied()).unwrap_or(TUNING.initial_rtt);
        let spare = time.saturating_sub(TUNING.usual_time).max(time.mul_f64(SHARE_ALONE));
        open.push(Lookup {
            ticket,
            signed,
            query,
            receipts: Receipts::new(topology, &Absences::default())
                .with_leave(self.fleet.runs.leave()),
            runs_noted: BTreeSet::new(),
            round_trip,
            has_testified: hosts.into_iter().map(|it| (it, false)).collect(),
            ask_at: now,
            join_at: Some(now + spare.min(round_trip + TUNING.short_patience)),
        });
        None
    }

    /// Lets a sweep vouch for the fleet, once it has shown enough for its own narrow questions to be verified.
    /// Call it on each tick.
    pub(super) fn vouch(&mut self, now: Time, sweep: &OpenSweep) {
        let Lookups { vouched, judged, .. } = &mut self.lookups;
        if judged.contains(&sweep.started_at) {
            return;
        }
        let (is_short, in_time) =
            (sweep.receipts.may_lack_much(), sweep.spread + TUNING.long_patience);
        // What is merely late is hidden from no answer.
        let is_waiting = sweep.awaits_hosts(now) && !sweep.queries.iter().any(|it| it.is_answered);
        if is_short && (is_waiting || sweep.awake_for(now) < in_time) {
            return;
        }
        judged.retain(|&it| now - it < TUNING.listen_for);
        judged.push(sweep.started_at);
        if is_short {
            vouched.start = now + DOUBTED_FOR;
            return;
        }
        // Most of the hosts that it still lacks are on their way, so the last whole account counts for those.
        let counts = sweep.receipts.counts();
        let known = HostCounts { unheard: counts.unheard.min(self.fleet.unheard_hosts), ..counts };
        let Tolerance { silent_ppm, absent_ppm, .. } = self.topology.registry.settings.into();
        let is_within = |hosts: u64, ppm: u32| hosts * 1_000_000 <= counts.total() * u64::from(ppm);
        if is_within(known.silent(), silent_ppm) && is_within(known.absent(), absent_ppm) {
            // A querier that was frozen reads old receipts.
            vouched.end = vouched.end.max(now.min(sweep.started_at + in_time) + VOUCHES_FOR);
        }
    }

    /// Sends the requests that are due. Returns the questions that must now join a sweep.
    pub(super) fn wake_lookups(&mut self, now: Time, out: &mut Outbox) -> Vec<Request> {
        let mut joining = Vec::new();
        for lookup in &mut self.lookups.open {
            if lookup.ask_at <= now {
                lookup.ask(now, &self.paths, out);
            }
            if lookup.join_at.take_if(|at| *at <= now).is_some() {
                joining.push(lookup.query.request.clone());
            }
        }
        joining
    }

    /// Takes a reply on the path with no relay. `None` unless it is news for a lookup.
    pub(super) fn take_for_lookup(
        &mut self,
        now: Time,
        frame: Frame<'_>,
        reply: &FromAgent,
    ) -> Option<()> {
        let (id, _) = reply.answers()?;
        let at = self.lookups.open.iter().position(|it| it.signed.id() == id)?;
        let lookup = &mut self.lookups.open[at];
        lookup.take(now, frame, reply)?;
        let began = (lookup.query.request.asked_at, lookup.query.request.unix_ms);
        self.fleet.runs.note_strays((&lookup.receipts, began.0), &mut lookup.runs_noted);
        // What a run without leave means is for a sweep to find out.
        if lookup.receipts.with_other_runs().next().is_some() {
            lookup.join_at = lookup.join_at.map(|_| now);
            return Some(());
        }
        let (asked, sampled) = lookup.query.result(now, &lookup.receipts, true);
        if sampled.witnesses.len() < lookup.has_testified.len() {
            return Some(());
        }

        let Lookup { ticket, mut query, receipts, join_at, .. } = self.lookups.open.remove(at);
        let topology = Arc::clone(&receipts.topology);
        let heard = sampled.witnesses.len() as u32;
        let mut collected = Collected::new(asked, sampled, receipts.into(), self.earlier.clone());
        (collected.complete, collected.was_looked_up) = (true, true);
        collected.direct_path.heard = heard;
        collected.parts_not_awaited = (0..topology.parts.len()).collect();
        let closed_ms = (now - began.0).as_millis() as u64;
        collected.timeline =
            Timeline { started_unix_ms: began.1, closed_ms, ..Timeline::default() };

        let late = Late::of_nobody(collected.answer_id(), Arc::clone(&topology.registry));
        self.lookups.doubled.extend(join_at.is_none().then_some((ticket, false)));
        self.deliver((&mut query, began), collected, (&[], Vec::new()), false);
        self.events.push_back(late.into());
        Some(())
    }
}

impl Lookups {
    pub fn wake_at(&self) -> Option<Time> {
        self.open.iter().flat_map(|it| it.join_at.into_iter().chain([it.ask_at])).min()
    }

    pub fn receipts(&mut self) -> impl Iterator<Item = &mut Receipts> {
        self.open.iter_mut().map(|it| &mut it.receipts)
    }

    /// Whether this is the first answer or refusal for a question. That ends its lookup.
    pub fn settle(&mut self, ticket: Ticket) -> bool {
        self.open.retain(|it| it.ticket != ticket);
        let was_settled = self.doubled.remove(&ticket);
        self.doubled.extend((was_settled == Some(false)).then_some((ticket, true)));
        was_settled != Some(true)
    }

    /// Ends them all. Returns the questions that are in no queue or sweep.
    pub fn take_all(&mut self) -> impl Iterator<Item = Ticket> {
        self.open.drain(..).filter(|it| it.join_at.is_some()).map(|it| it.ticket)
    }
}

impl Lookup {
    fn ask(&mut self, now: Time, paths: &Paths, out: &mut Outbox) {
        let (topology, age) = (&*self.receipts.topology, now - self.query.request.asked_at);
        for (&agent, &has_testified) in &self.has_testified {
            let (Some(Place { part, seat }), Some(contact), Some(key)) =
                (topology.place(agent), paths.contact(agent), topology.direct_key(agent))
            else {
                continue;
            };
            let is_heard = self.receipts.presence(agent) == Some(Presence::Heard);
            let (place, query) = ((part as usize, seat), QueryMask::only(0));
            let witness = self.receipts.witness_request(&self.signed, place, query);
            let lacking = [
                (!is_heard).then_some(wire::Request::Receipt),
                (!has_testified).then_some(wire::Request::Witness(witness)),
            ];
            let text = if is_heard || has_testified { &[][..] } else { &self.signed.bytes };
            let (sweep, stamp, copies) = (self.signed.id(), Stamp::at(now), TUNING.copies);
            for request in lacking.into_iter().flatten() {
                let ask = ToAgent::Ask { relay: DIRECT, sweep, stamp, copies, request };
                out.write(contact.address, copies, |to| {
                    key.write(to, Kind::ToAgent, agent.0, &ask, text)
                });
            }
        }
        let pause = self.round_trip.min(TUNING.longest_pause) + TUNING.shortest_pause;
        self.ask_at = now + pause.max(age / 2);
    }

    fn take(&mut self, now: Time, frame: Frame<'_>, reply: &FromAgent) -> Option<()> {
        let (agent, topology) = (AgentId(frame.id), Arc::clone(&self.receipts.topology));
        let has_testified = self.has_testified.get_mut(&agent)?;
        topology.direct_key(agent).filter(|it| it.verifies(frame))?;
        let Place { part, seat } = topology.place(agent)?;
        match *reply {
            FromAgent::Receipt { receipt, .. } => {
                (self.receipts.presence(agent) != Some(Presence::Heard)).then_some(())?;
                let receipt = Aggregate::single(seat, receipt);
                let mut new = self.receipts.open(&self.signed, part as usize, &receipt)?;
                admit(&mut new, &mut self.receipts, std::slice::from_mut(&mut self.query));
                Some(())
            }
            FromAgent::Witness { seal, signature, .. } => {
                (!std::mem::replace(has_testified, true)).then_some(())?;
                let key = topology.registry.agent_key(agent)?;
                let witness = Witness { agent, seal, signature }.check(&self.query.digest, &key)?;
                self.query.insert(now, witness, &topology).map(drop)
            }
            _ => None,
        }
    }
}
