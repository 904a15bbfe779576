//! What the facts about packages hold, on any platform.

use std::collections::BTreeMap;

use serde_json::{Map, Value, json};
use tallyproof_question::{Scheme, compare_versions};

use super::facts;
use crate::Facts;

pub const NAMES: &[&str] = &[
    "packages",
    "newer_packages",
    "source_packages",
    "newer_source_packages",
    "package_manager",
    "other_packages",
];

#[derive(Default)]
pub struct Installed {
    packages: Versions,
    sources: Versions,
}

/// Each name's versions, oldest first, with the manager that installed each.
#[derive(Default)]
struct Versions(BTreeMap<String, Vec<(String, &'static str)>>);

impl Versions {
    fn add(&mut self, manager: &'static str, (name, version): (&str, &str)) {
        let versions = self.0.entry(name.into()).or_default();
        if versions.iter().all(|it| it.0 != version) {
            let order = |other| compare_versions(Scheme::of_manager(manager), other, version);
            let at = versions.iter().position(|it| order(&it.0).is_some_and(|it| it.is_gt()));
            versions.insert(at.unwrap_or(versions.len()), (version.into(), manager));
        }
    }

    /// The oldest of each name, because most questions look for unpatched software, and the others.
    fn into_maps(self) -> [Value; 2] {
        let (mut oldest, mut newer) = (Map::new(), Map::new());
        for (name, versions) in self.0 {
            let mut versions = Vec::from_iter(versions.into_iter().map(|it| it.0));
            oldest.insert(name.clone(), versions.remove(0).into());
            newer.extend((!versions.is_empty()).then(|| (name, Value::from(versions))));
        }
        [oldest.into(), newer.into()]
    }
}

impl Installed {
    /// For a package that is its own source.
    pub fn add(&mut self, manager: &'static str, name: &str, version: &str) {
        self.add_built(manager, (name, version), (name, version));
    }

    /// The name and version of a package, and those of the source that it was built from.
    pub fn add_built(&mut self, manager: &'static str, own: (&str, &str), source: (&str, &str)) {
        self.packages.add(manager, own);
        self.sources.add(manager, source);
    }

    #[cfg(target_os = "linux")]
    pub fn is_empty(&self) -> bool {
        self.packages.0.is_empty()
    }

    /// `None` if nothing is installed, which is true of no real host.
    pub fn into_facts(self) -> Option<Facts> {
        let mut counts = BTreeMap::<_, usize>::new();
        self.packages.0.values().flatten().for_each(|it| *counts.entry(it.1).or_default() += 1);
        let (usual, _) = counts.into_iter().max_by_key(|it| it.1)?;
        let mut others = Vec::new();
        for (name, versions) in &self.packages.0 {
            for (version, manager) in versions.iter().filter(|it| it.1 != usual) {
                others.push(json!({"name": name, "version": version, "manager": manager}));
            }
        }
        let [[oldest, newer], [sources, newer_sources]] =
            [self.packages, self.sources].map(Versions::into_maps);
        Some(facts([
            ("packages", oldest),
            ("newer_packages", newer),
            ("source_packages", sources),
            ("newer_source_packages", newer_sources),
            ("package_manager", usual.into()),
            ("other_packages", others.into()),
        ]))
    }
}
