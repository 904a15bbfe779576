//! Verifies evidence of version 2, which is no longer written. Its count was scaled up from the
//! witnesses, and only a *census* kept the verdicts in the receipts.

mod census;
mod runs;
mod tally;

use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, Registry, Signature};

use self::{
    census::Census,
    runs::Runs,
    tally::{Coverage, Sample, Tally, Tolerance},
};
use crate::evidence::{
    AgentList, HostState, MAX_LISTED_HOSTS,
    checks::{self, Checker, Rejection},
    covered, sorted,
};
use crate::{
    Answer, Cutoff, NamedRelay, OpenedWitness, Proof, QueryId, RankKey, Status, Verdict, Wording,
    groups::{Breakdown, Draw},
};

#[derive(Serialize, Deserialize)]
pub struct Evidence {
    #[serde(flatten)]
    statement: Statement,
    count: Option<u64>,
    status: Status,
    signature: Signature,
}

#[derive(Serialize, Deserialize)]
struct Statement {
    version: u8,
    id: QueryId,
    #[serde(rename = "where")]
    expression: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    group_by: Option<String>,
    asked_at: String,
    answered_at: String,
    #[serde(with = "hex")]
    query: Vec<u8>,
    registry_version: u32,
    tolerance: Tolerance,
    rank_key: RankKey,
    cutoff: Cutoff,
    complete: bool,
    witnesses: Vec<OpenedWitness>,
    withheld: Vec<AgentId>,
    coverage: Coverage,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    census: Option<Census>,
    unheard: Runs,
    unheard_examples: Vec<AgentId>,
    silent_matches: Runs,
    #[serde(default, skip_serializing_if = "Runs::is_empty")]
    hidden_matches: Runs,
    switched_off_matches: Runs,
    unheard_stores: Vec<String>,
    proofs: Vec<Proof>,
    suspected_relays: Vec<String>,
}

impl Statement {
    fn matches(&self) -> impl Iterator<Item = &OpenedWitness> {
        self.witnesses.iter().filter(|witness| witness.verdict == Verdict::Match)
    }

    fn answer(&self, registry: &Registry, members: &[AgentId]) -> Answer {
        let Coverage { fleet, matched, failed, .. } = self.coverage;
        let sample = self.sample(members);
        let tally = sample.tally();
        let has_count = fleet.heard > 0 || members.is_empty();
        let effect = if has_count { "the count may be low" } else { "there is no count" };
        let (status, reason) = if let Some(alarm) = tally.alarm {
            (Status::Suspect, Some(format!("{alarm}, so {effect}")))
        } else if !self.complete {
            let cause = "time ran out before the fleet had answered";
            (Status::Incomplete, Some(format!("{cause}, so {effect}; ask again")))
        } else if tally.mostly_failed {
            let cause = format!("the question failed on {failed} of {} hosts", fleet.heard);
            (Status::Incomplete, Some(format!("{cause}: check its facts' names and types")))
        } else {
            (Status::Verified, None)
        };
        let name = |agent: AgentId| registry.agents[agent.index()].host.clone();
        let some = |set: &Runs| sorted(set.iter().take(MAX_LISTED_HOSTS).map(name));
        let is_whole =
            self.census.is_some() || (self.cutoff == Cutoff::ALL && self.withheld.is_empty());
        let exact = has_count && is_whole && self.complete && !tally.mostly_failed;
        let breakdown = self.breakdown(registry, &sample, &tally);
        Answer {
            id: self.id,
            expression: self.expression.clone(),
            census: self.census.is_some(),
            group_by: self.group_by.clone(),
            asked_at: self.asked_at.clone(),
            answered_at: self.answered_at.clone(),
            status,
            reason,
            count: has_count.then_some(tally.count),
            matching_receipts: has_count.then_some(matched.into()),
            interval: Some(tally.interval),
            exact,
            groups_exact: breakdown.as_ref().map(|it| exact && it.exact),
            other_groups: breakdown.as_ref().and_then(|it| it.others),
            groups: breakdown.map(|it| it.groups),
            complement: has_count.then_some(fleet.heard.saturating_sub(matched).into()),
            registered: members.len() as u64,
            switched_off: fleet.switched_off.into(),
            unheard_count: fleet.unheard.into(),
            silent_share: f64::from(fleet.unheard) / members.len().max(1) as f64,
            error_share: f64::from(failed) / f64::from(fleet.heard.max(1)),
            witnesses: self.witnesses.len(),
            hosts: sorted(self.matches().map(|witness| witness.host.clone())),
            withheld_hosts: sorted(self.withheld.iter().copied().map(name)),
            unheard_hosts: self.unheard_examples.iter().copied().map(name).collect(),
            silent_hosts: some(&self.silent_matches),
            switched_off_hosts: some(&self.switched_off_matches),
            unheard_stores: self.unheard_stores.clone(),
            named_relays: NamedRelay::list(registry, &self.proofs, &[], &self.suspected_relays),
            ..Answer::default()
        }
    }

    fn breakdown(&self, registry: &Registry, sample: &Sample, tally: &Tally) -> Option<Breakdown> {
        let (group_by, most_missing) = (self.group_by.as_deref()?, tally.interval[1] - tally.count);
        let by_label = self.census.as_ref().and_then(|census| {
            let absent = self.unheard.iter().chain(census.switched_off.iter());
            Breakdown::of_label(group_by, registry, census.matched.iter(), absent, most_missing)
        });
        Some(by_label.unwrap_or_else(|| {
            let values = self.matches().filter_map(|witness| witness.value);
            let draw = Draw::new(self.coverage.matched, sample.witnessed, sample.withheld);
            Breakdown::of_witnesses(values, draw, tally.count, |it| sample.most_not_heard(it))
        }))
    }

    fn sample(&self, members: &[AgentId]) -> Sample {
        Sample {
            coverage: self.coverage,
            tolerance: self.tolerance,
            covered: covered(members, &self.rank_key, self.cutoff),
            witnessed: self.matches().count() as u32,
            withheld: self.withheld.len() as u32,
            missing_matches: (self.silent_matches.len() + self.switched_off_matches.len()) as u32,
            is_census: self.census.is_some(),
        }
    }

    fn checker<'a>(&'a self, registry: &'a Registry) -> Result<Checker<'a>, Rejection> {
        let wording =
            Wording { group_by: self.group_by.as_deref(), ..self.expression.as_str().into() };
        Checker::new(registry, self.id, self.registry_version, &self.query, wording)
    }

    fn check(&self, registry: &Registry) -> Result<(), Rejection> {
        let mut checker = self.checker(registry)?;
        for witness in &self.witnesses {
            checker.witness(witness)?;
        }
        for agent in self.withheld.iter().copied().chain(self.unheard.iter()) {
            checker.listed_once(agent)?;
        }
        for agent in self.matches().map(|witness| witness.agent).chain(self.withheld.clone()) {
            checker.in_sample(agent, &self.rank_key, self.cutoff)?;
        }
        let earlier = self.silent_matches.iter().chain(self.switched_off_matches.iter());
        for agent in earlier.chain(self.hidden_matches.iter()).chain(self.unheard_examples.clone())
        {
            checker.member(agent)?;
        }
        self.census.iter().try_for_each(|census| census.check(self, &checker, registry))?;
        checker.proofs(&self.proofs)
    }
}

impl Evidence {
    pub fn is_census(&self) -> bool {
        self.statement.census.is_some()
    }

    pub fn hosts(
        &self,
        registry: &Registry,
        state: HostState,
    ) -> Result<Option<AgentList>, Rejection> {
        let it = &self.statement;
        let is_sample = it.cutoff != Cutoff::ALL;
        let (agents, sampled): (Box<dyn Iterator<Item = _>>, _) = match (state, &it.census) {
            (HostState::Matched, None) => (Box::new(it.matches().map(|it| it.agent)), is_sample),
            (HostState::Withheld, _) => (Box::new(it.withheld.iter().copied()), is_sample),
            (HostState::Unheard, _) => (Box::new(it.unheard.iter()), false),
            (HostState::Matched, Some(census)) => (Box::new(census.matched.iter()), false),
            (HostState::Failed, Some(census)) => (Box::new(census.failed.iter()), false),
            (HostState::SwitchedOff, Some(census)) => (Box::new(census.switched_off.iter()), false),
            _ => return Ok(None),
        };
        let agents = it.checker(registry)?.members(agents)?;
        let witnessed = it.witnesses.iter().map(|witness| witness.agent).collect();
        Ok(Some(AgentList { state, agents, sampled, witnessed }))
    }

    pub fn verify(&self, registry: &Registry) -> Result<Answer, Rejection> {
        let Self { statement, count, status, signature } = self;
        statement.check(registry)?;
        checks::querier_signed(registry, self.statement.registry_version, self, signature)?;
        let members = registry.members_in(statement.registry_version);
        let fleet = statement.coverage.fleet;
        if fleet.total() != members.len() as u64
            || statement.unheard.len() != u64::from(fleet.unheard)
        {
            return Err(Rejection::WrongCoverage);
        }
        checks::same_result(statement.answer(registry, &members), *count, *status)
    }
}
