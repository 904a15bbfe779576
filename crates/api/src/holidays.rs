//! Times at which stores are closed although they are usually open.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Holiday {
    /// With neither these nor `regions`, it is for every store.
    #[serde(default)]
    pub stores: Vec<String>,
    #[serde(default)]
    pub regions: Vec<String>,
    #[schema(value_type = String, format = DateTime)]
    pub from: Timestamp,
    /// At most 31 days later.
    #[schema(value_type = String, format = DateTime)]
    pub until: Timestamp,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Holidays {
    /// By name. Each is listed until it has ended.
    pub holidays: std::collections::BTreeMap<String, Holiday>,
    /// The stores that should have opened by now, and whose hosts are therefore unheard.
    pub overdue: Vec<String>,
    /// The quarter of an hour in which the queriers last noted which stores were open.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub looked_at: Option<Timestamp>,
}
