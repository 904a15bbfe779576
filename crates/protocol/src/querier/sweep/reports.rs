//! Checks the relays' reports of one sweep, and finds out who is at fault for a bad one.

use std::collections::{BTreeMap, BTreeSet};

use tallyproof_registry::{AgentId, Registry, RelayId};
use tallyproof_sketch::{Proof, Report, Witness};

use super::{OpenQuery, Receipts};
use crate::{
    Time,
    querier::{Cores, Topology, topology::Place},
    wire::{Extent, Route, WITNESSES_PER_REPORT},
};

/// The most signatures that are verified together. One that is false wastes the whole batch, and
/// larger ones would be hardly cheaper.
const BATCH: usize = 4 * WITNESSES_PER_REPORT;

/// The most rejected reports from one top relay and one layer that are examined in a sweep. Each
/// layer has its own, or a relay could use them up by accusing its children.
const MAX_EXAMINED: usize = 8;

pub struct Reports {
    /// Reports that wait so that their signatures can be verified together, keyed by query.
    unchecked: BTreeMap<usize, Vec<(Route, Report)>>,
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
    crossed: Vec<bool>,
}

impl Reports {
    pub fn new(registry: &Registry, bars_strangers: bool) -> Self {
        let (unchecked, ignored, proofs, forgeries, examined) = Default::default();
        Self {
            unchecked,
            ignored,
            proofs,
            forgeries,
            has_strangers: false,
            bars_strangers,
            examined,
            crossed: vec![false; registry.relays.len()],
        }
    }

    /// Queues a report for `check`, unless it is malformed.
    pub fn push(&mut self, query: usize, route: Route, report: Report, topology: &Topology) {
        let is_sound = self.is_possible((&route, 1), &report, &topology.registry)
            && route.last() == Some(&report.relay)
            && (1..=WITNESSES_PER_REPORT).contains(&report.witnesses.len());
        if is_sound && !self.is_ignored(&route) {
            self.unchecked.entry(query).or_default().push((route, report));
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
        query: &OpenQuery,
        report: Report,
        topology: &Topology,
    ) -> Option<()> {
        let registry = &topology.registry;
        is_linked(&route, registry).then_some(())?;
        self.is_possible((&route, route.len()), &report, registry).then_some(())?;
        let signer = registry.relays.get(report.relay.index())?;
        let examined = self.examined.entry((route[0], route.len())).or_default();
        (examined.len() < MAX_EXAMINED && examined.insert(route.clone())).then_some(())?;
        let is_signed =
            report.is_signed_by(&signer.key, &query.digest, |it| registry.agent_key(it));
        let is_elsewhere =
            |it: Place| !topology.routes(it.part as usize).iter().any(|it| it.starts_with(&route));
        // A relay that only passed it on may have had the host below it, in another version.
        let is_stray = route.last() == Some(&report.relay)
            && report.witnesses.iter().filter_map(|it| topology.place(it.agent)).any(is_elsewhere);
        let proof = Proof { query_digest: query.digest, report };
        if is_signed && proof.holds(registry) {
            return self.ignored.insert(proof.relay()).then(|| self.proofs.push(proof));
        }
        (!is_signed || is_stray).then(|| self.forgeries.push(route))
    }

    pub fn has_crossed(&self, relay: RelayId) -> bool {
        self.crossed.get(relay.index()) == Some(&true)
    }

    /// Whether valid witnesses have crossed every relay of the route, by this route or by others.
    pub fn have_crossed(&self, route: &Route) -> bool {
        route.iter().all(|&relay| self.has_crossed(relay))
    }

    /// Adds the witnesses of valid reports to their queries, and returns the query and host of
    /// each that was lacking. A report with an invalid witness is rejected whole.
    pub fn check(
        &mut self,
        now: Time,
        queries: &mut [OpenQuery],
        receipts: &Receipts,
        cores: &Cores,
    ) -> Vec<(usize, AgentId)> {
        let (mut unchecked, topology) = (std::mem::take(&mut self.unchecked), &receipts.topology);
        let batches = queries.iter_mut().filter_map(|it| Some((unchecked.remove(&it.index)?, it)));
        let batches = cores.map(batches, |(reports, query)| {
            (accept_in_batches(now, query, &reports, topology), reports, query)
        });
        let mut arrived = Vec::new();
        for ((accepted, hosts), reports, query) in batches {
            self.note_routes(&reports[..accepted], topology);
            arrived.extend(hosts.into_iter().map(|it| (query.index, it)));
            for one in reports[accepted..].chunks(1) {
                let (route, report) = &one[0];
                if self.is_ignored(route) {
                    continue;
                }
                match accept(now, query, one, topology) {
                    Some(hosts) => {
                        self.note_routes(one, topology);
                        arrived.extend(hosts.into_iter().map(|it| (query.index, it)));
                    }
                    None => self.blame(query, route, report, receipts),
                }
            }
        }
        arrived
    }

    /// A top relay can write any route on a reply, so only the host's own routes count.
    fn note_routes(&mut self, valid: &[(Route, Report)], topology: &Topology) {
        for (route, report) in valid {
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
    fn blame(&mut self, query: &OpenQuery, route: &Route, report: &Report, receipts: &Receipts) {
        let registry = &receipts.topology.registry;
        let agent_key = |agent| registry.agent_key(agent);
        let is_signed = report.is_signed_by(
            &registry.relays[report.relay.index()].key,
            &query.digest,
            agent_key,
        );
        self.ignored.insert(if is_signed { report.relay } else { route[0] });
        self.forgeries.extend((!is_signed).then(|| Route::from_iter([route[0]])));
        let proof = Proof { query_digest: query.digest, report: report.clone() };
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

/// Stops at the first batch with an invalid witness. Returns how many reports came before it, and
/// their hosts that were lacking.
fn accept_in_batches(
    now: Time,
    query: &mut OpenQuery,
    reports: &[(Route, Report)],
    topology: &Topology,
) -> (usize, Vec<AgentId>) {
    let (mut accepted, mut hosts) = (0, Vec::new());
    while accepted < reports.len() {
        let (rest, mut size) = (&reports[accepted..], 0);
        let fits = rest.iter().take_while(|(_, report)| {
            size += report.witnesses.iter().filter(|it| query.should_verify(it)).count();
            size <= BATCH
        });
        let batch = &rest[..fits.count()];
        let Some(lacked) = accept(now, query, batch, topology) else { break };
        hosts.extend(lacked);
        accepted += batch.len();
    }
    (accepted, hosts)
}

/// Takes all of `reports`, or none if any witness in them is invalid.
fn accept(
    now: Time,
    query: &mut OpenQuery,
    reports: &[(Route, Report)],
    topology: &Topology,
) -> Option<Vec<AgentId>> {
    let all = reports.iter().flat_map(|(_, it)| &it.witnesses);
    let new: BTreeSet<_> = all.filter(|witness| query.should_verify(witness)).collect();
    let with_key =
        |witness: &Witness| Some((*witness, topology.registry.agent_key(witness.agent)?));
    let with_keys: Option<Vec<_>> = new.into_iter().map(with_key).collect();
    let checked = Witness::check_all(&with_keys?, &query.digest, &mut query.rng)?;
    let lacked = checked.into_iter().filter(|&witness| query.insert(now, witness, topology));
    Some(lacked.map(|witness| witness.agent).collect())
}
