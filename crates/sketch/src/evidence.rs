use std::time::{Duration, UNIX_EPOCH};

use rand::{SeedableRng, rngs::StdRng};
use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, Bytes, Registry, SecretKey, Signature};

use crate::{
    Answer, Keys, NamedRelay, Offence, Proof, Query, Sketch, Status, Verdict, Witness, labelled,
    tally::Tally,
};

/// Everything needed to work an answer out again, given the public registry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Evidence {
    query: Query,
    elapsed_ms: u32,
    /// Whether every store had a path on which collection ended in time.
    finished: bool,
    witnesses: Vec<NamedWitness>,
    proofs: Vec<Proof>,
    /// The fleet key's, so that no witness can be left out afterwards.
    signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct NamedWitness {
    host: String,
    agent: AgentId,
    verdict: Verdict,
    signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    #[error("this is not evidence ({0}); fetch it again from /v1/queries/ID/evidence")]
    Malformed(String),
    #[error("the evidence needs version {0} of the registry; fetch a newer one from /v1/fleet")]
    OldRegistry(u32),
    #[error("witness {position} is not what the registered host {host} signed for this query")]
    BadWitness { position: usize, host: String },
    #[error("proof {0} does not show an offence")]
    BadProof(usize),
    #[error("the querier's signature is wrong: the evidence was altered, or is another fleet's")]
    BadSignature,
}

impl Evidence {
    /// `sketch` and `proofs` must have been checked against `registry`.
    pub fn conclude(
        fleet: &SecretKey,
        registry: &Registry,
        query: Query,
        sketch: &Sketch,
        proofs: Vec<Proof>,
        finished: bool,
        elapsed: Duration,
    ) -> (Answer, Self) {
        let named = |&Witness { agent, verdict, signature }| {
            let host = registry.agents[agent.index()].host.clone();
            NamedWitness { host, agent, verdict, signature }
        };
        let witnesses = sketch.witnesses().map(named).collect();
        let (elapsed_ms, signature) = (elapsed.as_millis() as u32, Bytes([0; 64]));
        let mut evidence = Self { query, elapsed_ms, finished, witnesses, proofs, signature };
        evidence.signature = fleet.sign(&evidence.signed_bytes());
        (evidence.answer(sketch, registry), evidence)
    }

    pub fn from_json(json: &[u8]) -> Result<Self, Rejection> {
        serde_json::from_slice(json).map_err(|error| Rejection::Malformed(error.to_string()))
    }

    /// Checks every signature, and works out the count and the status again.
    pub fn verify(&self, registry: &Registry) -> Result<Answer, Rejection> {
        let version = self.query.registry_version;
        if version > registry.version {
            return Err(Rejection::OldRegistry(version));
        }
        let keys = (registry, version);
        let mut sketch = Sketch::new(&self.query);
        // A batch of one is verified singly, which draws nothing from this.
        let mut unused = StdRng::seed_from_u64(0);
        for (position, named) in (1..).zip(&self.witnesses) {
            let &NamedWitness { ref host, agent, verdict, signature } = named;
            let witness = Witness { agent, verdict, signature };
            let valid = keys.agent_key(agent).is_some()
                && registry.agents[agent.index()].host == *host
                && sketch.wants(&witness)
                && sketch.admit(&[witness], &keys, &mut unused).is_ok();
            if !valid {
                return Err(Rejection::BadWitness { position, host: host.clone() });
            }
        }
        if let Some(index) = self.proofs.iter().position(|proof| !proof.holds(&keys)) {
            return Err(Rejection::BadProof(index + 1));
        }
        if !registry.fleet_key.verify(&self.signed_bytes(), &self.signature) {
            return Err(Rejection::BadSignature);
        }
        Ok(self.answer(&sketch, registry))
    }

    fn signed_bytes(&self) -> Vec<u8> {
        let Self { query, elapsed_ms, finished, witnesses, proofs, signature: _ } = self;
        labelled("tallyproof evidence v1", &(query, elapsed_ms, finished, witnesses, proofs))
    }

    fn answer(&self, sketch: &Sketch, registry: &Registry) -> Answer {
        let tally = Tally::of(sketch);
        let registered = f64::from(registry.registered_in(self.query.registry_version));
        let silent_share = ((registered - tally.heard()) / registered.max(1.0)).max(0.0);
        let proven = self.finished || !self.witnesses.is_empty();
        let expected = (registered * (1.0 - self.query.tolerated_offline)).floor();
        let (status, reason) = if proven && !tally.accounts_for(expected) {
            let percent = 100.0 * silent_share;
            (Status::Suspect, Some(format!("about {percent:.0}% of hosts are unaccounted for")))
        } else if !self.finished {
            (Status::Incomplete, Some("time ran out before the relays had reported".into()))
        } else {
            (Status::Verified, None)
        };

        let hosts = |count: f64| count.min(registered).round() as u64;
        let matches = self.witnesses.iter().filter(|witness| witness.verdict == Verdict::Match);
        let named = |proof: &Proof| NamedRelay {
            relay: registry.relays[proof.relay().index()].name.clone(),
            offence: Offence::ForgedWitness,
            proven: true,
        };
        Answer {
            id: self.query.id,
            expression: self.query.expression.clone(),
            asked_at: rfc_3339(self.query.asked_unix_ms),
            answered_at: rfc_3339(self.query.asked_unix_ms + u64::from(self.elapsed_ms)),
            asked_by: None,
            status,
            reason,
            count: proven.then(|| hosts(tally.matches.count)),
            interval: proven.then(|| tally.matches.interval().map(hosts)),
            exact: proven && tally.matches.is_exact(),
            complement: proven.then(|| hosts(tally.others.count)),
            registered: registered as u64,
            silent_share,
            error_share: tally.error_share(),
            witnesses: self.witnesses.len(),
            hosts: matches.map(|witness| witness.host.clone()).collect(),
            silent_hosts: Vec::new(),
            unheard_stores: Vec::new(),
            named_relays: self.proofs.iter().map(named).collect(),
            saved: false,
        }
    }
}

fn rfc_3339(unix_ms: u64) -> String {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(unix_ms)).to_string()
}
