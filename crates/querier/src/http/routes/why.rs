//! Why a question fails on one host.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use axum::{Extension, Json};
use tallyproof_access::sensitive::{self, Hidden};
use tallyproof_api::period;
use tallyproof_api::why::{AskWhy, Why, WhyReport, WhyRequest};
use tallyproof_asking::pipeline::Pipeline;
use tallyproof_ledger::Ledger;
use tallyproof_membership::edits::Edits;
use tallyproof_protocol::Errand;
use tallyproof_published::indicators;
use tallyproof_published::lists;
use tallyproof_question::Question;
use tallyproof_serving::deadlines::{REPLY_WITHIN, ledger_deadline};
use tallyproof_serving::refusal::Refusal;

use super::extract::{Analyst, Body, Path, Received};
use super::one_host::{present, send_errand};
use super::signed::{Enrolled, encrypted_json};
use crate::http::refused::Refused;
use crate::one_host::why;

/// Ask a host why a question fails on it
///
/// The host tries the question on its facts as they are now. Needs the analyst role, and the same
/// right to sensitive facts as asking the question does. If the question reads a searchable fact
/// that the caller may not see, the sentence leaves out what the host has. It is in the audit log.
#[utoipa::path(post, path = "/v1/hosts/{host}/why", tag = "fleet", params(("host" = String, Path)),
    request_body = AskWhy, responses((status = 200, description = "The host's verdict, and the cause of a failure.", body = Why)))]
pub async fn ask_why(
    State(ledger): State<Ledger>,
    State(edits): State<Arc<Edits>>,
    State(pipeline): State<Arc<Pipeline>>,
    Extension(Received(received)): Extension<Received>,
    Analyst(token): Analyst,
    Path(host): Path,
    Body(AskWhy { expression, since_s }): Body<AskWhy>,
) -> Result<Json<Why>, Refused> {
    let question = Question::compile(&expression)?;
    super::slips::refuse(&expression, None)?;
    period::check(since_s, std::slice::from_ref(&question)).map_err(Refusal::bad_request)?;
    ledger.sync(ledger_deadline()).await?;
    sensitive::check_question(&ledger, &token, &question)?;
    indicators::check(&ledger, &question).await?;
    let lists = lists::check(&ledger, &question).await?.versions();
    let may_see_details = Hidden::from(&ledger, &token)?.check(&expression).is_ok();
    let agent = present(&edits, &host).await?;
    let request =
        WhyRequest { expression: expression.clone(), since_s, lists, nonce: rand::random() };
    let digest = why::save(&ledger, &agent, &token.name, request).await?;
    let deadline = received + REPLY_WITHIN;
    let sent = send_errand(
        &pipeline,
        &agent.host,
        Errand::Why(digest.to_le_bytes()),
        token.name,
        received,
    );
    let report = why::await_report(&ledger, digest, deadline);
    tokio::pin!(report);
    // The report may come before the sweep has ended, or though the host's receipt was lost.
    let report = tokio::select! {
        report = &mut report => report?,
        sent = sent => match sent {
            Ok(()) => report.await?,
            Err(refusal) => Some(why::await_report(&ledger, digest, received).await?.ok_or(refusal)?),
        },
    };
    let mut report = report.ok_or_else(|| {
        Refusal::conflict(
            "the host has not said why: check that it can reach a querier, and try again",
        )
    })?;
    report.detail.take_if(|_| !may_see_details);
    report.hits.retain(|_| may_see_details);
    let (sentence, verdict) = (report.sentence(&agent.host), report.verdict);
    Ok(Json(Why { host: agent.host, expression, verdict, sentence, hits: report.hits }))
}

/// Fetch a question that the caller is to explain
///
/// For agents, which sign the request. The reply is encrypted.
#[utoipa::path(get, path = "/v1/why/{digest}", tag = "enrolment", params(("digest" = String, Path)),
    responses((status = 200, description = "The question.", body = WhyRequest)))]
pub async fn why_request(
    State(ledger): State<Ledger>,
    Enrolled(_, key): Enrolled,
    Path(digest): Path,
) -> Result<Response, Refused> {
    let (asked, _) = why::read(&ledger, &digest, key).await?;
    Ok(encrypted_json(key, &asked.request))
}

/// Report why a question fails on the caller
///
/// For agents, which sign the request.
#[utoipa::path(put, path = "/v1/why/{digest}", tag = "enrolment", params(("digest" = String, Path)),
    request_body = WhyReport, responses((status = 204, description = "Do not send it again.")))]
pub async fn report_why(
    State(ledger): State<Ledger>,
    Enrolled(_, key): Enrolled,
    Path(digest): Path,
    Body(report): Body<WhyReport>,
) -> Result<StatusCode, Refused> {
    Ok(why::take(&ledger, &digest, key, report).await.map(|()| StatusCode::NO_CONTENT)?)
}
