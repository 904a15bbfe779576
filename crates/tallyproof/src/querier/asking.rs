//! From a question to the bytes of its saved answer.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use bytes::Bytes;
use tallyproof_ledger::{Keyed, Record, Saved, Summary};
use tallyproof_question::Question;
use tallyproof_sketch::{Answer, Evidence, Status};
use tokio::time::timeout_at;

use super::{Refusal, Service};

/// The end of the time allowed is kept for saving: this much, or a fifth if that is less.
const KEPT_FOR_SAVING: Duration = Duration::from_millis(600);
/// How long a repeat that cannot be run waits to learn whether it was answered before.
const REFUSED_LOOKUP: Duration = Duration::from_millis(250);

const CUT_OFF: &str = "this querier heard from no host, and cannot check whether an answer is \
    saved under this Idempotency-Key: ask another querier, with the same key";
const KEY_WARNING: &str = "the Idempotency-Key could not be checked, so another answer may be \
    saved under it: ask another querier, with the same key";
const NOT_FOUND: &str = "no answer to this question is known to have been saved: ask again";

pub struct Request {
    pub expression: String,
    pub asker: String,
    pub idempotency_key: Option<String>,
    /// Do not put the question to the fleet.
    pub only_if_saved: bool,
    pub received: Instant,
    pub deadline: Instant,
}

/// Runs in a task of its own, so that a query whose client has gone is still saved under its key.
pub async fn answer(service: Arc<Service>, request: Request) -> Result<Bytes, Refusal> {
    // A repeat of something on our own disk costs the fleet nothing. Finding out for certain takes
    // a round trip that the first asking should not wait for, so that runs beside the query.
    if let Key::Used(earlier) = look_up(&service, &request, Instant::now()).await {
        return replay(&request, earlier);
    }
    let (is_unchecked, collected) = {
        let mut collecting = pin!(collect(&service, &request));
        tokio::select! {
            biased;
            collected = &mut collecting => (request.idempotency_key.is_some(), collected),
            key = look_up(&service, &request, request.deadline) => match key {
                Key::Used(earlier) => return replay(&request, earlier),
                Key::Free => (false, collecting.await),
                Key::Unchecked => (true, collecting.await),
            },
        }
    };
    let refusal = match collected {
        // It says nothing, and must not stand in for what the others may have saved, or yet save.
        Ok((answer, _)) if is_unchecked && heard_nobody(&answer) => Refusal::unavailable(CUT_OFF),
        Ok((answer, evidence)) => {
            return save(&service, &request, answer, &evidence, is_unchecked).await;
        }
        Err(refusal) => refusal,
    };
    match look_up(&service, &request, request.deadline.min(Instant::now() + REFUSED_LOOKUP)).await {
        Key::Used(earlier) => replay(&request, earlier),
        Key::Free | Key::Unchecked => Err(refusal),
    }
}

/// What is known of a request's idempotency key.
enum Key {
    Used(Keyed),
    /// Nothing was saved under it when the request came, or the request has none.
    Free,
    /// It is not on our disk, and too few queriers were in reach to be sure.
    Unchecked,
}

async fn collect(service: &Service, request: &Request) -> Result<(Answer, Evidence), Refusal> {
    if request.only_if_saved {
        return Err(Refusal::unavailable(NOT_FOUND));
    }
    let place = service.admission.admit(&request.asker).ok_or_else(Refusal::overloaded)?;
    Question::compile(&request.expression)?;
    let allowed = request.deadline - request.received;
    let until = request.deadline - KEPT_FOR_SAVING.min(allowed / 5);
    let asked = service.overlay.ask(request.expression.clone(), place.others_held, until);
    timeout_at(request.deadline.into(), asked)
        .await
        .map_err(|_| Refusal::unavailable("this querier is too busy to answer: ask another"))?
}

async fn save(
    service: &Service,
    request: &Request,
    mut answer: Answer,
    evidence: &Evidence,
    key_is_unchecked: bool,
) -> Result<Bytes, Refusal> {
    let collected = Instant::now();
    answer.asked_by = Some(request.asker.clone());
    answer.saved = true;
    let status = status_name(answer.status);
    let asked_at = answer.asked_at.parse::<jiff::Timestamp>().unwrap_or_default();
    let record = Record {
        key: request.scoped_key(),
        summary: Summary {
            id: answer.id.to_string(),
            expression: request.expression.clone(),
            asker: request.asker.clone(),
            status: status.into(),
            count: answer.count,
            asked_at_ms: asked_at.as_millisecond() as u64,
        },
        answer: json(&answer),
        evidence: json(evidence),
    };
    let as_saved = record.answer.clone();
    let reply = match service.ledger.save(record, request.deadline).await {
        Ok(Saved::New) => as_saved,
        Ok(Saved::Earlier { answer, .. }) => return Ok(answer),
        Ok(Saved::Conflict) => return Err(key_taken()),
        Err(error) => {
            // Our disk may have been sent the key's answer since we first looked.
            if let Key::Used(earlier) = look_up(service, request, Instant::now()).await {
                return replay(request, earlier);
            }
            tracing::warn!(id = %answer.id, %error, "an answer was not saved");
            answer.saved = false;
            answer.key_warning = key_is_unchecked.then(|| KEY_WARNING.into());
            json(&answer)
        }
    };
    let (waited, saving) = (request.received.elapsed(), collected.elapsed());
    service.metrics.answered(status, answer.saved, waited, saving);
    tracing::info!(
        id = %answer.id,
        asked_by = request.asker,
        status,
        count = answer.count,
        saved = answer.saved,
        waited_ms = waited.as_millis() as u64,
        saving_ms = saving.as_millis() as u64,
        "answered"
    );
    Ok(reply)
}

async fn look_up(service: &Service, request: &Request, until: Instant) -> Key {
    let Some(key) = request.scoped_key() else { return Key::Free };
    match service.ledger.by_key(&key, until).await {
        Ok(earlier) => earlier.map_or(Key::Free, Key::Used),
        Err(_) => Key::Unchecked,
    }
}

fn heard_nobody(answer: &Answer) -> bool {
    answer.witnesses == 0 && answer.status != Status::Verified
}

fn replay(request: &Request, earlier: Keyed) -> Result<Bytes, Refusal> {
    (earlier.summary.expression == request.expression)
        .then_some(earlier.answer)
        .ok_or_else(key_taken)
}

fn key_taken() -> Refusal {
    let reason = "this Idempotency-Key was used for another question: give each its own key";
    Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, reason)
}

impl Request {
    /// Each token has its own keys, so that nobody can take another's first.
    fn scoped_key(&self) -> Option<String> {
        self.idempotency_key.as_ref().map(|key| format!("{}/{key}", self.asker))
    }
}

fn status_name(status: Status) -> &'static str {
    match status {
        Status::Verified => "verified",
        Status::Suspect => "suspect",
        Status::Incomplete => "incomplete",
        Status::Refused => "refused",
    }
}

fn json(value: &impl serde::Serialize) -> Bytes {
    serde_json::to_vec(value).expect("answers and evidence always encode").into()
}
