//! The same words ask another question over another period, or of another version of a list.

use serde::{Deserialize, Serialize};
use tallyproof_registry::Bytes;
use tallyproof_sketch::{AskOptions, ListVersion, Statement};

/// The period in its upper half, and a hash of the lists in its lower. Each is 0 if there is none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Terms(pub u64);

impl Terms {
    fn new(since_s: Option<u32>, lists: &[ListVersion]) -> Self {
        let lists = match &Vec::from_iter(lists.iter().flat_map(|it| it.digest.0))[..] {
            [] => 0,
            digests => u32::from_be_bytes(Bytes::truncated(blake3::hash(digests).as_bytes()).0),
        };
        Self((u64::from(since_s.unwrap_or(0)) << 32) | u64::from(lists))
    }

    pub(super) fn period_s(self) -> u64 {
        self.0 >> 32
    }
}

impl From<&AskOptions> for Terms {
    fn from(options: &AskOptions) -> Self {
        Self::new(options.since_s, &options.lists)
    }
}

impl From<&Statement> for Terms {
    fn from(answer: &Statement) -> Self {
        Self::new(answer.since_s, &answer.lists)
    }
}
