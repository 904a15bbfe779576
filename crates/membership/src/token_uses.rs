//! How many enrolments each token has made.
//!
//! Uses are counted in the same ledger change as the registry version that enrols the hosts. So no
//! race, retry or change of leader can enrol a host without a use, or spend a use without a host.

use std::collections::HashMap;

use tallyproof_ledger::{Change, Ledger, Revision};
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, TOKEN_USES};

pub fn count(ledger: &Ledger, token: &str) -> Result<u32, Refusal> {
    Ok(tables::get(ledger, TOKEN_USES, token)?.unwrap_or(0))
}

/// The counts as they will be after one registry version, with the revisions that they began from.
#[derive(Default)]
pub struct Spending(HashMap<String, (u32, Option<Revision>)>);

impl Spending {
    /// The token's count so far, for the caller to raise.
    pub fn of(&mut self, ledger: &Ledger, token: &str) -> Result<&mut u32, Refusal> {
        if !self.0.contains_key(token) {
            let row = ledger.get(TOKEN_USES, token)?;
            let uses = row.as_ref().map(tables::decode).transpose()?.unwrap_or(0);
            self.0.insert(token.into(), (uses, row.map(|row| row.revision)));
        }
        Ok(&mut self.0.get_mut(token).expect("it was just inserted").0)
    }

    pub fn add_to(self, change: Change) -> Change {
        self.0.into_iter().fold(change, |change, (token, (uses, revision))| {
            let change = change.expect(TOKEN_USES, &token, revision);
            change.put(TOKEN_USES, &token, tables::encode(&uses))
        })
    }
}
