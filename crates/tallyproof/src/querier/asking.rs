//! From a question to the bytes of its saved answer.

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

pub struct Request {
    pub expression: String,
    pub asker: String,
    pub idempotency_key: Option<String>,
    pub received: Instant,
    pub deadline: Instant,
}

/// Runs in a task of its own, so that a query whose client has gone is still saved under its key.
pub async fn answer(service: Arc<Service>, request: Request) -> Result<Bytes, Refusal> {
    // A repeat of something on our own disk costs the fleet nothing. Finding out for certain takes
    // a round trip that the first asking should not wait for, so that runs beside the query.
    if let Some(earlier) = earlier(&service, &request, Instant::now()).await {
        return replay(&request, earlier);
    }
    let collected = tokio::select! {
        Some(earlier) = earlier(&service, &request, request.deadline) => {
            return replay(&request, earlier);
        }
        collected = collect(&service, &request) => collected,
    };
    match collected {
        Ok((answer, evidence)) => save(&service, &request, answer, &evidence).await,
        Err(refusal) => {
            let until = request.deadline.min(Instant::now() + REFUSED_LOOKUP);
            replay(&request, earlier(&service, &request, until).await.ok_or(refusal)?)
        }
    }
}

async fn collect(service: &Service, request: &Request) -> Result<(Answer, Evidence), Refusal> {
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
            tracing::warn!(id = %answer.id, %error, "an answer was not saved");
            answer.saved = false;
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

/// What is saved under the request's key. Not knowing is fine, since saving settles any race.
async fn earlier(service: &Service, request: &Request, until: Instant) -> Option<Keyed> {
    service.ledger.by_key(&request.scoped_key()?, until).await.ok()?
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
