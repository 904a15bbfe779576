//! What evidence gains without a new version.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::Obstacle;

const OBSTACLE: &str = "1";
const ADDRESSES_LOST: &str = "2";

/// By number. The signature covers them all, and a verifier skips those that it does not know. So none
/// may change an answer's count, interval or status, and none may hold a fraction.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Extensions(BTreeMap<String, Value>);

impl Extensions {
    pub fn new(obstacle: Option<Obstacle>) -> Self {
        Self(obstacle.map(|it| (OBSTACLE.into(), json!(it))).into_iter().collect())
    }

    pub fn with_addresses_lost(mut self, are_lost: bool) -> Self {
        self.0.extend(are_lost.then(|| (ADDRESSES_LOST.into(), json!(true))));
        self
    }

    /// Whether it is not complete only because the querier did not know where unheard hosts are.
    pub fn are_addresses_lost(&self) -> bool {
        self.0.get(ADDRESSES_LOST) == Some(&json!(true))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// What kept the missing hosts from being heard, if that was not in their stores.
    pub fn obstacle(&self) -> Option<Obstacle> {
        Obstacle::deserialize(self.0.get(OBSTACLE)?).ok()
    }
}
