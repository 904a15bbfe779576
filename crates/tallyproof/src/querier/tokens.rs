//! The fleet's tokens, of which only hashes are kept.

use std::time::{Duration, Instant};

use jiff::Timestamp;
use tokio::sync::Semaphore;

use super::tables::{self, TOKEN_NAMES, TOKENS};
use super::{Refusal, Service, ledger_deadline};
use crate::token::{self, FIRST_NAME, Role, Token};

/// A token that we do not know may have been made a moment ago at another querier. Finding out
/// bothers the leader, so strangers may do only a little of that at once.
static SECOND_LOOKS: Semaphore = Semaphore::const_new(64);
const SECOND_LOOK: Duration = Duration::from_millis(1000);

pub async fn authenticate(service: &Service, secret: &str) -> Result<Token, Refusal> {
    let hash = token::hash(secret);
    let mut found = by_hash(service, &hash)?;
    if found.is_none() && token::is_well_formed(secret) {
        // Not being sure is a 503, so that the client turns to a querier that can be.
        let unsure =
            || Refusal::unavailable("this querier cannot check that token now: ask another");
        let _turn = SECOND_LOOKS.try_acquire().map_err(|_| unsure())?;
        service.ledger.sync(Instant::now() + SECOND_LOOK).await.map_err(|_| unsure())?;
        found = by_hash(service, &hash)?;
    }
    let problem = match found {
        None => "this token is not one of this fleet's",
        Some(Token { revoked_at: Some(_), .. }) => "this token has been revoked",
        Some(Token { expires_at: Some(at), .. }) if at <= Timestamp::now() => {
            "this token has expired"
        }
        Some(token) => return Ok(token),
    };
    Err(Refusal::unauthorized(format!("{problem}: ask an admin for a new one")))
}

/// Returns the secret, which is not kept.
pub async fn create(service: &Service, by: &str, token: &Token) -> Result<String, Refusal> {
    let taken = format!("there has already been a token named {}: choose another name", token.name);
    if token.name == FIRST_NAME {
        return Err(Refusal::conflict(taken));
    }
    let secret = token::generate();
    let hash = token::hash(&secret);
    let subject = format!("{} ({})", token.name, token.role.name());
    let change = tables::audited(by, "token.create", &subject)
        .expect(TOKEN_NAMES, &token.name, None)
        .put(TOKEN_NAMES, &token.name, tables::encode(&hash))
        .put(TOKENS, &hash, tables::encode(token));
    tables::commit(&service.ledger, change, &taken).await?;
    Ok(secret)
}

pub async fn revoke(service: &Service, by: &str, name: &str) -> Result<(), Refusal> {
    if name == by {
        let reason = "a token cannot revoke itself, lest no admin be left: use another admin token";
        return Err(Refusal::conflict(reason));
    }
    service.ledger.sync(ledger_deadline()).await?;
    let missing = || Refusal::not_found(format!("there is no token named {name}"));
    let hash = match name {
        FIRST_NAME => service.config.first_token_hash.clone(),
        _ => tables::get(&service.ledger, TOKEN_NAMES, name)?.ok_or_else(missing)?,
    };
    let mut token = by_hash(service, &hash)?.ok_or_else(missing)?;
    if token.revoked_at.is_some() {
        return Ok(());
    }
    token.revoked_at = Some(tables::now());
    let change =
        tables::audited(by, "token.revoke", name).put(TOKENS, &hash, tables::encode(&token));
    tables::commit(&service.ledger, change, "try again").await
}

pub fn list(service: &Service) -> Result<Vec<Token>, Refusal> {
    let mut tokens: Vec<Token> = tables::all(&service.ledger, TOKENS)?;
    if tokens.iter().all(|token| token.name != FIRST_NAME) {
        tokens.push(first());
    }
    tokens.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(tokens)
}

/// The first token is known from the config, and has a row only once it is revoked.
fn by_hash(service: &Service, hash: &str) -> Result<Option<Token>, Refusal> {
    let stored = tables::get(&service.ledger, TOKENS, hash)?;
    Ok(stored.or_else(|| (hash == service.config.first_token_hash).then(first)))
}

fn first() -> Token {
    let (created_by, created_at, expires_at, revoked_at) = Default::default();
    Token {
        name: FIRST_NAME.into(),
        role: Role::Admin,
        created_by,
        created_at,
        expires_at,
        revoked_at,
    }
}
