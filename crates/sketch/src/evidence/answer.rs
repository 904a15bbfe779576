//! The answer that follows from a statement.

use tallyproof_registry::{AgentId, Registry};

use super::{MAX_LISTED_HOSTS, Members, Shortfall, Statement, Version, covered, sorted};
use crate::{AgentSet, Answer, Coverage, Doubt, NamedRelay, Sample, Status, Verdict};

const NOT_ASKED_YET: &str = "the only hosts that could match have just enrolled or moved, or were \
    turned away, so none was asked; ask again in a few seconds";

const NO_GROUP_VALUE: &str =
    "What the matches are grouped by failed on all of them. Check its facts' names and types.";

const ALL_SWITCHED_OFF: &str = "the hosts that could match, by their labels, are switched off or \
    dormant, so none gave a verdict; ask again when they are on";
const REGISTRY_INCOMPLETE: &str = "the registry may lack hosts; see `tallyproof restore status`";

impl Statement {
    pub(super) fn answer(&self, registry: &Registry, members: Members<'_>) -> Answer {
        let Coverage { fleet, scope, matched, failed, failed_in_scope, not_asked, .. } =
            self.coverage;
        let sample = self.sample();
        let tally = sample.tally();
        let has_count = fleet.heard > 0 || fleet.total() == 0;
        let Coverage { dormant, unregistered, registry_incomplete, .. } = self.coverage;
        let counted = |hosts: u64| has_count.then_some(hosts);
        let (status, reason) = self.status(&sample, has_count);
        let is_settled =
            has_count && self.complete && tally.failure.is_none() && !registry_incomplete;
        let name = |agent: AgentId| registry.agents[agent.index()].host.clone();
        let some = |set: &AgentSet| sorted(set.iter().take(MAX_LISTED_HOSTS).map(name));
        let breakdown = self.breakdown(registry, &sample, &tally);
        let too_old = breakdown.as_ref().map_or(0, |it| it.too_old);
        let [estimate, complement_estimate] = self.estimates(members);
        // Evidence of 0.2.0 took some of the absent hosts for random ones.
        let is_certain = u64::from(self.coverage.in_unheard_stores) >= self.coverage.scope.absent();
        let not_matched = match self.version {
            Version::V3 => fleet.heard.saturating_sub(matched),
            Version::V4 | Version::V5 | Version::V6 => {
                fleet.heard.saturating_sub(matched).saturating_sub(failed)
            }
        };
        let mut answer = Answer {
            id: self.id,
            evidence_version: Some(self.version.into()),
            expression: self.expression.clone(),
            group_by: self.group_by.clone(),
            since_s: self.since_s,
            lists: self.lists.clone(),
            patience_ms: self.patience_ms,
            waited_for: self.waited_for,
            asked_at: self.asked_at.clone(),
            answered_at: self.answered_at.clone(),
            status,
            reason,
            doubts: Some(Vec::new()),
            count: counted(tally.count),
            matching_receipts: counted(tally.count),
            estimate: counted(estimate),
            interval: Some(tally.interval),
            likely_interval: (is_certain && !registry_incomplete).then_some(tally.likely_interval),
            certain: Some(status == Status::Verified && tally.interval[0] == tally.interval[1]),
            exact: is_settled && sample.witnessed == matched,
            groups_exact: breakdown.as_ref().map(|it| is_settled && it.exact),
            unnamed_groups: breakdown
                .as_ref()
                .and_then(|it| it.unnamed)
                .filter(|_| self.version >= Version::V5),
            groups_summary: breakdown.as_ref().and_then(|it| it.summary.clone()),
            other_groups: breakdown.as_ref().and_then(|it| it.others),
            unheard_groups: breakdown.as_ref().map(|it| it.unheard.clone()).unwrap_or_default(),
            groups: breakdown.map(|it| it.groups),
            complement: counted(u64::from(not_matched) + u64::from(not_asked)),
            complement_estimate: counted(complement_estimate + u64::from(not_asked)),
            registered: members.count as u64,
            in_scope: Some(scope),
            switched_off: fleet.switched_off.into(),
            unheard_count: fleet.silent(),
            away: fleet.away.into(),
            cut_off: self.hosts.cut_off.len(),
            not_asked: not_asked.into(),
            dormant: dormant.into(),
            direct_path: self.coverage.direct_path,
            failed_count: failed_in_scope.into(),
            lacking_count: self.coverage.lacking_in_scope.into(),
            silent_share: fleet.silent() as f64 / members.count.max(1) as f64,
            error_share: f64::from(failed) / f64::from(fleet.heard.max(1)),
            witnesses: self.witnesses.len(),
            not_awaited: self.not_awaited.len(),
            hosts: sorted(self.matches().map(|witness| witness.host.clone())),
            withheld_hosts: sorted(self.withheld.iter().copied().map(name)),
            unheard_hosts: self.unheard_examples.iter().copied().map(name).collect(),
            silent_hosts: some(&self.silent_matches),
            silent_hosts_count: Some(self.silent_matches.len()),
            switched_off_hosts: some(&self.switched_off_matches),
            switched_off_hosts_count: Some(self.switched_off_matches.len()),
            switched_off_digest: (scope.switched_off > 0).then(|| self.hosts.switched_off.digest()),
            failed_digest: (self.coverage.failed_in_scope > 0).then(|| self.hosts.failed.digest()),
            unheard_stores: self.unheard_stores.clone(),
            named_relays: NamedRelay::list(
                registry,
                &self.proofs,
                &self.suspected_forgers,
                &self.suspected_relays,
            ),
            ..Answer::default()
        };
        answer.note(self.shortfalls(&sample).map(Shortfall::doubt));
        answer.note(self.coverage.left_out());
        answer.warn(sample.warnings());
        if self.version >= Version::V4 && answer.has_no_group_value() {
            answer.warn([Doubt::NoGroupValue.saying(NO_GROUP_VALUE)]);
        }
        if too_old > 0 {
            answer.warn([Doubt::AgentsTooOld.saying(format!(
                "{too_old} of the matches run an agent that is too old to send a value, so they may \
                 be in any group. `tallyproof host rollout` shows the agents' versions."
            ))]);
        }
        answer.allow_for_unregistered(unregistered.into());
        if registry_incomplete {
            answer.allow_for_every_host();
        }
        if registry_incomplete && self.coverage.open_ended {
            answer.allow_for_any_number();
        }
        answer
    }

    fn status(&self, sample: &Sample, has_count: bool) -> (Status, Option<String>) {
        let effect = if has_count { "the count may be low" } else { "there is no count" };
        let reason = match self.shortfall(sample) {
            None => return (Status::Verified, None),
            Some(Shortfall::Alarm(it)) => return (Status::Suspect, Some(self.reason(it, effect))),
            Some(Shortfall::OutOfTime) => {
                let step = self.extensions.obstacle().map_or("ask again", |it| it.advice());
                format!("time ran out before the fleet had answered, so {effect}; {step}")
            }
            Some(Shortfall::AddressesLost) => format!(
                "the queriers have lost the hosts' addresses, and could not ask the unheard hosts \
                 without relays, so {effect}; ask again in a minute"
            ),
            Some(Shortfall::NotAskedYet) => NOT_ASKED_YET.into(),
            Some(Shortfall::Failure(failure)) => failure.to_string(),
            Some(Shortfall::RegistryIncomplete) => REGISTRY_INCOMPLETE.into(),
            Some(Shortfall::NoneHeardInScope) => ALL_SWITCHED_OFF.into(),
        };
        (Status::Incomplete, Some(reason))
    }

    /// The matches and the non-matches that signed, each scaled up from the members under its
    /// cutoff to the whole fleet. That sample's size is known, and need not be estimated from the
    /// cutoff, which takes all the noise out of a verdict that nearly every host gives.
    fn estimates(&self, members: Members<'_>) -> [u64; 2] {
        let covered =
            [self.cutoff, self.complement_cutoff].map(|it| covered(members, &self.rank_key, it));
        let is_no = |verdict| match self.version {
            Version::V3 => verdict != Verdict::Match,
            Version::V4 | Version::V5 | Version::V6 => verdict == Verdict::NoMatch,
        };
        let signed =
            [self.matches().count(), self.witnesses.iter().filter(|it| is_no(it.verdict)).count()];
        let scale = covered.map(|hosts| members.count as f64 / f64::from(hosts.max(1)));
        [0, 1].map(|at| (signed[at] as f64 * scale[at]).round() as u64)
    }

    pub fn sample(&self) -> Sample {
        let is_match = |&agent: &AgentId| self.hosts.matched.contains(agent);
        Sample {
            coverage: self.coverage,
            tolerance: self.tolerance,
            reads_indicators: self.reads_indicators,
            witnessed: self.matches().count() as u32,
            withheld: self.withheld.len() as u32,
            not_awaited: self.not_awaited.iter().filter(is_match).count() as u32,
            missing_matches: (self.silent_matches.len() + self.switched_off_matches.len()) as u32,
        }
    }
}
