//! Verifies evidence of version 1, which is no longer written. Version 1 had no receipts. A secret
//! sample of the hosts, the *roll call*, had to testify, and the share of them that stayed silent
//! was the estimate for the whole fleet.

mod roll_call;
mod tally;

use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, Registry, Signature};

use self::tally::{Line, Sample};
use crate::evidence::{
    AgentList, HostState,
    checks::{self, Checker, Rejection},
    covered, sorted,
};
use crate::{Answer, Cutoff, NamedRelay, OpenedWitness, Proof, QueryId, Rank, Status, Verdict};

#[derive(Serialize, Deserialize)]
pub struct Evidence {
    /// The query's ID, which version 1 also used as the rank key.
    id: QueryId,
    #[serde(rename = "where")]
    expression: String,
    asked_at: String,
    answered_at: String,
    #[serde(with = "hex")]
    query: Vec<u8>,
    registry_version: u32,
    tolerated_offline_ppm: u32,
    cutoff: Cutoff,
    complete: bool,
    witnesses: Vec<Entry<OpenedWitness>>,
    silent: Vec<Entry<Silent>>,
    proofs: Vec<Proof>,
    suspected_relays: Vec<String>,
    unheard_stores: Vec<String>,
    count: Option<u64>,
    status: Status,
    signature: Signature,
}

#[derive(Serialize, Deserialize)]
struct Entry<T> {
    #[serde(flatten)]
    of: T,
    /// Whether the host was on the roll call.
    called: bool,
    /// Whether it had to testify because it had matched before.
    recalled: bool,
}

#[derive(Serialize, Deserialize)]
struct Silent {
    host: String,
    agent: AgentId,
}

impl Evidence {
    pub fn verify(&self, registry: &Registry) -> Result<Answer, Rejection> {
        let mut checker = self.checker(registry)?;
        for Entry { of: witness, .. } in &self.witnesses {
            checker.witness(witness)?;
            checker.in_sample(witness.agent, &self.id, self.cutoff)?;
        }
        for Entry { of: silent, .. } in &self.silent {
            checker.named_once(silent.agent, &silent.host)?;
            checker.in_sample(silent.agent, &self.id, self.cutoff)?;
        }
        checker.proofs(&self.proofs)?;
        checks::querier_signed(registry, self.registry_version, self, &self.signature)?;
        checks::same_result(self.answer(registry), self.count, self.status)
    }

    /// Version 1 knew only the unheard hosts on the roll call, and could not detect withheld
    /// witnesses.
    pub fn hosts(
        &self,
        registry: &Registry,
        state: HostState,
    ) -> Result<Option<AgentList>, Rejection> {
        let agents: Vec<_> = match state {
            HostState::Matched => self.matches().map(|witness| witness.agent).collect(),
            HostState::Unheard => self.silent.iter().map(|entry| entry.of.agent).collect(),
            HostState::Withheld => Vec::new(),
            _ => return Ok(None),
        };
        let agents = self.checker(registry)?.members(agents)?;
        let witnessed = self.witnesses.iter().map(|entry| entry.of.agent).collect();
        let sampled = state == HostState::Unheard || self.cutoff != Cutoff::ALL;
        Ok(Some(AgentList { state, agents, sampled, witnessed }))
    }

    fn matches(&self) -> impl Iterator<Item = &OpenedWitness> {
        self.witnesses.iter().map(|entry| &entry.of).filter(|it| it.verdict == Verdict::Match)
    }

    fn checker<'a>(&'a self, registry: &'a Registry) -> Result<Checker<'a>, Rejection> {
        let wording = self.expression.as_str().into();
        Checker::new(registry, self.id, self.registry_version, &self.query, wording)
    }

    fn answer(&self, registry: &Registry) -> Answer {
        let sample = self.sample(&registry.members_in(self.registry_version));
        let tally = sample.tally();
        let heard = (!self.witnesses.is_empty() || self.silent.is_empty()).then_some(tally);
        let effect = match heard {
            None => "there is no count",
            Some(_) if tally.is_floor => "the count is only of the matches heard in a small sample",
            Some(_) => "the count may be low",
        };
        let late = "time ran out before the fleet had answered";
        let (status, reason) = match tally.roll_call.alarm {
            Some(alarm) => (Status::Suspect, Some(format!("{alarm}, so {effect}"))),
            None if self.complete => (Status::Verified, None),
            None => (Status::Incomplete, Some(format!("{late}, so {effect}; ask again"))),
        };
        let recalled = self.silent.iter().filter(|entry| entry.recalled);
        Answer {
            id: self.id,
            expression: self.expression.clone(),
            asked_at: self.asked_at.clone(),
            answered_at: self.answered_at.clone(),
            status,
            reason,
            count: heard.map(|tally| tally.count),
            interval: Some(tally.interval),
            exact: heard.is_some_and(|tally| tally.exact),
            complement: heard.map(|tally| tally.complement),
            registered: sample.registered.into(),
            silent_share: tally.roll_call.silent_share(),
            error_share: tally.error_share,
            witnesses: self.witnesses.len(),
            hosts: sorted(self.matches().map(|witness| witness.host.clone())),
            silent_hosts: sorted(recalled.map(|entry| entry.of.host.clone())),
            unheard_stores: self.unheard_stores.clone(),
            named_relays: NamedRelay::list(registry, &self.proofs, &[], &self.suspected_relays),
            ..Answer::default()
        }
    }

    fn sample(&self, members: &[AgentId]) -> Sample {
        let heard =
            self.witnesses.iter().map(|it| it.line(&self.id, it.of.agent, Some(it.of.verdict)));
        let silent = self.silent.iter().map(|it| it.line(&self.id, it.of.agent, None));
        Sample {
            registered: members.len() as u32,
            tolerated_offline: f64::from(self.tolerated_offline_ppm) / 1e6,
            cutoff: self.cutoff,
            covered: covered(members, &self.id, self.cutoff),
            complete: self.complete,
            lines: heard.chain(silent).collect(),
        }
    }
}

impl<T> Entry<T> {
    fn line(&self, id: &QueryId, agent: AgentId, verdict: Option<Verdict>) -> Line {
        Line { rank: Rank::of(id, agent), verdict, called: self.called, recalled: self.recalled }
    }
}
