//! Revoking what a restore has forgotten.
//!
//! The registry has no entry to end, and the node's certificate would let it back in. So its name or
//! its key is barred, and the key is barred too as soon as it is shown with a barred name.

use tallyproof_ledger::{Change, Ledger, Revision, Scan};
use tallyproof_registry::PublicKey;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, BARS, REGAINED, RESTORES};

#[derive(Clone, Copy)]
pub enum Barred<'a> {
    /// Only to certificates. A token can still enrol the name with another key.
    Host(&'a str),
    Relay(&'a str),
    Key(PublicKey),
    /// A relay holds no secret, so this calls for no rotation.
    RelayKey(PublicKey),
    /// Only to warrants.
    Token(&'a str),
}

/// When the ledger was last restored, if it ever was.
pub fn last_restore(ledger: &Ledger) -> Result<Option<Revision>, Refusal> {
    let restores = ledger.scan(RESTORES, Scan::default())?;
    Ok(restores.iter().map(|row| row.revision).max().or(ledger.restored().map(|_| 0)))
}

/// Not so if the change only brought back older ones from a keepsake.
pub fn was_made_since_restore(ledger: &Ledger, revision: Revision) -> Result<bool, Refusal> {
    let regained = ledger.scan(REGAINED, Scan::default())?;
    Ok(Some(revision) > last_restore(ledger)? && regained.iter().all(|it| it.revision != revision))
}

impl Barred<'_> {
    /// Returns whether that is news. `version` is at least that of every certificate so far.
    pub async fn impose(self, ledger: &Ledger, by: &str, version: u32) -> Result<bool, Refusal> {
        if self.refuses(ledger, u32::MAX)? {
            return Ok(false);
        }
        let (action, subject) = match self {
            Self::Host(name) => ("host.bar", name.into()),
            Self::Relay(name) => ("relay.bar", name.into()),
            Self::Token(name) => ("token.bar", name.into()),
            Self::Key(key) | Self::RelayKey(key) => ("key.bar", key.0.to_string()),
        };
        let change = tables::audited(by, action, &subject);
        tables::commit(ledger, self.write(ledger, change, version), "try again")
            .await
            .map(|()| true)
    }

    pub fn write(self, ledger: &Ledger, change: Change, version: u32) -> Change {
        let version = version.max((ledger.agreed_time_ms() / 1000) as u32);
        change.put(BARS, &self.row_key(), tables::encode(&version))
    }

    /// Whether it keeps out a certificate of this version. A host's name that was barred before the
    /// last restore may have been enrolled again since.
    pub fn refuses(self, ledger: &Ledger, certified: u32) -> Result<bool, Refusal> {
        let Some(row) = ledger.get(BARS, &self.row_key())? else {
            return match self {
                // As earlier releases wrote it.
                Self::RelayKey(key) => Self::Key(key).refuses(ledger, certified),
                _ => Ok(false),
            };
        };
        Ok(!matches!(self, Self::Host(_))
            || was_made_since_restore(ledger, row.revision)?
            || certified <= tables::decode(&row)?)
    }

    /// Makes `change` conflict with a bar that this querier does not have yet.
    pub fn expect_unchanged(self, ledger: &Ledger, change: Change) -> Result<Change, Refusal> {
        let key = self.row_key();
        Ok(change.expect(BARS, &key, ledger.get(BARS, &key)?.map(|row| row.revision)))
    }

    /// Makes every later change of this request conflict with a bar that is not there yet.
    pub fn require_absent(self) -> Result<(), Refusal> {
        Ok(tallyproof_ledger::require(BARS, &self.row_key(), None)?)
    }

    /// The key that a row bars, if it bars one.
    pub fn key_in(row_key: &str) -> Option<PublicKey> {
        row_key.strip_prefix("key/")?.parse().ok().map(PublicKey)
    }

    pub fn row_key(self) -> String {
        match self {
            Self::Host(name) => format!("host/{name}"),
            Self::Relay(name) => format!("relay/{name}"),
            Self::Token(name) => format!("token/{name}"),
            Self::Key(key) => format!("key/{}", key.0),
            Self::RelayKey(key) => format!("relay/key/{}", key.0),
        }
    }
}
