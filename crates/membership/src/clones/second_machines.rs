//! What is remembered of the second machines that have had a host's key or name.
//!
//! A doubt ends once such a machine stops, or has a key of its own. That says nothing of
//! whether it matched. So whoever relies on an earlier no of the host must read these too.

use std::sync::{Arc, Mutex};

use tallyproof_ledger::{Change, Ledger, Revision, Row, Scan};
use tallyproof_registry::{PublicKey, Registry};
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{CLONES, SECOND_MACHINES};

use crate::registry::Fleet;

/// In place of its own key, for a machine that has none.
const SEEN: &str = "seen";

pub struct SecondMachine {
    /// The key that it shared, or had before another machine took its name.
    pub of: PublicKey,
    /// `None` if it was only seen running as a clone.
    pub own_key: Option<PublicKey>,
    /// When it was last seen, or was enrolled with its own key.
    pub revision: Revision,
}

impl SecondMachine {
    fn read(row: &Row) -> Option<Self> {
        let (of, own_key) = row.key.split_once('/')?;
        let key = |text: &str| text.parse().ok().map(PublicKey);
        Some(Self { of: key(of)?, own_key: key(own_key), revision: row.revision })
    }
}

pub(super) fn seen_row(of: &PublicKey) -> String {
    format!("{}/{SEEN}", of.0)
}

/// The open run of the machine that had the key `replaced`, and has run since `holder` took its name.
pub(super) fn replaced_row(holder: &PublicKey, replaced: &PublicKey) -> String {
    format!("{}/replaced-{}", holder.0, replaced.0)
}

/// Adds to the `change` that enrols `own_key` that its machine had the key `of` until then.
pub fn note_parting(
    change: Change,
    (fleet, registry): (&Fleet, &Registry),
    of: &PublicKey,
    own_key: &PublicKey,
) -> Change {
    let Some(agent) = fleet.latest_with_key(registry, of) else { return change };
    let change = change.put(SECOND_MACHINES, &format!("{}/{}", of.0, own_key.0), "");
    match fleet.successor(registry, agent).and_then(|it| registry.agent_key(it)) {
        Some(holder) if holder != *of => change.delete(CLONES, &replaced_row(&holder, of)),
        _ => change,
    }
}

/// The table, as it was at this revision.
#[derive(Default)]
pub(super) struct Cache(Mutex<(Revision, Arc<[SecondMachine]>)>);

impl Cache {
    pub fn read(&self, ledger: &Ledger) -> Result<Arc<[SecondMachine]>, Refusal> {
        let mut cached = self.0.lock().expect("nothing panics while holding these");
        let revision = *ledger.watch(SECOND_MACHINES).borrow();
        if cached.0 != revision || revision == 0 {
            let rows = ledger.scan(SECOND_MACHINES, Scan::default())?;
            let mut all = Vec::from_iter(rows.iter().filter_map(SecondMachine::read));
            all.sort_by_key(|it| it.revision);
            *cached = (revision, all.into());
        }
        Ok(Arc::clone(&cached.1))
    }
}
