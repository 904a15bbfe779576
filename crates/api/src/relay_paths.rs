//! Relays' zones, and the paths that the queriers add round relays that are down.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RelayZone {
    /// What the relay can fail together with, such as its data centre. Null for none.
    #[serde(deserialize_with = "Option::deserialize")]
    #[schema(required = true, example = "frankfurt")]
    pub zone: Option<String>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct ExtraPaths {
    /// Those of relays, and then those of stores.
    pub paths: Vec<ExtraPath>,
}

/// A path that skips relays which are down. It ends by itself once they are back, or are removed.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct ExtraPath {
    pub kind: PathKind,
    /// The name of the relay or store.
    pub from: String,
    /// The relay that a store's hosts also talk to. Null for a relay, which reports to the queriers.
    pub to: Option<String>,
    /// Its own parents or relays, of which fewer than two answered.
    pub round: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PathKind {
    Relay,
    Store,
}

impl PathKind {
    pub fn name(self) -> &'static str {
        match self {
            Self::Relay => "relay",
            Self::Store => "store",
        }
    }
}

impl std::fmt::Display for ExtraPath {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Self { kind, from, to, round } = self;
        let to = to.as_deref().unwrap_or("the queriers");
        write!(out, "{} {from} to {to}, round {}", kind.name(), round.join(" "))
    }
}
