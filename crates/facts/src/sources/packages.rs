//! What the facts about packages hold, on any platform.

use std::collections::BTreeMap;

use serde_json::{Map, Value, json};
use tallyproof_question::{Scheme, compare_versions};

use super::facts;
use crate::Facts;

pub const NAMES: &[&str] = &["packages", "newer_packages", "package_manager", "other_packages"];

/// Each package's versions, oldest first, with the manager that installed each.
#[derive(Default)]
pub struct Installed(BTreeMap<String, Vec<(String, &'static str)>>);

impl Installed {
    pub fn add(&mut self, manager: &'static str, name: &str, version: &str) {
        let versions = self.0.entry(name.into()).or_default();
        if versions.iter().all(|it| it.0 != version) {
            let order = |other| compare_versions(Scheme::of_manager(manager), other, version);
            let at = versions.iter().position(|it| order(&it.0).is_some_and(|it| it.is_gt()));
            versions.insert(at.unwrap_or(versions.len()), (version.into(), manager));
        }
    }

    #[cfg(target_os = "linux")]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// `packages` has the oldest version, because most questions look for unpatched software.
    /// `None` if nothing is installed, which is true of no real host.
    pub fn into_facts(self) -> Option<Facts> {
        let mut counts = BTreeMap::<_, usize>::new();
        self.0.values().flatten().for_each(|it| *counts.entry(it.1).or_default() += 1);
        let (usual, _) = counts.into_iter().max_by_key(|it| it.1)?;
        let (mut oldest, mut newer, mut others) = (Map::new(), Map::new(), Vec::new());
        for (name, versions) in self.0 {
            for (version, manager) in versions.iter().filter(|it| it.1 != usual) {
                others.push(json!({"name": name, "version": version, "manager": manager}));
            }
            let mut versions = Vec::from_iter(versions.into_iter().map(|it| it.0));
            oldest.insert(name.clone(), versions.remove(0).into());
            newer.extend((!versions.is_empty()).then(|| (name, Value::from(versions))));
        }
        Some(facts([
            ("packages", oldest.into()),
            ("newer_packages", newer.into()),
            ("package_manager", usual.into()),
            ("other_packages", others.into()),
        ]))
    }
}
