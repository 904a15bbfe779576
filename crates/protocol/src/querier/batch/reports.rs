//! Checks the relays' reports of one sweep, and finds out who is at fault for a bad one.

use std::collections::{BTreeMap, BTreeSet};

use rand::CryptoRng;
use tallyproof_registry::{AgentId, Registry, RelayId, SecretKey};
use tallyproof_sketch::{Checked, Proof, Report, Witness};

use super::{OpenQuery, Receipts};
use crate::wire::{Route, WITNESSES_PER_REPORT};

#[derive(Default)]
pub struct Reports {
    /// Reports that wait so that their signatures can be verified together, keyed by query.
    unchecked: BTreeMap<usize, Vec<(u8, Route, Report)>>,
    /// Relays whose reports are not looked at again in this sweep.
    ignored: BTreeSet<RelayId>,
    pub proofs: Vec<Proof>,
    pub requests: Vec<Requested>,
    /// The routes that have brought a witness.
    pub delivered: BTreeSet<Route>,
    /// The hosts whose witness came in reply to the second trip, however late.
    prompt: BTreeSet<AgentId>,
}

/// A request for a host's witness, over one route.
pub struct Requested {
    pub trip: u8,
    /// The first of the queries in which the host is to testify.
    pub query: usize,
    pub agent: AgentId,
    pub route: Route,
}

impl Reports {
    /// Queues a report for `check`, unless it is malformed. Relays may have a newer registry, so a
    /// report that names an unknown agent or relay is dropped without blame.
    pub fn push(
        &mut self,
        query: usize,
        trip: u8,
        route: Route,
        report: Report,
        registry: &Registry,
    ) {
        let is_sound = route.last() == Some(&report.relay)
            && report.relay.index() < registry.relays.len()
            && report.witnesses.iter().all(|it| it.agent.index() < registry.agents.len())
            && (1..=WITNESSES_PER_REPORT).contains(&report.witnesses.len());
        if is_sound && !self.is_ignored(&route) {
            self.unchecked.entry(query).or_default().push((trip, route, report));
        }
    }

    pub fn has_unchecked(&self) -> bool {
        !self.unchecked.is_empty()
    }

    /// Of the `requests` that were sent in the second trip: the share whose witness did not come in
    /// reply to that trip, and how many last relays they went to.
    pub fn trip_loss(&self, requests: &[&Requested]) -> (f64, usize) {
        let first: Vec<_> = requests.iter().filter(|request| request.trip == 1).collect();
        let lost = first.iter().filter(|request| !self.prompt.contains(&request.agent)).count();
        let relays: BTreeSet<_> = first.iter().map(|request| request.route.last()).collect();
        (lost as f64 / first.len().max(1) as f64, relays.len())
    }

    /// Adds the witnesses of valid reports to their queries. A report with an invalid witness is
    /// rejected whole.
    pub fn check(
        &mut self,
        queries: &mut [OpenQuery],
        fleet: &SecretKey,
        receipts: &Receipts,
        rng: &mut impl CryptoRng,
    ) {
        for (query, reports) in std::mem::take(&mut self.unchecked) {
            let Some(query) = queries.get_mut(query) else { continue };
            if self.accept(query, &reports, fleet, receipts, rng).is_some() {
                continue;
            }
            for one in reports.chunks(1) {
                let (_, route, report) = &one[0];
                if !self.is_ignored(route)
                    && self.accept(query, one, fleet, receipts, rng).is_none()
                {
                    self.blame(query, route, report, receipts);
                }
            }
        }
    }

    /// Takes all of `reports`, or none if any witness in them is invalid.
    fn accept(
        &mut self,
        query: &mut OpenQuery,
        reports: &[(u8, Route, Report)],
        fleet: &SecretKey,
        receipts: &Receipts,
        rng: &mut impl CryptoRng,
    ) -> Option<()> {
        let distinct: BTreeSet<_> = reports.iter().flat_map(|(.., it)| &it.witnesses).collect();
        let new =
            distinct.into_iter().filter(|witness| query.should_verify(witness, fleet, receipts));
        let registry = &receipts.topology.registry;
        let with_keys: Option<Vec<_>> =
            new.map(|&it| Some((it, registry.agent_key(it.agent)?))).collect();
        let checked: Vec<Checked> = Witness::check_all(&with_keys?, &query.digest, rng)?;
        checked.into_iter().for_each(|witness| query.insert(witness, fleet, receipts));
        self.delivered.extend(reports.iter().map(|(_, route, _)| route.clone()));
        let prompt =
            reports.iter().filter(|(trip, ..)| *trip == 1).flat_map(|(.., it)| &it.witnesses);
        self.prompt.extend(prompt.map(|witness| witness.agent));
        Some(())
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
        let proof = Proof { query_digest: query.digest, report: report.clone() };
        self.proofs.extend((is_signed && proof.holds(registry)).then_some(proof));
    }

    fn is_ignored(&self, route: &Route) -> bool {
        route.iter().any(|relay| self.ignored.contains(relay))
    }
}
