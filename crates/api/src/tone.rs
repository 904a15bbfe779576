//! The colour in which an answer or a monitor is shown.

use serde::Serialize;
use utoipa::ToSchema;

/// How far an answer can be relied on.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, serde::Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Tone {
    Good,
    Warn,
    Bad,
}
