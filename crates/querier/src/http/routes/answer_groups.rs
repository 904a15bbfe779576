//! The groups that are saved with an answer.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use tallyproof_ledger::Ledger;
use tallyproof_membership::registry::Fleet;
use tallyproof_serving::blocking::run_queued;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_sketch::{GroupPage, HostLists, values::Paging};

use super::answer_hosts::unreadable;
use super::extract::{Path, Query, Reader};
use super::queries::if_allowed;
use crate::http::refused::Refused;

const NO_GROUPS: &str = "this answer has no `group_by`, or is from a release that only estimated its \
    groups: ask again with `group_by`";

/// List a saved answer's groups
///
/// Every value of its `group_by`, with how many matches have it, and up to ten of them. The export
/// has each match's value. It needs the same rights as the answer.
#[utoipa::path(get, path = "/v1/queries/{id}/groups", tag = "queries", operation_id = "answer_groups",
    params(("id" = String, Path), Paging),
    responses((status = 200, description = "One page of groups.", body = GroupPage)))]
pub async fn list(
    State(ledger): State<Ledger>,
    State(fleet): State<Arc<Fleet>>,
    Reader(token): Reader,
    Path(id): Path,
    Query(paging): Query<Paging>,
) -> Result<Json<GroupPage>, Refused> {
    let evidence = ledger.evidence_to_show(&id, ledger_deadline()).await?;
    let evidence = if_allowed(&ledger, &token, evidence).await?;
    let registry = fleet.registry_for(&id).await?;
    run_queued(move || {
        let grouped = HostLists::from_evidence(&evidence).and_then(|it| it.grouped(&registry));
        let grouped =
            grouped.map_err(unreadable)?.ok_or_else(|| Refusal::bad_request(NO_GROUPS))?;
        Ok(Json(grouped.page(paging, &registry)))
    })
    .await
}
