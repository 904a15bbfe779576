//! The list of stores that an admin imports, and how far enrolment has come through it.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StoreImport {
    /// A heading and a line for each store. The columns are `store` and `subnets`, and if you wish
    /// `region` and `hosts`, the number of hosts to expect. Spaces separate a store's subnets.
    #[schema(example = "store,region,subnets,hosts\ns0017,west,10.0.17.0/24 192.0.2.17,190\n")]
    pub csv: String,
    /// Check the list, and change nothing.
    #[serde(default)]
    pub dry_run: bool,
}

/// How a list differs from the one before it.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Imported {
    pub stores: usize,
    pub added: usize,
    pub changed: usize,
    pub removed: usize,
    /// The file's other columns and its rows of totals, in words.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub left_out: Vec<String>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Rollout {
    /// How far it has come, in a sentence.
    pub summary: String,
    /// The hosts that the store list expects.
    pub expected: u64,
    /// How many of those have enrolled. A store's extra hosts do not make up for another's lack.
    pub enrolled: u64,
    /// The stores that are on the list or have hosts, in order of state and then of name.
    pub stores: Vec<StoreProgress>,
    /// The commonest first, and at most 100.
    pub builds: Vec<BuildCount>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct StoreProgress {
    pub name: String,
    pub state: StoreStage,
    pub enrolled: u32,
    pub expected: Option<u32>,
}

/// Those that most need looking at come first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StoreStage {
    /// It has hosts, and is not on the list.
    Unlisted,
    /// It has some hosts, and fewer than the list expects.
    Started,
    NotStarted,
    Complete,
}

/// The registered hosts whose agents last said this of themselves. Both are null for an agent that
/// has yet to check in, or is too old to say.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct BuildCount {
    pub version: Option<String>,
    #[schema(example = "windows-x86_64")]
    pub platform: Option<String>,
    pub hosts: u32,
}

/// The parameters by which this program describes itself when it checks in.
pub fn own_build() -> String {
    use std::env::consts::{ARCH, OS};
    format!("version={}&platform={OS}-{ARCH}", env!("CARGO_PKG_VERSION"))
}

impl std::fmt::Display for Imported {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Self { stores, added, changed, removed, left_out } = self;
        write!(f, "{stores} on the list: {added} added, {changed} changed, {removed} removed")?;
        if left_out.is_empty() { Ok(()) } else { write!(f, ". Left out: {}", left_out.join(", ")) }
    }
}
