//! What is saved beside an answer, so that anyone with the public registry can work it out again.

mod answer;
mod checks;
mod extensions;
mod extract;
mod groups;
mod host_sets;
mod hosts;
mod obstacle;
mod old;
mod proof_sketch;
mod reason;
mod shortfall;
mod version;

use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, Bytes, Registry, SecretKey, Signature};

use self::checks::{Checker, signed_bytes};
use self::old::OldEvidence;
pub use self::{
    checks::Rejection,
    extensions::Extensions,
    host_sets::{Absence, HostOutcome, HostSets},
    hosts::{AgentList, HostList, HostLists, HostState, ValueOf},
    obstacle::Obstacle,
    proof_sketch::Members,
    shortfall::Shortfall,
    version::Version,
};
use crate::{
    AgentSet, Answer, Coverage, Cutoff, Fingerprint, GroupValue, ListVersion, NamedRelay, Offence,
    Proof, QueryId, Rank, RankKey, SavedGroups, Status, Tolerance, Verdict, Wording,
};
pub(crate) use checks::{parse_strictly, signed_as};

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
    pub version: Version,
    pub id: QueryId,
    #[serde(rename = "where")]
    pub expression: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group_by: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub since_s: Option<u32>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lists: Vec<ListVersion>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub patience_ms: Option<u32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub waited_for: Option<crate::WaitedFor>,
    pub asked_at: String,
    pub answered_at: String,
    /// The query whose digest the agents signed.
    #[serde(with = "hex")]
    pub query: Vec<u8>,
    pub registry_version: u32,
    pub tolerance: Tolerance,
    /// Whether the question reads an indicator, and so fails on a host that is not yet scanned.
    pub reads_indicators: bool,
    /// False if time ran out first.
    pub complete: bool,
    pub hosts: HostSets,
    /// Which group each match is in, unless the registry shows that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub groups: Option<SavedGroups>,
    pub coverage: Coverage,
    pub rank_key: RankKey,
    /// The highest rank in the sketch of the matches.
    pub cutoff: Cutoff,
    /// The highest rank in the sketch of the other hosts that were heard.
    pub complement_cutoff: Cutoff,
    /// The hosts of both sketches that signed.
    pub witnesses: Vec<OpenedWitness>,
    /// The matches in the sketch whose witness was waited for, and never arrived.
    pub withheld: Vec<AgentId>,
    /// The rest of both sketches. Too many matches here make the answer incomplete.
    pub not_awaited: AgentSet,
    /// A few of the unheard and away hosts, the likeliest matches first.
    pub unheard_examples: Vec<AgentId>,
    /// Earlier matches that are now unheard or away.
    pub silent_matches: AgentSet,
    /// Those of `silent_matches` that matched this very question, and are taken for hidden. Other
    /// queriers remember them as its matches.
    pub hidden_matches: AgentSet,
    /// Earlier matches that have switched off.
    pub switched_off_matches: AgentSet,
    /// The hosts that gave no verdict, and whose labels rule out a match. Only with `group_by`,
    /// whose groups they could otherwise be in.
    #[serde(default, skip_serializing_if = "AgentSet::is_empty")]
    pub ruled_out: AgentSet,
    pub unheard_stores: Vec<String>,
    pub proofs: Vec<Proof>,
    /// Relays that seem to drop what they should pass on. Nothing can prove that.
    pub suspected_relays: Vec<String>,
    /// Relays that sent false witnesses, and have no entry in `proofs`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub suspected_forgers: Vec<String>,
    #[serde(default, skip_serializing_if = "Extensions::is_empty")]
    pub extensions: Extensions,
}

/// A witness with its seal opened.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OpenedWitness {
    pub host: String,
    pub agent: AgentId,
    pub verdict: Verdict,
    pub salt: Bytes<16>,
    /// Only if the question has groups. Zeros unless the host matches and has sent one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fingerprint: Option<Fingerprint>,
    /// In its place before version 5.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub value: Option<GroupValue>,
    pub signature: Signature,
}

/// Checks evidence of any version, and works out its answer again.
pub fn verify(json: &[u8], registry: &Registry) -> Result<Answer, Rejection> {
    match AnyEvidence::from_json(json)? {
        AnyEvidence::Old(evidence) => evidence.verify(registry),
        AnyEvidence::Present(evidence) => evidence.verify(registry),
    }
}

enum AnyEvidence {
    Old(OldEvidence),
    Present(Box<Evidence>),
}

impl AnyEvidence {
    fn from_json(json: &[u8]) -> Result<Self, Rejection> {
        #[derive(Deserialize)]
        struct Versioned {
            version: Option<u64>,
        }
        let Versioned { version } = serde_json::from_slice(json)?;
        if let Some(old) = OldEvidence::from_json(version, json) {
            return old.map(Self::Old);
        }
        // This comes first, since a later version may also lack fields.
        Version::try_from(version.unwrap_or_default())
            .map_err(|unknown| Rejection::Malformed(unknown.to_string()))?;
        parse_strictly(json).map(Self::Present)
    }
}

impl Statement {
    /// Unless its groups [need a later one](Version::for_groups).
    pub const VERSION: Version = Version::V5;

    /// Works out the answer, and signs the evidence for it. `members` are the agents that count
    /// in the statement's version of the registry.
    pub fn conclude<'a>(
        self,
        registry: &Registry,
        members: impl Into<Members<'a>>,
        fleet: &SecretKey,
    ) -> (Answer, Evidence) {
        let answer = self.answer(registry, members.into());
        let (count, status, signature) = (answer.count, answer.status, Bytes::default());
        let mut evidence = Evidence { statement: self, count, status, signature };
        evidence.signature = fleet.sign(&signed_bytes(&evidence));
        (answer, evidence)
    }

    /// An answer that did not wait for every host does not show which of them are silent.
    pub fn shows_whole_fleet(&self) -> bool {
        self.complete && self.hosts.not_asked.is_empty()
    }

    /// The matches that signed.
    pub fn matches(&self) -> impl Iterator<Item = &OpenedWitness> {
        self.witnesses.iter().filter(|witness| witness.verdict == Verdict::Match)
    }

    fn checker<'a>(&'a self, registry: &'a Registry) -> Result<Checker<'a>, Rejection> {
        let wording = Wording {
            expression: &self.expression,
            group_by: self.group_by.as_deref(),
            since_s: self.since_s,
            lists: &self.lists,
        };
        // See `Query::answer_id`.
        let mut query_id = self.id;
        query_id.0[0] = *self.query.first().ok_or(Rejection::WrongQuery)?;
        Checker::new(registry, query_id, self.registry_version, &self.query, wording)
    }

    fn check(&self, registry: &Registry, members: &[AgentId]) -> Result<(), Rejection> {
        let mut checker = self.checker(registry)?;
        for witness in &self.witnesses {
            checker.witness(witness)?;
        }
        for agent in self.withheld.iter().copied().chain(self.not_awaited.iter()) {
            checker.listed_once(agent)?;
        }
        for set in [&self.silent_matches, &self.hidden_matches, &self.switched_off_matches] {
            checker.members(set.iter())?;
        }
        checker.members(self.unheard_examples.iter().copied().chain(self.ruled_out.iter()))?;
        self.hosts.check(&self.coverage, &checker)?;
        self.coverage.adds_up_to(members.len()).then_some(()).ok_or(Rejection::WrongCoverage)?;
        self.check_sketches(members, &checker)?;
        self.check_groups()?;
        checker.proofs(&self.proofs)
    }
}

impl Evidence {
    /// Reads evidence of version 3 or later. Layout and the order of keys do not matter.
    pub fn from_json(json: &[u8]) -> Result<Self, Rejection> {
        parse_strictly(json)
    }

    /// Checks every signature, and works out the answer again.
    pub fn verify(&self, registry: &Registry) -> Result<Answer, Rejection> {
        let Self { statement, count, status, signature } = self;
        let members = registry.members_in(statement.registry_version);
        statement.check(registry, &members)?;
        checks::querier_signed(registry, statement.registry_version, self, signature)?;
        checks::same_result(statement.answer(registry, Members::from(&members)), *count, *status)
    }
}

impl NamedRelay {
    /// The relays that `proofs` convict, then the other `forgers`, then the `suspected` droppers.
    pub fn list<'a>(
        registry: &Registry,
        proofs: impl IntoIterator<Item = &'a Proof>,
        forgers: &[String],
        suspected: &[String],
    ) -> Vec<Self> {
        let convicted =
            proofs.into_iter().filter_map(|proof| registry.relays.get(proof.relay().index()));
        let named =
            |relay: &String, offence, proven| Self { relay: relay.clone(), offence, proven };
        (convicted.map(|relay| named(&relay.name, Offence::ForgedWitness, true)))
            .chain(forgers.iter().map(|relay| named(relay, Offence::ForgedWitness, false)))
            .chain(suspected.iter().map(|relay| named(relay, Offence::DroppedWitnesses, false)))
            .collect()
    }
}

/// How many of `members` rank under the cutoff.
fn covered<'a>(members: impl Into<Members<'a>>, key: &RankKey, cutoff: Cutoff) -> u32 {
    let Members { count, low } = members.into();
    match cutoff {
        Cutoff::ALL => count as u32,
        _ => low.iter().filter(|&&it| cutoff.covers(Rank::of(key, it))).count() as u32,
    }
}

fn sorted(hosts: impl Iterator<Item = String>) -> Vec<String> {
    let mut hosts: Vec<_> = hosts.collect();
    hosts.sort_unstable();
    hosts
}
