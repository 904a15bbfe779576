//! The ID that all attempts of one change carry.

use std::fmt;
use std::str::FromStr;

use tallyproof_api::changes::{CHANGE_HEADER, CHANGE_ID_PATH};
use tallyproof_ledger::{Ledger, Revision, Scan};
use tallyproof_serving::refusal::Refusal;

use crate::catalog::RESTORES;

/// A version's number is the Unix time at which it was made, give or take this.
const VERSION_SLACK_S: u64 = 1;

/// It says what the fleet was like when its caller began, so no clock decides which change is later,
/// unless its caller was held up before it could ask.
#[derive(Clone, Copy)]
pub struct ChangeId {
    /// By the queriers' agreed time. It decides only when the change's result is forgotten.
    pub issued_s: u64,
    pub revision: Revision,
    /// A restore uses revisions again.
    restore: Revision,
    pub registry_version: u64,
    random: u64,
    /// When such a caller began, by the queriers' agreed time.
    pub began_ms: Option<u64>,
}

impl ChangeId {
    /// Sync the ledger first, or the change may be refused for one that came before it.
    pub fn new(
        ledger: &Ledger,
        registry_version: u32,
        age_ms: Option<u64>,
    ) -> Result<Self, Refusal> {
        Ok(Self {
            issued_s: ledger.agreed_time_ms() / 1000,
            revision: ledger.status().applied,
            restore: last_restore(ledger)?,
            registry_version: registry_version.into(),
            random: rand::random(),
            began_ms: age_ms.map(|it| ledger.agreed_time_ms().saturating_sub(it)),
        })
    }

    pub fn began_before(self, version: u64) -> bool {
        // A number that is ahead of the clocks says nothing of when its version was made.
        let delay = |began_ms: u64| began_ms / 1000 + 1..=self.issued_s;
        self.registry_version < version
            || self
                .began_ms
                .is_some_and(|it| delay(it).contains(&version.saturating_sub(VERSION_SLACK_S)))
    }

    pub fn is_of_this_history(self, ledger: &Ledger) -> Result<bool, Refusal> {
        Ok(self.restore == last_restore(ledger)?)
    }
}

fn last_restore(ledger: &Ledger) -> Result<Revision, Refusal> {
    Ok(ledger.scan(RESTORES, Scan::default())?.iter().fold(0, |last, row| row.revision.max(last)))
}

impl fmt::Display for ChangeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { issued_s, revision, restore, registry_version, random, began_ms } = self;
        write!(f, "{issued_s:x}-{revision:x}-{restore:x}-{registry_version:x}-{random:x}")?;
        began_ms.map_or(Ok(()), |it| write!(f, "-{it:x}"))
    }
}

impl FromStr for ChangeId {
    type Err = Refusal;

    fn from_str(text: &str) -> Result<Self, Refusal> {
        let numbers = text.split('-').map(|it| u64::from_str_radix(it, 16));
        match numbers.collect::<Result<Vec<_>, _>>().as_deref() {
            Ok(&[issued_s, revision, restore, registry_version, random, ref rest @ ..])
                if rest.len() < 2 =>
            {
                Ok(Self {
                    issued_s,
                    revision,
                    restore,
                    registry_version,
                    random,
                    began_ms: rest.first().copied(),
                })
            }
            _ => Err(Refusal::bad_request(format!(
                "`{CHANGE_HEADER}` must be an `id` from {CHANGE_ID_PATH}"
            ))),
        }
    }
}
