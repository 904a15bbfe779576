//! Signing on with OpenID Connect: the authorization code flow, with PKCE.
//!
//! A querier keeps no state between beginning and finishing a sign-on. The browser's tab keeps one
//! secret, from which the `state`, the `nonce` and the PKCE verifier are all derived, so any
//! querier can finish.

mod person;
mod provider;
pub mod sessions;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use tallyproof_api::token::Token;
use tallyproof_ledger::Ledger;
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::config::QuerierConfig;
use tallyproof_serving::outbound::Outbound;
use tallyproof_serving::refusal::{Ground, Refusal};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use url::Url;

use self::person::Person;
use self::provider::{Attempt, Provider};
use self::sessions::Account;

/// Anyone may start to sign on, so only this many calls to the provider run at once.
const TURNS: usize = 8;
const PERMIT_WAIT: Duration = Duration::from_millis(500);
/// The time allowed for calls to the provider, out of a request's 4.8 s. The rest is for saving the
/// session.
const PROVIDER_WAIT: Duration = Duration::from_millis(3500);

pub struct SignOn {
    config: QuerierConfig,
    /// `None` if this fleet has only tokens.
    provider: Option<Arc<Provider>>,
    turns: Arc<Semaphore>,
}

impl SignOn {
    /// Does not call the provider, so a querier can start while the provider is down.
    pub fn new(config: &QuerierConfig, outbound: &Outbound) -> Result<Self> {
        let provider = |settings| Provider::new(settings, outbound.clone()).map(Arc::new);
        let provider = config.sign_on.as_ref().map(provider).transpose()?;
        Ok(Self { config: config.clone(), provider, turns: Arc::new(Semaphore::new(TURNS)) })
    }

    /// Returns the provider's page, and the secret that [`Self::finish`] needs.
    pub async fn begin(&self, origin: &str) -> Result<(Url, String), Refusal> {
        let deadline = Instant::now() + PROVIDER_WAIT;
        let provider = self.configured()?;
        let secret = hex::encode(rand::random::<[u8; 32]>());
        let attempt = Attempt::new(&secret, redirect_url(&self.config, origin)?);
        let (permit, shared) = (self.permit().await?, provider.clone());
        let page = run_blocking(move || (shared.page(attempt, deadline), permit).0).await?;
        Ok((page, secret))
    }

    /// Returns a new session and its secret.
    pub async fn finish(
        &self,
        ledger: &Ledger,
        origin: &str,
        secret: &str,
        state: &str,
        code: String,
    ) -> Result<(Token, String), Refusal> {
        let deadline = Instant::now() + PROVIDER_WAIT;
        let provider = self.configured()?;
        let attempt = Attempt::new(secret, redirect_url(&self.config, origin)?);
        if !attempt.has_state(state) {
            return Err(Refusal::unauthorized(
                "this sign-on was not begun in this tab: sign on again",
            ));
        }
        let (permit, shared) = (self.permit().await?, provider.clone());
        // A code works only once, so check that the session can be saved before redeeming it. The
        // browser can then retry at another querier.
        ledger.sync(Instant::now() + Duration::from_secs(1)).await?;
        let claims =
            run_blocking(move || (shared.redeem(attempt, code, deadline), permit).0).await?;
        let settings = &provider.settings;
        Person::check_groups_came(settings, &claims)?;
        let subject = claims[0]["sub"].as_str().unwrap_or_default();
        let account = Account { subject, name: Person::name_in(settings, &claims).ok() };
        let person = Person::from_claims(settings, &claims);
        sessions::end_beyond(ledger, account, person.as_ref().ok()).await?;
        sessions::begin(ledger, account, person?, settings.session_s).await
    }

    fn configured(&self) -> Result<&Arc<Provider>, Refusal> {
        let reason = "this fleet has no sign-on: use a token, or add `[sign_on]` to querier.toml";
        self.provider.as_ref().ok_or_else(|| Refusal::not_found(reason))
    }

    async fn permit(&self) -> Result<OwnedSemaphorePermit, Refusal> {
        let permit = tokio::time::timeout(PERMIT_WAIT, self.turns.clone().acquire_owned()).await;
        permit.ok().and_then(Result::ok).ok_or_else(|| {
            let reason = "too many people are signing on at this querier: try again in a second";
            Refusal::new(Ground::TooMany, reason)
        })
    }
}

/// The provider sends a code only to one of the fleet's own consoles.
fn redirect_url(config: &QuerierConfig, origin: &str) -> Result<Url, Refusal> {
    let consoles = config.peers.iter().map(|peer| &peer.url).chain(&config.console_url);
    let mut consoles = consoles.flat_map(|url| Url::parse(url)?.join("/"));
    consoles.find(|url| url.origin().ascii_serialization() == origin).ok_or_else(|| {
        let url = config.console_url();
        Refusal::bad_request(format!("sign-on does not work at this address: open {url}"))
    })
}
