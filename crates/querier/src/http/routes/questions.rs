//! Questions that have been given names, to be asked again.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tallyproof_access::sensitive;
use tallyproof_api::token::Token;
use tallyproof_ledger::{Change, Ledger};
use tallyproof_published::indicators;
use tallyproof_published::lists;
use tallyproof_question::Question;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, QUESTIONS, once};
use utoipa::ToSchema;

use super::extract::{Analyst, Body, Path, Reader, check_name};
use crate::http::refused::Refused;

const MAX_QUESTIONS: usize = 1000;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Wording {
    #[serde(rename = "where")]
    #[schema(example = r#""CVE-2026-31337" in signatures"#)]
    expression: String,
    #[serde(default)]
    description: String,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct NamedQuestion {
    pub name: String,
    #[serde(rename = "where")]
    pub expression: String,
    description: String,
    pub named_by: String,
    #[schema(value_type = String, format = DateTime)]
    named_at: Timestamp,
}

#[derive(Serialize, ToSchema)]
pub struct Questions {
    questions: Vec<NamedQuestion>,
}

/// List named questions
#[utoipa::path(get, path = "/v1/questions", tag = "questions", operation_id = "list_questions",
    responses((status = 200, description = "The questions, by name.", body = Questions)))]
pub async fn list(State(ledger): State<Ledger>, _: Reader) -> Result<Json<Questions>, Refused> {
    Ok(Json(Questions { questions: tables::all(&ledger, QUESTIONS)? }))
}

/// Name a question
///
/// Replaces any question of that name. Needs the analyst role, or the admin role if another named it.
/// One that reads a sensitive fact needs the right to see those.
#[utoipa::path(put, path = "/v1/questions/{name}", tag = "questions", operation_id = "name_question",
    params(("name" = String, Path)), request_body = Wording,
    responses((status = 200, description = "The saved question.", body = NamedQuestion)))]
pub async fn name(
    State(ledger): State<Ledger>,
    Analyst(token): Analyst,
    Path(name): Path,
    Body(Wording { expression, description }): Body<Wording>,
) -> Result<Json<NamedQuestion>, Refused> {
    check_name("a question's name", &name)?;
    let question = Question::compile(&expression)?;
    super::slips::refuse(&expression, None)?;
    indicators::check(&ledger, &question).await?;
    lists::check(&ledger, &question).await?;
    let (_, change) = change_by(&ledger, &token, "question.name", &name).await?;
    sensitive::check_question(&ledger, &token, &question)?;
    let others = ledger.scan(QUESTIONS, Default::default())?;
    if others.iter().filter(|row| row.key != name).count() >= MAX_QUESTIONS {
        return Err(Refusal::conflict(format!(
            "{MAX_QUESTIONS} questions have names: delete some"
        ))
        .into());
    }
    let question = NamedQuestion {
        name,
        expression,
        description,
        named_by: token.name,
        named_at: tables::now(),
    };
    let change = change.put(QUESTIONS, &question.name, tables::encode(&question));
    once::will_reply(once::Success::Done, &question);
    tables::commit(&ledger, change, "try again").await?;
    Ok(Json(question))
}

/// Forget a named question
///
/// Its saved answers stay. Needs the analyst role, or the admin role if another named it.
#[utoipa::path(delete, path = "/v1/questions/{name}", tag = "questions", operation_id = "forget_question",
    params(("name" = String, Path)), responses((status = 204, description = "Forgotten.")))]
pub async fn forget(
    State(ledger): State<Ledger>,
    Analyst(token): Analyst,
    Path(name): Path,
) -> Result<StatusCode, Refused> {
    check_name("a question's name", &name)?;
    let (exists, change) = change_by(&ledger, &token, "question.forget", &name).await?;
    if !exists {
        return Err(Refusal::not_found(format!("no question is named {name}")).into());
    }
    tables::commit(&ledger, change.delete(QUESTIONS, &name), "try again").await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Whether the name is taken, and the start of a change to it. Scripts ask by name, so an analyst who
/// could reword another's question could make them all report nothing.
async fn change_by(
    ledger: &Ledger,
    by: &Token,
    action: &str,
    name: &str,
) -> Result<(bool, Change), Refusal> {
    ledger.sync(ledger_deadline()).await?;
    let row = ledger.get(QUESTIONS, name)?;
    let old: Option<NamedQuestion> = row.as_ref().map(tables::decode).transpose()?;
    if let Some(old) = old.filter(|it| !by.may_act_for(&it.named_by)) {
        return Err(Refusal::forbidden(format!(
            "the user {} named {name}, so only they or an admin can change it",
            old.named_by
        )));
    }
    let revision = row.map(|row| row.revision);
    Ok((
        revision.is_some(),
        tables::audited(&by.name, action, name).expect(QUESTIONS, name, revision),
    ))
}
