//! Published indicators.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// An indicator without its definition, which can be long.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[schema(as = Indicator)]
pub struct Published {
    pub name: String,
    pub description: String,
    /// A question that matches the hosts on which the indicator was found, and fails on those not
    /// yet scanned.
    #[serde(rename = "where")]
    pub expression: String,
    /// The names of its YARA rules.
    pub rules: Vec<String>,
    pub hash_count: usize,
    pub path_count: usize,
    pub bytes: usize,
    /// BLAKE3 of its definition, as in the audit log.
    pub digest: String,
    pub published: Act,
    pub withdrawn: Option<Act>,
}

impl Published {
    /// What a host's `clean` covers, unless its own limits differ.
    pub fn covers(&self) -> String {
        let parts = [
            (self.hash_count > 0, "for its hashes on every local disk and in running programs"),
            (
                !self.rules.is_empty(),
                "for its YARA rules only in a few directories, such as /tmp and /opt, and not in /usr/lib or /home",
            ),
            (self.path_count > 0, "for its paths wherever they lead"),
        ];
        let parts = Vec::from_iter(parts.into_iter().filter_map(|it| it.0.then_some(it.1)));
        format!(
            "By default, hosts look {}. `indicator_scans[{:?}].covers` gives each host's own limits.",
            parts.join("; "),
            self.name
        )
    }
}

#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Act {
    pub by: String,
    #[schema(value_type = String, format = DateTime)]
    pub at: Timestamp,
    /// The version of the indicator list that this action created.
    pub version: u32,
}
