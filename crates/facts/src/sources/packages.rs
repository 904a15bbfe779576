//! What the facts about packages hold, on any platform.

use std::collections::BTreeMap;

use serde_json::{Map, Value};
use tallyproof_question::compare_versions;

use super::facts;
use crate::Facts;

pub const NAMES: &[&str] = &["packages", "newer_packages"];

/// Each package's versions, oldest first.
pub type Versions = BTreeMap<String, Vec<String>>;

pub fn add(packages: &mut Versions, name: &str, version: &str) {
    let versions = packages.entry(name.into()).or_default();
    if versions.iter().all(|it| it != version) {
        let is_newer = |it: &String| compare_versions(it, version).is_some_and(|it| it.is_gt());
        let at = versions.iter().position(is_newer).unwrap_or(versions.len());
        versions.insert(at, version.into());
    }
}

/// `packages` has the oldest version, because most questions look for unpatched software.
pub fn to_facts(packages: Versions) -> Facts {
    let (mut oldest, mut newer) = (Map::new(), Map::new());
    for (name, mut versions) in packages {
        oldest.insert(name.clone(), versions.remove(0).into());
        newer.extend((!versions.is_empty()).then(|| (name, Value::from(versions))));
    }
    facts([("packages", oldest.into()), ("newer_packages", newer.into())])
}
