//! A session is a short-lived bearer token in the ledger, so every querier knows it and can end it.
//! No cookie is set, so another site's request carries no credentials.

use std::cmp::Reverse;

use jiff::SignedDuration;
use tallyproof_api::token::{self, Role, Token};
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
    let stale = stale(newest_first(ledger)?, &session.name, agreed_ms);

    let secret = token::generate_session();
    let subject = format!("{} ({})", session.name, session.rights());
    let change = tables::audited(&session.name, "session.begin", &subject);
    let change = change.put(SESSIONS, &token::hash(&secret), tables::encode(&session));
    tables::commit(ledger, without(change, stale), "try again").await?;
    Ok((session, secret))
}

/// Ends the sessions of `name` that have a right which the provider no longer gives. `now` is `None`
/// if it gives no role.
pub(super) async fn end_beyond(
    ledger: &Ledger,
    name: &str,
    now: Option<&Person>,
) -> Result<(), Refusal> {
    let name = format!("{NAME_PREFIX}{name}");
    let is_covered = |old: &Token| {
        now.is_some_and(|now| {
            now.role.may_act_as(old.role)
                && (now.sensitive || now.role == Role::Admin || !old.sensitive)
        })
    };
    let mut sessions = newest_first(ledger)?;
    sessions.retain(|(_, session)| session.name == name && !is_covered(session));
    if sessions.is_empty() {
        return Ok(());
    }
    let change = tables::audited(&name, "session.end", &format!("{name} (has fewer rights now)"));
    tables::commit(ledger, without(change, sessions), "try again").await
}

/// Those that have expired, and those of `name` that leave no room for a new one.
fn stale(newest_first: Vec<(String, Token)>, name: &str, now_ms: i64) -> Vec<(String, Token)> {
    let has_expired = |it: &Token| it.expires_at.is_some_and(|at| at.as_millisecond() <= now_ms);
    let (expired, live): (Vec<_>, _) = newest_first.into_iter().partition(|it| has_expired(&it.1));
    let own = live.into_iter().filter(|(_, other)| other.name == name);
    expired.into_iter().chain(own.skip(MAX_PER_PERSON - 1)).collect()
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

#[cfg(test)]
mod tests {
    use jiff::Timestamp;

    use super::*;

    #[test]
    fn a_new_session_ends_only_expired_ones_and_that_persons_oldest() {
        let session = |name: &str, expires_ms| {
            let expires_at = Timestamp::from_millisecond(expires_ms).ok();
            (
                format!("{name} {expires_ms}"),
                Token { expires_at, ..Token::new(name.into(), Role::Reader) },
            )
        };
        let ended = |name, now_ms| {
            let each = |expires_ms| [session("ann", expires_ms), session("bob", expires_ms)];
            let all = (1..=MAX_PER_PERSON as i64).rev().flat_map(each).collect();
            Vec::from_iter(stale(all, name, now_ms).into_iter().map(|it| it.0))
        };
        assert!(ended("cy", 0).is_empty());
        assert_eq!(ended("ann", 0), ["ann 1"]);
        // One that has expired has made room already.
        assert_eq!(ended("ann", 1), ["ann 1", "bob 1"]);
        assert_eq!(ended("cy", 2), ["ann 2", "bob 2", "ann 1", "bob 1"]);
    }
}
