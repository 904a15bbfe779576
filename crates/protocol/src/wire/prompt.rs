//! What one query puts to the hosts.

use std::hash::Hash;

use serde::{Deserialize, Serialize};
use tallyproof_registry::PublicKey;
use tallyproof_sketch::{AskOptions, Wording};

/// A question, and any errand that goes with it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prompt {
    pub expression: String,
    pub options: AskOptions,
    pub errand: Option<Errand>,
}

/// What the queriers themselves want of a query, besides a count. No text of an analyst's can
/// become one. An agent fails a query whose errand it does not know.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Errand {
    /// The query fails on every host that lacks the secrets of this fleet key.
    CheckKey(PublicKey),
    /// The hosts that match report which rule matched which file.
    Findings { number: u64, scan_again: bool },
    /// Hosts do nothing more. The querier compares its links with another's, and forgets the matches.
    Trial,
    /// The hosts that match fetch the question with this digest, and report why it fails on them.
    Why([u8; 16]),
    /// Some hosts are to call a querier about the open hunts. `tallyproof-hunts` reads which.
    Hunts(Vec<u8>),
}

impl Prompt {
    pub fn new(expression: impl Into<String>, options: AskOptions) -> Self {
        Self { expression: expression.into(), options, errand: None }
    }

    pub fn with_errand(expression: impl Into<String>, errand: Errand) -> Self {
        Self { errand: Some(errand), ..Self::new(expression, AskOptions::default()) }
    }

    /// No host matches, so none is remembered as a match and later taken for hidden.
    pub fn key_check(fleet_key: PublicKey) -> Self {
        Self::with_errand("false", Errand::CheckKey(fleet_key))
    }

    /// It brings as many witnesses as any question does.
    pub fn trial() -> Self {
        Self::with_errand("true", Errand::Trial)
    }

    pub fn wording(&self) -> Wording<'_> {
        self.options.wording(&self.expression)
    }

    /// Equal for prompts that ask the same.
    pub(crate) fn key(&self) -> impl Eq + Hash {
        (&self.expression, &self.options, self.errand.as_ref())
    }
}

impl From<&str> for Prompt {
    fn from(expression: &str) -> Self {
        Self::new(expression, AskOptions::default())
    }
}
