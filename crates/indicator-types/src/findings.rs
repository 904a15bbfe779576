//! Which rule matched which file, as a host reports it.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A list of matches stops at this many.
pub const MAX_MATCHES: usize = 50;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Match {
    /// A YARA rule's name, a hash or a path pattern.
    pub rule: String,
    pub path: String,
}

/// How one scan stands. It has ages and not times, since a host's clock may be wrong.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Finding {
    /// Null for the host's own YARA rules.
    pub indicator: Option<String>,
    /// As in the fact `indicator_scans`.
    pub state: String,
    /// Seconds since the scan that gave `state` began.
    pub age_s: Option<u32>,
    /// Where the host looks for the indicator. Empty for its own rules, and from earlier releases.
    #[serde(default)]
    pub covers: String,
    /// The first place that could not be searched.
    pub stopped_at: Option<String>,
    /// The last that were found. They are kept when a later scan finds none.
    pub matches: Vec<Match>,
    pub matches_age_s: Option<u32>,
    /// Whether the scan that gave `state` listed them all.
    pub has_every_match: bool,
}
