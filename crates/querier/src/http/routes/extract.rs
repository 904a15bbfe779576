//! Who is calling and what they sent, with every mistake turned into a [`Refusal`].

use std::sync::{Arc, OnceLock};
use std::time::Instant;

use axum::extract::{self, FromRequest, FromRequestParts, Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, Method, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use serde::de::DeserializeOwned;
use tallyproof_access::tokens::TokenStore;
use tallyproof_access::trust::Grounds;
use tallyproof_api::enrolment::Certificate;
use tallyproof_api::signed_request::RequestSignature;
use tallyproof_api::token::{Role, Token};
use tallyproof_membership::restore::gate::Gate;
use tallyproof_serving::callers::{self, Limits};
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::freshness;
pub use tallyproof_serving::names::check_name;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::once;

use super::replies::{await_registry, catch_up, is_read};
use super::uploads;
use crate::http::connections::{Connection, Owner};
use crate::http::refused::Refused;
use crate::http::shares::is_question;
use crate::http::state::AppState;

/// Any other read is marked if it may be out of date. A saved answer never changes, and a stream is
/// refused unless it is current.
const NEVER_BEHIND: [&str; 2] = ["/v1/queries/", "/v1/streams/"];

/// These describe the querier itself. Operators and their alerts need them most when it is cut off.
const NEED_NO_MAJORITY: [&str; 2] = ["/v1/status", "/metrics"];

macro_rules! role {
    ($name:ident, $role:expr) => {
        /// A handler that takes this runs only for a token that may act in the role.
        pub struct $name(
            #[allow(dead_code, reason = "most handlers need only the check")] pub Token,
        );

        impl FromRequestParts<AppState> for $name {
            type Rejection = Refused;

            async fn from_request_parts(
                parts: &mut Parts,
                app: &AppState,
            ) -> Result<Self, Refused> {
                Ok(authorize(parts, app, $role).await.map(Self)?)
            }
        }
    };
}

role!(Reader, Role::Reader);
role!(Analyst, Role::Analyst);
role!(Admin, Role::Admin);
role!(NewAgent, Role::Agent);
role!(NewRelay, Role::Relay);

/// When a request's headers arrived. It is served from nothing older.
#[derive(Clone, Copy)]
pub struct Received(pub Instant);

/// The secret of the token or session that was let in, if any.
#[derive(Clone, Default)]
struct Admitted(Arc<OnceLock<String>>);

/// A certificate, which the handler must check against the application that comes with it.
pub struct Claimed(pub Certificate);

/// A JSON body, whatever its `Content-Type`, so that plain `curl -d` works.
pub struct Body<T>(pub T);

pub struct Query<T>(pub T);

/// The one parameter in a route's path.
pub struct Path(pub String);

pub fn bearer(headers: &HeaderMap) -> Result<&str, Refusal> {
    let value = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    match value.and_then(|value| value.split_once(' ')) {
        Some((scheme, secret)) if scheme.eq_ignore_ascii_case("bearer") => Ok(secret.trim()),
        _ => Err(Refusal::unauthorized("send a token, as `Authorization: Bearer TOKEN`")),
    }
}

/// Marks the request's connection as authenticated, so that it no longer counts against the limits
/// for anonymous connections.
pub fn vouch(parts: &Parts, owner: Owner) {
    if let Some(connection) = parts.extensions.get::<Arc<Connection>>() {
        connection.authenticated(owner);
    }
}

/// A querier may let a revoked token in by its old copy, and then catch up to serve it. So a reply
/// is held against what the querier knows by then. A change has conditions for that instead.
pub async fn confirm_caller(
    State(tokens): State<Arc<TokenStore>>,
    mut request: Request,
    next: Next,
) -> Response {
    let admitted = Admitted::default();
    if is_read(request.method(), request.uri().path()) || is_question(&request) {
        request.extensions_mut().insert(admitted.clone());
    }
    let response = next.run(request).await;
    let confirmed = admitted.0.get().map_or(Ok(()), |secret| tokens.confirm(secret));
    confirmed.map(|()| response).map_err(Refused).into_response()
}

/// Lets in a token of any role, within its share.
pub async fn admit(parts: &Parts, app: &AppState) -> Result<Token, Refusal> {
    let secret = bearer(&parts.headers)?;
    app.fleet.caught_up().await?;
    // These two only say why, to a token that the gate keeps out.
    let pass_gate = || match (&parts.method, parts.uri.path()) {
        (&Method::GET, "/metrics" | "/v1/restore") => Ok(()),
        _ => Gate::read(&app.ledger)?.admit(Some(secret)),
    };
    pass_gate()?;
    let token = app.tokens.authenticate(secret).await?;
    if let Some(Admitted(admitted)) = parts.extensions.get() {
        admitted.get_or_init(|| secret.into());
    }
    vouch(parts, Owner::Token(token.name.clone()));
    let limits = if token.role == Role::Admin { Limits::ADMIN } else { Limits::TOKEN };
    if let Err(refusal) =
        callers::enter(format!("{}/{}", token.role.name(), token.name), limits).await
    {
        // A 429 would tell the client to wait, when another querier could serve it now.
        catch_up(&app.ledger).await;
        let cut_off = || Refusal::not_ready(Some("it is out of touch with the others".into()));
        return Err(if freshness::is_current() { refusal } else { cut_off() });
    }
    let path = parts.uri.path();
    let is_read = is_read(&parts.method, path);
    // A change needs a majority anyway, and a question looks for one beside its sweep.
    if (is_read || app.trust.seems_cut_off()) && !NEED_NO_MAJORITY.contains(&path) {
        let grounds = app.trust.confirm(Instant::now(), ledger_deadline()).await?;
        // That majority may have only just started, on disks that were rolled back.
        pass_gate()?;
        if is_read && !NEVER_BEHIND.iter().any(|it| path.starts_with(it)) {
            match grounds {
                Grounds::Majority => await_registry(&app.fleet).await,
                Grounds::OperatorsWord => freshness::doubt(),
            }
        }
    }
    Ok(token)
}

async fn authorize(parts: &Parts, app: &AppState, needed: Role) -> Result<Token, Refusal> {
    let token = admit(parts, app).await?;
    if token.role.may_act_as(needed) {
        return Ok(token);
    }
    let (role, needed) = (token.role.name(), needed.name());
    tracing::warn!(token = token.name, path = parts.uri.path(), "refused for lack of a role");
    let reason = format!("this needs the {needed} role, and {} has {role}", token.name);
    Err(Refusal::forbidden(reason))
}

impl<S: Send + Sync> FromRequestParts<S> for Claimed {
    type Rejection = Refused;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Refused> {
        let stranger =
            |()| Refusal::unauthorized("this route is for nodes that were once enrolled");
        Ok(bearer(&parts.headers)?.parse().map(Self).map_err(stranger)?)
    }
}

impl<S: Send + Sync, T: DeserializeOwned> FromRequest<S> for Body<T> {
    type Rejection = Refused;

    async fn from_request(request: Request, _: &S) -> Result<Self, Refused> {
        let signature = request.extensions().get::<RequestSignature>().copied();
        let bytes = uploads::read(request).await?;
        callers::resume().await?;
        if signature.is_some_and(|signature| !signature.covers(&bytes)) {
            return Err(Refusal::unauthorized("this is not the body that was signed").into());
        }
        once::check_body(&bytes)?;
        // serde would also fill a struct from a list.
        if !bytes.trim_ascii_start().starts_with(b"{") {
            return Err(
                Refusal::bad_request("the body must be a JSON object: see /openapi.json").into()
            );
        }
        Ok(serde_json::from_slice(&bytes)
            .map(Self)
            .map_err(|error| Refusal::bad_request(format!("fix the JSON body: {error}")))?)
    }
}

impl<S: Send + Sync, T: DeserializeOwned> FromRequestParts<S> for Query<T> {
    type Rejection = Refused;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Refused> {
        let query = extract::Query::try_from_uri(&parts.uri);
        Ok(query
            .map(|query| Self(query.0))
            .map_err(|error| Refusal::bad_request(error.body_text()))?)
    }
}

impl<S: Send + Sync> FromRequestParts<S> for Path {
    type Rejection = Refused;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Refused> {
        match extract::Path::<String>::from_request_parts(parts, state).await {
            Ok(path) if path.len() <= 1024 => Ok(Self(path.0)),
            Ok(_) => Err(Refusal::not_found("nothing has so long a name").into()),
            Err(error) => Err(Refusal::bad_request(error.body_text()).into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tallyproof_serving::refusal::Ground;
    use tallyproof_serving::testing::{overspend, visit};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_caller_that_holds_many_large_bodies_may_send_only_small_ones() {
        let callers = Arc::default();
        let read = async |bytes: usize| {
            let request = Request::new(format!("{{}}{}", " ".repeat(bytes)).into());
            Body::<serde_json::Value>::from_request(request, &()).await.map(drop)
        };
        let held = (0..8).map(|_| {
            visit(&callers, "script", async {
                read(20_000).await.unwrap();
                std::future::pending::<()>().await;
            })
        });
        let send = async |name, bytes| {
            visit(&callers, name, read(bytes)).await.unwrap().err().map(|it| it.0.ground)
        };
        let others = async {
            tokio::time::sleep(Duration::from_secs(60)).await;
            [send("script", 20_000).await, send("script", 10).await, send("ann", 20_000).await]
        };
        let refusals = tokio::select! {
            _ = futures_util::future::join_all(held) => unreachable!(),
            refusals = others => refusals,
        };
        assert_eq!(refusals, [Some(Ground::TooMany), None, None]);
        assert_eq!(send("script", 20_000).await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_that_comes_after_its_caller_has_kept_a_core_busy_waits() {
        let (callers, began) = (Arc::default(), tokio::time::Instant::now());
        let held_back = visit(&callers, "script", async {
            visit(&callers, "script", overspend()).await.unwrap();
            Body::<serde_json::Value>::from_request(Request::new("{}".into()), &()).await
        });
        assert!(held_back.await.unwrap().is_ok());
        assert!(began.elapsed() >= Duration::from_millis(50));
    }
}
