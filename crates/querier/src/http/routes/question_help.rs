//! Help with writing a question: which facts there are, and whether an expression would run.
//!
//! How many recent answers are searched for fact names. Agents never tell a querier which facts
//! they have, so it knows only those in its config and those in questions that worked.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use tallyproof_ledger::{HistoryFilter, Ledger};
use tallyproof_question::{Host, Lint, Question, lint, nearest};
use tallyproof_sketch::Answer;
use utoipa::ToSchema;

use super::extract::{Body, Reader};
use crate::blocking::run_blocking;
use crate::config::QuerierConfig;
use crate::indicators::{self, Indicators};
use crate::refusal::Refusal;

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
}

/// List the facts and labels that hosts are known to have
#[utoipa::path(get, path = "/v1/facts", tag = "questions",
    responses((status = 200, description = "Facts from the config and recent answers.",
        body = Facts)))]
pub async fn facts(
    State(ledger): State<Ledger>,
    State(config): State<Arc<QuerierConfig>>,
    State(indicators): State<Indicators>,
    _: Reader,
) -> Json<Facts> {
    let facts = known(&ledger, &config, &indicators).await.into_iter();
    Json(Facts { facts: facts.map(|(name, description)| Fact { name, description }).collect() })
}

/// Check an expression without asking it
///
/// An invalid expression is refused just as by `POST /v1/queries`, with the mistake's `line` and
/// `column`.
#[utoipa::path(post, path = "/v1/check", tag = "questions", request_body = Draft,
    responses((status = 200, description = "The expression is valid.", body = Checked)))]
pub async fn check(
    State(ledger): State<Ledger>,
    State(config): State<Arc<QuerierConfig>>,
    State(indicators): State<Indicators>,
    _: Reader,
    Body(draft): Body<Draft>,
) -> Result<Json<Checked>, Refusal> {
    let question = Question::compile(&draft.expression)?;
    indicators::check(&ledger, &question).await?;
    let known = known(&ledger, &config, &indicators).await;
    let unknown = question.names().iter().filter(|name| !known.contains_key(*name)).map(|name| {
        let nearest = nearest(name, known.keys().map(String::as_str)).map(Into::into);
        Unknown { name: name.clone(), nearest }
    });
    let Lint { warnings, fixed } = lint(&draft.expression);
    Ok(Json(Checked { unknown: unknown.collect(), warnings, fixed }))
}

async fn known(
    ledger: &Ledger,
    config: &QuerierConfig,
    indicators: &Indicators,
) -> BTreeMap<String, String> {
    let learned = learned(ledger).await.into_iter();
    let mut known: BTreeMap<_, _> =
        learned.map(|name| (name, "it worked in a recent question".into())).collect();
    if config.facts.is_empty() {
        known.extend(tallyproof_facts::KNOWN.map(|(name, what)| (name.into(), what.into())));
    }
    if !indicators.borrow().all.is_empty() {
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
