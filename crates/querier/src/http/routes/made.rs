//! The tokens and webhooks that an admin made, which outlast that admin's access.
//!
//! When someone leaves they must go on working, and after a theft they must end. The queriers see the
//! same request in both cases, so its caller has to say which it is.

use std::collections::BTreeSet;

use serde::Deserialize;
use tallyproof_access::rotators::Rotators;
use tallyproof_access::sign_on::sessions::may_be_one;
use tallyproof_access::tokens::TokenStore;
use tallyproof_api::refusal::RefusalCode;
use tallyproof_api::token::{Made, Role, Token};
use tallyproof_hunting::stored::Definition as Hunt;
use tallyproof_hunting::webhook;
use tallyproof_ledger::Ledger;
use tallyproof_monitors::stored::{self, DEFINITIONS, Definition, Stored};
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables as tables;
use utoipa::IntoParams;

const NAMED_IN_A_REFUSAL: usize = 20;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Choice {
    /// What becomes of the tokens that this admin made or rotated, of all that those made, and of their
    /// webhooks. If any still works, a request without it gets a 409 that names them. The caller's own
    /// token is spared, with all that it made. If one of those gave it another secret, `end` ends the rest
    /// and gives 409: repeat it with another admin token.
    #[param(inline)]
    pub made: Option<Made>,
}

/// An admin whose access is being ended.
pub struct Departure<'a> {
    pub ledger: &'a Ledger,
    pub tokens: &'a TokenStore,
    pub by: &'a Token,
    pub name: &'a str,
    /// What the same person is also called.
    pub other_names: Vec<String>,
}

/// What still works.
#[derive(Default)]
struct Legacy {
    tokens: BTreeSet<String>,
    webhooks: Vec<Stored>,
    /// Those with a webhook, and whether it may still be called. A restore could reopen any of them.
    hunts: Vec<(Hunt, bool)>,
    /// The caller's token, if a rotation gave one of these admins a secret for it that the caller is not
    /// using. Whatever was made under that name may then be theirs, even once the secret has ended.
    shared: Option<String>,
}

impl Departure<'_> {
    /// Runs `end_access`, and does what was chosen. Until its access has ended an admin can make more,
    /// so each round ends some and then looks again.
    pub async fn carry_out(
        &self,
        made: Option<Made>,
        end_access: impl Future<Output = Result<(), Refusal>>,
    ) -> Result<(), Refusal> {
        match made {
            Some(Made::Keep) => end_access.await,
            None => {
                self.legacy().await?.refuse(self.name, "Nothing was done")?;
                end_access.await?;
                self.legacy().await?.refuse(self.name, "Its own access has now ended")
            }
            Some(Made::End) => {
                // A person's sessions may have expired long ago.
                let mut outcome = end_access.await;
                while outcome.as_ref().err().is_none_or(|it| it.code == RefusalCode::NotFound) {
                    let mut legacy = self.legacy().await?;
                    let shared = legacy.shared.take();
                    if !self.end(legacy).await? {
                        return shared.map_or(outcome, |own| Err(self.not_by(&own)));
                    }
                    outcome = Ok(());
                }
                outcome
            }
        }
    }

    /// A token cannot revoke itself, lest no admin be left.
    fn not_by(&self, own: &str) -> Refusal {
        Refusal::conflict(format!(
            "{admin} got a secret for your own token, {own}, by a rotation. So {own} and all that it \
             made must end too, and only those are left. Create another admin token, and repeat this \
             for {admin} with that one",
            admin = self.name
        ))
    }

    async fn legacy(&self) -> Result<Legacy, Refusal> {
        self.ledger.sync(ledger_deadline()).await?;
        let mut makers = [&[self.name.into()], &self.other_names[..]].concat();
        let is_among = |makers: &[String], name: &str| makers.iter().any(|it| may_be_one(it, name));
        let (ledger, all) = (self.ledger.clone(), self.tokens.all_secrets()?);
        let (rotators, mut others) =
            run_blocking(move || (Rotators::read(&ledger, &all), all)).await;
        let (rotators, mut legacy) = (rotators?, Legacy::default());
        others.retain(|it| it.name != self.name);
        let own = Vec::from_iter(others.extract_if(.., |it| it.name == self.by.name));
        loop {
            let is_made = |it: &mut Token| {
                it.created_by.iter().chain(rotators.of(it)).any(|by| is_among(&makers, by))
            };
            let made = Vec::from_iter(others.extract_if(.., is_made));
            if made.is_empty() {
                break;
            }
            let working = made.iter().filter(|it| it.revoked_at.is_none() && !it.has_expired());
            legacy.tokens.extend(working.map(|it| it.name.clone()));
            makers.extend(made.into_iter().filter(|it| it.role == Role::Admin).map(|it| it.name));
        }
        let is_theirs = |it: &Token| rotators.of(it).any(|by| is_among(&makers, by));
        let theirs = own.iter().filter(|it| is_theirs(it)).count();
        legacy.shared = (theirs > usize::from(is_theirs(self.by))).then(|| self.by.name.clone());
        legacy.webhooks = stored::read_all(self.ledger)?;
        legacy.webhooks.retain(|it| {
            it.definition.webhook.is_some() && is_among(&makers, &it.definition.set_by)
        });
        for hunt in Hunt::all(self.ledger)? {
            if hunt.webhook.is_some() && is_among(&makers, &hunt.started_by) {
                let works = webhook::may_be_called(self.ledger, &hunt)?;
                legacy.hunts.push((hunt, works));
            }
        }
        Ok(legacy)
    }

    /// Returns whether there was anything to end. A monitor or hunt stays, and loses only its webhook.
    async fn end(&self, Legacy { tokens, webhooks, hunts, .. }: Legacy) -> Result<bool, Refusal> {
        if tokens.is_empty() && webhooks.is_empty() && hunts.is_empty() {
            return Ok(false);
        }
        let mut change = self.tokens.revocation(&self.by.name, &tokens)?;
        for Stored { definition, revision, .. } in webhooks {
            let (name, subject) =
                (&definition.name.clone(), format!("{} (webhook none)", definition.name));
            let definition = tables::encode(&Definition { webhook: None, ..definition });
            change = tables::also_audited(change, &self.by.name, "monitor.set", &subject)
                .expect(DEFINITIONS, name, Some(revision))
                .put(DEFINITIONS, name, definition);
        }
        for (hunt, _) in hunts {
            change = webhook::remove(change, &self.by.name, hunt);
        }
        match tables::commit(self.ledger, change, "").await {
            Err(refusal) if refusal.code != RefusalCode::ChangedMeanwhile => Err(refusal),
            _ => Ok(true),
        }
    }
}

impl Legacy {
    fn refuse(&self, admin: &str, outcome: &str) -> Result<(), Refusal> {
        let tokens = self.shared.iter().chain(&self.tokens).map(|it| format!("the token {it}"));
        let webhooks =
            self.webhooks.iter().map(|it| format!("the webhook of {}", it.definition.name));
        let hunts = self.hunts.iter().filter(|it| it.1);
        let hunts = hunts.map(|it| format!("the webhook of the hunt {}", it.0.name));
        let mut all = Vec::from_iter(tokens.chain(webhooks).chain(hunts));
        if all.is_empty() {
            return Ok(());
        }
        if let more @ 1.. = all.len().saturating_sub(NAMED_IN_A_REFUSAL) {
            all.splice(NAMED_IN_A_REFUSAL.., [format!("{more} more")]);
        }
        let reason = format!(
            "these still work, and come from {admin}: {}. {outcome}. Add `--made keep` if its holder \
             has left, or `--made end` if it was stolen (`?made=` in the API)",
            all.join(", ")
        );
        Err(Refusal::conflict(reason).coded(RefusalCode::KeepOrEnd))
    }
}
