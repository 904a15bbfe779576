//! The relays' keepsakes, and the mark that a restored ledger bears until it is whole.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{FromRequest, Request, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use tallyproof_api::enrolment::Member;
use tallyproof_api::restore::{KeeperCall, KeeperReply, Keepsake, RestoreStatus, TurnedAway};

use super::extract::{Admin, Body, Reader};
use super::replies::pending;
use super::signed::Enrolled;
use crate::blocking::run_queued;
use crate::fleet::outsiders::Outsiders;
use crate::fleet::registry::Fleet;
use crate::fleet::restore::keepsake::{Keepsakes, keepers};
use crate::fleet::restore::recovery::Recovery;
use crate::fleet::turned_away::Applicant;
use crate::refusal::Refusal;

pub const MAX_BODY_BYTES: usize = 16 << 20;
/// A keeper's call is held open this long, so that it learns of a revocation at once. A querier that
/// is stopping waits for it.
const HOLD_FOR: Duration = Duration::from_secs(1);

/// Fetch or return a keepsake
///
/// For the relays that keep one, which sign the request.
#[utoipa::path(post, path = "/v1/keepsakes", tag = "enrolment", request_body = KeeperCall,
    responses((status = 200, description = "What to do next.", body = KeeperReply)))]
pub async fn keepsake(
    State(fleet): State<Arc<Fleet>>,
    State(keepsakes): State<Arc<Keepsakes>>,
    State(recovery): State<Arc<Recovery>>,
    Enrolled(member, _): Enrolled,
    request: Request,
) -> Result<Json<KeeperReply>, Refusal> {
    let keeper = keepers(&fleet.registry()).find(|&it| member == Member::Relay(it));
    let relay = keeper.ok_or_else(|| Refusal::forbidden("this node keeps no keepsake"))?;
    // The body may be large, so it is read only from a keeper.
    let Body(call) = Body::from_request(request, &()).await?;
    Ok(Json(match call {
        KeeperCall::Returning { keepsake, current_ago_s } => {
            recovery.take(relay, keepsake, current_ago_s).await?;
            KeeperReply::Unchanged
        }
        KeeperCall::Holding { .. } if recovery.wants(relay)? => KeeperReply::Wanted,
        KeeperCall::Holding { label } => {
            match tokio::time::timeout(HOLD_FOR, keepsakes.newer_than(label)).await {
                Ok(Some(newer)) => KeeperReply::Keep { keepsake: Keepsake::clone(&newer) },
                _ if keepsakes.has_one() && recovery.ledger.status().ready => KeeperReply::Current,
                _ => KeeperReply::Unchanged,
            }
        }
    }))
}

/// Say whether a restored ledger is whole
#[utoipa::path(get, path = "/v1/restore", tag = "fleet", operation_id = "restore_status",
    responses((status = 200, description = "How far the recovery has got.", body = RestoreStatus)))]
pub async fn status(
    State(outsiders): State<Arc<Outsiders>>,
    State(recovery): State<Arc<Recovery>>,
    _: Reader,
) -> Result<Json<RestoreStatus>, Refusal> {
    let unfinished = run_queued(move || recovery.status()).await?;
    let callers = outsiders.refresh().await?.turned_away;
    let describe = |it: &Applicant| TurnedAway { host: it.host.clone(), key: it.key.0.to_string() };
    Ok(Json(RestoreStatus { unfinished, turned_away: callers.iter().map(describe).collect() }))
}

/// Confirm that a restored ledger is whole
///
/// Needs the admin role. Answers can then be verified, every token that is not revoked works, and
/// hosts that the backup lacks get back in as they call. Repeat the request until the reply is not 202.
#[utoipa::path(delete, path = "/v1/restore", tag = "fleet", operation_id = "confirm_restore",
    responses((status = 204, description = "No restore is unfinished."),
        (status = 202, description = "The queriers are still recovering what they can.", body = Object)))]
pub async fn confirm(
    State(recovery): State<Arc<Recovery>>,
    Admin(admin): Admin,
) -> Result<Response, Refusal> {
    Ok(match recovery.confirm(&admin.name).await? {
        true => StatusCode::NO_CONTENT.into_response(),
        false => pending(),
    })
}
