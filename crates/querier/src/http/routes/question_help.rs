//! Help with writing a question: which facts there are, and whether an expression would run.
//!
//! Agents never tell a querier which facts they have, so it knows only those in its config and
//! those in questions that worked.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use axum::Json;
use axum::extract::{FromRef, State};
use serde::{Deserialize, Serialize};
use tallyproof_api::explain;
use tallyproof_ledger::{HistoryFilter, Ledger};
use tallyproof_question::{Host, Lint, Question, lint, nearest};
use tallyproof_sketch::Answer;
use utoipa::ToSchema;

use super::extract::{Body, Reader};
use crate::blocking::run_blocking;
use crate::config::QuerierConfig;
use crate::http::state::AppState;
use crate::indicators;
use crate::lists;
use crate::refusal::Refusal;

/// How many recent answers are searched for fact names.
const ANSWERS_LEARNED_FROM: usize = 100;

#[derive(Serialize, ToSchema)]
pub struct Facts {
    /// In order of name. Hosts may have others.
    facts: Vec<Fact>,
}

#[derive(Serialize, ToSchema)]
pub struct Fact {
    name: String,
    description: String,
}

#[derive(Deserialize, ToSchema)]
pub struct Draft {
    #[serde(rename = "where")]
    #[schema(example = r#"patch == "7.2""#)]
    expression: String,
}

#[derive(Serialize, ToSchema)]
pub struct Checked {
    /// The names in the expression that are not in `/v1/facts`.
    unknown: Vec<Unknown>,
    /// The warnings that an answer to this expression would carry.
    warnings: Vec<String>,
    /// The expression as it was probably meant, if it compares a version as text.
    fixed: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct Unknown {
    name: String,
    /// The closest known name, in case this one is misspelt.
    nearest: Option<String>,
    /// That, in words.
    warning: String,
}

/// What tells which facts the hosts have.
pub struct FactNames {
    ledger: Ledger,
    config: Arc<QuerierConfig>,
}

impl FromRef<AppState> for FactNames {
    fn from_ref(state: &AppState) -> Self {
        Self { ledger: FromRef::from_ref(state), config: FromRef::from_ref(state) }
    }
}

/// The facts that were known at one moment.
pub struct KnownFacts(Vec<String>);

impl FactNames {
    pub async fn read(&self) -> KnownFacts {
        KnownFacts(known(self).await.into_keys().collect())
    }
}

impl KnownFacts {
    fn unknown_in(&self, question: &Question) -> Vec<Unknown> {
        let unknown = question.names().iter().filter(|name| !self.0.contains(name));
        let describe = |name: &String| {
            let nearest = nearest(name, self.0.iter().map(String::as_str));
            let warning = explain::unknown_fact(name, nearest);
            Unknown { name: name.clone(), nearest: nearest.map(Into::into), warning }
        };
        unknown.map(describe).collect()
    }

    /// What `/v1/check` says of a valid expression, in sentences.
    pub fn doubts_about(&self, expression: &str) -> Vec<String> {
        let Ok(question) = Question::compile(expression) else { return Vec::new() };
        let unknown = self.unknown_in(&question).into_iter().map(|it| it.warning);
        unknown.chain(lint(expression).warnings).collect()
    }
}

/// List the facts and labels that hosts are known to have
#[utoipa::path(get, path = "/v1/facts", tag = "questions",
    responses((status = 200, description = "Facts from the config and recent answers.",
        body = Facts)))]
pub async fn facts(State(names): State<FactNames>, _: Reader) -> Json<Facts> {
    let facts = known(&names).await.into_iter();
    Json(Facts { facts: facts.map(|(name, description)| Fact { name, description }).collect() })
}

/// Check an expression without asking it
///
/// An invalid expression is refused just as by `POST /v1/queries`, with the mistake's `line` and
/// `column`.
#[utoipa::path(post, path = "/v1/check", tag = "questions", request_body = Draft,
    responses((status = 200, description = "The expression is valid.", body = Checked)))]
pub async fn check(
    State(names): State<FactNames>,
    _: Reader,
    Body(draft): Body<Draft>,
) -> Result<Json<Checked>, Refusal> {
    let question = Question::compile(&draft.expression)?;
    indicators::check(&names.ledger, &question).await?;
    let unknown = names.read().await.unknown_in(&question);
    let Lint { mut warnings, fixed } = lint(&draft.expression);
    warnings.extend(lists::check(&names.ledger, &question).await?.warnings);
    Ok(Json(Checked { unknown, warnings, fixed }))
}

async fn known(FactNames { ledger, config }: &FactNames) -> BTreeMap<String, String> {
    let learned = learned(ledger).await.into_iter();
    let mut known: BTreeMap<_, _> =
        learned.map(|name| (name, "it worked in a recent question".into())).collect();
    if config.facts.is_empty() {
        known.extend(tallyproof_facts::KNOWN.map(|(name, what)| (name.into(), what.into())));
    }
    if indicators::any_was_published(ledger) {
        let about_scans =
            tallyproof_facts::KNOWN.into_iter().filter(|it| it.0.starts_with("indicator"));
        known.extend(about_scans.map(|(name, what)| (name.into(), what.into())));
    }
    known.extend(config.facts.clone());
    known.extend(Host::LABELS.map(|name| (name.into(), "a label from the registry".into())));
    known
}

async fn learned(ledger: &Ledger) -> Vec<String> {
    let filter = HistoryFilter { limit: ANSWERS_LEARNED_FROM, ..HistoryFilter::default() };
    let saved = ledger.history(filter).await.map(|page| page.items).unwrap_or_default();
    let read_names = move || {
        let answers = saved.iter().flat_map(|item| serde_json::from_slice::<Answer>(&item.answer));
        let expressions: BTreeSet<_> =
            answers.filter(proves_its_names).map(|answer| answer.expression).collect();
        let questions = expressions.iter().flat_map(|expression| Question::compile(expression));
        questions.flat_map(|question| question.names().to_vec()).collect()
    };
    run_blocking(read_names).await
}

/// Whether the answer shows that every name in its expression exists. `false && typo` and `true ||
/// typo` never fail, so some hosts must have matched and some not.
fn proves_its_names(answer: &Answer) -> bool {
    answer.error_share == 0.0 && answer.count > Some(0) && answer.complement > Some(0)
}
