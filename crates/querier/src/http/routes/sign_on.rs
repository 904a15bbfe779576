//! Signing on with the fleet's identity provider, and the sessions that come of it.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use serde::{Deserialize, Serialize};
use tallyproof_access::sign_on::{SignOn, sessions};
use tallyproof_access::tokens::{CreatedToken, TokenStore};
use tallyproof_api::token::{PERSON, Token};
use tallyproof_ledger::Ledger;
use tallyproof_serving::config::QuerierConfig;
use tallyproof_serving::refusal::{Ground, Refusal};
use tallyproof_tables::once;
use utoipa::ToSchema;

use super::extract::{Admin, Body, Path, Query, Reader, bearer};
use super::made::{Choice, Departure};
use crate::http::refused::Refused;

#[derive(Serialize, ToSchema)]
pub struct SignOnOffer {
    /// The identity provider's issuer URL, or null if there are only tokens.
    issuer: Option<String>,
}

#[derive(Deserialize, ToSchema)]
pub struct BeginSignOn {
    /// The console's origin, to which the provider will send the browser back.
    #[schema(example = "https://q1.example.com:7441")]
    origin: String,
}

#[derive(Serialize, ToSchema)]
pub struct SignOnBegun {
    /// The provider's sign-on page, to send the browser to.
    url: String,
    /// The browser tab keeps this secret, and sends it to `/v1/sign-on/finish`.
    secret: String,
}

#[derive(Deserialize, ToSchema)]
pub struct FinishSignOn {
    origin: String,
    secret: String,
    /// The `state` parameter that the provider sent back.
    state: String,
    /// The `code` parameter that the provider sent back.
    code: String,
}

#[derive(Serialize, ToSchema)]
pub struct Sessions {
    /// Newest first.
    sessions: Vec<Token>,
}

/// Say whether people can sign on
#[utoipa::path(get, path = "/v1/sign-on", tag = "access", security(()),
    responses((status = 200, description = "What this querier offers.", body = SignOnOffer)))]
pub async fn offer(State(config): State<Arc<QuerierConfig>>) -> Json<SignOnOffer> {
    Json(SignOnOffer { issuer: config.sign_on.as_ref().map(|it| it.issuer.clone()) })
}

/// Begin to sign on
#[utoipa::path(post, path = "/v1/sign-on", tag = "access", security(()), request_body = BeginSignOn,
    responses((status = 200, description = "Where to send the browser.", body = SignOnBegun)))]
pub async fn begin(
    State(sign_on): State<Arc<SignOn>>,
    Body(request): Body<BeginSignOn>,
) -> Result<Json<SignOnBegun>, Refused> {
    let (url, secret) = sign_on.begin(&request.origin).await.inspect_err(log)?;
    Ok(Json(SignOnBegun { url: url.into(), secret }))
}

/// Finish signing on
///
/// Any querier can finish a sign-on. The session's secret is then used like a token, at any
/// querier.
#[utoipa::path(post, path = "/v1/sign-on/finish", tag = "access", security(()),
    request_body = FinishSignOn,
    responses((status = 201, description = "The session and its secret.", body = CreatedToken)))]
pub async fn finish(
    State(ledger): State<Ledger>,
    State(sign_on): State<Arc<SignOn>>,
    Body(FinishSignOn { origin, secret, state, code }): Body<FinishSignOn>,
) -> Result<(StatusCode, Json<CreatedToken>), Refused> {
    let finished = sign_on.finish(&ledger, &origin, &secret, &state, code).await;
    let (details, token) = finished.inspect_err(log)?;
    Ok((StatusCode::CREATED, Json(CreatedToken { token, details })))
}

/// Sign out
#[utoipa::path(post, path = "/v1/sign-out", tag = "access",
    responses((status = 204, description = "The session that was sent has ended.")))]
pub async fn sign_out(
    State(ledger): State<Ledger>,
    Reader(session): Reader,
    headers: HeaderMap,
) -> Result<StatusCode, Refused> {
    sessions::end(&ledger, &session.name, bearer(&headers)?).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// List sessions
///
/// Needs the admin role.
#[utoipa::path(get, path = "/v1/sessions", tag = "access",
    responses((status = 200, description = "The active sessions.", body = Sessions)))]
pub async fn list_sessions(
    State(ledger): State<Ledger>,
    _: Admin,
) -> Result<Json<Sessions>, Refused> {
    Ok(Json(Sessions { sessions: sessions::list(&ledger)? }))
}

/// End all of a person's sessions
///
/// The person can sign on again unless the provider refuses. Needs the admin role.
#[utoipa::path(delete, path = "/v1/sessions/{name}", tag = "access",
    params(("name" = String, Path), Choice), responses((status = 204, description = "Ended.")))]
pub async fn end_sessions(
    State(ledger): State<Ledger>,
    State(tokens): State<Arc<TokenStore>>,
    Admin(admin): Admin,
    Path(name): Path,
    Query(Choice { made }): Query<Choice>,
) -> Result<StatusCode, Refused> {
    let person = format!("{PERSON}{}", name.strip_prefix(PERSON).unwrap_or(&name));
    let other_names = sessions::names_of(&ledger, &name).await?;
    let departure =
        Departure { ledger: &ledger, tokens: &tokens, by: &admin, name: &person, other_names };
    let end_access = async {
        match once::is_saved() {
            true => Ok(()),
            false => sessions::end_all(&ledger, &admin.name, &name).await,
        }
    };
    departure.carry_out(made, end_access).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Logs a failed sign-on. It stays out of the audit log, which anonymous clients must not be able
/// to fill.
fn log(refusal: &Refusal) {
    if matches!(refusal.ground, Ground::Unauthorized | Ground::Forbidden | Ground::Unavailable) {
        tracing::warn!(reason = refusal.reason, "a sign-on failed");
    }
}
