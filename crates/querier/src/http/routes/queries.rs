//! Asking, and reading what was saved.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::Response;
use axum::{Extension, Json};
use bytes::Bytes;
use jiff::{civil::Date, tz::Offset};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tallyproof_access::sensitive::{self, Hidden};
use tallyproof_access::tokens::TokenStore;
use tallyproof_access::trust::Trust;
use tallyproof_api::explain::{self, Explanation};
use tallyproof_api::refusal::RefusalCode;
use tallyproof_api::token::Token;
use tallyproof_asking::pipeline::{self, Pipeline};
use tallyproof_ledger::{HistoryFilter, Keyed, Ledger, PAGE_BYTES};
use tallyproof_overlay::WatchId;
use tallyproof_protocol::Prompt;
use tallyproof_question::Question;
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::callers;
use tallyproof_serving::deadlines::{REPLY_WITHIN, ledger_deadline};
use tallyproof_serving::refusal::Refusal;
use tallyproof_sketch::{Answer, AskOptions};
use tokio::task::JoinHandle;
use utoipa::{IntoParams, ToSchema};

use super::extract::{Analyst, Body, Path, Query, Reader, Received, bearer};
use super::progress::Watch;
use super::replies::{catch_up, json_bytes};
use crate::http::punctual::WaitingSince;
use crate::http::refused::Refused;

const MAX_KEY_BYTES: usize = 255;
const MAX_PATIENCE_MS: u64 = 5000;
const LEAST_TIMEOUT: Duration = Duration::from_millis(500);
/// Enough for a search to hold a whole question.
const MAX_WORDS: usize = 128;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Ask {
    /// A CEL expression over one host's facts and labels.
    #[serde(rename = "where")]
    #[schema(example = r#"patch == "7.2""#)]
    expression: String,
    /// Ask this host alone. The answer's `where` is then `host == "NAME" && (...)`.
    host: Option<String>,
    /// Changes nothing: every answer has the exact count, and saves its lists of hosts.
    #[serde(default, rename = "census")]
    _census: bool,
    /// A CEL expression of any type, by whose value the matches are broken down. One that reads a
    /// sensitive fact needs the right to see those.
    #[schema(example = "patch")]
    group_by: Option<String>,
    /// The period that `seen` covers, in seconds before now. A host whose record has a gap in it
    /// fails, unless it matches.
    #[schema(minimum = 1, maximum = 4294967295u32)]
    since_s: Option<u32>,
    /// Reply within this many milliseconds. The value is clamped to between 500 and 4,600.
    timeout_ms: Option<u64>,
    /// How long to wait for a host that is late for the first time, once every path to it has been
    /// tried. With 0 the answer comes soonest, and lists such a host as unheard.
    #[schema(maximum = 5000)]
    patience_ms: Option<u64>,
    /// Do not ask the fleet. Return the answer saved under the Idempotency-Key, or refuse if there
    /// is none.
    #[serde(default)]
    only_if_saved: bool,
    /// With an Idempotency-Key: if too few queriers are in reach to check the key or to save, reply
    /// with a count that is not saved, instead of 503. At most one answer is ever saved under the key.
    #[serde(default)]
    even_if_unsaved: bool,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Search {
    /// Words that must all be in the expression, ignoring case. A word may also be the start of the
    /// answer's ID, of four digits or more, or the day on which it was asked, such as 2027-01-31,
    /// or a time on that day. There may be 128 different words.
    text: Option<String>,
    /// How many minutes the days in `text` are ahead of UTC.
    #[serde(default)]
    utc_offset_min: i16,
    /// The most answers to any one expression on this page, so that a watch cannot fill it.
    per_question: Option<usize>,
    /// Whether `per_question` takes each period and grouping for a question of its own.
    #[serde(default)]
    by_options: bool,
    /// Only answers to exactly this expression.
    #[serde(rename = "where")]
    expression: Option<String>,
    asked_by: Option<String>,
    status: Option<String>,
    /// The `next` of the page before.
    before: Option<u64>,
    /// 50 if not given, and at most 1,000.
    limit: Option<usize>,
}

#[derive(Serialize, ToSchema)]
pub struct History {
    /// Newest first. A page may be short and still have a `next`. Groups of sensitive facts are
    /// left out, unless the caller has the right to see them.
    #[schema(value_type = Vec<ExplainedAnswer>)]
    answers: Vec<Box<RawValue>>,
    next: Option<u64>,
}

#[derive(Serialize, ToSchema)]
pub struct ExplainedAnswer {
    #[serde(flatten)]
    answer: Answer,
    /// Only with `explain=true`.
    explanation: Option<Explanation>,
}

#[derive(Clone, Copy, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Explain {
    /// Add an `explanation` to each answer. The reply is then no longer the bytes that were saved.
    #[serde(default)]
    explain: bool,
}

/// Ask the fleet a question
///
/// Replies within 5 s. Needs the analyst role. With `Accept: text/event-stream`, the reply is events
/// named `progress`, with the hosts that are `heard`, `matched` and `pending` so far, and then one
/// named `answer`. That has the answer or the refusal, and its HTTP status as the event's `id`.
#[utoipa::path(post, path = "/v1/queries", tag = "queries", request_body = Ask,
    params(Explain, ("Idempotency-Key" = Option<String>, Header, nullable = false, min_length = 1, max_length = 255,
        description = "A repeat by the same token, at any querier, returns the answer saved under this key. If the key cannot be checked, or the answer cannot be saved, the reply is 503.")),
    responses((status = 200, description = "The answer. Look at `status` and `saved`.", body = ExplainedAnswer)))]
#[expect(clippy::too_many_arguments, reason = "a handler names each part that it calls")]
pub async fn ask(
    State(ledger): State<Ledger>,
    State(tokens): State<Arc<TokenStore>>,
    State(trust): State<Arc<Trust>>,
    State(pipeline): State<Arc<Pipeline>>,
    Extension(Received(received)): Extension<Received>,
    Extension(since): Extension<WaitingSince>,
    watch: Option<Extension<Arc<Watch>>>,
    Analyst(token): Analyst,
    headers: HeaderMap,
    Query(explain): Query<Explain>,
    Body(ask): Body<Ask>,
) -> Result<Response, Refused> {
    let deadline = ask.deadline(since, received)?;
    let watched = watch.as_ref().map(|it| it.begin());
    // With no majority by then, there would be no time to ask another querier, or to save.
    let confirming = trust.confirm(received, received + (deadline - received) * 2 / 3);
    let beginning =
        begin((ledger, tokens, pipeline), (token, &headers), ask, (received..deadline, watched));
    // The sweep runs meanwhile, and nothing of it is shown before.
    let (begun, confirmed) = tokio::join!(beginning, confirming);
    confirmed?;
    let (answering, is_allowed) = begun?;
    // The majority may have brought a revocation, or the mark of a sensitive fact.
    watch.filter(|_| is_allowed().is_ok()).inspect(|it| it.confirm());
    let answered = answering.await.map_err(|_| Refusal::unavailable("this querier is stopping"))?;
    Ok(explain.add_to(answered?).map(json_bytes)?)
}

type Answering = JoinHandle<Result<Bytes, Refusal>>;

impl Ask {
    /// It leaves [`LEAST_TIMEOUT`] after any handshake. With less, each step that failed for want of time
    /// would blame the load or the other queriers.
    fn deadline(&self, since: WaitingSince, received: Instant) -> Result<Instant, Refusal> {
        let (WaitingSince(since), earliest) = (since, received + LEAST_TIMEOUT);
        if since + REPLY_WITHIN < earliest {
            let reason = "the TLS handshake left too little time to hear the fleet: ask again";
            return Err(Refusal::unavailable(reason).coded(RefusalCode::OutOfTime));
        }
        let timeout = self.timeout_ms.map_or(REPLY_WITHIN, Duration::from_millis);
        Ok(earliest.max(since + timeout.min(REPLY_WITHIN)))
    }
}

/// Checks the question, and starts the task that answers it. Also returns a check of its asker's rights by
/// what this querier knows when that is called.
async fn begin(
    (ledger, tokens, pipeline): (Ledger, Arc<TokenStore>, Arc<Pipeline>),
    (token, headers): (Token, &HeaderMap),
    mut ask: Ask,
    (Range { start: received, end: deadline }, watched): (Range<Instant>, Option<WatchId>),
) -> Result<(Answering, impl Fn() -> Result<(), Refusal> + use<>), Refusal> {
    if !ask.only_if_saved {
        super::slips::refuse(&ask.expression, ask.group_by.as_deref())?;
    }
    if let Some(host) = &ask.host {
        Question::compile(&ask.expression)?;
        ask.expression = explain::of_one_host(host, &ask.expression);
    }
    if ask.patience_ms > Some(MAX_PATIENCE_MS) {
        return Err(Refusal::bad_request(format!(
            "`patience_ms` may be {MAX_PATIENCE_MS} at most, since every answer comes within 5 s"
        )));
    }
    let patience = ask.patience_ms.map(Duration::from_millis);
    let group_by = ask.group_by.map(|it| it.trim().to_owned());
    // The pipeline refuses an expression that does not compile, and says what is wrong with it.
    let valid = group_by.as_deref().filter(|it| Question::compile(it).is_ok());
    // Both are compiled before anything is awaited, so that the caller pays before its next turn.
    sensitive::check_where(&ledger, &token, &ask.expression, catch_up(&ledger)).await?;
    check_groups(&ledger, &token, valid).await?;
    let request = pipeline::Request {
        prompt: Prompt::new(
            ask.expression,
            AskOptions { patience, since_s: ask.since_s, ..AskOptions::grouped_by(group_by) },
        ),
        asker: token.name.clone(),
        idempotency_key: idempotency_key(headers)?
            .map(|text| pipeline::IdempotencyKey { text, even_if_unsaved: ask.even_if_unsaved }),
        only_if_saved: ask.only_if_saved,
        watched,
        received,
        deadline,
    };
    let (secret, prompt) = (bearer(headers)?.to_owned(), request.prompt.clone());
    let is_allowed = move || {
        tokens.confirm(&secret)?;
        if token.may_see_sensitive() {
            return Ok(());
        }
        sensitive::check_question(&ledger, &token, &Question::compile(&prompt.expression)?)?;
        let group_by = prompt.options.group_by.as_deref();
        group_by.map_or(Ok(()), |it| Hidden::from(&ledger, &token)?.check(it))
    };
    Ok((tokio::spawn(callers::charged(pipeline.answer(request, is_allowed.clone()))), is_allowed))
}

/// Read a saved answer
///
/// Returns the same bytes that the asker got. The reply is 404 only when it is certain that no such
/// answer exists. An answer that is grouped by a sensitive fact needs the right to see those.
#[utoipa::path(get, path = "/v1/queries/{id}", tag = "queries", params(("id" = String, Path), Explain),
    responses((status = 200, description = "The answer.", body = ExplainedAnswer)))]
pub async fn answer(
    State(ledger): State<Ledger>,
    Reader(token): Reader,
    Path(id): Path,
    Query(explain): Query<Explain>,
) -> Result<Response, Refused> {
    let saved = ledger.answer_to_show(&id, ledger_deadline()).await?;
    Ok(explain.add_to(if_allowed(&ledger, &token, saved).await?).map(json_bytes)?)
}

/// Read a saved answer's evidence
///
/// `tallyproof verify` checks it against `/v1/fleet`. It needs the same rights as the answer.
#[utoipa::path(get, path = "/v1/queries/{id}/evidence", tag = "queries", params(("id" = String, Path)),
    responses((status = 200, description = "The evidence, as docs/evidence.md describes it.", body = Object)))]
pub async fn evidence(
    State(ledger): State<Ledger>,
    Reader(token): Reader,
    Path(id): Path,
) -> Result<Response, Refused> {
    let saved = ledger.evidence_to_show(&id, ledger_deadline()).await?;
    Ok(if_allowed(&ledger, &token, saved).await.map(json_bytes)?)
}

/// Search saved answers
#[utoipa::path(get, path = "/v1/queries", tag = "queries", params(Search, Explain),
    responses((status = 200, description = "One page.", body = History)))]
pub async fn history(
    State(ledger): State<Ledger>,
    Reader(token): Reader,
    Query(search): Query<Search>,
    Query(explain): Query<Explain>,
) -> Result<Json<History>, Refused> {
    let given = |text: Option<String>| text.filter(|text| !text.is_empty());
    let text = distinct_words(&search.text.unwrap_or_default())?;
    let filter = HistoryFilter {
        periods: days_in(&text, search.utc_offset_min),
        text: given(Some(text)),
        per_question: search.per_question,
        variant_of: search.by_options.then_some(explain::options_in),
        expression: given(search.expression),
        asker: given(search.asked_by),
        status: given(search.status),
        before: search.before,
        limit: search.limit.unwrap_or_default(),
        max_bytes: Some(PAGE_BYTES),
    };
    let page = ledger.history(filter).await?;
    let hidden = Hidden::from(&ledger, &token)?;
    // An answer that only a newer release can explain is still listed.
    let listed = move |item: &Keyed| {
        let answer = Bytes::from(hidden.redact(&item.answer)?);
        sensitive::parse(&explain.add_to(answer.clone()).unwrap_or(answer))
    };
    let answers = run_blocking(move || page.items.iter().map(listed).collect::<Result<_, _>>());
    Ok(Json(History { answers: answers.await?, next: page.next }))
}

/// Each word once. A search looks for every one in thousands of answers.
fn distinct_words(text: &str) -> Result<String, Refusal> {
    let words = Vec::from_iter(BTreeSet::from_iter(text.split_whitespace()));
    if words.len() > MAX_WORDS {
        return Err(Refusal::bad_request(format!("search for at most {MAX_WORDS} words")));
    }
    Ok(words.join(" "))
}

/// The words of `text` that are a date, or a time on that date, each with its Unix milliseconds.
fn days_in(text: &str, utc_offset_min: i16) -> Vec<(String, Range<u64>)> {
    let day = text.split_whitespace().find_map(|it| it.parse::<Date>().ok());
    let period = |word: &str| {
        let (start, length_s) = match (word.parse::<Date>(), word.matches(':').count()) {
            (Ok(day), _) => (day.into(), 24 * 3600),
            (_, 1) => (day?.to_datetime(word.parse().ok()?), 60),
            (_, 2) => (day?.to_datetime(word.parse().ok()?), 1),
            _ => return None,
        };
        let start = Offset::UTC.to_timestamp(start).ok()?.as_millisecond();
        let start = u64::try_from(start - i64::from(utc_offset_min) * 60_000).ok()?;
        Some((word.to_lowercase(), start..start + length_s * 1000))
    };
    text.split_whitespace().filter_map(period).collect()
}

impl Explain {
    fn add_to(self, json: Bytes) -> Result<Bytes, Refusal> {
        if !self.explain {
            return Ok(json);
        }
        let answer = parse_answer(&json)?;
        let explained = ExplainedAnswer { explanation: Some(Explanation::of(&answer)), answer };
        Ok(serde_json::to_vec(&explained).expect("an answer always encodes").into())
    }
}

pub(super) fn parse_answer(json: &[u8]) -> Result<Answer, Refusal> {
    // serde's message could quote a sensitive value.
    let unreadable = |_| Refusal::unavailable("cannot read a saved answer: upgrade this querier");
    serde_json::from_slice(json).map_err(unreadable)
}

/// A saved answer or its evidence, if `token` may see its groups.
pub(super) async fn if_allowed(
    ledger: &Ledger,
    token: &Token,
    saved: Option<Bytes>,
) -> Result<Bytes, Refusal> {
    let saved = saved.ok_or_else(no_answer)?;
    check_groups(ledger, token, sensitive::group_by_of(&saved)?.as_deref()).await?;
    Ok(saved)
}

async fn check_groups(
    ledger: &Ledger,
    token: &Token,
    group_by: Option<&str>,
) -> Result<(), Refusal> {
    let Some(group_by) = group_by.filter(|_| !token.may_see_sensitive()) else { return Ok(()) };
    // A fact may have just been marked at another querier.
    catch_up(ledger).await;
    Hidden::from(ledger, token)?.check(group_by)
}

fn idempotency_key(headers: &HeaderMap) -> Result<Option<String>, Refusal> {
    match headers.get("idempotency-key").map(|key| key.to_str()) {
        None => Ok(None),
        Some(Ok(key)) if (1..=MAX_KEY_BYTES).contains(&key.len()) => Ok(Some(key.into())),
        Some(_) => Err(Refusal::bad_request(format!(
            "an Idempotency-Key must be 1 to {MAX_KEY_BYTES} ASCII characters, such as a UUID"
        ))),
    }
}

pub(super) fn no_answer() -> Refusal {
    Refusal::not_found("no answer is saved under this ID")
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_question_has_half_a_second_after_its_handshake_or_is_refused_as_out_of_time() {
        let left_ms = |timeout_ms: Option<u64>, handshake_ms| {
            let ask = json!({ "where": "true", "timeout_ms": timeout_ms });
            let (ask, since) = (serde_json::from_value::<Ask>(ask).unwrap(), Instant::now());
            let received = since + Duration::from_millis(handshake_ms);
            let deadline = ask.deadline(WaitingSince(since), received);
            deadline.map(|it| (it - received).as_millis()).map_err(|it| it.code)
        };
        assert_eq!(left_ms(None, 600), Ok(4000));
        assert_eq!(left_ms(Some(9000), 0), Ok(4600));
        assert_eq!(left_ms(Some(1), 0), Ok(500));
        assert_eq!(left_ms(Some(700), 600), Ok(500));
        assert_eq!(left_ms(None, 4500), Err(RefusalCode::OutOfTime));
    }
}
