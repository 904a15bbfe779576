//! What is saved beside an answer, so that anyone with the public registry can work it out again.

use std::collections::HashSet;

use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};
use tallyproof_registry::{AgentEntry, AgentId, Bytes, Registry, SecretKey, Signature};

use crate::{
    Answer, Cutoff, Line, NamedRelay, Offence, Opening, Proof, Query, QueryId, Rank, Sample,
    Status, Verdict, Witness, query::digest_of,
};

/// A querier's [`Statement`], what it made of it, and its signature on both.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Evidence {
    #[serde(flatten)]
    pub statement: Statement,
    pub count: Option<u64>,
    pub status: Status,
    pub signature: Signature,
}

/// What a querier collected. The witnesses and proofs speak for themselves. That no witness was
/// left out, and who was called, rest on the querier's word.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Statement {
    pub id: QueryId,
    #[serde(rename = "where")]
    pub expression: String,
    pub asked_at: String,
    pub answered_at: String,
    /// The query as it was sent, whose digest the agents signed.
    #[serde(with = "hex")]
    pub query: Vec<u8>,
    pub registry_version: u32,
    pub tolerated_offline_ppm: u32,
    pub cutoff: Cutoff,
    /// False if time ran out on too small a sample, or with witnesses still on their way.
    pub complete: bool,
    pub witnesses: Vec<Testimony>,
    pub silent: Vec<Absence>,
    pub proofs: Vec<Proof>,
    /// Relays that seem to drop witnesses. Nothing can prove that.
    pub suspected_relays: Vec<String>,
    pub unheard_stores: Vec<String>,
}

/// A witness with its seal opened.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Testimony {
    pub host: String,
    pub agent: AgentId,
    pub verdict: Verdict,
    pub salt: Bytes<16>,
    pub signature: Signature,
    pub called: bool,
    pub recalled: bool,
}

/// An agent that had to testify and was not heard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Absence {
    pub host: String,
    pub agent: AgentId,
    pub called: bool,
    pub recalled: bool,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Rejection {
    #[error("not an evidence file ({0}); fetch it again from /v1/queries/ID/evidence")]
    Malformed(String),
    #[error("the evidence needs registry version {needed}, not {given}; fetch /v1/fleet again")]
    OldRegistry { needed: u32, given: u32 },
    #[error("the query in the evidence does not have its ID and registry version")]
    WrongQuery,
    #[error("{0} was not registered under that agent number when the question was asked")]
    UnknownHost(String),
    #[error("{0} is listed twice")]
    Repeated(String),
    #[error("{0} ranks above the cutoff, so it is not part of the sample")]
    AboveCutoff(String),
    #[error("{0} did not sign this verdict on this question and query")]
    InvalidWitness(String),
    #[error("proof {0} does not show that its relay signed an invalid witness")]
    InvalidProof(usize),
    #[error("the witnesses give a count of {0:?} and the status {1:?}, not what the evidence says")]
    WrongResult(Option<u64>, Status),
    #[error("the querier's signature is wrong: the evidence was altered, or is another fleet's")]
    BadSignature,
}

impl Statement {
    /// Works out the answer, and signs the evidence for it. `members` are the agents that count
    /// in the statement's version of the registry.
    pub fn conclude(
        self,
        registry: &Registry,
        members: &[AgentId],
        fleet: &SecretKey,
    ) -> (Answer, Evidence) {
        let answer = self.answer(registry, members);
        let (count, status, signature) = (answer.count, answer.status, Bytes([0; 64]));
        let mut evidence = Evidence { statement: self, count, status, signature };
        evidence.signature = fleet.sign(&evidence.signed_bytes());
        (answer, evidence)
    }

    fn answer(&self, registry: &Registry, members: &[AgentId]) -> Answer {
        let tally = self.sample(members).tally();
        let heard = (!self.witnesses.is_empty() || self.silent.is_empty()).then_some(tally);
        let meaning = match heard {
            None => "there is no count",
            Some(tally) if tally.is_floor => {
                "the count is only of the matches heard in a small sample"
            }
            Some(_) => "the count may be low",
        };
        let (status, reason) = match tally.roll_call.alarm {
            Some(alarm) if tally.is_floor && heard.is_some() => {
                (Status::Suspect, Some(format!("{alarm}, and time ran out, so {meaning}")))
            }
            Some(alarm) => (Status::Suspect, Some(format!("{alarm}, so {meaning}"))),
            None if self.complete => (Status::Verified, None),
            None => (
                Status::Incomplete,
                Some(format!(
                    "time ran out before the fleet had answered, so {meaning}; ask again"
                )),
            ),
        };
        let matches = self.witnesses.iter().filter(|witness| witness.verdict == Verdict::Match);
        let recalled = self.silent.iter().filter(|absence| absence.recalled);
        Answer {
            id: self.id,
            expression: self.expression.clone(),
            asked_at: self.asked_at.clone(),
            answered_at: self.answered_at.clone(),
            asked_by: None,
            facts_age_s: None,
            status,
            reason,
            count: heard.map(|tally| tally.count),
            interval: Some(tally.interval),
            exact: heard.is_some_and(|tally| tally.exact),
            complement: heard.map(|tally| tally.complement),
            registered: members.len() as u64,
            silent_share: tally.roll_call.silent_share(),
            error_share: tally.error_share,
            witnesses: self.witnesses.len(),
            hosts: sorted(matches.map(|witness| &witness.host)),
            silent_hosts: sorted(recalled.map(|absence| &absence.host)),
            unheard_stores: self.unheard_stores.clone(),
            named_relays: NamedRelay::list(registry, &self.proofs, &self.suspected_relays),
            saved: false,
            warnings: Vec::new(),
        }
    }

    fn sample(&self, members: &[AgentId]) -> Sample {
        let rank = |agent| Rank::of(&self.id, agent);
        let line = |agent, verdict, called, recalled| Line {
            rank: rank(agent),
            verdict,
            called,
            recalled,
        };
        let heard =
            self.witnesses.iter().map(|w| line(w.agent, Some(w.verdict), w.called, w.recalled));
        let silent = self.silent.iter().map(|s| line(s.agent, None, s.called, s.recalled));
        let covered = match self.cutoff {
            Cutoff::ALL => members.len(),
            cutoff => members.iter().filter(|&&agent| cutoff.covers(rank(agent))).count(),
        };
        Sample {
            registered: members.len() as u32,
            tolerated_offline: f64::from(self.tolerated_offline_ppm) / 1e6,
            cutoff: self.cutoff,
            covered: covered as u32,
            complete: self.complete,
            lines: heard.chain(silent).collect(),
        }
    }

    fn check(&self, registry: &Registry) -> Result<(), Rejection> {
        let (needed, given) = (self.registry_version, registry.version);
        if needed > given {
            return Err(Rejection::OldRegistry { needed, given });
        }
        let query = postcard::from_bytes::<Query>(&self.query);
        if !query.is_ok_and(|query| query.id == self.id && query.registry_version == needed) {
            return Err(Rejection::WrongQuery);
        }

        let digest = digest_of(&self.query);
        let mut seen = HashSet::new();
        for Testimony { host, agent, verdict, salt, signature, .. } in self.witnesses.clone() {
            let key = self.sampled(registry, &host, agent, &mut seen)?.key;
            let seal = Opening { salt, verdict }.seal(&self.expression);
            let witness = Witness { agent, seal, signature };
            witness.check(&digest, &key).ok_or(Rejection::InvalidWitness(host))?;
        }
        for absence in &self.silent {
            self.sampled(registry, &absence.host, absence.agent, &mut seen)?;
        }
        match self.proofs.iter().position(|proof| !proof.holds(registry)) {
            Some(position) => Err(Rejection::InvalidProof(position)),
            None => Ok(()),
        }
    }

    /// The agent's entry, if it belongs in the sample and has not been `seen` there already.
    fn sampled<'a>(
        &self,
        registry: &'a Registry,
        host: &str,
        agent: AgentId,
        seen: &mut HashSet<AgentId>,
    ) -> Result<&'a AgentEntry, Rejection> {
        let entry = (registry.agents.get(agent.index()))
            .filter(|entry| entry.host == host && entry.counts_in(self.registry_version))
            .ok_or_else(|| Rejection::UnknownHost(host.into()))?;
        if !seen.insert(agent) {
            return Err(Rejection::Repeated(host.into()));
        }
        if !self.cutoff.covers(Rank::of(&self.id, agent)) {
            return Err(Rejection::AboveCutoff(host.into()));
        }
        Ok(entry)
    }
}

impl Evidence {
    /// Layout and the order of keys do not matter. A field that the signature would not cover
    /// is refused, lest a reader take it for verified.
    pub fn from_json(json: &[u8]) -> Result<Self, Rejection> {
        let malformed = |error: serde_json::Error| Rejection::Malformed(error.to_string());
        let evidence: Self = serde_json::from_slice(json).map_err(malformed)?;
        if evidence.to_value()
            != serde_json::from_slice::<serde_json::Value>(json).map_err(malformed)?
        {
            return Err(Rejection::Malformed("a field was added, removed or respelled".into()));
        }
        Ok(evidence)
    }

    /// Checks every signature, and works out the answer again.
    pub fn verify(&self, registry: &Registry) -> Result<Answer, Rejection> {
        self.statement.check(registry)?;
        if !registry.fleet_key.verify(&self.signed_bytes(), &self.signature) {
            return Err(Rejection::BadSignature);
        }
        let members = registry.members_in(self.statement.registry_version);
        let answer = self.statement.answer(registry, &members);
        if (answer.count, answer.status) != (self.count, self.status) {
            return Err(Rejection::WrongResult(answer.count, answer.status));
        }
        Ok(answer)
    }

    /// Evidence has no fractions and only ASCII keys, so this is its canonical JSON (RFC 8785).
    fn signed_bytes(&self) -> Vec<u8> {
        let mut value = self.to_value();
        value.as_object_mut().expect("evidence is an object").remove("signature");
        value.sort_all_objects();
        [b"tallyproof evidence v1".as_slice(), &Sha256::digest(value.to_string())].concat()
    }

    fn to_value(&self) -> serde_json::Value {
        serde_json::to_value(self).expect("evidence always encodes")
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

fn sorted<'a>(hosts: impl Iterator<Item = &'a String>) -> Vec<String> {
    let mut hosts: Vec<_> = hosts.cloned().collect();
    hosts.sort_unstable();
    hosts
}
