//! Calls to the identity provider. `openidconnect` makes them, and verifies what comes back.
//!
//! Its endpoints and keys are fetched for every sign-on, so a new or withdrawn key counts at once.

use std::io;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use jiff::{SignedDuration, Timestamp};
use openidconnect::core::{
    CoreAuthenticationFlow, CoreClient, CoreClientAuthMethod, CoreGenderClaim,
    CoreJweContentEncryptionAlgorithm, CoreJwsSigningAlgorithm, CoreProviderMetadata,
};
use openidconnect::{
    AdditionalClaims, AuthType, AuthorizationCode, ClientId, ClientSecret, CsrfToken,
    EndpointMaybeSet, EndpointNotSet, EndpointSet, HttpRequest, HttpResponse, IssuerUrl, Nonce,
    OAuth2TokenResponse, PkceCodeChallenge, PkceCodeVerifier, RedirectUrl, RequestTokenError,
    Scope, TokenResponse, UserInfoClaims,
};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};
use tallyproof_files as files;
use tallyproof_serving::config::SignOnConfig;
use tallyproof_serving::outbound::Outbound;
use tallyproof_serving::refusal::Refusal;
use url::{Host, Url};

const MAX_REPLY_BYTES: u64 = 1 << 20;
const CLOCKS_DIFFER_BY: SignedDuration = SignedDuration::from_mins(5);

type Client = CoreClient<
    EndpointSet,
    EndpointNotSet,
    EndpointNotSet,
    EndpointNotSet,
    EndpointMaybeSet,
    EndpointMaybeSet,
>;
type IdToken = openidconnect::IdToken<
    OtherClaims,
    CoreGenderClaim,
    CoreJweContentEncryptionAlgorithm,
    CoreJwsSigningAlgorithm,
>;

/// Groups are not a standard claim, and the config says which one holds them.
#[derive(Debug, Deserialize, Serialize)]
struct OtherClaims {
    #[serde(flatten)]
    claims: Map<String, Value>,
}

impl AdditionalClaims for OtherClaims {}

pub struct Provider {
    pub settings: SignOnConfig,
    issuer: IssuerUrl,
    client_secret: Option<ClientSecret>,
    outbound: Outbound,
}

/// The values that bind one visit to the provider to the browser tab that began it.
pub struct Attempt {
    state: CsrfToken,
    nonce: Nonce,
    verifier: PkceCodeVerifier,
    redirect: RedirectUrl,
}

impl Attempt {
    pub fn new(secret: &str, redirect: Url) -> Self {
        let derive = |context| hex::encode(blake3::derive_key(context, secret.as_bytes()));
        Self {
            state: CsrfToken::new(derive("tallyproof sign-on state v1")),
            nonce: Nonce::new(derive("tallyproof sign-on nonce v1")),
            verifier: PkceCodeVerifier::new(derive("tallyproof sign-on verifier v1")),
            redirect: RedirectUrl::from_url(redirect),
        }
    }

    pub fn has_state(&self, state: &str) -> bool {
        self.state.secret() == state
    }
}

impl Provider {
    pub fn new(settings: &SignOnConfig, outbound: Outbound) -> Result<Self> {
        let issuer = IssuerUrl::new(settings.issuer.clone()).context("fix `sign_on.issuer`")?;
        ensure!(is_secure(issuer.url()), "`sign_on.issuer` must be an https URL");
        let client_secret =
            (settings.client_secret_file.as_deref().map(files::read).transpose()?)
                .map(|bytes| ClientSecret::new(String::from_utf8_lossy(&bytes).trim().into()));
        Ok(Self { settings: settings.clone(), issuer, client_secret, outbound })
    }

    /// Where to send the browser. It blocks.
    pub fn page(&self, attempt: Attempt, deadline: Instant) -> Result<Url, Refusal> {
        let Attempt { state, nonce, verifier, redirect } = attempt;
        let (url, ..) = (self.discover(redirect, deadline)?)
            .authorize_url(CoreAuthenticationFlow::AuthorizationCode, || state, || nonce)
            .add_scopes(self.settings.scopes.iter().cloned().map(Scope::new))
            .set_pkce_challenge(PkceCodeChallenge::from_code_verifier_sha256(&verifier))
            .url();
        is_secure(&url).then_some(url).ok_or_else(|| unusable(io::Error::other(NOT_HTTPS)))
    }

    /// Redeems the code. Returns the ID token's verified claims, and UserInfo's too if the token
    /// lacks the name or groups, or does not say whether its address is verified. It blocks.
    pub fn redeem(
        &self,
        attempt: Attempt,
        code: String,
        deadline: Instant,
    ) -> Result<Vec<Value>, Refusal> {
        let http = |request| self.call(request, deadline);
        let client = self.discover(attempt.redirect, deadline)?;
        let exchange = client.exchange_code(AuthorizationCode::new(code)).map_err(unusable)?;
        let tokens = match exchange.set_pkce_verifier(attempt.verifier).request(&http) {
            Ok(tokens) => tokens,
            Err(RequestTokenError::ServerResponse(error)) => {
                let reason = format!("the identity provider refused this sign-on ({error})");
                return Err(Refusal::unauthorized(reason));
            }
            Err(error) => return Err(unusable(error)),
        };

        let id_token = tokens.id_token().ok_or_else(|| invalid(io::Error::other("none came")))?;
        // Parsed again, as a type that keeps every claim.
        let id_token: IdToken = id_token.to_string().parse().map_err(invalid)?;
        let verifier = client.id_token_verifier().set_other_audience_verifier_fn(|_| true);
        let id = id_token.claims(&verifier, &attempt.nonce).map_err(invalid)?;
        // Zitadel lists a project's other clients too. Such a token must say that it was issued to
        // this one, or any of them could pass its own off here.
        let ours = client.client_id();
        let has_others = id.audiences().iter().any(|it| **it != **ours);
        if id.authorized_party().map_or(has_others, |it| it != ours) {
            return Err(invalid(io::Error::other(
                "it names other audiences or clients, and `azp` is not ours",
            )));
        }
        let mut claims = vec![json!(id)];
        let latest = Timestamp::now() + CLOCKS_DIFFER_BY;
        if claims[0]["nbf"].as_f64() > Some(latest.as_second() as f64) {
            return Err(invalid(io::Error::other("its `nbf` is still to come")));
        }

        let SignOnConfig { name_claim, groups_claim, .. } = &self.settings;
        let proof = (name_claim == "email").then_some("email_verified");
        if [&**name_claim, groups_claim]
            .into_iter()
            .chain(proof)
            .any(|claim| claims[0][claim].is_null())
            && let Ok(request) =
                client.user_info(tokens.access_token().clone(), Some(id.subject().clone()))
        {
            let info: UserInfoClaims<OtherClaims, CoreGenderClaim> =
                request.request(&http).map_err(no_user_info)?;
            claims.push(json!(info));
        }
        Ok(claims)
    }

    fn discover(&self, redirect: RedirectUrl, deadline: Instant) -> Result<Client, Refusal> {
        let http = |request| self.call(request, deadline);
        let metadata = CoreProviderMetadata::discover(&self.issuer, &http).map_err(unusable)?;
        let takes_basic = (metadata.token_endpoint_auth_methods_supported())
            .is_none_or(|methods| methods.contains(&CoreClientAuthMethod::ClientSecretBasic));
        let id = ClientId::new(self.settings.client_id.clone());
        Ok(CoreClient::from_provider_metadata(metadata, id, self.client_secret.clone())
            .set_auth_type(if takes_basic { AuthType::BasicAuth } else { AuthType::RequestBody })
            .set_redirect_uri(redirect))
    }

    fn call(&self, request: HttpRequest, deadline: Instant) -> io::Result<HttpResponse> {
        if !Url::parse(&request.uri().to_string()).is_ok_and(|url| is_secure(&url)) {
            return Err(io::Error::other(NOT_HTTPS));
        }
        let timeout = deadline.saturating_duration_since(Instant::now());
        let response = self.outbound.send(request, timeout);
        let (head, mut body) =
            response.map_err(|why| io::Error::other(format!("it {why}")))?.into_parts();
        let body = body.with_config().limit(MAX_REPLY_BYTES).read_to_vec();
        Ok(HttpResponse::from_parts(head, body.map_err(io::Error::other)?))
    }
}

const NOT_HTTPS: &str = "one of its endpoints is not an https URL";

/// Plain HTTP is allowed only where it does not leave the machine.
fn is_secure(url: &Url) -> bool {
    let is_loopback = match url.host() {
        Some(Host::Domain(name)) => name == "localhost",
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.is_loopback(),
        None => false,
    };
    url.scheme() == "https" || url.scheme() == "http" && is_loopback
}

fn unusable(error: impl Into<anyhow::Error>) -> Refusal {
    let why = error.into().root_cause().to_string();
    Refusal::unavailable(format!(
        "the identity provider cannot be used now ({why}): try again, or use a token"
    ))
}

/// It may have been about to say that the address is unverified, so nobody gets in without it.
fn no_user_info(error: impl Into<anyhow::Error>) -> Refusal {
    let why = error.into().root_cause().to_string();
    Refusal::unavailable(format!(
        "the ID token lacks the name, the groups or `email_verified`, and the identity provider's \
         UserInfo cannot be used now ({why}): try again, or use a token"
    ))
}

fn invalid(error: impl Into<anyhow::Error>) -> Refusal {
    let why = error.into();
    Refusal::unauthorized(format!("the identity provider's ID token is not valid ({why})"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_https_leaves_the_machine() {
        let is_secure = |url| is_secure(&Url::parse(url).unwrap());
        assert!(
            ["https://id.example", "http://localhost:1", "http://[::1]"].map(is_secure)
                == [true; 3]
        );
        let others = ["http://id.example", "http://127.0.0.1.example", "javascript://localhost/"];
        assert!(others.map(is_secure) == [false; 3]);
    }
}
