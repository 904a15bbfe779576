//! The relays' keepsakes, and the mark that a restored ledger bears until it is whole.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{FromRequest, Request, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use tallyproof_api::enrolment::Member;
use tallyproof_api::restore::{KeeperCall, KeeperReply, Keepsake, RestoreStatus, TurnedAway};
use tallyproof_membership::outsiders::Outsiders;
use tallyproof_membership::recovery::Recovery;
use tallyproof_membership::restore::gate::Gate;
use tallyproof_membership::restore::handing_out::{Keepsakes, may_hand_out, may_make};
use tallyproof_membership::restore::keepsake::{holders, keepers, read_stamp};
use tallyproof_membership::restore::mark::Mark;
use tallyproof_membership::restore::milestones::Milestones;
use tallyproof_membership::restore::roll_call::RollCall;
use tallyproof_membership::turned_away::Applicant;
use tallyproof_serving::blocking::run_queued;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::RESTORE_MARK;
use utoipa::IntoParams;

use super::extract::{Admin, Body, Query, Reader, bearer};
use super::replies::pending;
use super::signed::Enrolled;
use crate::http::refused::Refused;

pub const MAX_BODY_BYTES: usize = 16 << 20;
/// A keeper's call is held open this long, so that it learns of a revocation at once. A querier that
/// is stopping waits for it.
const HOLD_FOR: Duration = Duration::from_secs(1);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Shown {
    /// That of the keepsake which the relay holds.
    stamp: Option<String>,
    /// The last that this querier gave it.
    milestone: Option<String>,
}

/// Fetch or return a keepsake
///
/// For the relays that keep one, which sign the request. The ledger may have forgotten the caller, so
/// a stamp that it has forgotten too lets any caller return the keepsake.
#[utoipa::path(post, path = "/v1/keepsakes", tag = "enrolment", request_body = KeeperCall, params(Shown),
    responses((status = 200, description = "What to do next.", body = KeeperReply)))]
pub async fn keepsake(
    State(keepsakes): State<Arc<Keepsakes>>,
    State(recovery): State<Arc<Recovery>>,
    State(roll_call): State<Arc<RollCall>>,
    State(milestones): State<Arc<Milestones>>,
    caller: Result<Enrolled, Refused>,
    Query(Shown { stamp, milestone }): Query<Shown>,
    request: Request,
) -> Result<Json<KeeperReply>, Refused> {
    let holder = caller.map_err(|it| it.0).and_then(|Enrolled(member, _)| {
        let holder = holders(&recovery.fleet.registry()).find(|&it| member == Member::Relay(it));
        holder.ok_or_else(|| Refusal::forbidden("this node keeps no keepsake"))
    });
    let shown = stamp.as_ref().and_then(|it| read_stamp(it, &recovery.fleet.files.querier_keys));
    let forgotten = match &holder {
        Err(refusal) if refusal.is_temporary() => None,
        _ => recovery.if_forgotten(shown).await?,
    };
    let holder = match holder {
        Err(_) if forgotten.is_some() => None,
        // A relay that is dismissed may delete its keepsake.
        Err(_) if stamp.is_some() && Mark::read(&recovery.ledger)?.is_some() => {
            return Err(Refusal::not_ready(Some("it is finishing a restore".into())).into());
        }
        holder => Some(holder?),
    };
    let keeper = holder.filter(|id| keepers(&recovery.fleet.registry()).any(|it| it == *id));
    // A keepsake says more of what was lost.
    if let Some(moment) = milestone.and_then(|it| milestones.read(&it))
        && forgotten.is_none()
    {
        recovery.note_milestone(moment).await?;
    }
    let turn = keeper.and_then(|it| roll_call.call(it));
    // The body may be large, so it is read only now.
    let Body(call) = Body::from_request(request, &()).await?;
    let (label, fetches) = match call {
        KeeperCall::Returning { keepsake, current_ago_s } => {
            let is_sound = recovery.take(keeper, keepsake, current_ago_s).await?;
            if let Some(turn) = turn {
                roll_call.note(turn, is_sound).await?;
            }
            return Ok(Json(if is_sound { KeeperReply::Unchanged } else { KeeperReply::Newer }));
        }
        KeeperCall::Watching { label } => (label, false),
        KeeperCall::Holding { label } => (label, true),
    };
    // A keepsake with no sound stamp has to be opened, once.
    let lacks_stamp = label.is_some() && shown.is_none();
    if keeper.is_some_and(|it| lacks_stamp && !roll_call.has(it))
        || keeper.map_or(Ok(false), |it| recovery.wants(it))?
        || !forgotten.map_or(Ok(true), |it| recovery.has_taken(it))?
    {
        return Ok(Json(KeeperReply::Wanted));
    }
    let [holder, keeper] = [holder, keeper].map(|it| it.filter(|_| forgotten.is_none()));
    if let Some(turn) = turn.filter(|_| keeper.is_some()) {
        roll_call.note(turn, shown.is_some()).await?;
    }
    let mut marks = recovery.ledger.watch(RESTORE_MARK);
    let may_replace = if lacks_stamp { may_hand_out } else { may_make };
    let Some(holder) = holder.filter(|_| may_replace(&recovery.ledger)) else {
        // Its next call is the one that counts.
        if turn.is_some() || keeper.is_none() {
            tokio::time::timeout(HOLD_FOR, marks.changed()).await.ok();
        }
        return Ok(Json(KeeperReply::Unchanged));
    };
    keepsakes.note(holder, label);
    let milestone = milestones.latest().await?;
    let newer = keepsakes.newer_than(label, stamp.is_some_and(|it| it.is_empty()));
    Ok(Json(match tokio::time::timeout(HOLD_FOR, newer).await {
        Ok(Some(newer)) if fetches => KeeperReply::Keep { keepsake: Keepsake::clone(&newer) },
        Ok(Some(_)) => KeeperReply::Newer,
        _ if keepsakes.is_current(label) && recovery.ledger.status().ready => {
            KeeperReply::Current { milestone }
        }
        _ => KeeperReply::Unchanged,
    }))
}

/// Say whether a restored ledger is whole
///
/// It also answers a token that is locked out meanwhile, but names nothing to it.
#[utoipa::path(get, path = "/v1/restore", tag = "fleet", operation_id = "restore_status",
    responses((status = 200, description = "How far the recovery has got.", body = RestoreStatus)))]
pub async fn status(
    State(outsiders): State<Arc<Outsiders>>,
    State(recovery): State<Arc<Recovery>>,
    _: Reader,
    headers: HeaderMap,
) -> Result<Json<RestoreStatus>, Refused> {
    let gate = Gate::read(&recovery.ledger)?;
    let (awaits_a_keeper, is_locked) = (!gate.word.holds, !gate.admits(Some(bearer(&headers)?)));
    let mut unfinished = run_queued(move || recovery.status()).await?;
    let callers = outsiders.refresh().await?.turned_away;
    let describe = |it: &Applicant| TurnedAway { host: it.host.clone(), key: it.key.0.to_string() };
    let turned_away = callers.iter().filter(|_| !is_locked).map(describe).collect();
    unfinished.iter_mut().filter(|_| is_locked).for_each(|it| it.lost.clear());
    Ok(Json(RestoreStatus { unfinished, awaits_a_keeper, is_locked, turned_away }))
}

/// Confirm that a restored ledger is whole
///
/// Needs the admin role. Answers can then be verified, every token that is not revoked works, and
/// hosts that the backup lacks get back in as they call. Repeat the request until the reply is not 202.
#[utoipa::path(delete, path = "/v1/restore", tag = "fleet", operation_id = "confirm_restore",
    responses((status = 204, description = "No restore is unfinished."),
        (status = 202, description = "The queriers are still recovering what they can.", body = Object),
        (status = 409, description = "The list of machines that were turned away is full.", body = Refusal)))]
pub async fn confirm(
    State(recovery): State<Arc<Recovery>>,
    State(outsiders): State<Arc<Outsiders>>,
    Admin(admin): Admin,
) -> Result<Response, Refused> {
    if !recovery.confirm(&admin.name).await? {
        return Ok(pending());
    }
    outsiders.confirm_all_listed(&admin.name).await?;
    Ok(StatusCode::NO_CONTENT.into_response())
}
