//! The hosts that answered after their answer.

use std::sync::Arc;

use axum::extract::State;
use axum::response::Response;
use tallyproof_asking::sweeper::Sweeper;
use tallyproof_ledger::Ledger;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_sketch::LateRecord;

use super::extract::{Path, Reader};
use super::queries::{if_allowed, parse_answer};
use super::replies::json_bytes;
use crate::http::refused::Refused;

/// Read a saved answer's late record
///
/// The hosts that the answer lists as unheard, and whose verdict on that very query came after it.
/// It takes hosts that are up to 10 s late, and closes within 15 s. Until then `closed` is false.
/// It is then signed and saved, and never changes. It needs the same rights as the answer.
#[utoipa::path(get, path = "/v1/queries/{id}/late", tag = "queries", operation_id = "late_record",
    params(("id" = String, Path)),
    responses((status = 200, description = "The record.", body = LateRecord)))]
pub async fn record(
    State(ledger): State<Ledger>,
    State(sweeper): State<Arc<Sweeper>>,
    Reader(token): Reader,
    Path(id): Path,
) -> Result<Response, Refused> {
    let saved = ledger.answer_to_show(&id, ledger_deadline()).await?;
    let answer = parse_answer(&if_allowed(&ledger, &token, saved).await?)?;
    Ok(sweeper.late_record(&answer).await.map(json_bytes)?)
}
