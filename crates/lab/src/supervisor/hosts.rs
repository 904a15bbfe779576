//! The fleet's hosts and their present facts, which outlast a restart of the lab.

use std::{
    collections::HashMap,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use tallyproof_registry::AgentId;

use crate::{
    Plan,
    inventory::{self, Entry},
    manifest,
};

const GIVEN_FILE: &str = "inventory.jsonl";
const CHANGES_FILE: &str = "changed-facts.jsonl";

/// Reads the user's inventory, and puts it in order of agent ID, which keeps a store together.
pub(super) fn read(path: &Path) -> Result<Vec<Entry>> {
    let mut entries = inventory::read(path)?;
    ensure!(!entries.is_empty(), "{} lists no hosts", path.display());
    entries.sort_unstable_by(|a, b| (&a.store, &a.host).cmp(&(&b.store, &b.host)));
    Ok(entries)
}

/// Every host in order of agent ID, with the facts that it last had. `fleet_dir` keeps a copy of
/// the `given` inventory, so that the user need not give it again.
pub(super) fn load(fleet_dir: &Path, plan: &Plan, given: Option<Vec<Entry>>) -> Result<Vec<Entry>> {
    let (copy, changes) = (fleet_dir.join(GIVEN_FILE), fleet_dir.join(CHANGES_FILE));
    let mut entries = match given {
        None if plan.has_inventory => inventory::read(&copy)?,
        None => plan.fleet().inventory(),
        Some(given) => {
            let old = if copy.exists() { inventory::read(&copy)? } else { Vec::new() };
            let pairs = || old.iter().zip(&given);
            ensure!(
                plan.has_inventory
                    && given.len() == plan.agents
                    && pairs().all(|(old, new)| old.same_labels(new)),
                "this directory holds a fleet with other hosts: use an empty directory"
            );
            if old.is_empty() || pairs().any(|(old, new)| old.facts.get() != new.facts.get()) {
                save(&copy, &given)?;
                let _ = fs::remove_file(&changes);
            }
            given
        }
    };
    let mut changed = changes_so_far(&changes)?;
    for entry in &mut entries {
        if let Some(new) = changed.remove(&entry.host) {
            *entry = new;
        }
    }
    Ok(entries)
}

/// What is kept of the hosts once their agents have started.
pub(super) struct Labels {
    by_host: HashMap<String, (AgentId, String, String)>,
    changes: PathBuf,
}

impl Labels {
    pub fn new(fleet_dir: &Path, entries: Vec<Entry>) -> Self {
        let label =
            |(id, entry): (u32, Entry)| (entry.host, (AgentId(id), entry.store, entry.region));
        Self {
            by_host: (0..).zip(entries).map(label).collect(),
            changes: fleet_dir.join(CHANGES_FILE),
        }
    }

    pub fn agent(&self, host: &str) -> Result<AgentId> {
        Ok(self.by_host.get(host).with_context(|| format!("the fleet has no host {host:?}"))?.0)
    }

    /// Reads and records new facts. A file with any mistake changes nothing.
    pub fn change_facts(&self, file: &Path) -> Result<Vec<(AgentId, Entry)>> {
        let identify = |entry: Entry| {
            let (id, store, region) = self.by_host.get(&entry.host).with_context(|| {
                format!("{}: the fleet has no host {:?}", file.display(), entry.host)
            })?;
            // Labels come from the registry, whatever the file says.
            Ok((*id, Entry { store: store.clone(), region: region.clone(), ..entry }))
        };
        let new = inventory::read(file)?.into_iter().map(identify).collect::<Result<Vec<_>>>()?;
        let mut all = changes_so_far(&self.changes)?;
        all.extend(new.iter().map(|(_, entry)| (entry.host.clone(), entry.clone())));
        save(&self.changes, all.values())?;
        Ok(new)
    }
}

fn changes_so_far(path: &Path) -> Result<HashMap<String, Entry>> {
    let entries = if path.exists() { inventory::read(path)? } else { Vec::new() };
    Ok(entries.into_iter().map(|entry| (entry.host.clone(), entry)).collect())
}

pub(super) fn save<'a>(path: &Path, entries: impl IntoIterator<Item = &'a Entry>) -> Result<()> {
    let mut text = Vec::new();
    inventory::write(entries, &mut text)?;
    manifest::replace(path, &text)
}
