//! The fleet's tokens, of which only hashes are kept.
//!
//! A token has one row for each secret that it has had, and its name points to the newest.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use jiff::{SignedDuration, Timestamp};
use serde::Serialize;
use tallyproof_api::enrolment::{Voucher, Warrant};
use tallyproof_api::token::{self, FIRST_NAME, Role, Token};
use tallyproof_ledger::{Change, Ledger, Revision, Table};
use tallyproof_membership::bars::{self, Barred};
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{
    self as tables, SESSIONS, TOKEN_NAMES, TOKENS, VOUCHER_KEYS, WARRANTS, once,
};
use tokio::sync::Semaphore;
use utoipa::ToSchema;

/// An unknown token may have just been created at another querier, so we sync with the leader and
/// look again. This limits how many such syncs unauthenticated clients can cause at once.
static SECOND_LOOKS: Semaphore = Semaphore::const_new(64);
const SECOND_LOOK: Duration = Duration::from_millis(1000);
/// A token that rotates itself keeps its old secret this long at least, in case the reply is lost.
const LEAST_OWN_OVERLAP_S: u32 = 300;
/// How many admins' tokens, each made by the next, can lie between a voucher and a backup.
const MAX_WARRANTS: usize = 8;
const RACED: &str = "this token has just been changed by someone else: try again";

pub struct TokenStore {
    ledger: Ledger,
    /// The hash of the token that the fleet started with.
    first_hash: String,
}

#[derive(Serialize, ToSchema)]
pub struct CreatedToken {
    /// The secret. Only its hash is kept, so it cannot be looked up later.
    pub token: String,
    #[serde(flatten)]
    pub details: Token,
}

#[derive(Serialize, ToSchema)]
pub struct RotatedToken {
    #[serde(flatten)]
    pub new: CreatedToken,
    /// When the old secret stops working.
    #[schema(value_type = String, format = DateTime)]
    pub old_expires_at: Timestamp,
}

/// One of a token's secrets.
struct Stored {
    hash: String,
    revision: Option<Revision>,
    token: Token,
}

impl TokenStore {
    pub fn new(ledger: Ledger, first_hash: String) -> Self {
        Self { ledger, first_hash }
    }

    /// Looks up the secret of a token or a session, and checks that it is still valid.
    ///
    /// This querier's copy may lag. So whatever the request goes on to change commits only if the
    /// token's row is still as it was read here.
    pub async fn authenticate(&self, secret: &str) -> Result<Token, Refusal> {
        let (table, hash) = row_of(secret);
        let look = || self.look_up(table, &hash);
        let mut found = look()?;
        if found.is_none() && token::is_well_formed(secret) {
            // If the token cannot be checked, reply 503 and not 401, so that the client tries another
            // querier.
            let unsure =
                || Refusal::unavailable("this querier cannot check that token now: ask another");
            let _turn = SECOND_LOOKS.try_acquire().map_err(|_| unsure())?;
            self.ledger.sync(Instant::now() + SECOND_LOOK).await.map_err(|_| unsure())?;
            found = look()?;
        }
        let (found, revision) = found.unzip();
        let token = self.if_valid(secret, found)?;
        tallyproof_ledger::require(table, &hash, revision.flatten())?;
        Ok(token)
    }

    /// Refuses a secret that [`Self::authenticate`] let in, if this querier has since learned better.
    pub fn confirm(&self, secret: &str) -> Result<(), Refusal> {
        let (table, hash) = row_of(secret);
        // A disk that has failed meanwhile has nothing new to say.
        let Ok(found) = self.look_up(table, &hash) else { return Ok(()) };
        self.if_valid(secret, found.map(|(token, _)| token)).map(drop)
    }

    fn if_valid(&self, secret: &str, found: Option<Token>) -> Result<Token, Refusal> {
        let problem = match found {
            Some(token) if token.revoked_at.is_none() && !token.has_expired() => return Ok(token),
            _ if token::is_session(secret) => {
                return Err(Refusal::unauthorized("your session has ended: sign on again"));
            }
            None => "this token is not one of this fleet's",
            Some(Token { revoked_at: Some(_), .. }) => "this token has been revoked",
            Some(token) if self.newest_hash(&token.name)? != Some(token::hash(secret)) => {
                "this token has been rotated"
            }
            Some(_) => "this token has expired",
        };
        Err(Refusal::unauthorized(format!("{problem}: ask an admin for a new one")))
    }

    /// The token that made this voucher, if that is still valid. It stands as in [`Self::authenticate`].
    /// One that a restore has forgotten needs a warrant from an admin's that is valid too.
    pub fn vouching(
        &self,
        voucher: &Voucher,
        warrants: &[Warrant],
    ) -> Result<Option<Token>, Refusal> {
        let hash: Option<String> =
            tables::get(&self.ledger, VOUCHER_KEYS, &voucher.by.0.to_string())?;
        let token = match (hash, warrants) {
            (Some(hash), _) => self.relied_on(&hash)?,
            (None, [warrant, rest @ ..]) if rest.len() < MAX_WARRANTS => {
                let maker = self.vouching(&warrant.voucher, rest)?;
                let maker = maker.filter(|it| it.role == Role::Admin);
                match maker.and_then(|_| warrant.token_with(&voucher.by)) {
                    Some(token) if !self.is_withdrawn(&token)? => Some(token),
                    _ => None,
                }
            }
            (None, _) => None,
        };
        Ok(token.filter(|it| it.revoked_at.is_none() && !it.has_expired()))
    }

    /// Whether a secret that a restore has forgotten has since been revoked, or had a successor.
    fn is_withdrawn(&self, token: &Token) -> Result<bool, Refusal> {
        let (barred, named) =
            (Barred::Token(&token.name), self.ledger.get(TOKEN_NAMES, &token.name)?);
        if barred.refuses(&self.ledger, 0)? {
            return Ok(true);
        }
        barred.require_absent()?;
        let named = named.map(|it| it.revision);
        // The dates below are only for a name from before the restore, since a clock can be wrong.
        if named > bars::last_restore(&self.ledger)? {
            return Ok(true);
        }
        tallyproof_ledger::require(TOKEN_NAMES, &token.name, named)?;
        let newest = self.newest_hash(&token.name)?.map(|it| self.relied_on(&it)).transpose()?;
        let issued = |it: &Token| it.rotated_at.or(it.created_at);
        let ends_it = |it: Token| it.revoked_at.is_some() || issued(&it) >= issued(token);
        Ok(newest.flatten().is_some_and(ends_it))
    }

    /// Whatever the request goes on to change commits only if the token is still as it is read here.
    fn relied_on(&self, hash: &str) -> Result<Option<Token>, Refusal> {
        let (token, revision) = self.look_up(TOKENS, hash)?.unzip();
        tallyproof_ledger::require(TOKENS, hash, revision.flatten())?;
        Ok(token)
    }

    /// What a host that enrols with this secret keeps beside its voucher.
    pub fn warrants(&self, secret: &str) -> Result<Vec<Warrant>, Refusal> {
        Ok(tables::get(&self.ledger, WARRANTS, &voucher_key(secret))?.unwrap_or_default())
    }

    /// Makes a new secret the token's newest. `by` is the admin's secret, which signs a warrant
    /// unless it is a session's, since that soon ends.
    fn issue(&self, change: Change, by: &str, token: &Token) -> Result<(Change, String), Refusal> {
        let secret = token::generate();
        let change = with_newest(change, &secret, token);
        if token::is_session(by) || !token.role.may_act_as(Role::Agent) {
            return Ok((change, secret));
        }
        let mut warrants = [vec![Warrant::new(by, &secret, token)], self.warrants(by)?].concat();
        warrants.truncate(MAX_WARRANTS);
        let change = match self.ledger.get(VOUCHER_KEYS, &voucher_key(by))? {
            Some(_) => change,
            None => with_voucher_key(change, by),
        };
        Ok((change.put(WARRANTS, &voucher_key(&secret), tables::encode(&warrants)), secret))
    }

    /// For the fleet's first token, and those of earlier releases, whose secrets are seen only in use.
    pub async fn learn_voucher_key(&self, secret: &str) -> Result<(), Refusal> {
        if !token::is_session(secret)
            && self.ledger.get(VOUCHER_KEYS, &voucher_key(secret))?.is_none()
        {
            self.ledger.change(with_voucher_key(Change::new(), secret), ledger_deadline()).await?;
        }
        Ok(())
    }

    fn look_up(
        &self,
        table: Table,
        hash: &str,
    ) -> Result<Option<(Token, Option<Revision>)>, Refusal> {
        match self.ledger.get(table, hash)? {
            Some(row) => tables::decode(&row).map(|it| Some((it, Some(row.revision)))),
            // The first token is known from the config, and has a row only once it is revoked or
            // rotated.
            None => Ok((table == TOKENS && hash == self.first_hash).then(|| (first(), None))),
        }
    }

    /// Returns the secret, which is not kept. `by` is the admin's name and secret.
    pub async fn create(
        &self,
        (by, admins): (&str, &str),
        token: &Token,
    ) -> Result<String, Refusal> {
        let taken =
            format!("there has already been a token named {}: choose another name", token.name);
        if token.name == FIRST_NAME {
            return Err(Refusal::conflict(taken));
        }
        let subject = format!("{} ({})", token.name, token.rights());
        let change =
            tables::audited(by, "token.create", &subject).expect(TOKEN_NAMES, &token.name, None);
        let (change, secret) = self.issue(change, admins, token)?;
        once::will_reply(
            once::Success::Created,
            &CreatedToken { token: secret.clone(), details: token.clone() },
        );
        tables::commit(&self.ledger, change, &taken).await?;
        Ok(secret)
    }

    /// Gives the token a new secret. No earlier one works for more than `overlap_s` from now.
    pub async fn rotate(
        &self,
        (by, admins): (&str, &str),
        name: &str,
        overlap_s: u32,
        expires_at: Option<Timestamp>,
    ) -> Result<RotatedToken, Refusal> {
        let secrets = self.secrets(by, name).await?;
        let newest = self.newest_hash(name)?;
        let old = secrets.iter().find(|it| Some(&it.hash) == newest.as_ref());
        let old = &old.ok_or_else(|| Refusal::conflict(RACED))?.token;
        if old.revoked_at.is_some() {
            return Err(Refusal::conflict(format!(
                "the token {name} has been revoked: create another token"
            )));
        }
        let now = tables::now();
        let expires_at = expires_at.or(old.expires_at);
        let token =
            Token { expires_at, rotated_at: Some(now), rotated_by: Some(by.into()), ..old.clone() };
        if token.has_expired() {
            return Err(Refusal::conflict(format!(
                "the token {name} has expired: give it a new lifetime too"
            )));
        }

        let overlap_s = if name == by { overlap_s.max(LEAST_OWN_OVERLAP_S) } else { overlap_s };
        // With no overlap, the old secret expires at the epoch, so that a querier with a slow clock
        // refuses it too.
        let end = match overlap_s {
            0 => Timestamp::UNIX_EPOCH,
            _ => now + SignedDuration::from_secs(overlap_s.into()),
        };
        let ends = |token: &Token| token.expires_at.map_or(end, |at| at.min(end));
        let old_expires_at = ends(old).max(now);
        let subject = format!("{name} (overlap {overlap_s} s)");
        let change = edited(tables::audited(by, "token.rotate", &subject), secrets, |old| {
            old.expires_at = Some(ends(old));
        });
        let (change, secret) = self.issue(change, admins, &token)?;
        let rotated =
            RotatedToken { new: CreatedToken { token: secret, details: token }, old_expires_at };
        once::will_reply(once::Success::Done, &rotated);
        tables::commit(&self.ledger, change, RACED).await?;
        Ok(rotated)
    }

    /// Every secret that any token has had, the ended ones too.
    pub fn all_secrets(&self) -> Result<Vec<Token>, Refusal> {
        Ok(self.stored()?.into_iter().map(|it| it.token).collect())
    }

    pub async fn revoke(&self, by: &str, name: &str) -> Result<(), Refusal> {
        if name == by {
            let reason =
                "a token cannot revoke itself, lest no admin be left: use another admin token";
            return Err(Refusal::conflict(reason));
        }
        if self.secrets(by, name).await?.iter().all(|it| it.token.revoked_at.is_some()) {
            return Ok(());
        }
        tables::commit(&self.ledger, self.revocation(by, &[name.into()].into())?, RACED).await
    }

    /// The change that ends every secret of these tokens.
    pub fn revocation(&self, by: &str, names: &BTreeSet<String>) -> Result<Change, Refusal> {
        let mut secrets = self.stored()?;
        secrets.retain(|it| names.contains(&it.token.name) && it.token.revoked_at.is_none());
        let log = |change, name: &String| tables::also_audited(change, by, "token.revoke", name);
        Ok(edited(names.iter().fold(Change::new(), log), secrets, |token| {
            token.revoked_at = Some(tables::now());
        }))
    }

    pub fn exists(&self, name: &str) -> Result<bool, Refusal> {
        Ok(self.newest_hash(name)?.is_some())
    }

    pub fn list(&self) -> Result<Vec<Token>, Refusal> {
        let mut tokens = Vec::new();
        for Stored { hash, token, .. } in self.stored()? {
            if self.newest_hash(&token.name)? == Some(hash) {
                tokens.push(token);
            }
        }
        tokens.sort_by(|a, b| a.name.cmp(&b.name));
        Ok(tokens)
    }

    /// Syncs the ledger, and returns every secret that this token has had, for `by` to end them. If it
    /// has none, a restore may have forgotten them, so its name is barred.
    async fn secrets(&self, by: &str, name: &str) -> Result<Vec<Stored>, Refusal> {
        self.ledger.sync(ledger_deadline()).await?;
        let mut secrets = self.stored()?;
        secrets.retain(|it| it.token.name == name);
        if !secrets.is_empty() {
            return Ok(secrets);
        }
        let mut reason = format!("there is no token named {name}");
        if bars::last_restore(&self.ledger)?.is_some() {
            Barred::Token(name).impose(&self.ledger, by, 0).await?;
            reason +=
                ", so check the spelling. If a restore forgot it, it lets no host back in now";
        }
        Err(Refusal::not_found(reason))
    }

    fn newest_hash(&self, name: &str) -> Result<Option<String>, Refusal> {
        let stored = tables::get(&self.ledger, TOKEN_NAMES, name)?;
        Ok(stored.or_else(|| (name == FIRST_NAME).then(|| self.first_hash.clone())))
    }

    fn stored(&self) -> Result<Vec<Stored>, Refusal> {
        let mut all = Vec::new();
        for row in self.ledger.scan(TOKENS, Default::default())? {
            let token = tables::decode(&row)?;
            all.push(Stored { hash: row.key, revision: Some(row.revision), token });
        }
        let hash = self.first_hash.clone();
        if all.iter().all(|it| it.hash != hash) {
            all.push(Stored { hash, revision: None, token: first() });
        }
        Ok(all)
    }
}

/// Applies `edit` to each secret. The change expects each row as it was read, so a rotation and a
/// revocation cannot undo each other.
fn edited(change: Change, secrets: Vec<Stored>, edit: impl Fn(&mut Token)) -> Change {
    secrets.into_iter().fold(change, |change, Stored { hash, revision, mut token }| {
        edit(&mut token);
        change.expect(TOKENS, &hash, revision).put(TOKENS, &hash, tables::encode(&token))
    })
}

fn with_newest(change: Change, secret: &str, token: &Token) -> Change {
    let hash = token::hash(secret);
    let change = change.put(TOKEN_NAMES, &token.name, tables::encode(&hash));
    with_voucher_key(change, secret).put(TOKENS, &hash, tables::encode(token))
}

fn with_voucher_key(change: Change, secret: &str) -> Change {
    change.put(VOUCHER_KEYS, &voucher_key(secret), tables::encode(&token::hash(secret)))
}

fn row_of(secret: &str) -> (Table, String) {
    (if token::is_session(secret) { SESSIONS } else { TOKENS }, token::hash(secret))
}

fn voucher_key(secret: &str) -> String {
    Voucher::key(secret).public().0.to_string()
}

fn first() -> Token {
    Token::new(FIRST_NAME.into(), Role::Admin)
}
