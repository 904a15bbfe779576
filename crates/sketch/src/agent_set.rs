use std::sync::OnceLock;

use miniz_oxide::{deflate::compress_to_vec_zlib, inflate::decompress_to_vec_zlib_with_limit};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use tallyproof_registry::{AgentId, Bytes};

/// Room for 33 million agent IDs. Without a limit, a small file could fill a verifier's memory.
const MAX_BITMAP_BYTES: usize = 4 << 20;

const ZLIB_LEVEL: u8 = 3;

/// A set of agents that takes at most a bit for each agent ID, and much less if it is a few
/// scattered hosts or whole stores.
///
/// In JSON it is a bitmap, compressed with zlib, in hex.
#[derive(Clone, Debug, Default)]
pub struct AgentSet {
    /// Agent `n` is bit `n % 8` of byte `n / 8`.
    bitmap: Vec<u8>,
    /// Kept as it was read, because that is what was signed, and compressors differ. A set that
    /// is never written is never compressed.
    compressed: OnceLock<Vec<u8>>,
}

impl AgentSet {
    pub fn len(&self) -> u64 {
        self.words().map(|word| u64::from(word.count_ones())).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.iter().next().is_none()
    }

    pub fn contains(&self, agent: AgentId) -> bool {
        self.bitmap.get(agent.index() / 8).is_some_and(|byte| byte >> (agent.0 % 8) & 1 == 1)
    }

    /// Tells sets apart. It is too short to prove anything.
    pub fn digest(&self) -> Bytes<8> {
        let hash = blake3::hash(&self.bitmap);
        Bytes(std::array::from_fn(|at| hash.as_bytes()[at]))
    }

    /// The agents in order of ID.
    pub fn iter(&self) -> impl Iterator<Item = AgentId> {
        (0..).zip(self.words()).filter(|&(_, word)| word != 0).flat_map(|(at, word)| {
            let without_lowest = |bits: &u64| Some(bits & (bits - 1)).filter(|&it| it != 0);
            let left = std::iter::successors(Some(word), without_lowest);
            left.map(move |bits| AgentId(at * u64::BITS + bits.trailing_zeros()))
        })
    }

    fn words(&self) -> impl Iterator<Item = u64> {
        let ((whole, rest), mut last) = (self.bitmap.as_chunks(), [0; 8]);
        last[..rest.len()].copy_from_slice(rest);
        whole.iter().copied().chain([last]).map(u64::from_le_bytes)
    }
}

impl FromIterator<AgentId> for AgentSet {
    fn from_iter<I: IntoIterator<Item = AgentId>>(agents: I) -> Self {
        let mut bitmap = Vec::new();
        // Nested iterators are several times quicker when they drive the loop.
        agents.into_iter().for_each(|agent| {
            if bitmap.len() <= agent.index() / 8 {
                bitmap.resize(agent.index() / 8 + 1, 0);
            }
            bitmap[agent.index() / 8] |= 1 << (agent.0 % 8);
        });
        Self { bitmap, compressed: OnceLock::new() }
    }
}

impl PartialEq for AgentSet {
    fn eq(&self, other: &Self) -> bool {
        self.bitmap == other.bitmap || self.iter().eq(other.iter())
    }
}

impl Serialize for AgentSet {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let compress = || compress_to_vec_zlib(&self.bitmap, ZLIB_LEVEL);
        hex::serialize(self.compressed.get_or_init(compress), to)
    }
}

impl<'de> Deserialize<'de> for AgentSet {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let compressed: Vec<u8> = hex::deserialize(from)?;
        let bitmap = decompress_to_vec_zlib_with_limit(&compressed, MAX_BITMAP_BYTES)
            .map_err(|error| de::Error::custom(format!("a set of agents is damaged: {error}")))?;
        Ok(Self { bitmap, compressed: compressed.into() })
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    use serde_json::json;

    use super::*;

    #[test]
    fn a_set_from_another_compressor_is_read_and_written_back_unchanged() {
        // The bytes 71 02, in a stored block.
        let json = json!("7801010200fdff710200e60074");
        let set: AgentSet = serde_json::from_value(json.clone()).unwrap();
        assert!(set.iter().eq([0, 4, 5, 6, 9].map(AgentId)));
        assert_eq!((set.len(), json!(set)), (5, json));
    }

    #[test]
    fn no_set_takes_more_than_a_bit_for_each_host() {
        let mut rng = StdRng::seed_from_u64(1);
        for (share, most_bytes) in [(0.0001, 400), (0.05, 25_000), (0.5, 50_100), (1.0, 400)] {
            let set: AgentSet =
                (0..400_000).filter(|_| rng.random_bool(share)).map(AgentId).collect();
            let bytes = json!(set).as_str().unwrap().len() / 2;
            assert!(bytes <= most_bytes, "{bytes} at {share}");
            assert_eq!(serde_json::from_value::<AgentSet>(json!(set)).unwrap(), set);
        }
    }

    #[test]
    fn a_set_that_would_fill_the_memory_is_refused() {
        let bomb = compress_to_vec_zlib(&vec![0; 2 * MAX_BITMAP_BYTES], 1);
        assert!(serde_json::from_value::<AgentSet>(json!(hex::encode(bomb))).is_err());
    }
}
