//! The versions of evidence that share one layout, and so one checker.

use serde::{Deserialize, Serialize};

/// `docs/old-evidence.md` says how versions 3 and 4 differ.
///
/// A field that an earlier version lacks is left out of the JSON while it has its default, so evidence
/// that was saved without it keeps its signed bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "u64", into = "u64")]
pub enum Version {
    V3 = 3,
    V4 = 4,
    V5 = 5,
}

#[derive(Debug, thiserror::Error)]
#[error("version {0} needs a newer release")]
pub struct UnknownVersion(u64);

impl TryFrom<u64> for Version {
    type Error = UnknownVersion;

    fn try_from(number: u64) -> Result<Self, UnknownVersion> {
        [Self::V3, Self::V4, Self::V5]
            .into_iter()
            .find(|&it| it as u64 == number)
            .ok_or(UnknownVersion(number))
    }
}

impl From<Version> for u64 {
    fn from(version: Version) -> Self {
        version as u64
    }
}
