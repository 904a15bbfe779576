//! Checks evidence twice: as `tallyproof verify` does, and from `docs/evidence.md` alone, so that
//! a mistake which the querier and `verify` share does not pass.

use std::collections::HashSet;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use sha2::{Digest, Sha256};
use tallyproof_registry::{Bytes, Registry};
use tallyproof_sketch::Evidence;

use super::history::Shown;

#[derive(Deserialize)]
struct RawEvidence {
    #[serde(with = "hex")]
    id: Vec<u8>,
    #[serde(rename = "where")]
    expression: String,
    #[serde(with = "hex")]
    query: Vec<u8>,
    witnesses: Vec<Witness>,
}

#[derive(Deserialize)]
struct Witness {
    host: String,
    agent: u32,
    verdict: String,
    salt: Bytes<16>,
    signature: Bytes<64>,
}

pub fn examine(evidence: &[u8], registry: &Registry) -> Result<Shown> {
    let answer = Evidence::from_json(evidence)?.verify(registry)?;
    let raw: RawEvidence = serde_json::from_slice(evidence)?;
    ensure!(raw.query.get(1..16) == raw.id.get(1..), "the signed query has another ID");
    let digest = Sha256::digest([b"tallyproof query v1", &raw.query[..]].concat());
    let mut hosts = HashSet::new();
    for Witness { host, agent, verdict, salt, signature } in &raw.witnesses {
        ensure!(hosts.insert(host), "{host} is counted twice");
        let entry = registry.agents.get(*agent as usize).filter(|entry| entry.host == *host);
        let key = entry.with_context(|| format!("{host} is not registered"))?.key;
        let verdict = ["no_match", "match", "error"].iter().position(|known| known == verdict);
        let verdict = [verdict.with_context(|| format!("{host} has no verdict"))? as u8];
        let sealed = [b"tallyproof seal v1", &salt.0[..], &verdict, raw.expression.as_bytes()];
        let seal = Sha256::digest(sealed.concat());
        let signed = [b"tallyproof witness v1", &digest[..], &agent.to_be_bytes(), &seal[..16]];
        ensure!(key.verify(&signed.concat(), signature), "{host} did not sign for this query");
    }
    Ok(serde_json::from_value(serde_json::to_value(answer)?)?)
}
