//! What a hunt asks, and what a host signs when it matches.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tallyproof_protocol::wire::Definitions;
use tallyproof_registry::{AgentId, Bytes};
use tallyproof_sketch::ListVersion;

/// The `select` whose value is an object of all of a host's facts.
pub const ALL_FACTS: &str = "*";
pub const MAX_VALUE_BYTES: usize = 64 << 10;
pub(crate) const MAX_FACTS_BYTES: usize = 4 << 20;

/// The start of the digest of a hunt's terms.
pub type HuntId = Bytes<8>;

/// Which rules the indicators of the `where` and the `select` stand for.
pub type Tags = Vec<[u8; 4]>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    /// Random, so that no answer to one hunt can pass for an answer to another.
    pub nonce: Bytes<16>,
    /// In Unix seconds.
    pub started_s: i64,
    #[serde(rename = "where")]
    pub expression: String,
    pub select: Option<String>,
    pub since_s: Option<u32>,
    pub lists: Vec<ListVersion>,
}

impl Terms {
    /// The `where`, and then any `select` that is an expression.
    pub fn texts(&self) -> impl Iterator<Item = &str> {
        [&*self.expression].into_iter().chain(self.select.as_deref().filter(|&it| it != ALL_FACTS))
    }

    pub fn selects_all_facts(&self) -> bool {
        self.select.as_deref() == Some(ALL_FACTS)
    }

    pub fn max_value_bytes(&self) -> usize {
        if self.selects_all_facts() { MAX_FACTS_BYTES } else { MAX_VALUE_BYTES }
    }

    pub fn id(&self) -> HuntId {
        Bytes::truncated(&self.digest())
    }

    /// Whether these are terms of one hunt, whose `where` and lists may have been revised between them.
    /// So whoever shows a signature must show the `where` that it is on.
    pub fn is_same_hunt(&self, other: &Self) -> bool {
        Self { expression: other.expression.clone(), lists: other.lists.clone(), ..self.clone() }
            == *other
    }

    /// What a host signs to say that it matches. `value` is canonical JSON, or empty if it gave none.
    pub fn signed_bytes(&self, agent: AgentId, value: &str) -> Vec<u8> {
        let (agent, value) = (agent.0.to_be_bytes(), Sha256::digest(value));
        [b"tallyproof hunt match v1".as_slice(), &self.digest(), &agent, &value].concat()
    }

    pub fn tags(&self, definitions: &Definitions) -> Tags {
        self.texts().map(|it| definitions.tag(it)).collect()
    }

    fn digest(&self) -> [u8; 32] {
        let text = |it: &str| [&(it.len() as u32).to_be_bytes(), it.as_bytes()].concat();
        let mut hasher = Sha256::new_with_prefix(b"tallyproof hunt v1");
        hasher.update(self.nonce.0);
        hasher.update(self.started_s.to_be_bytes());
        hasher.update(text(&self.expression));
        hasher.update(text(self.select.as_deref().unwrap_or_default()));
        hasher.update(self.since_s.unwrap_or(0).to_be_bytes());
        for ListVersion { name, version, digest } in &self.lists {
            hasher.update([&text(name)[..], &version.to_be_bytes(), &digest.0].concat());
        }
        hasher.finalize().into()
    }
}
