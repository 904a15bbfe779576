//! What people have done in this history, which a keepsake from another must not undo.

use serde::{Deserialize, Serialize};
use tallyproof_ledger::{Change, Changed, Ledger, Revision, Scan};
use tallyproof_registry::{Edit, Registry, Settings};
use tallyproof_serving::blocking::run_queued;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, AUDIT, AuditEntry, OPERATOR, RESTORE_MARK};

use super::mark::Mark;
use crate::bars::last_restore;
use crate::history;
use crate::relay_paths::ZONE_CHANGE;

/// An empty row, which every choice that makes no edit replaces.
const NOTED: &str = "choice-noted";
const SETTINGS_CHANGE: &str = "settings.change";
/// The actions that [`DoneSince::spared`] goes by.
const CHOICES: [&str; 6] =
    [SETTINGS_CHANGE, "store.move", "store.lan", "relay.move", ZONE_CHANGE, "querier.move"];

/// Each action with its subject.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct DoneSince(Vec<(String, String)>);

/// For a person's choice of what `registry` has already. That makes no edit, but while a restore is
/// unfinished it must outrank a keepsake's all the same.
pub async fn note_choice(
    (ledger, registry): (&Ledger, &Registry),
    by: &str,
    action: &str,
    name: &str,
) -> Result<(), Refusal> {
    if Mark::read(ledger)?.is_none() {
        return Ok(());
    }
    let shared = ledger.clone();
    if run_queued(move || DoneSince::the_restore(&shared)).await?.changed(action, name) {
        return Ok(());
    }
    let change = history::expect_newest(ledger, registry)?.put(RESTORE_MARK, NOTED, "");
    let change = tables::also_audited(change, by, action, &format!("{name} as it is"));
    match ledger.change(change, ledger_deadline()).await? {
        Changed::Done(_) => Ok(()),
        Changed::Conflict => Err(Refusal::unavailable("the registry has just changed: try again")),
    }
}

/// Makes `change` conflict with any choice that is noted from now on.
pub fn expect_no_choice(ledger: &Ledger, change: Change) -> Result<Change, Refusal> {
    Ok(change.expect(RESTORE_MARK, NOTED, ledger.get(RESTORE_MARK, NOTED)?.map(|it| it.revision)))
}

impl DoneSince {
    pub fn the_restore(ledger: &Ledger) -> Result<Self, Refusal> {
        Self::read(ledger, last_restore(ledger)?.unwrap_or(0))
    }

    pub fn read(ledger: &Ledger, revision: Revision) -> Result<Self, Refusal> {
        let (mut done, mut after) = (Self::default(), None);
        loop {
            let page = Scan { after, reverse: true, limit: 1000, ..Scan::default() };
            let mut rows = ledger.scan(AUDIT, page)?;
            rows.retain(|row| row.revision > revision);
            for AuditEntry { by, action, subject, .. } in rows.iter().flat_map(tables::decode) {
                done.add(&by, &action, &subject);
            }
            let Some(last) = rows.pop() else { return Ok(done) };
            after = Some(last.key);
        }
    }

    pub fn add(&mut self, by: &str, action: &str, subject: &str) {
        self.0.extend((by != OPERATOR).then(|| (action.into(), subject.into())));
    }

    pub fn and(mut self, more: &Self) -> Self {
        self.0.extend_from_slice(&more.0);
        self
    }

    pub fn only_choices(mut self) -> Self {
        self.0.retain(|it| CHOICES.contains(&&*it.0));
        self
    }

    pub fn subjects(&self, action: &str) -> impl Iterator<Item = &str> {
        self.0.iter().filter(move |it| it.0 == action).map(|it| &*it.1)
    }

    /// For the registry's edits. Each part of their subjects starts with the name of what it changes.
    pub fn changed(&self, action: &str, name: &str) -> bool {
        let mut parts = self.subjects(action).flat_map(|it| it.split(", ").chain([it]));
        parts.any(|it| it.strip_prefix(name).is_some_and(|rest| rest.starts_with(' ')))
    }

    /// What is left of an edit that a keepsake calls for, once it undoes none of this.
    pub fn spared(&self, registry: &Registry, edit: Edit) -> Option<Edit> {
        let (action, name) = match edit {
            Edit::Configure(kept) => {
                let settings = self.with_later_choices(kept, registry.settings);
                return (settings != registry.settings).then_some(Edit::Configure(settings));
            }
            Edit::MoveStore(id, _) | Edit::Shun(id, _) => {
                ("store.move", &registry.stores[id.index()].name)
            }
            Edit::UseLan(id, _) => ("store.lan", &registry.stores[id.index()].name),
            Edit::MoveRelay(id, _) => ("relay.move", &registry.relays[id.index()].name),
            Edit::SetZone(id, _) => (ZONE_CHANGE, &registry.relays[id.index()].name),
            Edit::MoveQuerier(id, _) => ("querier.move", &registry.queriers[id.index()].name),
            _ => return Some(edit),
        };
        (!self.changed(action, name)).then_some(edit)
    }

    fn with_later_choices(&self, kept: Settings, present: Settings) -> Settings {
        let [mut kept, later] = [kept, present].map(|it| serde_json::json!(it));
        for (name, value) in later.as_object().into_iter().flatten() {
            if self.changed(SETTINGS_CHANGE, name) {
                kept[name] = value.clone();
            }
        }
        let mut settings: Settings = serde_json::from_value(kept).expect("it is made of settings");
        // One tolerance may not exceed the other, so the earlier choice gives way.
        let Settings { tolerated_offline: offline, tolerated_absent: absent, .. } = &mut settings;
        match self.changed(SETTINGS_CHANGE, "tolerated_offline") {
            true => *absent = absent.max(*offline),
            false => *offline = offline.min(*absent),
        }
        settings
    }
}
