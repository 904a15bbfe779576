//! Hosts' notices, by which a run of an agent gets leave to say no for its host, and gives it up.

use std::sync::Arc;

use axum::extract::State;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use serde::Serialize;
use tallyproof_api::clones::Sign;
use tallyproof_api::enrolment::Member;
use tallyproof_api::notice::{Claim, NextSerial, Notice, Power};
use tallyproof_asking::sweeper::{Running, Sweeper};
use tallyproof_membership::builds::Builds;
use tallyproof_membership::clones::open_runs::Judged;
use tallyproof_membership::clones::{Clones, Finding, Listened, Newcomer};
use tallyproof_membership::leases::{Handover, Leases, Outcome};
use tallyproof_membership::presence::Presence;
use tallyproof_membership::registry::Fleet;
use tallyproof_serving::refusal::{Ground, Refusal};
use utoipa::ToSchema;

use super::extract::{Body, Query, check_name};
use super::replies::pending;
use super::signed::Enrolled;
use crate::http::connections::Connection;
use crate::http::refused::Refused;
use crate::http::refused::status_of;

#[derive(Serialize, ToSchema)]
pub struct WrongSerial {
    #[serde(flatten)]
    refusal: Refusal,
    next_serial: u32,
}

/// Give notice that the caller is switching off, or is on again
///
/// For agents, which sign the request.
#[utoipa::path(post, path = "/v1/notices", tag = "enrolment", params(Claim), request_body = Notice,
    responses((status = 200, description = "The notice is saved.", body = NextSerial),
        (status = 202, description = "Another run of this host has leave, and a sweep has yet to show that it is gone. Or the caller's release has yet to be saved.", body = Object),
        (status = 423, description = "Another agent is answering with this key, or has been given its name.", body = Refusal),
        (status = 409, description = "The notice has the wrong serial.", body = WrongSerial)))]
#[expect(clippy::too_many_arguments, reason = "a handler names each part that it calls")]
pub async fn notice(
    State(fleet): State<Arc<Fleet>>,
    State(builds): State<Arc<Builds>>,
    State(clones): State<Arc<Clones>>,
    State(leases): State<Arc<Leases>>,
    State(sweeper): State<Arc<Sweeper>>,
    State(presence): State<Arc<Presence>>,
    Extension(connection): Extension<Arc<Connection>>,
    Enrolled(member, _): Enrolled,
    Query(claim): Query<Claim>,
    Body(notice): Body<Notice>,
) -> Result<Response, Refused> {
    let Member::Agent(agent) = member else {
        return Err(Refusal::forbidden("only agents give notice").into());
    };
    let mut fingerprints = claim.hardware.iter().chain(&claim.hardware_before);
    fingerprints.try_for_each(|it| check_name("a fingerprint", it))?;
    let (newcomer, is_on) = (Newcomer { agent, run: notice.run }, notice.power == Power::On);
    match is_on {
        true => clones.note_unjudged(newcomer),
        false => clones.forget_unjudged(newcomer),
    }
    let next_serial = || leases.latest(agent).map_or(1, |latest| latest.serial.saturating_add(1));
    if clones.has_a_rival(&newcomer) || notice.serial > next_serial() {
        // The latest notice may just have been given, at another querier.
        leases.sync().await?;
    }
    // What follows is decided on this querier's copy of the log, so insist on the serial that
    // follows from that copy. If the copy is stale, the notice is then refused.
    if notice.serial != next_serial() {
        return Ok(wrong_serial(next_serial()));
    }
    if is_on && claim.lacks_leave && !builds.admits(agent, claim.version.as_deref()) {
        return Ok(pending());
    }
    let registry = fleet.registry();
    let host = &registry.agents[agent.index()];
    let is_departing = !is_on && claim.has_other_key;
    match leases.latest(agent).and_then(|it| it.running()).filter(|&run| run != notice.run) {
        _ if is_departing && claim.lacks_leave => {
            clones.close_runs(&host.key, Judged::departing(notice.run, &claim)).await?;
            return Ok(pending());
        }
        None => {}
        // Or the next run would have leave without being listened for.
        Some(_) if !is_on && claim.lacks_leave => return Ok(pending()),
        Some(_) if !is_on => {}
        Some(rival) => {
            let Listened { finding } = sweeper.listen(newcomer).await?;
            clones.forget_unjudged(newcomer);
            match if claim.twin == Some(rival) { Finding::HeardElsewhere } else { finding } {
                Finding::Alone => {}
                Finding::NotYetKnown => return Ok(pending()),
                Finding::HeardElsewhere => {
                    return Err(Refusal::new(Ground::Locked, Sign::HeardElsewhere.reason()).into());
                }
            }
        }
    }
    let judged =
        clones.judge_notice(host, (&notice, &claim), connection.source.to_string()).await?;
    let handover = match claim.secrets.runs().any(|it| it == notice.run) {
        _ if is_departing => Handover::Departed,
        true => Handover::Due { run: notice.run, turn: claim.turn },
        false => Handover::NoSecret,
    };
    let Outcome { taken, next_serial } =
        leases.submit(agent, notice, handover, judged.ended.clone()).await?;
    if !taken {
        return Ok(wrong_serial(next_serial));
    }
    clones.close_runs(&host.key, judged).await?;
    clones.forget_unjudged(newcomer);
    if is_on && presence.is_a_return(agent, connection.source) {
        sweeper.expect(Running { agent, displaced_run: None }).await;
    }
    Ok(Json(NextSerial { next_serial }).into_response())
}

fn wrong_serial(next_serial: u32) -> Response {
    let refusal = Refusal::conflict("a notice is used only once: send one with `next_serial`");
    (status_of(&refusal), Json(WrongSerial { refusal, next_serial })).into_response()
}
