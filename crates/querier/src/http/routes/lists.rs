//! Publishing, reading and withdrawing lists.

use std::collections::HashSet;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tallyproof_access::sensitive;
use tallyproof_api::lists::{
    AllLists, NamedList, NewFamily, NewList, Publication, PublishedFamily, PublishedList,
    ShownList, is_named_after, of_kind,
};
use tallyproof_api::token::{Role, Token};
use tallyproof_ledger::Ledger;
use tallyproof_monitors::family::{self, Follower};
use tallyproof_monitors::owners;
use tallyproof_monitors::stored::{DEFINITIONS, Definition};
use tallyproof_published::lists;
use tallyproof_question::Question;
use tallyproof_question::list::ListKind;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables as tables;
use tallyproof_tables::once;
use utoipa::IntoParams;

use super::extract::{Analyst, Body, Path, Query, Reader, check_name};
use super::questions::NamedQuestion;
use crate::http::refused::Refused;

/// Holds 200,000 of the longest hashes.
pub const MAX_BODY_BYTES: usize = 32 << 20;
/// A file gives up to three lists.
pub const MAX_FAMILY_BYTES: usize = 3 * MAX_BODY_BYTES;
const NAME: &str = "a list's name";

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Wanted {
    /// Also give up to this many of its entries.
    entries: Option<u32>,
}

/// List the lists that are in force
#[utoipa::path(get, path = "/v1/lists", tag = "lists", operation_id = "list_lists",
    responses((status = 200, description = "The newest version of each.", body = AllLists)))]
pub async fn list(State(ledger): State<Ledger>, _: Reader) -> Result<Json<AllLists>, Refused> {
    Ok(Json(AllLists { lists: lists::all(&ledger)?.into_iter().map(Into::into).collect() }))
}

/// Read a list
#[utoipa::path(get, path = "/v1/lists/{name}", tag = "lists", operation_id = "read_list",
    params(("name" = String, Path), Wanted),
    responses((status = 200, description = "Its newest version.", body = ShownList)))]
pub async fn show(
    State(ledger): State<Ledger>,
    _: Reader,
    Path(name): Path,
    Query(wanted): Query<Wanted>,
) -> Result<Json<ShownList>, Refused> {
    check_name(NAME, &name)?;
    if lists::named(&ledger, &name).is_err() {
        ledger.sync(ledger_deadline()).await?;
    }
    let mut shown = ShownList::from(lists::named(&ledger, &name)?);
    if let Some(most) = wanted.entries {
        shown.entries = Some(lists::entries(&ledger, &shown.list, most as usize).await?);
    }
    Ok(Json(shown))
}

/// Publish a list, or its next version
///
/// Every host fetches it, and questions read it as `VALUE in lists.NAME`. From now on they are asked
/// with this version, and a host that does not have it yet fails. Needs the analyst role. While a
/// monitor or a named question that the caller may not change reads the list, the caller must be the
/// list's `owner`. If one also reads a sensitive fact, the caller needs the right to see those.
#[utoipa::path(put, path = "/v1/lists/{name}", tag = "lists", operation_id = "publish_list",
    params(("name" = String, Path)), request_body = NewList,
    responses((status = 201, description = "Published, as a new version.", body = ShownList),
        (status = 200, description = "It had these entries already.", body = ShownList)))]
pub async fn publish(
    State(ledger): State<Ledger>,
    Analyst(by): Analyst,
    Path(name): Path,
    Body(new): Body<NewList>,
) -> Result<(StatusCode, Json<ShownList>), Refused> {
    let only = |mut all: Vec<Publication>| all.remove(0).list;
    publish_all(&ledger, &by, None, vec![NamedList { name, list: new }], only).await
}

/// Publish the lists of one file
///
/// Either all are published, or none. One that was first published under another name is not replaced.
/// One that has no `family` is replaced only with `adopt`.
#[utoipa::path(put, path = "/v1/lists/{name}/family", tag = "lists",
    params(("name" = String, Path)), request_body = NewFamily,
    responses((status = 201, description = "At least one has a new version.", body = PublishedFamily),
        (status = 200, description = "They had these entries already.", body = PublishedFamily)))]
pub async fn publish_family(
    State(ledger): State<Ledger>,
    Analyst(by): Analyst,
    Path(name): Path,
    Body(NewFamily { lists, adopt }): Body<NewFamily>,
) -> Result<(StatusCode, Json<PublishedFamily>), Refused> {
    let members = lists.iter().filter(|it| is_named_after(&name, &it.name, it.list.kind));
    if lists.is_empty() || HashSet::<_>::from_iter(members.map(|it| &it.name)).len() < lists.len() {
        return Err(Refusal::bad_request(
            "give one list or more, each once, named as the family is or with `_` and its kind added",
        ).into());
    }
    publish_all(&ledger, &by, Some(lists::Family { name: &name, adopts: adopt }), lists, |lists| {
        PublishedFamily { lists }
    })
    .await
}

async fn publish_all<T: Serialize>(
    ledger: &Ledger,
    by: &Token,
    family: Option<lists::Family<'_>>,
    lists: Vec<NamedList>,
    reply: impl Fn(Vec<Publication>) -> T,
) -> Result<(StatusCode, Json<T>), Refused> {
    lists.iter().try_for_each(|it| check_name(NAME, &it.name))?;
    for owner in lists.iter().filter_map(|it| it.list.owner.as_ref()) {
        if by.role != Role::Admin {
            return Err(Refusal::forbidden("only an admin can name a list's owner").into());
        }
        if owner.is_empty() || owner.len() > 256 || owner.contains(char::is_control) {
            return Err(Refusal::bad_request(
                "`owner` must be a token's name, or `person:` and a person's",
            )
            .into());
        }
    }
    once::add_subjects("lists", &Vec::from_iter(lists.iter().map(|it| it.name.clone()))).await?;
    let may_change = |name: &str, owner: Option<&str>| check_change(ledger, by, name, owner);
    let (status, body) = lists::publish(ledger, &by.name, family, lists, may_change, reply).await?;
    Ok((StatusCode::from_u16(status as u16).expect("it is numbered as a status"), Json(body)))
}

/// Withdraw a list
///
/// Hosts drop it, questions that read it are refused, and so monitors that read it stop. Its saved
/// answers stay. Needs the same rights as publishing it.
#[utoipa::path(delete, path = "/v1/lists/{name}", tag = "lists", operation_id = "withdraw_list",
    params(("name" = String, Path)), responses((status = 204, description = "Withdrawn.")))]
pub async fn withdraw(
    State(ledger): State<Ledger>,
    Analyst(by): Analyst,
    Path(name): Path,
) -> Result<StatusCode, Refused> {
    Ok(withdraw_all(&ledger, &by, &name, |it| it.name == name).await?)
}

/// Withdraw the lists of one file
///
/// Either all are withdrawn, or none: the list with this name, and those that were published under it.
#[utoipa::path(delete, path = "/v1/lists/{name}/family", tag = "lists",
    params(("name" = String, Path)), responses((status = 204, description = "Withdrawn.")))]
pub async fn withdraw_family(
    State(ledger): State<Ledger>,
    Analyst(by): Analyst,
    Path(name): Path,
) -> Result<StatusCode, Refused> {
    once::add_subjects("lists", &ListKind::ALL.map(|kind| of_kind(&name, kind))).await?;
    Ok(withdraw_all(&ledger, &by, &name, |it| it.goes_by(&name)).await?)
}

async fn withdraw_all(
    ledger: &Ledger,
    by: &Token,
    name: &str,
    is_meant: impl Fn(&PublishedList) -> bool,
) -> Result<StatusCode, Refusal> {
    check_name(NAME, name)?;
    lists::withdraw(ledger, &by.name, name, is_meant, |name, owner| {
        check_change(ledger, by, name, owner)
    })
    .await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Changing a list changes each monitor, following hunt and named question that reads it. That can silence them, or
/// make them spell out a sensitive fact, so it takes the rights that rewording them does. A list's
/// owner needs only the right to the facts. A list that a restore has lost has readers, but no owner.
fn check_change(
    ledger: &Ledger,
    by: &Token,
    name: &str,
    owner: Option<&str>,
) -> Result<(), Refusal> {
    let lists = lists::all(ledger)?;
    let questions_of = |reader: String, may_reword: bool, follower: Follower| {
        // A new list of a family that it follows is for whoever owns the others.
        let extends_own =
            owner.is_none() && family::kin_of(name, follower, &lists).any(|it| by.is(&it.owner));
        let questions = family::questions_with(follower, &lists, name).into_iter();
        Vec::from_iter(questions.map(|it| (reader.clone(), extends_own || may_reword, it)))
    };
    let monitors = tables::all(ledger, DEFINITIONS)?.into_iter().flat_map(|it: Definition| {
        let may_reword = owners::check_change(by, &it).is_ok();
        questions_of(format!("the monitor {}", it.name), may_reword, it.follower())
    });
    let mut hunts = tallyproof_hunting::stored::Definition::all(ledger)?;
    hunts.retain(|it| it.closed.is_none() && it.patience.until_no);
    let hunts = hunts.into_iter().flat_map(|mut it| {
        it.note_families(&lists);
        questions_of(format!("the hunt {}", it.name), by.may_act_for(&it.started_by), it.follower())
    });
    let named = tables::all(ledger, tables::QUESTIONS)?.into_iter().map(|it: NamedQuestion| {
        (format!("the question {}", it.name), by.may_act_for(&it.named_by), it.expression)
    });
    for (reader, may_reword, expression) in monitors.chain(hunts).chain(named) {
        let question = expression.contains("lists").then(|| Question::compile(&expression).ok());
        let Some(question) = question.flatten().filter(|it| it.lists().contains(&name.into()))
        else {
            continue;
        };
        if !may_reword && !owner.is_some_and(|it| by.is(it)) {
            let owner = owner.map(|it| format!("its owner, {it}, or ")).unwrap_or_default();
            return Err(Refusal::forbidden(format!(
                "{reader} reads the list {name}, so only {owner}an admin can change it"
            )));
        }
        sensitive::check_question(ledger, by, &question).map_err(|it| {
            Refusal::new(it.ground, format!("{reader} reads the list {name}, and {}", it.reason))
        })?;
    }
    Ok(())
}
