use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher24;
use tallyproof_registry::{AgentId, Bytes};

/// Decides one query's ranks. The querier keeps it secret until it has answered, so that nobody
/// can aim at the hosts that will be in the sample.
pub type RankKey = Bytes<16>;

const RANKS: f64 = u64::MAX as f64;

/// An agent's place in one query's random order. It is a keyed hash of the agent's ID, and not of a
/// signature, which the agent could vary until it ranked low.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank(pub u64);

impl Rank {
    #[inline]
    pub fn of(key: &RankKey, agent: AgentId) -> Self {
        Self(SipHasher24::new_with_key(&key.0).hash(&agent.0.to_be_bytes()))
    }

    /// The rank on a scale from 0 to 1.
    pub fn share(self) -> f64 {
        self.0 as f64 / RANKS
    }
}

/// Marks off the ranks from zero up to this one, inclusive: a uniform sample of the fleet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "Bytes<8>", into = "Bytes<8>")]
pub struct Cutoff(pub u64);

impl Cutoff {
    pub const ALL: Self = Self(u64::MAX);

    pub fn covers(self, rank: Rank) -> bool {
        rank.0 <= self.0
    }
}

impl From<Rank> for Cutoff {
    fn from(last: Rank) -> Self {
        Self(last.0)
    }
}

impl From<Bytes<8>> for Cutoff {
    fn from(bytes: Bytes<8>) -> Self {
        Self(u64::from_be_bytes(bytes.0))
    }
}

impl From<Cutoff> for Bytes<8> {
    fn from(cutoff: Cutoff) -> Self {
        Self(cutoff.0.to_be_bytes())
    }
}
