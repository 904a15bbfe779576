//! A session is a short-lived bearer token in the ledger, so every querier knows it and can end it.
//! No cookie is set, so another site's request carries no credentials.

use std::cmp::Reverse;

use jiff::SignedDuration;
use serde::{Deserialize, Serialize};
use tallyproof_api::token::{self, PERSON, Role, Token};
use tallyproof_ledger::{Change, Ledger};
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, SESSIONS};

use super::person::{Person, is_plain};

/// A session beyond this many ends that person's oldest.
const MAX_PER_PERSON: usize = 16;

/// A row of [`SESSIONS`], which can also be read as a plain [`Token`].
#[derive(Serialize, Deserialize)]
struct Session {
    #[serde(flatten)]
    token: Token,
    /// See [`Account`]. Earlier releases did not save it.
    subject: Option<String>,
}

/// Who has just signed on.
#[derive(Clone, Copy)]
pub(super) struct Account<'a> {
    /// The provider's `sub`, which stays when a name changes.
    pub subject: &'a str,
    /// `None` if the provider vouches for none.
    pub name: Option<&'a str>,
}

impl Session {
    fn is_of(&self, account: Account) -> bool {
        match &self.subject {
            Some(subject) => subject == account.subject,
            None => account.name.is_some_and(|name| self.has_name(name)),
        }
    }

    fn has_name(&self, name: &str) -> bool {
        may_be_one(&self.token.name, &format!("{PERSON}{name}"))
    }
}

/// Whether ending the access of one of these should end the other's. People's names are typed, and given
/// by providers, in any case. That is too loose for owning things: see [`Token::is`].
pub fn may_be_one(name: &str, other: &str) -> bool {
    name == other || name.starts_with(PERSON) && name.to_lowercase() == other.to_lowercase()
}

/// Creates a session, and deletes every session that has expired.
pub(super) async fn begin(
    ledger: &Ledger,
    account: Account<'_>,
    person: Person,
    lifetime_s: u32,
) -> Result<(Token, String), Refusal> {
    let now = tables::now();
    let token = Token {
        sensitive: person.sensitive,
        created_at: Some(now),
        expires_at: Some(now + SignedDuration::from_secs(lifetime_s.into())),
        ..Token::new(format!("{PERSON}{}", person.name), person.role)
    };
    // By all the queriers' clocks, lest one that is ahead end everybody's sessions.
    let stale = stale(newest_first(ledger)?, account, ledger.passed_time_ms() as i64);

    let secret = token::generate_session();
    let subject = format!("{} ({})", token.name, token.rights());
    let change = tables::audited(&token.name, "session.begin", &subject);
    let session = Session { token, subject: Some(account.subject.into()) };
    let change = change.put(SESSIONS, &token::hash(&secret), tables::encode(&session));
    tables::commit(ledger, without(change, stale), "try again").await?;
    Ok((session.token, secret))
}

/// Ends the sessions of `account` that have a right which the provider no longer gives. `now` is `None`
/// if it gives no role.
pub(super) async fn end_beyond(
    ledger: &Ledger,
    account: Account<'_>,
    now: Option<&Person>,
) -> Result<(), Refusal> {
    let is_covered = |old: &Token| {
        now.is_some_and(|now| {
            now.role.may_act_as(old.role)
                && (now.sensitive || now.role == Role::Admin || !old.sensitive)
        })
    };
    let mut sessions = newest_first(ledger)?;
    sessions.retain(|(_, session)| session.is_of(account) && !is_covered(&session.token));
    let Some(name) = sessions.first().map(|it| &it.1.token.name) else { return Ok(()) };
    let change = tables::audited(name, "session.end", &format!("{name} (has fewer rights now)"));
    tables::commit(ledger, without(change, sessions), "try again").await
}

/// Those that have expired, and those of `account` that leave no room for a new one.
fn stale(
    newest_first: Vec<(String, Session)>,
    account: Account,
    now_ms: i64,
) -> Vec<(String, Session)> {
    let has_expired = |it: &Token| it.expires_at.is_some_and(|at| at.as_millisecond() <= now_ms);
    let (expired, live): (Vec<_>, _) =
        newest_first.into_iter().partition(|it| has_expired(&it.1.token));
    let own = live.into_iter().filter(|(_, other)| other.is_of(account));
    expired.into_iter().chain(own.skip(MAX_PER_PERSON - 1)).collect()
}

pub async fn end(ledger: &Ledger, name: &str, secret: &str) -> Result<(), Refusal> {
    if !token::is_session(secret) {
        return Err(Refusal::conflict("this is a token, not a session: an admin can revoke it"));
    }
    let change = tables::audited(name, "session.end", name).delete(SESSIONS, &token::hash(secret));
    tables::commit(ledger, change, "try again").await
}

/// The names under which this person has sessions. The `person:` prefix is optional.
pub async fn names_of(ledger: &Ledger, person: &str) -> Result<Vec<String>, Refusal> {
    let sessions = all_of(ledger, person.strip_prefix(PERSON).unwrap_or(person)).await?;
    Ok(sessions.into_iter().map(|it| it.1.token.name).collect())
}

async fn all_of(ledger: &Ledger, person: &str) -> Result<Vec<(String, Session)>, Refusal> {
    ledger.sync(ledger_deadline()).await?;
    let mut sessions = newest_first(ledger)?;
    let named = sessions.iter().filter(|it| it.1.has_name(person));
    let subjects = Vec::from_iter(named.filter_map(|it| it.1.subject.clone()));
    sessions.retain(|(_, it)| {
        it.has_name(person) || it.subject.as_ref().is_some_and(|it| subjects.contains(it))
    });
    Ok(sessions)
}

/// Ends all of a person's sessions, under this name and any other. The `person:` prefix is optional.
pub async fn end_all(ledger: &Ledger, by: &str, person: &str) -> Result<(), Refusal> {
    let person = person.strip_prefix(PERSON).unwrap_or(person);
    let name = format!("{PERSON}{person}");
    let sessions = all_of(ledger, person).await?;
    if sessions.is_empty() {
        return Err(Refusal::not_found(format!("{name} has no session")));
    }
    let change = without(tables::audited(by, "session.end", &name), sessions);
    tables::commit(ledger, change, "try again").await
}

/// Whether a session could have this name.
pub fn is_person(name: &str) -> bool {
    name.strip_prefix(PERSON).is_some_and(is_plain)
}

pub fn list(ledger: &Ledger) -> Result<Vec<Token>, Refusal> {
    let sessions = newest_first(ledger)?.into_iter().map(|(_, session)| session.token);
    Ok(sessions.filter(|session| !session.has_expired()).collect())
}

fn newest_first(ledger: &Ledger) -> Result<Vec<(String, Session)>, Refusal> {
    let mut rows = ledger.scan(SESSIONS, Default::default())?;
    rows.sort_by_key(|row| Reverse(row.revision));
    rows.iter().map(|row| Ok((row.key.clone(), tables::decode(row)?))).collect()
}

fn without(change: Change, sessions: impl IntoIterator<Item = (String, Session)>) -> Change {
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
            let token = Token { expires_at, ..Token::new(name.into(), Role::Reader) };
            (format!("{name} {expires_ms}"), Session { token, subject: Some(name.into()) })
        };
        let ended = |subject, now_ms| {
            let each = |expires_ms| [session("ann", expires_ms), session("bob", expires_ms)];
            let all = (1..=MAX_PER_PERSON as i64).rev().flat_map(each).collect();
            Vec::from_iter(
                stale(all, Account { subject, name: None }, now_ms).into_iter().map(|it| it.0),
            )
        };
        assert!(ended("cy", 0).is_empty());
        assert_eq!(ended("ann", 0), ["ann 1"]);
        // One that has expired has made room already.
        assert_eq!(ended("ann", 1), ["ann 1", "bob 1"]);
        assert_eq!(ended("cy", 2), ["ann 2", "bob 2", "ann 1", "bob 1"]);
    }
}
