//! Which facts are sensitive.

use std::collections::BTreeSet;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tallyproof_access::sensitive;
use tallyproof_ledger::Ledger;
use utoipa::{IntoParams, ToSchema};

use super::extract::{Admin, Path, Query, Reader};
use crate::http::refused::Refused;

#[derive(Serialize, ToSchema)]
pub struct SensitiveFacts {
    /// Their paths, in order.
    #[schema(example = json!(["processes.command"]))]
    facts: BTreeSet<String>,
    /// Those of them that any analyst's `where` may read.
    searchable: BTreeSet<String>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Mark {
    /// Let any analyst's `where` read it. Enough such questions spell out a value.
    #[serde(default)]
    searchable: bool,
}

/// List the sensitive facts
///
/// Grouping by one needs the right to see sensitive facts, and so does reading such an answer or
/// its evidence.
#[utoipa::path(get, path = "/v1/sensitive-facts", tag = "access", operation_id = "list_sensitive_facts",
    responses((status = 200, description = "All of them.", body = SensitiveFacts)))]
pub async fn list(
    State(ledger): State<Ledger>,
    _: Reader,
) -> Result<Json<SensitiveFacts>, Refused> {
    let (facts, searchable) = (sensitive::list(&ledger)?, sensitive::searchable(&ledger)?);
    Ok(Json(SensitiveFacts { facts, searchable }))
}

/// Mark a fact as sensitive
///
/// This also covers the answers that are already saved. It replaces any earlier mark of this path.
/// Needs the admin role.
#[utoipa::path(put, path = "/v1/sensitive-facts/{path}", tag = "access", operation_id = "mark_fact",
    params(("path" = String, Path, example = "osquery.*.cmdline",
        description = "A fact's name and then any members, with dots between. `*` is any one member. A list's items take no step."), Mark),
    responses((status = 204, description = "Marked.")))]
pub async fn mark(
    State(ledger): State<Ledger>,
    Admin(admin): Admin,
    Path(path): Path,
    Query(Mark { searchable }): Query<Mark>,
) -> Result<StatusCode, Refused> {
    Ok(sensitive::mark(&ledger, &admin.name, &path, searchable)
        .await
        .map(|()| StatusCode::NO_CONTENT)?)
}

/// Stop treating a fact as sensitive
///
/// Every reader can then see the saved answers that are grouped by it. Needs the admin role.
#[utoipa::path(delete, path = "/v1/sensitive-facts/{path}", tag = "access", operation_id = "unmark_fact",
    params(("path" = String, Path)), responses((status = 204, description = "Unmarked.")))]
pub async fn unmark(
    State(ledger): State<Ledger>,
    Admin(admin): Admin,
    Path(path): Path,
) -> Result<StatusCode, Refused> {
    Ok(sensitive::unmark(&ledger, &admin.name, &path).await.map(|()| StatusCode::NO_CONTENT)?)
}
