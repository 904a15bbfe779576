//! Tokens, and the audit log.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use tallyproof_access::tokens::{CreatedToken, RotatedToken, TokenStore};
use tallyproof_api::token::{Limits, Made, Role, Token};
use tallyproof_ledger::{Ledger, Scan};
use tallyproof_membership::store_list::StoreLists;
use tallyproof_membership::token_uses;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, AUDIT, AuditEntry};
use utoipa::{IntoParams, ToSchema};

use super::extract::{Admin, Body, Path, Query, Reader, bearer, check_name};
use super::made::{Choice, Departure};
use crate::http::refused::Refused;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewToken {
    #[schema(example = "ann")]
    name: String,
    role: Role,
    /// Give it the right to group by sensitive facts, and to read such answers.
    #[serde(default)]
    sensitive: bool,
    #[serde(default)]
    limits: Limits,
    /// Seconds until the token expires. Without it, the token works until it is revoked.
    #[schema(maximum = 4294967295u32)]
    expires_in_s: Option<u32>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TokenRotation {
    /// How long the old secret still works. A token that rotates itself gets 300 s at least.
    #[serde(default)]
    #[schema(maximum = 4294967295u32)]
    overlap_s: u32,
    /// Seconds from now until the token expires. Without it, the expiry is unchanged.
    #[schema(maximum = 4294967295u32)]
    expires_in_s: Option<u32>,
}

#[derive(Serialize, ToSchema)]
pub struct Tokens {
    tokens: Vec<Token>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Page {
    /// The `next` of the page before.
    #[param(max_length = 64)]
    before: Option<String>,
    /// 100 if not given, and at most 1,000.
    limit: Option<usize>,
}

#[derive(Serialize, ToSchema)]
pub struct Audit {
    /// Newest first.
    entries: Vec<AuditEntry>,
    next: Option<String>,
}

/// Describe the caller's token or session
#[utoipa::path(get, path = "/v1/whoami", tag = "access",
    responses((status = 200, description = "The token that was sent.", body = Token)))]
pub async fn whoami(Reader(token): Reader) -> Json<Token> {
    Json(token)
}

/// List tokens
///
/// Needs the admin role.
#[utoipa::path(get, path = "/v1/tokens", tag = "access",
    responses((status = 200, description = "All tokens, including revoked ones.", body = Tokens)))]
pub async fn tokens(
    State(ledger): State<Ledger>,
    State(tokens): State<Arc<TokenStore>>,
    _: Admin,
) -> Result<Json<Tokens>, Refused> {
    let mut tokens = tokens.list()?;
    for token in tokens.iter_mut().filter(|it| it.role == Role::Agent) {
        token.uses = Some(token_uses::count(&ledger, &token.name)?);
    }
    Ok(Json(Tokens { tokens }))
}

/// Create a token
///
/// Needs the admin role.
#[utoipa::path(post, path = "/v1/tokens", tag = "access", request_body = NewToken,
    responses((status = 201, description = "The token and its secret.", body = CreatedToken)))]
pub async fn create_token(
    State(ledger): State<Ledger>,
    State(store_lists): State<Arc<StoreLists>>,
    State(tokens): State<Arc<TokenStore>>,
    Admin(admin): Admin,
    headers: HeaderMap,
    Body(new): Body<NewToken>,
) -> Result<(StatusCode, Json<CreatedToken>), Refused> {
    check_name("a token's name", &new.name)?;
    if new.role != Role::Agent && new.limits != Limits::default() {
        return Err(
            Refusal::bad_request("only a token with the agent role can have those limits").into()
        );
    }
    if new.limits.max_uses == Some(0) {
        return Err(Refusal::bad_request("allow the token at least one use").into());
    }
    if !new.limits.stores.is_empty() {
        ledger.sync(ledger_deadline()).await?;
    }
    for store in &new.limits.stores {
        check_name("a store's name", store)?;
        store_lists.current()?.check(store)?;
    }
    let details = Token {
        limits: new.limits,
        sensitive: new.sensitive,
        created_by: Some(admin.name.clone()),
        created_at: Some(tables::now()),
        expires_at: new.expires_in_s.map(from_now),
        ..Token::new(new.name, new.role)
    };
    let token = tokens.create((&admin.name, bearer(&headers)?), &details).await?;
    Ok((StatusCode::CREATED, Json(CreatedToken { token, details })))
}

/// Give a token a new secret
///
/// Its name and role stay. Needs the admin role.
#[utoipa::path(post, path = "/v1/tokens/{name}/rotate", tag = "access",
    params(("name" = String, Path)), request_body = TokenRotation,
    responses((status = 200, description = "The token and its new secret.", body = RotatedToken)))]
pub async fn rotate_token(
    State(tokens): State<Arc<TokenStore>>,
    Admin(admin): Admin,
    Path(name): Path,
    headers: HeaderMap,
    Body(rotation): Body<TokenRotation>,
) -> Result<Json<RotatedToken>, Refused> {
    check_name("a token's name", &name)?;
    let expires_at = rotation.expires_in_s.map(from_now);
    let by = (&*admin.name, bearer(&headers)?);
    Ok(tokens.rotate(by, &name, rotation.overlap_s, expires_at).await.map(Json)?)
}

/// Revoke a token
///
/// Needs the admin role. A token that is already revoked can be revoked again with `made=end`.
#[utoipa::path(delete, path = "/v1/tokens/{name}", tag = "access", params(("name" = String, Path), Choice),
    responses((status = 204, description = "Revoked.")))]
pub async fn revoke_token(
    State(ledger): State<Ledger>,
    State(tokens): State<Arc<TokenStore>>,
    Admin(admin): Admin,
    Path(name): Path,
    Query(Choice { made }): Query<Choice>,
) -> Result<StatusCode, Refused> {
    check_name("a token's name", &name)?;
    // A repeat needs no choice, and a token is refused its own revocation whatever it chooses.
    let is_revoked = tokens.list()?.iter().any(|it| it.name == name && it.revoked_at.is_some());
    let made = made.or((is_revoked || name == admin.name).then_some(Made::Keep));
    let departure = Departure {
        ledger: &ledger,
        tokens: &tokens,
        by: &admin,
        name: &name,
        other_names: Vec::new(),
    };
    departure.carry_out(made, tokens.revoke(&admin.name, &name)).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Read the audit log
///
/// Every change to tokens, sessions, the registry, the quarantine, indicators, monitors, sensitive facts and named questions.
/// Who asked what is in `/v1/queries`. Needs the admin role.
#[utoipa::path(get, path = "/v1/audit", tag = "access", params(Page),
    responses((status = 200, description = "One page.", body = Audit)))]
pub async fn audit(
    State(ledger): State<Ledger>,
    _: Admin,
    Query(page): Query<Page>,
) -> Result<Json<Audit>, Refused> {
    if page.before.as_ref().is_some_and(|before| before.len() > 64) {
        return Err(Refusal::bad_request("`before` must be the `next` of an earlier page").into());
    }
    let limit = page.limit.unwrap_or(100).clamp(1, 1000);
    let scan = Scan { after: page.before, reverse: true, limit, ..Scan::default() };
    let rows = ledger.scan(AUDIT, scan)?;
    let entries = rows.iter().map(tables::decode).collect::<Result<_, _>>()?;
    Ok(Json(Audit { entries, next: rows.get(limit - 1).map(|row| row.key.clone()) }))
}

fn from_now(seconds: u32) -> Timestamp {
    tables::now() + SignedDuration::from_secs(seconds.into())
}
