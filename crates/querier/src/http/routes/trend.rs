//! Says whether a count is growing, so that the console need not know the rule.

use axum::Json;
use serde::{Deserialize, Serialize};
use tallyproof_api::explain::{Course, Level};
use utoipa::ToSchema;

use super::extract::{Body, Reader};

#[derive(Deserialize, ToSchema)]
pub struct Series {
    /// The `explanation.level` of each answer, oldest first. It is null for one that has no count.
    levels: Vec<Option<Level>>,
}

#[derive(Serialize, ToSchema)]
pub struct SeriesTrend {
    /// Null unless two of the answers can be compared, and one of those is among the last five.
    trend: Option<Course>,
}

/// Say whether a count is growing
///
/// It goes by the latest clear change in some answers to one question.
#[utoipa::path(post, path = "/v1/trend", tag = "queries", request_body = Series,
    responses((status = 200, description = "The trend.", body = SeriesTrend)))]
pub async fn trend(_: Reader, Body(series): Body<Series>) -> Json<SeriesTrend> {
    Json(SeriesTrend { trend: Course::of(&series.levels) })
}
