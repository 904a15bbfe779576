//! Requests that an agent or relay has signed, and replies that only it can read.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::{FromRequestParts, State};
use axum::http::request::Parts;
use axum::http::{Method, Uri, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use serde::Serialize;
use tallyproof_access::challenges::Challenges;
use tallyproof_api::clones::Sign;
use tallyproof_api::enrolment::Member;
use tallyproof_api::signed_request::{
    Challenge, ENCRYPTED, RequestHead, RequestSignature, SIGNATURE_HEADER,
};
use tallyproof_membership::bars::Barred;
use tallyproof_registry::{PublicKey, Registry};
use tallyproof_serving::callers::{self, Limits};
use tallyproof_serving::refusal::{Ground, Refusal};
use tokio::sync::Semaphore;

use super::extract::{bearer, vouch};
use crate::http::connections::Owner;
use crate::http::refused::Refused;
use crate::http::state::AppState;

/// How many unknown nodes can have this querier sync with the leader at once, and for how long.
static SECOND_LOOKS: Semaphore = Semaphore::const_new(256);
const SECOND_LOOK: Duration = Duration::from_secs(1);

/// A request's signature, which the handler must [`check`](Self::check) once it knows whose key to
/// expect. [`super::extract::Body`] checks that the body is the one that was signed.
pub struct Signed {
    challenges: Arc<Challenges>,
    signature: RequestSignature,
    method: Method,
    uri: Uri,
    pub token: String,
}

/// An agent or relay that is in the registry, and has just signed this request with this key.
pub struct Enrolled(pub Member, pub PublicKey);

/// Like [`Enrolled`], or else an agent whose name a reimaged host has taken over.
pub struct EnrolledOrReplaced {
    /// For an agent that was replaced, this is the one that has its name now.
    pub member: Member,
    /// The caller's own.
    pub key: PublicKey,
    pub is_replaced: bool,
}

/// Fetch a challenge
///
/// For agents and relays, which need a new one for each request. They send
/// `Tallyproof-Signature: CHALLENGE.HASH.SIGNATURE`, all in hex. `HASH` is the body's BLAKE3. The
/// signature is by the node's own key, over the lines `tallyproof request v1`, the challenge, the
/// method, the path with its query, the bearer token and the hash. An enrolled node's token is
/// `agent_ID` or `relay_ID`. A challenge works once, at this querier, for 20 s, and then gets a 412.
///
/// A reply of type `application/vnd.tallyproof.encrypted` is encrypted to the node's key.
#[utoipa::path(get, path = "/v1/challenge", tag = "enrolment", security(()),
    responses((status = 200, description = "A new challenge.", body = Challenge)))]
pub async fn challenge(State(challenges): State<Arc<Challenges>>) -> Json<Challenge> {
    Json(challenges.issue(Instant::now()))
}

impl Signed {
    /// Refuses unless `key` signed the request, and this is the first that was seen of it.
    pub fn check(&self, key: PublicKey) -> Result<(), Refusal> {
        let path = self.uri.path_and_query().map_or("", |it| it.as_str());
        let head = RequestHead { method: self.method.as_str(), path, token: &self.token };
        if !self.signature.is_by(key, head) {
            return Err(Refusal::unauthorized("this node's key did not sign this request"));
        }
        if !self.challenges.redeem(self.signature.challenge, Instant::now()) {
            let reason = "this request is stale, or a replay: sign it with a new challenge";
            return Err(Refusal::new(Ground::Outdated, reason));
        }
        Ok(())
    }
}

impl FromRequestParts<AppState> for Signed {
    type Rejection = Refused;

    async fn from_request_parts(parts: &mut Parts, app: &AppState) -> Result<Self, Refused> {
        let signature = parts.headers.get(SIGNATURE_HEADER);
        let signature: RequestSignature =
            signature.and_then(|it| it.to_str().ok()?.parse().ok()).ok_or_else(|| {
                Refusal::unauthorized(
                    "this route is for agents and relays, which sign each request: \
                     upgrade this one, or see /v1/challenge in /openapi.json",
                )
            })?;
        parts.extensions.insert(signature);
        let token = bearer(&parts.headers)?.into();
        Ok(Self {
            challenges: app.challenges.clone(),
            signature,
            method: parts.method.clone(),
            uri: parts.uri.clone(),
            token,
        })
    }
}

impl FromRequestParts<AppState> for Enrolled {
    type Rejection = Refused;

    async fn from_request_parts(parts: &mut Parts, app: &AppState) -> Result<Self, Refused> {
        match EnrolledOrReplaced::from_request_parts(parts, app).await? {
            EnrolledOrReplaced { member, key, is_replaced: false } => Ok(Self(member, key)),
            _ => Err(Refusal::new(Ground::Locked, Sign::Replaced.reason()).into()),
        }
    }
}

impl FromRequestParts<AppState> for EnrolledOrReplaced {
    type Rejection = Refused;

    async fn from_request_parts(parts: &mut Parts, app: &AppState) -> Result<Self, Refused> {
        let stranger = || Refusal::unauthorized("this route is for enrolled agents and relays");
        let signed = Signed::from_request_parts(parts, app).await?;
        let member = signed.token.parse().map_err(|()| stranger())?;
        match member {
            Member::Agent(_) => app.fleet.caught_up().await?,
            // It is given no secret, and may be answering the roll call.
            Member::Relay(_) => app.fleet.has_the_ledger().await?,
        }
        let look = |registry: &Registry| match member {
            Member::Agent(id) => {
                registry.agents.get(id.index()).map(|a| (a.key, a.until.is_some()))
            }
            Member::Relay(id) => registry.relays.get(id.index()).map(|r| (r.key, r.removed)),
        };
        let mut registry = app.fleet.registry();
        // It may just have enrolled at another querier. A flood of strangers must not keep a node
        // that a restore forgot from being told so.
        if look(&registry).is_none()
            && let Ok(_turn) = SECOND_LOOKS.try_acquire()
        {
            let unsure = "this querier cannot check that node now: ask another";
            let synced = app.ledger.sync(Instant::now() + SECOND_LOOK).await;
            synced.map_err(|_| Refusal::unavailable(unsure))?;
            registry = app.fleet.current().await;
        }
        let (key, has_left) = look(&registry).ok_or_else(stranger)?;
        signed.check(key)?;
        callers::enter(member.token(), Limits::NODE).await?;
        if has_left {
            let reason = "this key has been taken out of the fleet: enrol again with a new one";
            let successor = match member {
                Member::Agent(_) if Barred::Key(key).refuses(&app.ledger, 0)? => None,
                Member::Agent(id) => app.fleet.successor(&registry, id),
                Member::Relay(_) => None,
            };
            let other = successor.filter(|id| registry.agents[id.index()].key != key);
            let member = Member::Agent(other.ok_or_else(|| Refusal::unauthorized(reason))?);
            return Ok(Self { member, key, is_replaced: true });
        }
        vouch(parts, Owner::Member(member));
        Ok(Self { member, key, is_replaced: false })
    }
}

/// A reply that only the holder of `key` can read, whoever passed its request on. `hold` takes the
/// ciphertext.
pub fn encrypted(key: PublicKey, body: &[u8], hold: impl FnOnce(Vec<u8>) -> Bytes) -> Response {
    match key.encrypt(body) {
        Some(message) => ([(header::CONTENT_TYPE, ENCRYPTED)], hold(message)).into_response(),
        None => {
            Refused(Refusal::bad_request("this key is weak: enrol with a new one")).into_response()
        }
    }
}

pub fn encrypted_json(key: PublicKey, body: &impl Serialize) -> Response {
    encrypted(key, &serde_json::to_vec(body).expect("replies always encode"), Bytes::from)
}
