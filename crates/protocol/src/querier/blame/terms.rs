//! The same words ask another question over another period, or of another version of a list.

use serde::{Deserialize, Deserializer, Serialize};
use tallyproof_registry::Bytes;
use tallyproof_sketch::{AskOptions, ListVersion, Statement};

/// A hash of all that decides a host's verdict besides the expression. It is 0 if nothing does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Terms(pub u64);

impl Terms {
    fn new(since_s: Option<u32>, lists: &[ListVersion]) -> Self {
        let period = since_s.into_iter().flat_map(u32::to_be_bytes);
        match &Vec::from_iter(period.chain(lists.iter().flat_map(|it| it.digest.0)))[..] {
            [] => Self(0),
            terms => Self(u64::from_be_bytes(Bytes::truncated(blake3::hash(terms).as_bytes()).0)),
        }
    }

    /// For the end of a postcard row, where rows of earlier releases have nothing.
    pub(super) fn if_any<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Ok(Self::deserialize(from).unwrap_or_default())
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
