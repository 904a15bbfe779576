//! When a lost history last put each host where the restored registry has it anyway.
//!
//! Such a host needs no new entry. But by the date of its old one, a later backup that has it
//! elsewhere would seem to know better.

use std::collections::HashMap;

use tallyproof_ledger::{Change, Ledger};
use tallyproof_registry::{AgentEntry, PublicKey};
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, PLACED};

#[derive(Default)]
pub(crate) struct Placed(HashMap<PublicKey, u32>);

impl Placed {
    pub fn read(ledger: &Ledger) -> Result<Self, Refusal> {
        Ok(Self(tables::all::<(PublicKey, u32)>(ledger, PLACED)?.into_iter().collect()))
    }

    pub fn note(change: Change, key: PublicKey, version: u32) -> Change {
        change.put(PLACED, &key.0.to_string(), tables::encode(&(key, version)))
    }

    /// The version, in any history, that last chose this entry's place.
    pub fn since(&self, entry: &AgentEntry) -> u32 {
        let noted = self.0.get(&entry.key).filter(|_| entry.until.is_none());
        noted.map_or(entry.since, |&it| it.max(entry.since))
    }
}
