//! How agents and relays download content.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub const CONTENT: &str = "/v1/content";

/// The body of a 429, when downloads have used up their share.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct ComeAgain {
    pub again_in_ms: u32,
}
