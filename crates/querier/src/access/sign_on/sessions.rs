//! A session is a short-lived bearer token in the ledger, so every querier knows it and can end it.
//! No cookie is set, so another site's request carries no credentials.

use std::cmp::Reverse;

use jiff::SignedDuration;
use tallyproof_api::token::{self, Token};
use tallyproof_ledger::{Change, Ledger};

use super::person::{Person, is_plain};
use crate::deadlines::ledger_deadline;
use crate::refusal::Refusal;
use crate::tables::{self, SESSIONS};

/// No token's name has a colon, so a token cannot pass for a person.
const NAME_PREFIX: &str = "person:";
/// A session beyond this many ends that person's oldest.
const MAX_PER_PERSON: usize = 16;

/// Creates a session, and deletes every session that has expired.
pub(super) async fn begin(
    ledger: &Ledger,
    person: Person,
    lifetime_s: u32,
) -> Result<(Token, String), Refusal> {
    let now = tables::now();
    let session = Token {
        sensitive: person.sensitive,
        created_at: Some(now),
        expires_at: Some(now + SignedDuration::from_secs(lifetime_s.into())),
        ..Token::new(format!("{NAME_PREFIX}{}", person.name), person.role)
    };
    // By all the queriers' clocks, lest one that is ahead end everybody's sessions.
    let agreed_ms = ledger.agreed_time_ms() as i64;
    let has_expired = |it: &Token| it.expires_at.is_some_and(|at| at.as_millisecond() <= agreed_ms);
    let (expired, live): (Vec<_>, _) =
        newest_first(ledger)?.into_iter().partition(|(_, other)| has_expired(other));
    let own = live.into_iter().filter(|(_, other)| other.name == session.name);
    let stale = expired.into_iter().chain(own.skip(MAX_PER_PERSON - 1));

    let secret = token::generate_session();
    let subject = format!("{} ({})", session.name, session.rights());
    let change = tables::audited(&session.name, "session.begin", &subject);
    let change = change.put(SESSIONS, &token::hash(&secret), tables::encode(&session));
    tables::commit(ledger, without(change, stale), "try again").await?;
    Ok((session, secret))
}

pub async fn end(ledger: &Ledger, name: &str, secret: &str) -> Result<(), Refusal> {
    if !token::is_session(secret) {
        return Err(Refusal::conflict("this is a token, not a session: an admin can revoke it"));
    }
    let change = tables::audited(name, "session.end", name).delete(SESSIONS, &token::hash(secret));
    tables::commit(ledger, change, "try again").await
}

/// Ends all of a person's sessions. The `person:` prefix is optional.
pub async fn end_all(ledger: &Ledger, by: &str, person: &str) -> Result<(), Refusal> {
    let name = format!("{NAME_PREFIX}{}", person.strip_prefix(NAME_PREFIX).unwrap_or(person));
    ledger.sync(ledger_deadline()).await?;
    let mut sessions = newest_first(ledger)?;
    sessions.retain(|(_, session)| session.name == name);
    if sessions.is_empty() {
        return Err(Refusal::not_found(format!("{name} has no session")));
    }
    let change = without(tables::audited(by, "session.end", &name), sessions);
    tables::commit(ledger, change, "try again").await
}

/// Whether a session could have this name.
pub fn is_person(name: &str) -> bool {
    name.strip_prefix(NAME_PREFIX).is_some_and(is_plain)
}

pub fn list(ledger: &Ledger) -> Result<Vec<Token>, Refusal> {
    let sessions = newest_first(ledger)?.into_iter().map(|(_, session)| session);
    Ok(sessions.filter(|session| !session.has_expired()).collect())
}

fn newest_first(ledger: &Ledger) -> Result<Vec<(String, Token)>, Refusal> {
    let mut rows = ledger.scan(SESSIONS, Default::default())?;
    rows.sort_by_key(|row| Reverse(row.revision));
    rows.iter().map(|row| Ok((row.key.clone(), tables::decode(row)?))).collect()
}

fn without(change: Change, sessions: impl IntoIterator<Item = (String, Token)>) -> Change {
    sessions.into_iter().fold(change, |change, (hash, _)| change.delete(SESSIONS, &hash))
}
