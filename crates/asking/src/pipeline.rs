//! From a question to the bytes of its saved answer.
//!
//! Under an idempotency key the reply is the saved answer or a refusal, and never an unsaved count,
//! unless the request allows that. So every saved answer under one key is the same, at every querier.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tallyproof_access::trust::Trust;
use tallyproof_api::period;
use tallyproof_api::refusal::RefusalCode;
use tallyproof_ledger::{Keyed, Ledger, Record, Saved, Summary, Unavailable};
use tallyproof_overlay::{Asker, WatchId};
use tallyproof_protocol::Prompt;
use tallyproof_protocol::wire::Sweep;
use tallyproof_published::indicators;
use tallyproof_published::lists::Pinned;
use tallyproof_question::{MAX_EXPRESSION_BYTES, Question, lint};
use tallyproof_serving::deadlines::REPLY_WITHIN;
use tallyproof_serving::metrics::Metrics;
use tallyproof_serving::refusal::{Ground, Refusal};
use tallyproof_serving::room::Room;
use tallyproof_sketch::{Answer, Doubt, Status};
use tokio::time::timeout_at;

use super::sweeper::{Counted, Sweeper};

/// The time kept at the end of a request for saving: this much, or a fifth of the request's time if
/// that is less.
const KEPT_FOR_SAVING: Duration = Duration::from_millis(600);

/// No question was asked longer than this before it is saved, whatever the sweeper's clock said.
const LONGEST_AGE: Duration = Duration::from_secs(10);

const KEY_UNCHECKED: &str = "this querier is in touch with too few others to check the \
    Idempotency-Key: ask another querier with the same key, or ask without one for a count that is \
    not saved";
const NOT_SAVED: &str = "too few queriers confirmed an answer under this Idempotency-Key: ask \
    again with the same key, or without one for a count that is not saved";
const CUT_OFF: &str = "this querier is out of touch with the others, and has no room: ask another";
const ID_TAKEN: &str = "another answer was saved under this one's ID: ask again";
const NOT_FOUND: &str = "no answer to this question is known to have been saved: ask again";

pub struct Pipeline {
    ledger: Ledger,
    /// A place for each question in flight. A large or struggling fleet has time for fewer, which the
    /// protocol's `is_fair_share` divides in the same way.
    admission: Room,
    sweeper: Arc<Sweeper>,
    metrics: Arc<Metrics>,
    trust: Arc<Trust>,
}

pub struct Request {
    pub prompt: Prompt,
    pub asker: String,
    pub idempotency_key: Option<IdempotencyKey>,
    /// Do not put the question to the fleet.
    pub only_if_saved: bool,
    pub watched: Option<WatchId>,
    pub received: Instant,
    pub deadline: Instant,
}

impl Request {
    /// With no key and nobody watching, and the usual time.
    pub fn plain(prompt: Prompt, asker: String, received: Instant) -> Self {
        let (idempotency_key, watched, deadline) = (None, None, received + REPLY_WITHIN);
        Self { prompt, asker, idempotency_key, only_if_saved: false, watched, received, deadline }
    }
}

pub struct IdempotencyKey {
    pub text: String,
    /// Whether a count that is not saved is better than a refusal.
    pub even_if_unsaved: bool,
}

impl Pipeline {
    pub fn new(
        ledger: Ledger,
        admission: Room,
        sweeper: Arc<Sweeper>,
        metrics: Arc<Metrics>,
        trust: Arc<Trust>,
    ) -> Self {
        Self { ledger, admission, sweeper, metrics, trust }
    }

    /// Runs in a task of its own, so that a query whose client has gone is still saved under its key.
    ///
    /// The asker was let in by a copy that may be old, so `is_allowed` is asked again before saving.
    pub async fn answer(
        self: Arc<Self>,
        request: Request,
        is_allowed: impl FnOnce() -> Result<(), Refusal>,
    ) -> Result<Bytes, Refusal> {
        // If the key's answer is on our own disk, replay it without asking the fleet. A conclusive
        // check takes a round trip to the leader, so it runs in parallel with the query.
        if let Key::Used(earlier) = self.look_up(&request, Instant::now()).await {
            return replay(&request, earlier);
        }
        let mut checking = pin!(async {
            match self.look_up(&request, request.halfway()).await {
                Key::Used(earlier) => Some(replay(&request, earlier)),
                Key::Unchecked if request.must_be_saved() => Some(Err(key_unchecked())),
                Key::Free | Key::Unchecked => None,
            }
        });
        let mut answering = pin!(async {
            let counted = self.collect_and_catch_up(&request).await?;
            match is_allowed() {
                // A disk that has failed meanwhile has nothing new to say.
                Err(refusal) if !refusal.is_temporary() => Err(refusal),
                _ => self.save(&request, counted).await,
            }
        });
        let reply = tokio::select! {
            biased;
            reply = &mut answering => match reply {
                // Even if the query was refused, an answer may already be saved under the key. Only a
                // refusal of its caller stands without that check.
                Err(refusal) if !matches!(refusal.ground, Ground::Unauthorized | Ground::Forbidden) => {
                    checking.await.unwrap_or(Err(refusal))
                }
                reply => reply,
            },
            settled = &mut checking => match settled {
                Some(reply) => reply,
                None => answering.await,
            },
        };
        match reply {
            // A 429 would tell the client to wait, when another querier could answer now.
            Err(refusal) if refusal.is_overload() && self.is_cut_off(&request).await => {
                Err(Refusal::unavailable(CUT_OFF).coded(RefusalCode::NoMajority))
            }
            reply => reply,
        }
    }

    async fn is_cut_off(&self, request: &Request) -> bool {
        self.trust.seems_cut_off()
            || !self.trust.catches_up(request.received, request.halfway()).await
    }

    async fn collect_and_catch_up(&self, request: &Request) -> Result<Counted, Refusal> {
        let mut collecting = pin!(self.collect(request));
        let mut syncing = pin!(self.trust.catches_up(request.received, request.deadline));
        tokio::select! {
            biased;
            counted = &mut collecting => {
                // Only an answer that may be saved waits, since saving needs the leader anyway.
                if counted.as_ref().is_ok_and(Counted::is_current) {
                    timeout_at(request.halfway().into(), syncing).await.ok();
                }
                counted
            }
            _ = &mut syncing => collecting.await,
        }
    }

    pub async fn collect(&self, request: &Request) -> Result<Counted, Refusal> {
        if request.only_if_saved {
            return Err(Refusal::unavailable(NOT_FOUND).coded(RefusalCode::NotSaved));
        }
        // A sweep that could not be saved would only be in the real sweeper's way.
        if request.must_be_saved()
            && !self.sweeper.is_in_reach()
            && !self.trust.catches_up(request.received, request.halfway()).await
        {
            return Err(key_unchecked());
        }
        let place = self.admission.take(&request.asker, 1).ok_or_else(Refusal::overloaded)?;
        let (held, name) = (place.others(), request.asker.clone());
        let asker = Asker { held, name, goes_first: false, watched: request.watched };
        self.collect_as(asker, request).await
    }

    /// Like [`Self::collect`], with no admission control.
    pub async fn collect_as(&self, asker: Asker, request: &Request) -> Result<Counted, Refusal> {
        let allowed = request.deadline - request.received;
        let questions = request.compile()?;
        let no_period = period::check(request.prompt.options.since_s, &questions)
            .map_err(Refusal::bad_request)?;
        for question in &questions {
            indicators::check(&self.ledger, question).await?;
        }
        let (prompt, lists) = self.with_lists(request, &questions).await?;
        let facts_age_s = tallyproof_facts::max_age_s(questions.iter().flat_map(Question::facts));
        let kept = KEPT_FOR_SAVING.min(allowed / 5);
        // A busy sweeper's reply may take most of the time for saving, since none is left to ask again.
        let times = (request.deadline - kept, request.deadline - kept / 4);
        // On the heap, since it is large, and the futures that hold it are copied on the stack.
        let asked = Box::pin(self.sweeper.count((&prompt, request.scoped_key()), asker, times));
        let mut counted = timeout_at(request.deadline.into(), asked).await.map_err(|_| {
            Refusal::unavailable("this querier is too busy to answer: ask another")
        })??;
        let answer = &mut counted.answer;
        answer.facts_age_s = Some(facts_age_s);
        let texts =
            [&request.prompt.expression].into_iter().chain(&request.prompt.options.group_by);
        let slips = texts.flat_map(|text| lint(text).warnings).chain(no_period.map(Into::into));
        answer.warn(slips.map(|it| Doubt::Wording.saying(it)));
        answer.warn(indicators::warning(answer).map(|it| Doubt::HostsFailed.saying(it)));
        answer.scanned = indicators::scanned(&self.ledger, &questions);
        answer.scanned.extend(lists.sentences());
        answer.warn(lists.warnings);
        Ok(counted)
    }

    /// The prompt, with the newest version of each list that it reads.
    async fn with_lists(
        &self,
        request: &Request,
        questions: &[Question],
    ) -> Result<(Prompt, Pinned), Refusal> {
        let catch_up = self.trust.catches_up(request.received, request.halfway());
        let lists = Pinned::newest(&self.ledger, questions, Box::pin(catch_up)).await?;
        let mut prompt = request.prompt.clone();
        prompt.options.lists = lists.versions();
        if !prompt.options.lists.is_empty() && !Sweep::can_carry(&[&prompt]) {
            return Err(Refusal::bad_request(
                "the question is too long for so many lists: ask it in parts",
            ));
        }
        Ok((prompt, lists))
    }

    pub async fn save(&self, request: &Request, counted: Counted) -> Result<Bytes, Refusal> {
        let (is_current, Counted { mut answer, evidence }) = (counted.is_current(), counted);
        let collected = Instant::now();
        answer.asked_by = Some(request.asker.clone());
        answer.saved = true;
        let status = status_name(answer.status);
        let asked_at = answer.asked_at.parse::<jiff::Timestamp>().unwrap_or_default();
        let asked_at_ms = self
            .ledger
            .check_time_ms(asked_at.as_millisecond() as u64, LONGEST_AGE, request.deadline)
            .await;
        let record = Record {
            key: request.scoped_key(),
            summary: Summary {
                id: answer.id.to_string(),
                expression: request.prompt.expression.clone(),
                asker: request.asker.clone(),
                status: status.into(),
                count: answer.count,
                asked_at_ms,
            },
            answer: json(&answer),
            evidence,
        };
        let as_saved = record.answer.clone();
        let saved = match is_current {
            true => self.ledger.save(record, request.deadline).await,
            false => Err(Unavailable { reason: "the querier that swept was out of touch".into() }),
        };
        let reply = match saved {
            Ok(Saved::New) => as_saved,
            Ok(Saved::Earlier { answer, .. }) => return if_same_options(request, answer),
            Ok(Saved::Conflict) => return Err(key_taken()),
            // Not even as an unsaved count, since its ID would read back as another answer.
            Ok(Saved::IdTaken) => {
                tracing::error!(id = %answer.id, "another answer was saved under this ID");
                return Err(Refusal::unavailable(ID_TAKEN).coded(RefusalCode::NotSaved));
            }
            Err(error) => {
                // An answer under this key may have been replicated to our disk since the first
                // look-up.
                if let Key::Used(earlier) = self.look_up(request, Instant::now()).await {
                    return replay(request, earlier);
                }
                tracing::warn!(id = %answer.id, %error, "an answer was not saved");
                answer.saved = false;
                json(&answer)
            }
        };
        let (waited, saving) = (request.received.elapsed(), collected.elapsed());
        self.metrics.answered(status, answer.saved, waited, saving);
        answer.waited_for.inspect(|&cause| self.metrics.waited_for(cause));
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
        match request.must_be_saved() && !answer.saved {
            true => Err(Refusal::unavailable(NOT_SAVED).coded(RefusalCode::NotSaved)),
            false => Ok(reply),
        }
    }

    async fn look_up(&self, request: &Request, until: Instant) -> Key {
        let Some(key) = request.scoped_key() else { return Key::Free };
        match self.ledger.by_key(&key, until).await {
            Ok(earlier) => earlier.map_or(Key::Free, Key::Used),
            Err(_) => Key::Unchecked,
        }
    }
}

/// What is known of a request's idempotency key.
enum Key {
    Used(Keyed),
    /// Nothing was saved under it when the request came, or the request has none.
    Free,
    /// The key is not on our disk, and too few queriers were reachable to be sure that it is
    /// unused.
    Unchecked,
}

fn replay(request: &Request, earlier: Keyed) -> Result<Bytes, Refusal> {
    (earlier.summary.expression == request.prompt.expression)
        .then_some(())
        .ok_or_else(key_taken)?;
    if_same_options(request, earlier.answer)
}

/// The ledger compares only expressions, so this also checks that the options match.
fn if_same_options(request: &Request, saved: Bytes) -> Result<Bytes, Refusal> {
    let answer = serde_json::from_slice::<Answer>(&saved);
    let is_same = answer.is_ok_and(|answer| answer.options() == request.prompt.options);
    is_same.then_some(saved).ok_or_else(key_taken)
}

fn key_unchecked() -> Refusal {
    Refusal::unavailable(KEY_UNCHECKED).coded(RefusalCode::NoMajority)
}

fn key_taken() -> Refusal {
    let reason = "this Idempotency-Key was used for another question: give each its own key";
    Refusal::new(Ground::Reused, reason).coded(RefusalCode::KeyTaken)
}

impl Request {
    /// Compiles the expression, and then any `group_by`.
    fn compile(&self) -> Result<Vec<Question>, Refusal> {
        let expression = Question::compile(&self.prompt.expression)?;
        let Some(group_by) = &self.prompt.options.group_by else { return Ok(vec![expression]) };
        if self.prompt.expression.len() + group_by.len() > MAX_EXPRESSION_BYTES {
            return Err(Refusal::bad_request(format!(
                "`where` and `group_by` may have {MAX_EXPRESSION_BYTES} bytes together: shorten one"
            )));
        }
        // Leave out the line and column, since clients would apply them to `where`.
        let in_group_by = |error| {
            Refusal::bad_request(format!("in `group_by`: {error}"))
                .coded(RefusalCode::InvalidQuestion)
        };
        Ok(vec![expression, Question::compile(group_by).map_err(in_group_by)?])
    }

    /// When to stop waiting for word from the other queriers. Half of the request's time normally
    /// outlasts an election, and leaves the client enough to ask elsewhere, or without a key.
    fn halfway(&self) -> Instant {
        self.received + (self.deadline - self.received) / 2
    }

    /// Prefixes the key with the token's name, so that one token cannot claim another's keys.
    fn scoped_key(&self) -> Option<String> {
        self.idempotency_key.as_ref().map(|key| format!("{}/{}", self.asker, key.text))
    }

    fn must_be_saved(&self) -> bool {
        self.idempotency_key.as_ref().is_some_and(|key| !key.even_if_unsaved)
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
