//! The versions of evidence that share one layout, and so one checker.

use serde::{Deserialize, Serialize};

use crate::{Grouping, values::HostValue};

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
    /// Version 5, with two more rules for groups. See [`Self::for_groups`].
    V6 = 6,
}

impl Version {
    /// The earliest that can hold these groups, so that older verifiers refuse no more than they must.
    /// `has_overruled` is whether a host that is [too old](HostValue::too_old) sent a value.
    pub fn for_groups(grouping: &Grouping, has_overruled: bool) -> Self {
        let has_a_gap = grouping.values.iter().any(HostValue::is_open_list);
        match has_overruled || has_a_gap || grouping.may_hide_a_gap() {
            true => Self::V6,
            false => Self::V5,
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("version {0} needs a newer release")]
pub struct UnknownVersion(u64);

impl TryFrom<u64> for Version {
    type Error = UnknownVersion;

    fn try_from(number: u64) -> Result<Self, UnknownVersion> {
        [Self::V3, Self::V4, Self::V5, Self::V6]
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
