//! Checks the relays' reports of one sweep, and finds out who is at fault for a bad one.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use rand::{SeedableRng, rngs::StdRng};
use rustc_hash::FxHashSet;
use tallyproof_registry::{AgentId, Registry, RelayId};
use tallyproof_sketch::{Checked, Digest, PerWitness, Proof, Report, Witness};

use super::{OpenQuery, Receipts};
use crate::{
    Time,
    querier::{
        Cores, Topology,
        cores::{Pending, Urgency},
        topology::Place,
    },
    wire::{Extent, Route, WITNESSES_PER_REPORT},
};

/// The most signatures that are verified together. One that is false wastes the whole batch, and
/// larger ones would be hardly cheaper.
const BATCH: usize = 5 * WITNESSES_PER_REPORT;

/// The most batches that are being verified at a time, before any has been valid and at all.
const FIRST_BATCHES: usize = 32;
const MAX_BATCHES: usize = 256;

/// The most rejected reports from one top relay and one layer that are examined in a sweep. Each
/// layer has its own, or a relay could use them up by accusing its children.
const MAX_EXAMINED: usize = 8;

/// When a witness came that was lacking. Then its query and host, and when it was requested.
type Answered = (Time, (usize, AgentId, Time));

/// A report whose queries are all in the sweep.
struct Unchecked {
    came_at: Time,
    route: Route,
    query: PerWitness<u8>,
    digest: PerWitness<Digest>,
    report: Report,
}

/// Reports whose witnesses are verified together.
#[derive(Default)]
struct Batch {
    reports: Vec<Unchecked>,
    /// Those that their queries do not have yet, each with when it first came.
    new: BTreeMap<(u8, Witness), Time>,
}

pub struct Reports {
    /// Reports that wait so that their signatures can be verified together.
    unchecked: VecDeque<Unchecked>,
    /// Oldest first.
    verifying: VecDeque<(Batch, Pending<Option<Vec<Checked>>>)>,
    /// The queries and hosts of their witnesses. Another report of one waits, and so is not verified twice.
    in_flight: FxHashSet<(u8, AgentId)>,
    /// How many batches have been valid. Few more than that are verified at once, so a forger wastes
    /// little more work than honest relays have caused.
    valid_batches: usize,
    /// Relays whose reports are not looked at again in this sweep.
    ignored: BTreeSet<RelayId>,
    pub proofs: Vec<Proof>,
    /// The routes down to relays that have sent a report with a false signature, or one that they
    /// cannot have been ordered to make.
    pub forgeries: Vec<Route>,
    /// Whether a report has named a host or a relay that the registry lacks.
    pub has_strangers: bool,
    /// Whether the sweep tells relays to reject those.
    bars_strangers: bool,
    /// By top relay and length, the routes of the rejected reports that have been examined.
    examined: BTreeMap<(RelayId, usize), BTreeSet<Route>>,
    /// By relay, whether it has brought a valid witness.
    pub(super) crossed: Vec<bool>,
    /// The routes that have brought valid receipts.
    pub(super) carriers: FxHashSet<Route>,
}

impl Reports {
    pub fn new(registry: &Registry, bars_strangers: bool) -> Self {
        let (unchecked, ignored, proofs, forgeries, examined) = Default::default();
        Self {
            unchecked,
            verifying: VecDeque::new(),
            in_flight: FxHashSet::default(),
            valid_batches: 0,
            ignored,
            proofs,
            forgeries,
            has_strangers: false,
            bars_strangers,
            examined,
            crossed: vec![false; registry.relays.len()],
            carriers: FxHashSet::default(),
        }
    }

    /// Queues a report for `check`, unless it is malformed.
    pub fn push(
        &mut self,
        (came_at, route): (Time, Route),
        (query, queries): (PerWitness<u8>, &[OpenQuery]),
        report: Report,
        topology: &Topology,
    ) {
        let Some(digest) = digests(&query, queries) else { return };
        let is_sound = self.is_possible((&route, 1), &report, &topology.registry)
            && route.last() == Some(&report.relay)
            && (1..=WITNESSES_PER_REPORT).contains(&report.witnesses.len());
        if is_sound && !self.is_ignored(&route) {
            self.unchecked.push_back(Unchecked { came_at, route, query, digest, report });
        }
    }

    /// Whether the sweep's orders can have brought this report. If not, it notes whom to blame.
    ///
    /// A relay reports only the seats that it was asked for, and a seat keeps its host in every
    /// version. So a newer registry does not excuse the report's maker. Unless the sweep bars
    /// strangers, it excuses the relay that passed the report on as genuine, which is the last of the
    /// route's first `layers`.
    fn is_possible(
        &mut self,
        (route, layers): (&Route, usize),
        report: &Report,
        registry: &Registry,
    ) -> bool {
        let is_known = Extent::of(registry).covers(report);
        let is_own = route.last() == Some(&report.relay);
        let is_too_long = is_own && report.witnesses.len() > WITNESSES_PER_REPORT;
        if is_known && !is_too_long {
            return true;
        }
        if is_own && is_linked(route, registry) {
            self.forgeries.push(route.clone());
        }
        self.has_strangers |= !is_known;
        if !is_known && self.bars_strangers {
            self.forgeries.push(route.iter().copied().take(layers).collect());
        }
        false
    }

    /// Looks at a report that a relay has rejected. It convicts its signer, or else it counts against
    /// the route's last relay, on the word of those above. Only a parent whose registry is behind
    /// excuses it, so a forger cannot use up its turn with a harmless one.
    pub fn examine(
        &mut self,
        route: Route,
        (query, queries): (PerWitness<u8>, &[OpenQuery]),
        report: Report,
        topology: &Topology,
    ) -> Option<()> {
        let (registry, digest) = (&topology.registry, digests(&query, queries)?);
        is_linked(&route, registry).then_some(())?;
        self.is_possible((&route, route.len()), &report, registry).then_some(())?;
        let signer = registry.relays.get(report.relay.index())?;
        let examined = self.examined.entry((route[0], route.len())).or_default();
        (examined.len() < MAX_EXAMINED && examined.insert(route.clone())).then_some(())?;
        let is_signed = report.is_signed_by(&signer.key, &digest, |it| registry.agent_key(it));
        let is_elsewhere =
            |it: Place| !topology.routes(it.part as usize).iter().any(|it| it.starts_with(&route));
        // A relay that only passed it on may have had the host below it, in another version.
        let is_stray = route.last() == Some(&report.relay)
            && report.witnesses.iter().filter_map(|it| topology.place(it.agent)).any(is_elsewhere);
        let proof = Proof::new(digest, report);
        if is_signed && proof.holds(registry) {
            return self.ignored.insert(proof.relay()).then(|| self.proofs.push(proof));
        }
        (!is_signed || is_stray).then(|| self.forgeries.push(route))
    }

    fn has_crossed(&self, relay: RelayId) -> bool {
        self.crossed.get(relay.index()) == Some(&true)
    }

    /// Whether valid witnesses have crossed every relay of the route, by this route or by others.
    pub fn have_crossed(&self, route: &Route) -> bool {
        route.iter().all(|&relay| self.has_crossed(relay))
    }

    /// Verifies all that is waiting side by side, for the next [`Self::check`]. A resumed sweep has thousands
    /// of witnesses at once, and can order nothing until it knows which it lacks.
    pub fn verify_all(&mut self, queries: &mut [OpenQuery], topology: &Topology, cores: &Cores) {
        let (mut put_off, mut jobs) = (Vec::new(), Vec::new());
        while let Some(batch) = self.next_batch(queries, &mut put_off) {
            self.in_flight.extend(batch.hosts());
            jobs.push((batch.verifier(queries, &topology.registry), batch));
        }
        self.unchecked.extend(put_off);
        let run = |(verify, batch)| (batch, Cores::default().start(Urgency::First, verify));
        self.verifying.extend(cores.map(jobs, run));
    }

    /// Adds the witnesses of valid reports to their queries, and returns the query and host of
    /// each that was lacking. A report with an invalid witness is rejected whole. What other threads
    /// have yet to verify is left for the next call.
    pub fn check(
        &mut self,
        now: Time,
        queries: &mut [OpenQuery],
        receipts: &Receipts,
        cores: &Cores,
    ) -> Vec<Answered> {
        let (topology, mut arrived) = (&*receipts.topology, Vec::new());
        // A lone query's witnesses are few, and come through every relay, so none is left for later.
        let cores = if queries.len() > 1 { cores } else { &Cores::default() };
        let mut put_off = Vec::new();
        loop {
            while self.verifying.len() < (FIRST_BATCHES + self.valid_batches).min(MAX_BATCHES)
                && (self.verifying.is_empty() || cores.has_background())
                && let Some(batch) = self.next_batch(queries, &mut put_off)
            {
                self.in_flight.extend(batch.hosts());
                let verify = batch.verifier(queries, &topology.registry);
                self.verifying.push_back((batch, cores.start(Urgency::Later, verify)));
            }
            let done =
                self.verifying.iter().enumerate().find_map(|(at, it)| Some((at, it.1.take()?)));
            let Some((at, checked)) = done else {
                self.unchecked.extend(put_off);
                return arrived;
            };
            let (batch, _) = self.verifying.remove(at).expect("it was just found");
            batch.hosts().for_each(|it| _ = self.in_flight.remove(&it));
            if let Some(checked) = checked {
                self.valid_batches += usize::from(!batch.new.is_empty());
                arrived.extend(self.accept(now, (batch, checked), queries, topology));
                continue;
            }
            for one in batch.reports {
                if self.is_ignored(&one.route) {
                    continue;
                }
                let mut alone = Batch::default();
                alone.add(one, queries);
                match alone.verifier(queries, &topology.registry)() {
                    Some(checked) => {
                        arrived.extend(self.accept(now, (alone, checked), queries, topology))
                    }
                    None => self.blame(alone.reports.remove(0), &topology.registry),
                }
            }
        }
    }

    fn next_batch(&mut self, queries: &[OpenQuery], put_off: &mut Vec<Unchecked>) -> Option<Batch> {
        let mut batch = Batch::default();
        while batch.new.len() + WITNESSES_PER_REPORT <= BATCH
            && let Some(next) = self.unchecked.pop_front()
        {
            let hosts = next.report.witnesses.iter().map(|it| it.agent);
            if next.query.iter().zip(hosts).any(|it| self.in_flight.contains(&it)) {
                put_off.push(next);
            } else if !self.is_ignored(&next.route) {
                batch.add(next, queries);
            }
        }
        Some(batch).filter(|it| !it.reports.is_empty())
    }

    /// Takes a valid batch. Returns the witnesses that were lacking.
    fn accept(
        &mut self,
        now: Time,
        (batch, checked): (Batch, Vec<Checked>),
        queries: &mut [OpenQuery],
        topology: &Topology,
    ) -> Vec<Answered> {
        self.note_routes(&batch.reports, topology);
        let insert = |(((query, _), came_at), it): (((u8, Witness), Time), Checked)| {
            let requested_at = queries[usize::from(query)].insert(now, it, topology)?;
            Some((came_at, (query.into(), it.agent, requested_at)))
        };
        batch.new.into_iter().zip(checked).filter_map(insert).collect()
    }

    /// A top relay can write any route on a reply, so only the host's own routes count.
    fn note_routes(&mut self, valid: &[Unchecked], topology: &Topology) {
        for Unchecked { route, report, .. } in valid {
            let is_own = |it: Place| topology.routes(it.part as usize).contains(route);
            if !self.have_crossed(route)
                && topology.place(report.witnesses[0].agent).is_some_and(is_own)
            {
                route.iter().for_each(|relay| self.crossed[relay.index()] = true);
            }
        }
    }

    /// Finds who is at fault for a report with an invalid witness. If the report's signature is
    /// valid, the relay that signed is at fault. If not, the top relay is, since an honest relay
    /// passes on only validly signed reports.
    fn blame(&mut self, Unchecked { route, digest, report, .. }: Unchecked, registry: &Registry) {
        let key = &registry.relays[report.relay.index()].key;
        let is_signed = report.is_signed_by(key, &digest, |it| registry.agent_key(it));
        self.ignored.insert(if is_signed { report.relay } else { route[0] });
        self.forgeries.extend((!is_signed).then(|| Route::from_iter([route[0]])));
        let proof = Proof::new(digest, report);
        self.proofs.extend((is_signed && proof.holds(registry)).then_some(proof));
    }

    fn is_ignored(&self, route: &Route) -> bool {
        route.iter().any(|relay| self.ignored.contains(relay))
    }
}

fn is_linked(route: &Route, registry: &Registry) -> bool {
    route.windows(2).all(|hop| {
        registry.relays.get(hop[1].index()).is_some_and(|it| it.parents.contains(&hop[0]))
    })
}

/// `None` if one of the queries is not in the sweep, or there are more than a report has witnesses.
fn digests(query: &PerWitness<u8>, queries: &[OpenQuery]) -> Option<PerWitness<Digest>> {
    (query.later.len() < WITNESSES_PER_REPORT).then_some(())?;
    query.try_map(|it| Some(queries.get(usize::from(it))?.digest))
}

impl Batch {
    fn hosts(&self) -> impl Iterator<Item = (u8, AgentId)> {
        self.new.keys().map(|(query, it)| (*query, it.agent))
    }

    fn add(&mut self, next: Unchecked, queries: &[OpenQuery]) {
        let all = next.query.iter().zip(next.report.witnesses.iter().copied());
        for new in all.filter(|(query, it)| queries[usize::from(*query)].should_verify(it)) {
            self.new.entry(new).or_insert(next.came_at);
        }
        self.reports.push(next);
    }

    /// A job for any thread. It gives the new witnesses, in order, or `None` if any is invalid.
    fn verifier(
        &self,
        queries: &mut [OpenQuery],
        registry: &Arc<Registry>,
    ) -> impl FnOnce() -> Option<Vec<Checked>> + use<> {
        let new =
            Vec::from_iter(self.new.keys().map(|&(at, it)| (it, queries[usize::from(at)].digest)));
        let (registry, mut rng) = (Arc::clone(registry), StdRng::from_rng(&mut queries[0].rng));
        move || {
            let claim =
                |(it, digest): (Witness, _)| Some((it, digest, registry.agent_key(it.agent)?));
            Witness::check_all(&new.into_iter().map(claim).collect::<Option<Vec<_>>>()?, &mut rng)
        }
    }
}
