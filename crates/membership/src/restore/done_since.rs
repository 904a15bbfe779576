//! What people have done in this history, which a keepsake from another must not undo.

use tallyproof_ledger::{Ledger, Revision, Scan};
use tallyproof_serving::blocking::run_queued;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, AUDIT, AuditEntry, OPERATOR};

use super::mark::Mark;
use crate::bars::last_restore;

pub struct DoneSince(Vec<AuditEntry>);

/// For a person's choice of what the registry has already. That makes no edit, but while a restore is
/// unfinished it must outrank a keepsake's all the same.
pub async fn note_choice(
    ledger: &Ledger,
    by: &str,
    action: &str,
    name: &str,
) -> Result<(), Refusal> {
    if Mark::read(ledger)?.is_none() {
        return Ok(());
    }
    let shared = ledger.clone();
    if !run_queued(move || DoneSince::the_restore(&shared)).await?.changed(action, name) {
        let change = tables::audited(by, action, &format!("{name} as it is"));
        ledger.change(change, ledger_deadline()).await?;
    }
    Ok(())
}

impl DoneSince {
    pub fn the_restore(ledger: &Ledger) -> Result<Self, Refusal> {
        Self::read(ledger, last_restore(ledger)?.unwrap_or(0))
    }

    pub fn read(ledger: &Ledger, revision: Revision) -> Result<Self, Refusal> {
        let (mut entries, mut after) = (Vec::new(), None);
        loop {
            let page = Scan { after, reverse: true, limit: 1000, ..Scan::default() };
            let mut rows = ledger.scan(AUDIT, page)?;
            rows.retain(|row| row.revision > revision);
            let page = rows.iter().flat_map(tables::decode::<AuditEntry>);
            entries.extend(page.filter(|it| it.by != OPERATOR));
            let Some(last) = rows.pop() else { return Ok(Self(entries)) };
            after = Some(last.key);
        }
    }

    pub fn subjects(&self, action: &str) -> impl Iterator<Item = &str> {
        self.0.iter().filter(move |it| it.action == action).map(|it| &*it.subject)
    }

    /// For the registry's edits. Each part of their subjects starts with the name of what it changes.
    pub fn changed(&self, action: &str, name: &str) -> bool {
        let mut parts = self.subjects(action).flat_map(|it| it.split(", ").chain([it]));
        parts.any(|it| it.strip_prefix(name).is_some_and(|rest| rest.starts_with(' ')))
    }
}
