//! The account of one sweep: who was heard, and what each said.

mod findings;
mod leave;

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use tallyproof_registry::{AgentId, StoreId};
use tallyproof_sketch::{Fingerprint, HostCounts, HostSets, QueryMask, ReceiptKey, Verdict};

use self::findings::{ByQuery, Findings};
pub use self::leave::Leave;
use crate::{
    Time,
    querier::{Topology, topology::Place},
    wire::{Aggregate, Form, Seats, SignedSweep, WitnessRequest},
};

/// Sweeps are paged only while at most one host in so many cannot read that. As many may be unheard.
const HOSTS_PER_OLD_AGENT: usize = 10_000;

#[derive(Clone)]
pub struct Receipts {
    pub topology: Arc<Topology>,
    /// The hosts whose receipt has arrived, indexed by part.
    heard: Vec<Seats>,
    /// Those of them that have come only over the path with no relay.
    pub bypassed: Vec<Seats>,
    /// Those of them whose agents cannot read pages. In a paged sweep they fail every query.
    old: Vec<Seats>,
    /// How many have shown that theirs can.
    marked: u64,
    /// The hosts that no relay is meant to bring, heard or not. None of them is ever `bypassed`.
    pub unrelayed: Vec<Seats>,
    /// That of this sweep.
    form: Form,
    /// The hosts that have given notice of being off, before the sweep or while unheard in it, by part.
    noticed: Vec<Seats>,
    /// The hosts that were away, and those that were cut off, when the sweep began, indexed by part.
    away: Vec<Seats>,
    pub cut_off: Vec<Seats>,
    /// Those of `away` that are dormant.
    dormant: Vec<Seats>,
    /// The hosts that had lately come back from being away, indexed by part.
    returned: Vec<Seats>,
    /// The hosts that one query did not wait for, indexed by part. See [`Self::excuse`].
    excused: Vec<Seats>,
    /// Of the whole fleet. [`Self::change`] keeps them current.
    counts: HostCounts,
    /// By part. Copies of the receipts share the parts that they leave unchanged.
    findings: Vec<Arc<Findings>>,
    /// By part, then by seat, and then by grouped query. Empty if the sweep has none.
    fingerprints: Vec<Arc<Vec<Fingerprint>>>,
    /// How many each host has.
    grouped: usize,
    pub leave: Leave,
    /// The hosts that were heard from another run, and that run.
    other_runs: Arc<BTreeMap<AgentId, u32>>,
}

/// Receipts of one part that have been checked and decrypted.
pub struct Opened {
    pub part: usize,
    pub seats: Seats,
    form: Form,
    old: Seats,
    marked: u64,
    hosts: Vec<(u8, AgentId)>,
    findings: Findings,
    /// The seats that each query's samples might take, once it has been [sifted](Self::sift).
    candidates: Option<ByQuery>,
    /// In the order of `hosts`, each of which has as many.
    fingerprints: Vec<Fingerprint>,
    other_runs: Vec<(AgentId, u32)>,
}

impl Opened {
    /// Leaves out the hosts that were `heard` before. `None` unless every receipt in the aggregate
    /// is its host's own, for this sweep. A run without leave fails what it does not match.
    pub fn new(
        (topology, leave): (&Topology, &Leave),
        sweep: &SignedSweep,
        (part, heard): (usize, Seats),
        aggregate: &Aggregate,
    ) -> Option<Self> {
        let queries = sweep.sweep.queries();
        (aggregate.seats() - topology.parts[part].seats).is_empty().then_some(())?;
        let with_key = |(seat, text)| {
            let (agent, key) = *topology.host(part, seat);
            let run = aggregate.run_of(seat).unwrap_or_else(|| leave.run(agent));
            (seat, (agent, run, key.of_run(run)), text)
        };
        let mut receipts = Vec::with_capacity(aggregate.seats().len());
        receipts.extend(aggregate.halves().map(with_key));
        let tags = receipts
            .iter()
            .map(|&(_, (agent, _, key), text)| key.tag_of(&sweep.digest, agent, text));
        (tags.fold(0, |all, tag| all ^ tag) == aggregate.tag).then_some(())?;
        let grouped = usize::from(sweep.sweep.grouped);
        let words = |verdicts: u128| match sweep.sweep.form_read_by(verdicts.into()) {
            Some(Form::Paged) => [sweep.sweep.receipt_words(); 2],
            _ => [0, grouped],
        };
        receipts.iter().all(|it| words(it.2.0).contains(&it.2.1.len())).then_some(())?;
        let (mut fingerprints, mut old, mut marked) = (Vec::new(), Seats::default(), 0);
        let (mut hosts, mut findings, mut other_runs) =
            (Vec::with_capacity(receipts.len()), Findings::default(), Vec::new());
        for (seat, (agent, run, key), text) in
            receipts.into_iter().filter(|it| !heard.contains(it.0))
        {
            let mut verdicts = key.decrypt_halves(&sweep.digest, agent, queries, text);
            let form = sweep.sweep.form_read_by(text.0.into());
            marked += u64::from(form == Some(Form::Paged));
            if form == Some(Form::Plain) {
                old.insert(seat);
                if sweep.sweep.form() == Form::Paged {
                    verdicts = (0..queries).map(|_| Verdict::Error).collect();
                }
            }
            if run != leave.run(agent) {
                other_runs.push((agent, run));
            }
            if !leave.is_with(agent, run) && !leave.may_be_lost(agent) {
                let doubted = |it| if it == Verdict::NoMatch { Verdict::Error } else { it };
                verdicts = (0..queries).map(|query| doubted(verdicts.get(query))).collect();
            }
            findings.note(seat, verdicts);
            hosts.push((seat, agent));
            if grouped > 0 {
                // An agent that is too old has sent none, and zeros say so. Further words are verdicts.
                let words = &text.1[..grouped.min(text.1.len())];
                fingerprints.extend(&*key.mask(&sweep.digest, agent, words));
                fingerprints.resize(grouped * hosts.len(), Fingerprint::default());
            }
        }
        Some(Self {
            part,
            seats: aggregate.seats() - heard,
            form: sweep.sweep.form(),
            old,
            marked,
            hosts,
            findings,
            candidates: None,
            fingerprints,
            other_runs,
        })
    }

    /// Turns the matches of hosts that have none of these seats into failures, and returns them.
    pub fn fail_matches_outside(&mut self, query: usize, allowed: Seats) -> Vec<AgentId> {
        let outside = self.matched(query) - allowed;
        if outside.is_empty() {
            return Vec::new();
        }
        *self.findings.matched.of(query) -= outside;
        *self.findings.failed.of(query) |= outside;
        self.hosts.iter().filter(|it| outside.contains(it.0)).map(|it| it.1).collect()
    }

    /// The hosts that match the query at this position in the sweep.
    pub fn matches(&self, query: usize) -> impl Iterator<Item = AgentId> {
        self.agents(self.matched(query))
    }

    pub fn matched(&self, query: usize) -> Seats {
        self.findings.matched.get(query)
    }

    /// Takes the seats that each query's samples might take. They will take no others.
    pub fn sift(&mut self, candidates: impl Fn(&Self, usize) -> Seats, queries: usize) {
        let mut all = ByQuery::default();
        for query in 0..queries {
            let seats = candidates(self, query);
            if !seats.is_empty() {
                *all.of(query) = seats;
            }
        }
        self.candidates = Some(all);
    }

    pub fn candidates(&self, query: usize) -> Seats {
        self.candidates.as_ref().map_or(self.seats, |it| it.get(query))
    }

    /// How many hosts it has.
    pub fn len(&self) -> usize {
        self.hosts.len()
    }

    /// Each host, and whether it matches the query.
    fn hosts(&self, query: usize) -> impl Iterator<Item = (AgentId, bool)> {
        let matched = self.matched(query);
        self.hosts.iter().map(move |&(seat, agent)| (agent, matched.contains(seat)))
    }

    /// The hosts of some of its seats.
    pub fn agents(&self, seats: Seats) -> impl Iterator<Item = AgentId> {
        let mut hosts = self.hosts.iter();
        seats.iter().map_while(move |seat| Some(hosts.find(|it| it.0 == seat)?.1))
    }

    /// Each match of a query, with the fingerprint in this `slot` of its receipt.
    pub fn fingerprints(
        &self,
        query: usize,
        slot: usize,
    ) -> impl Iterator<Item = (Place, Fingerprint)> {
        let (part, each) = (self.part as u32, self.grouped());
        let all = self.hosts.iter().zip(self.hosts(query)).enumerate();
        all.filter(|(_, (_, (_, is_match)))| *is_match).map(move |(at, (&(seat, _), _))| {
            (Place { part, seat }, self.fingerprints[at * each + slot])
        })
    }

    fn grouped(&self) -> usize {
        self.fingerprints.len() / self.hosts.len().max(1)
    }
}

/// What the queriers know of hosts from their notices and check-ins, where no relay is.
#[derive(Clone, Default)]
pub struct Absences {
    /// The hosts that have given notice that they are off.
    pub switched_off: Arc<Vec<AgentId>>,
    /// The hosts that have for long been neither heard nor checked in.
    pub away: Arc<Vec<AgentId>>,
    /// Those of `away` that an admin has expired.
    pub dormant: Arc<Vec<AgentId>>,
    /// The hosts that have checked in since they fell silent.
    pub cut_off: Arc<Vec<AgentId>>,
    /// When away hosts showed that they are running. This overrides `away`, which lags.
    pub returned: BTreeMap<AgentId, Time>,
}

/// A host has the first of these that applies. So a receipt shows that it is running, whatever was
/// thought of it before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    Heard,
    SwitchedOff,
    Away,
    /// Its labels rule out a match, and the query did not wait for it.
    NotAsked,
    Unheard,
}

impl Receipts {
    pub fn new(topology: Arc<Topology>, absences: &Absences) -> Self {
        let nobody = vec![Seats::default(); topology.parts.len()];
        let returned = topology.seats_of(absences.returned.keys().copied());
        let [away, dormant] = [&absences.away, &absences.dormant].map(|agents| {
            let seats = topology.seats_of(agents.iter().copied());
            Vec::from_iter(seats.iter().zip(&returned).map(|(&seats, &back)| seats - back))
        });
        let mut new = Self {
            counts: HostCounts::default(),
            heard: nobody.clone(),
            bypassed: nobody.clone(),
            unrelayed: nobody.clone(),
            old: nobody.clone(),
            marked: 0,
            form: Form::Plain,
            noticed: topology.seats_of(absences.switched_off.iter().copied()),
            away,
            dormant,
            returned,
            cut_off: topology.seats_of(absences.cut_off.iter().copied()),
            excused: nobody,
            findings: topology.parts.iter().map(|_| Arc::default()).collect(),
            fingerprints: Vec::new(),
            grouped: 0,
            leave: Leave::default(),
            other_runs: Arc::default(),
            topology,
        };
        new.recount();
        new
    }

    fn recount(&mut self) {
        self.counts = self.counts_in(0..self.heard.len());
    }

    /// Makes a change to who is present in one part.
    fn change(&mut self, part: usize, change: impl FnOnce(&mut Self)) {
        self.counts -= self.counts_in(part..part + 1);
        change(self);
        self.counts += self.counts_in(part..part + 1);
    }

    pub fn take_notices(&mut self, part: usize, seats: Seats) {
        self.change(part, |it| it.noticed[part] |= seats);
    }

    /// The hosts that were heard although they had given notice of being off.
    pub fn back_on(&self) -> impl Iterator<Item = AgentId> {
        let of = |part| self.topology.agents(part, self.noticed[part] & self.heard[part]);
        (0..self.heard.len()).flat_map(of)
    }

    pub fn with_leave(self, leave: Leave) -> Self {
        Self { leave, ..self }
    }

    /// Checks and decrypts an aggregate. See [`Opened::new`].
    pub fn open(&self, sweep: &SignedSweep, part: usize, aggregate: &Aggregate) -> Option<Opened> {
        Opened::new((&self.topology, &self.leave), sweep, (part, self.heard[part]), aggregate)
    }

    /// The run that was heard, or else the one that has leave.
    pub fn run(&self, agent: AgentId) -> u32 {
        self.other_runs.get(&agent).copied().unwrap_or_else(|| self.leave.run(agent))
    }

    pub fn has_leave(&self, agent: AgentId) -> bool {
        self.leave.is_with(agent, self.run(agent))
    }

    /// The hosts that were heard from another run than had leave when the sweep began.
    pub fn with_other_runs(&self) -> impl Iterator<Item = AgentId> {
        self.other_runs.keys().copied()
    }

    pub fn without_leave(&self) -> impl Iterator<Item = AgentId> {
        self.other_runs.keys().copied().filter(|&it| !self.has_leave(it))
    }

    /// Only for `sweep::admit`, which has the queries vet them.
    pub fn insert(&mut self, new: &Opened) {
        if !new.findings.is_empty() {
            Arc::make_mut(&mut self.findings[new.part]).add(&new.findings);
        }
        self.change(new.part, |it| it.heard[new.part] |= new.seats);
        self.old[new.part] |= new.old;
        (self.marked, self.form) = (self.marked + new.marked, new.form);
        if let Some(&(last, _)) = new.hosts.last().filter(|_| new.grouped() > 0) {
            self.grouped = new.grouped();
            self.fingerprints.resize_with(self.heard.len(), Arc::default);
            let (known, each) = (Arc::make_mut(&mut self.fingerprints[new.part]), self.grouped);
            known.resize(known.len().max(each * (usize::from(last) + 1)), Fingerprint::default());
            for (&(seat, _), own) in new.hosts.iter().zip(new.fingerprints.chunks(each)) {
                known[each * usize::from(seat)..][..each].copy_from_slice(own);
            }
        }
        if !new.other_runs.is_empty() {
            Arc::make_mut(&mut self.other_runs).extend(new.other_runs.iter().copied());
        }
    }

    /// What later sweeps may be, going by the hosts that this one has heard. `None` if those may not
    /// stand for the fleet.
    pub fn form(&self) -> Option<Form> {
        let (fleet, old) = (self.counts(), self.old.iter().map(|it| it.len()).sum::<usize>());
        match old * HOSTS_PER_OLD_AGENT > fleet.running() as usize {
            true => Some(Form::Plain),
            false => (self.marked * 10 > fleet.running() * 9).then_some(Form::Paged),
        }
    }

    /// Those of these hosts, by part, whose agents could not read this sweep.
    pub fn too_old(&self, hosts: &[Seats]) -> impl Iterator<Item = AgentId> {
        let parts = (0..self.old.len()).filter(|_| self.form == Form::Paged);
        parts.flat_map(move |part| self.topology.agents(part, self.old[part] & hosts[part]))
    }

    /// Whether relays may be hiding much of the fleet, going by what they have yet to bring: a tenth of the
    /// hosts that should be running, or a fifth of all with those that are away.
    pub fn may_lack_much(&self) -> bool {
        self.may_lack_much_besides(0)
    }

    /// The same, if so many hosts are probably just far away. That excuses no fifth, and while some hosts are
    /// switched off, a fifth of all may be somewhat less than a fifth of those that run.
    pub fn may_lack_much_besides(&self, far: usize) -> bool {
        let fleet = self.counts();
        let bypassed: u64 = self.bypassed.iter().map(|it| it.len() as u64).sum();
        let lacking = u64::from(fleet.unheard) + bypassed;
        (fleet.silent() + bypassed) * 5 > fleet.total()
            || lacking * 100 > fleet.running() * 18
            || lacking.saturating_sub(far as u64) * 10 > fleet.running()
    }

    /// The fingerprint in this `slot` of a host's receipt, which must have come.
    pub fn fingerprint(&self, agent: AgentId, slot: usize) -> Option<Fingerprint> {
        let Place { part, seat } = self.topology.place(agent)?;
        self.fingerprints.get(part as usize)?.get(self.grouped * usize::from(seat) + slot).copied()
    }

    /// A seat's host, and the key of its [run](Self::run).
    pub fn key_of(&self, part: usize, seat: u8) -> (AgentId, ReceiptKey) {
        let (agent, key) = *self.topology.host(part, seat);
        (agent, key.of_run(self.run(agent)))
    }

    /// What has a host testify in these queries.
    pub fn witness_request(
        &self,
        sweep: &SignedSweep,
        (part, seat): (usize, u8),
        queries: QueryMask,
    ) -> WitnessRequest {
        let (agent, key) = self.key_of(part, seat);
        WitnessRequest { queries, token: key.token(&sweep.digest, agent, queries) }
    }

    /// Makes these seats [`Presence::NotAsked`] where they would be unheard. Only for one query's
    /// own copy of the receipts.
    pub fn excuse(&mut self, part: usize, seats: Seats) {
        self.change(part, |it| it.excused[part] = seats);
    }

    /// Forgets a host's receipt and its notice. Only for one query's own copy of the receipts.
    pub fn disregard(&mut self, agent: AgentId) {
        if let Some(Place { part, seat }) = self.topology.place(agent) {
            self.change(part as usize, |it| {
                it.heard[part as usize] -= Seats::only(seat);
                it.noticed[part as usize] -= Seats::only(seat);
            });
        }
    }

    /// Turns a host's no into a failure. Only for one query's own copy of the receipts.
    pub fn fail(&mut self, agent: AgentId, query: usize) {
        if let Some(Place { part, seat }) = self.topology.place(agent) {
            Arc::make_mut(&mut self.findings[part as usize]).failed.of(query).insert(seat);
        }
    }

    /// Forgets the absences of all other hosts. Only for one query's own copy of the receipts.
    pub fn keep_absent(&mut self, switched_off: &[AgentId], away: &[AgentId]) {
        for (held, kept) in [(&mut self.noticed, switched_off), (&mut self.away, away)] {
            let kept = self.topology.seats_of(kept.iter().copied());
            held.iter_mut().zip(kept).for_each(|(held, kept)| *held = *held & kept);
        }
        self.away.iter_mut().zip(&self.dormant).for_each(|(away, &dormant)| *away |= dormant);
        self.recount();
    }

    /// A sweep treats these as [`Presence::Away`]. Every count leaves them out, as if they were no members.
    pub fn dormant(&self, part: usize) -> Seats {
        self.dormant[part] - self.heard[part] - self.noticed[part]
    }

    pub fn seats(&self, part: usize, presence: Presence) -> Seats {
        let silent = || self.topology.parts[part].seats - self.heard[part] - self.noticed[part];
        match presence {
            Presence::Heard => self.heard[part],
            Presence::SwitchedOff => self.noticed[part] - self.heard[part],
            Presence::Away => silent() & self.away[part],
            Presence::NotAsked => (silent() - self.away[part]) & self.excused[part],
            Presence::Unheard => silent() - self.away[part] - self.excused[part],
        }
    }

    pub fn agents(&self, presence: Presence) -> impl Iterator<Item = AgentId> {
        (0..self.heard.len())
            .flat_map(move |part| self.topology.agents(part, self.seats(part, presence)))
    }

    /// `None` if the agent is not a member, or is dormant.
    pub fn presence(&self, agent: AgentId) -> Option<Presence> {
        let place = self.topology.place(agent);
        let Place { part, seat } =
            place.filter(|it| !self.dormant(it.part as usize).contains(it.seat))?;
        let kinds = [
            (&self.heard, Presence::Heard),
            (&self.noticed, Presence::SwitchedOff),
            (&self.away, Presence::Away),
            (&self.excused, Presence::NotAsked),
        ];
        let first = kinds.into_iter().find(|(seats, _)| seats[part as usize].contains(seat));
        Some(first.map_or(Presence::Unheard, |(_, presence)| presence))
    }

    /// `None` if the host was not heard.
    pub fn verdict(&self, agent: AgentId, query: usize) -> Option<Verdict> {
        let Place { part, seat } = self.topology.place(agent)?;
        self.heard[part as usize].contains(seat).then_some(())?;
        let it = &*self.findings[part as usize];
        let all = [
            (&it.matched, Verdict::Match),
            (&it.lacking, Verdict::Lacking),
            (&it.failed, Verdict::Error),
        ];
        let said = all.into_iter().find(|it| it.0.get(query).contains(seat));
        Some(said.map_or(Verdict::NoMatch, |it| it.1))
    }

    /// The seats of a part whose hosts have given this verdict. `Error` takes in `Lacking`.
    pub fn said(&self, part: usize, query: usize, verdict: Verdict) -> Seats {
        let Findings { matched, failed, lacking } = &*self.findings[part];
        match verdict {
            Verdict::NoMatch => self.heard[part] - matched.get(query) - failed.get(query),
            Verdict::Match => self.heard[part] & matched.get(query),
            Verdict::Error => self.heard[part] & failed.get(query),
            Verdict::Lacking => self.heard[part] & lacking.get(query),
        }
    }

    /// How many hosts say that they match, and were away until this sweep or shortly before it.
    pub fn returned_matches(&self, query: usize) -> u32 {
        let of =
            |part| self.said(part, query, Verdict::Match) & (self.away[part] | self.returned[part]);
        (0..self.heard.len()).map(|part| of(part).len() as u32).sum()
    }

    /// What became of every host in the query at this position in the sweep.
    pub fn host_sets(&self, query: usize) -> HostSets {
        let set = |seats: &dyn Fn(usize) -> Seats| {
            (0..self.heard.len()).flat_map(|part| self.topology.agents(part, seats(part))).collect()
        };
        HostSets {
            matched: set(&|part| self.said(part, query, Verdict::Match)),
            failed: set(&|part| self.said(part, query, Verdict::Error)),
            lacking: set(&|part| self.said(part, query, Verdict::Lacking)),
            unheard: self.agents(Presence::Unheard).collect(),
            cut_off: set(&|part| self.seats(part, Presence::Unheard) & self.cut_off[part]),
            away: set(&|part| self.seats(part, Presence::Away) - self.dormant[part]),
            switched_off: self.agents(Presence::SwitchedOff).collect(),
            not_asked: self.agents(Presence::NotAsked).collect(),
            dormant: set(&|part| self.dormant(part)),
        }
    }

    /// The counts in the parts that were waited for, which show how often hosts go missing. In the
    /// other parts only the quick hosts are counted.
    pub fn baseline(&self) -> HostCounts {
        let mut counts = HostCounts::default();
        let awaited = (0..self.heard.len()).filter(|&part| self.excused[part].is_empty());
        awaited.for_each(|part| counts += self.counts_in(part..part + 1));
        counts
    }

    pub fn counts(&self) -> HostCounts {
        debug_assert_eq!(self.counts, self.counts_in(0..self.heard.len()));
        self.counts
    }

    pub fn counts_in(&self, parts: Range<usize>) -> HostCounts {
        let mut counts = HostCounts::default();
        parts.for_each(|part| counts += self.counts_of(part, self.topology.parts[part].seats));
        counts
    }

    pub fn counts_of(&self, part: usize, seats: Seats) -> HostCounts {
        let seats = seats - self.dormant(part);
        let [heard, unheard, away, switched_off] =
            [Presence::Heard, Presence::Unheard, Presence::Away, Presence::SwitchedOff]
                .map(|presence| (self.seats(part, presence) & seats).len() as u32);
        HostCounts { heard, unheard, away, switched_off }
    }

    /// The stores that were not heard, and how many hosts each lacks.
    pub fn unheard_stores(&self) -> Vec<(StoreId, u32)> {
        let stores = self.topology.stores().map(|(store, parts)| (store, self.counts_in(parts)));
        let fleet = self.baseline();
        let unheard = stores.filter(|(_, counts)| counts.is_dark_for(fleet));
        unheard.map(|(store, counts)| (store, counts.unheard)).collect()
    }

    /// Takes a host's verdict on the first query as if its receipt had come.
    #[cfg(test)]
    pub fn hear(&mut self, agent: AgentId, verdict: Verdict) {
        let place = self.topology.place(agent).unwrap();
        self.change(place.part as usize, |it| it.heard[place.part as usize].insert(place.seat));
        let findings = Arc::make_mut(&mut self.findings[place.part as usize]);
        findings.note(place.seat, [verdict].into_iter().collect());
    }
}
