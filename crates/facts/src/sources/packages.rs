//! What the `packages` fact holds, on any platform.

use tallyproof_question::compare_versions;

pub type Versions = serde_json::Map<String, serde_json::Value>;

/// If two versions are installed at once, keeps the older, because questions look for unpatched
/// software.
pub fn add(packages: &mut Versions, name: &str, version: &str) {
    let kept = packages.get(name).and_then(|kept| kept.as_str());
    if kept.is_none_or(|kept| compare_versions(version, kept).is_some_and(|order| order.is_lt())) {
        packages.insert(name.into(), version.into());
    }
}
