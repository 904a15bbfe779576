//! Checks the relays' reports of one sweep, and finds out who is at fault for a bad one.

use std::collections::{BTreeMap, BTreeSet};

use rand::CryptoRng;
use tallyproof_registry::{AgentId, RelayId, SecretKey};
use tallyproof_sketch::{Checked, Proof, Report, Witness};

use super::{OpenQuery, Receipts};
use crate::wire::{Route, WITNESSES_PER_REPORT};

#[derive(Default)]
pub struct Reports {
    /// They wait so that many signatures can be checked in one batch. By query.
    unchecked: BTreeMap<usize, Vec<(Route, Report)>>,
    /// Relays whose reports are not looked at again in this sweep.
    ignored: BTreeSet<RelayId>,
    pub proofs: Vec<Proof>,
    /// Each request for a witness: its query, its agent and its route.
    pub requests: Vec<(usize, AgentId, Route)>,
    /// The routes that have brought a witness.
    pub delivered: BTreeSet<Route>,
}

impl Reports {
    pub fn push(&mut self, query: usize, route: Route, report: Report) {
        let is_sound = route.last() == Some(&report.relay)
            && (1..=WITNESSES_PER_REPORT).contains(&report.witnesses.len());
        if is_sound && !self.is_ignored(&route) {
            self.unchecked.entry(query).or_default().push((route, report));
        }
    }

    pub fn has_unchecked(&self) -> bool {
        !self.unchecked.is_empty()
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
                let (route, report) = &one[0];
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
        reports: &[(Route, Report)],
        fleet: &SecretKey,
        receipts: &Receipts,
        rng: &mut impl CryptoRng,
    ) -> Option<()> {
        let distinct: BTreeSet<_> = reports.iter().flat_map(|(_, it)| &it.witnesses).collect();
        let new =
            distinct.into_iter().filter(|witness| query.should_verify(witness, fleet, receipts));
        let registry = &receipts.topology.registry;
        let with_keys: Option<Vec<_>> =
            new.map(|&it| Some((it, registry.agent_key(it.agent)?))).collect();
        let checked: Vec<Checked> = Witness::check_all(&with_keys?, &query.digest, rng)?;
        checked.into_iter().for_each(|witness| query.insert(witness, fleet, receipts));
        self.delivered.extend(reports.iter().map(|(route, _)| route.clone()));
        Some(())
    }

    /// Honest relays pass on only reports that their maker signed. So if the maker did, it is at
    /// fault, and if not, the top relay is.
    fn blame(&mut self, query: &OpenQuery, route: &Route, report: &Report, receipts: &Receipts) {
        let registry = &receipts.topology.registry;
        let maker = registry.relays.get(report.relay.index());
        let agent_key = |agent| registry.agent_key(agent);
        let is_signed =
            maker.is_some_and(|it| report.is_signed_by(&it.key, &query.digest, agent_key));
        self.ignored.insert(if is_signed { report.relay } else { route[0] });
        let proof = Proof { query_digest: query.digest, report: report.clone() };
        self.proofs.extend((is_signed && proof.holds(registry)).then_some(proof));
    }

    fn is_ignored(&self, route: &Route) -> bool {
        route.iter().any(|relay| self.ignored.contains(relay))
    }
}
