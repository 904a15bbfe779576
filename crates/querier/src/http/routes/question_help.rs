//! Help with writing a question: which facts there are, and whether an expression would run.

use axum::Json;
use axum::extract::{FromRef, State};
use serde::{Deserialize, Serialize};
use tallyproof_api::period;
use tallyproof_asking::fact_names::{FactNames, Unknown};
use tallyproof_published::indicators;
use tallyproof_published::lists;
use tallyproof_question::{Lint, Question, lint};
use tallyproof_serving::refusal::Refusal;
use utoipa::ToSchema;

use super::extract::{Body, Reader};
use crate::http::refused::Refused;
use crate::http::state::AppState;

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
    /// The period that it would be asked over.
    #[schema(maximum = 4294967295u32)]
    since_s: Option<u32>,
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

impl FromRef<AppState> for FactNames {
    fn from_ref(state: &AppState) -> Self {
        Self { ledger: FromRef::from_ref(state), config: FromRef::from_ref(state) }
    }
}

/// List the facts and labels that hosts are known to have
#[utoipa::path(get, path = "/v1/facts", tag = "questions",
    responses((status = 200, description = "Facts from the config and recent answers.",
        body = Facts)))]
pub async fn facts(State(names): State<FactNames>, _: Reader) -> Json<Facts> {
    let facts = names.known().await.into_iter();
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
) -> Result<Json<Checked>, Refused> {
    let question = Question::compile(&draft.expression)?;
    super::slips::refuse(&draft.expression, None)?;
    period::check(draft.since_s, std::slice::from_ref(&question)).map_err(Refusal::bad_request)?;
    indicators::check(&names.ledger, &question).await?;
    let unknown = names.unknown_among(question.names()).await;
    let Lint { mut warnings, fixed } = lint(&draft.expression);
    warnings.extend(
        lists::check(&names.ledger, &question).await?.warnings.into_iter().map(|it| it.sentence),
    );
    Ok(Json(Checked { unknown, warnings, fixed }))
}
