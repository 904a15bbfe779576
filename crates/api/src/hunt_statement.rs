//! A querier's signed word on how a hunt stands, which a report can carry to someone with no access
//! to the fleet. `docs/report.md` has the format.

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, FleetKeys, PublicKey, Rotation, SecretKey, Signature};
use tallyproof_sketch::ListVersion;
use tallyproof_sketch::values::ValueCount;
use utoipa::ToSchema;

use crate::hunts::Hunt;

const DOMAIN: &str = "tallyproof hunt statement v1";

#[derive(Serialize, Deserialize, ToSchema)]
pub struct SignedStatement {
    /// JSON, as text.
    statement: String,
    /// By the fleet key in force, over `tallyproof hunt statement v1` and then that text.
    #[schema(value_type = String)]
    signature: Signature,
}

/// Reports keep this, so a field that it or [`Hunt`] gains needs a default.
#[derive(Serialize, Deserialize)]
pub struct Statement {
    pub as_of: Timestamp,
    pub fleet_key: PublicKey,
    pub rotations: Vec<Rotation>,
    pub hunt: Hunt,
    /// What the hosts were asked, as in a row's `proof`.
    pub terms: serde_json::Value,
    /// Each list may name only some of its hosts.
    pub matched: Vec<String>,
    pub cleared: Vec<String>,
    pub pending: Vec<String>,
    /// `None` if they are sensitive. A signature would let a short value be guessed.
    pub findings: Option<Findings>,
}

#[derive(Serialize, Deserialize)]
pub struct Findings {
    pub rarest: Vec<ValueCount>,
    /// How many different values there are in all.
    pub values: u64,
    pub signed: Vec<SignedMatch>,
}

#[derive(Serialize, Deserialize)]
pub struct SignedMatch {
    pub host: String,
    pub agent: AgentId,
    pub key: PublicKey,
    /// Canonical JSON, and `+` if it is partial. Empty if the host gave none.
    pub value: String,
    pub signature: Signature,
    /// The `where` that it signed, if the hunt had widened its own by then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub asked: Option<String>,
    /// The versions that it answered from, if the hunt has since taken others.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lists: Option<Vec<ListVersion>>,
    /// Whether the hunt no longer counts it as a match.
    #[serde(default)]
    pub has_ended: bool,
}

impl Statement {
    /// `key` is the one in force.
    pub fn sign(&self, key: &SecretKey) -> SignedStatement {
        let statement = serde_json::to_string(self).expect("a statement always encodes");
        SignedStatement { signature: key.sign(&message(&statement)), statement }
    }

    pub fn keys(&self) -> FleetKeys<'_> {
        FleetKeys { first: self.fleet_key, rotations: &self.rotations }
    }
}

impl SignedStatement {
    /// Checks the querier's signature. The caller must compare the keys with one that it knows.
    pub fn open(&self) -> Result<Statement> {
        let statement: Statement =
            serde_json::from_str(&self.statement).context("this is not a hunt's statement")?;
        let keys = statement.keys();
        ensure!(
            keys.are_endorsed()
                && keys.in_force().key.verify(&message(&self.statement), &self.signature),
            "the fleet key did not sign this statement"
        );
        Ok(statement)
    }
}

fn message(statement: &str) -> Vec<u8> {
    [DOMAIN, statement].concat().into()
}
