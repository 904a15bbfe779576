//! What is saved beside an answer, so that anyone with the public registry can work it out again.

mod census;
mod checks;
mod hosts;
mod v1;

use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, Bytes, Registry, SecretKey, Signature};

use self::checks::{Checker, parse_strictly, signed_bytes};
pub use self::{
    census::Census,
    checks::Rejection,
    hosts::{AgentList, HostList, HostLists, HostState},
};
use crate::{
    AgentSet, Answer, Coverage, Cutoff, GroupValue, NamedRelay, Offence, Proof, QueryId, Rank,
    RankKey, Sample, Status, Tally, Tolerance, Verdict, Wording, groups::Breakdown,
};

/// The most hosts in an answer's lists of examples, such as `unheard_hosts`.
pub const MAX_LISTED_HOSTS: usize = 100;

/// A querier's [`Statement`], the count and status that follow from it, and the querier's signature
/// on all three.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Evidence {
    #[serde(flatten)]
    pub statement: Statement,
    pub count: Option<u64>,
    pub status: Status,
    pub signature: Signature,
}

/// What a querier collected. Anyone can verify the witnesses and proofs. The other fields come from
/// receipts, which only the querier could check.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Statement {
    pub version: u8,
    pub id: QueryId,
    #[serde(rename = "where")]
    pub expression: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group_by: Option<String>,
    pub asked_at: String,
    pub answered_at: String,
    /// The query whose digest the agents signed.
    #[serde(with = "hex")]
    pub query: Vec<u8>,
    pub registry_version: u32,
    pub tolerance: Tolerance,
    pub rank_key: RankKey,
    pub cutoff: Cutoff,
    /// False if time ran out first.
    pub complete: bool,
    /// The matches under the cutoff, and a random few of the other hosts.
    pub witnesses: Vec<OpenedWitness>,
    /// The matches under the cutoff whose witness never arrived.
    pub withheld: Vec<AgentId>,
    pub coverage: Coverage,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub census: Option<Census>,
    pub unheard: AgentSet,
    /// A few of `unheard`, the likeliest matches first.
    pub unheard_examples: Vec<AgentId>,
    /// Earlier matches that are now unheard.
    pub silent_matches: AgentSet,
    /// Those of `silent_matches` that matched this very question, and are taken for hidden. Other
    /// queriers remember them as its matches.
    #[serde(default, skip_serializing_if = "AgentSet::is_empty")]
    pub hidden_matches: AgentSet,
    /// Earlier matches that have switched off.
    pub switched_off_matches: AgentSet,
    pub unheard_stores: Vec<String>,
    pub proofs: Vec<Proof>,
    /// Relays that seem to drop what they should pass on. Nothing can prove that.
    pub suspected_relays: Vec<String>,
}

/// A witness with its seal opened.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OpenedWitness {
    pub host: String,
    pub agent: AgentId,
    pub verdict: Verdict,
    pub salt: Bytes<16>,
    /// Only if the question has groups.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub value: Option<GroupValue>,
    pub signature: Signature,
}

/// Checks evidence of any version, and works out its answer again.
pub fn verify(json: &[u8], registry: &Registry) -> Result<Answer, Rejection> {
    match AnyEvidence::from_json(json)? {
        AnyEvidence::V1(evidence) => evidence.verify(registry),
        AnyEvidence::V2(evidence) => evidence.verify(registry),
    }
}

enum AnyEvidence {
    V1(Box<v1::Evidence>),
    V2(Box<Evidence>),
}

impl AnyEvidence {
    fn from_json(json: &[u8]) -> Result<Self, Rejection> {
        #[derive(Deserialize)]
        struct Versioned {
            version: Option<u64>,
        }
        match serde_json::from_slice::<Versioned>(json)?.version {
            None => Ok(Self::V1(parse_strictly(json)?)),
            Some(2) => Ok(Self::V2(parse_strictly(json)?)),
            Some(other) => Err(needs_newer_release(other)),
        }
    }
}

fn needs_newer_release(version: u64) -> Rejection {
    Rejection::Malformed(format!("version {version} needs a newer release"))
}

impl Statement {
    pub const VERSION: u8 = 2;

    /// Works out the answer, and signs the evidence for it. `members` are the agents that count
    /// in the statement's version of the registry.
    pub fn conclude(
        self,
        registry: &Registry,
        members: &[AgentId],
        fleet: &SecretKey,
    ) -> (Answer, Evidence) {
        let answer = self.answer(registry, members);
        let (count, status, signature) = (answer.count, answer.status, Bytes::default());
        let mut evidence = Evidence { statement: self, count, status, signature };
        evidence.signature = fleet.sign(&signed_bytes(&evidence));
        (answer, evidence)
    }

    pub fn matches(&self) -> impl Iterator<Item = &OpenedWitness> {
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
        let some = |set: &AgentSet| sorted(set.iter().take(MAX_LISTED_HOSTS).map(name));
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
            named_relays: NamedRelay::list(registry, &self.proofs, &self.suspected_relays),
            ..Answer::default()
        }
    }

    fn breakdown(&self, registry: &Registry, sample: &Sample, tally: &Tally) -> Option<Breakdown> {
        self.group_by.as_ref()?;
        let by_label = self.census.as_ref().and_then(|it| it.by_label(self, registry, tally));
        let values = self.matches().filter_map(|witness| witness.value);
        Some(by_label.unwrap_or_else(|| Breakdown::of_witnesses(values, sample, tally.count)))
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
        let wording = Wording { expression: &self.expression, group_by: self.group_by.as_deref() };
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
    /// Reads evidence of the present version. Layout and the order of keys do not matter.
    pub fn from_json(json: &[u8]) -> Result<Self, Rejection> {
        let evidence: Self = parse_strictly(json)?;
        match evidence.statement.version {
            Statement::VERSION => Ok(evidence),
            other => Err(needs_newer_release(other.into())),
        }
    }

    /// Checks every signature, and works out the answer again.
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

impl NamedRelay {
    /// The relays that `proofs` convict, then the `suspected` ones.
    pub fn list<'a>(
        registry: &Registry,
        proofs: impl IntoIterator<Item = &'a Proof>,
        suspected: &[String],
    ) -> Vec<Self> {
        let convicted =
            proofs.into_iter().filter_map(|proof| registry.relays.get(proof.relay().index()));
        let named =
            |relay: &String, offence, proven| Self { relay: relay.clone(), offence, proven };
        (convicted.map(|relay| named(&relay.name, Offence::ForgedWitness, true)))
            .chain(suspected.iter().map(|relay| named(relay, Offence::DroppedWitnesses, false)))
            .collect()
    }
}

/// How many of `members` rank under the cutoff.
fn covered(members: &[AgentId], key: &RankKey, cutoff: Cutoff) -> u32 {
    let is_covered =
        |&&agent: &&AgentId| cutoff == Cutoff::ALL || cutoff.covers(Rank::of(key, agent));
    members.iter().filter(is_covered).count() as u32
}

fn sorted(hosts: impl Iterator<Item = String>) -> Vec<String> {
    let mut hosts: Vec<_> = hosts.collect();
    hosts.sort_unstable();
    hosts
}
