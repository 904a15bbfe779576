//! One set of facts from many sources.

use std::sync::Arc;

use serde_json::Value;

use crate::Facts;

/// What one source has to say.
pub struct Part {
    /// Names that no dropped file may take, even while this source has nothing under them.
    pub owns: &'static [&'static str],
    /// `None` when the source has failed or gone stale.
    pub facts: Option<Arc<Facts>>,
}

pub fn merge(parts: &[Part]) -> Facts {
    let owners = |name: &str| -> Vec<&Part> {
        parts.iter().filter(|part| part.owns.contains(&name)).collect()
    };
    let mut merged = Facts::new();
    for part in parts {
        for (name, fact) in part.facts.iter().flat_map(|facts| facts.iter()) {
            let owners = owners(name);
            let may_give = owners.is_empty() || part.owns.contains(&name.as_str());
            // YARA and Suricata share `signatures`. Half of that list would pass for all of it.
            let is_whole = owners.iter().all(|owner| owner.facts.is_some());
            if !may_give || !is_whole {
                continue;
            }
            match (merged.get_mut(name), fact) {
                (Some(Value::Array(all)), Value::Array(more)) => {
                    all.extend(more.iter().cloned());
                    all.sort_by(|left, right| left.as_str().cmp(&right.as_str()));
                    all.dedup();
                }
                _ => drop(merged.insert(name.clone(), fact.clone())),
            }
        }
    }
    merged
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn part(owns: &'static [&'static str], facts: Value) -> Part {
        Part { owns, facts: facts.as_object().cloned().map(Arc::new) }
    }

    #[test]
    fn a_shared_list_is_the_union_of_its_sources_or_is_missing() {
        let yara = || part(&["signatures"], json!({"signatures": ["b", "c"]}));
        let suricata = part(&["signatures"], json!({"signatures": ["a", "b"]}));
        assert_eq!(merge(&[yara(), suricata])["signatures"], json!(["a", "b", "c"]));
        assert!(merge(&[yara(), part(&["signatures"], Value::Null)]).is_empty());
    }

    #[test]
    fn a_dropped_file_cannot_stand_in_for_a_source() {
        let dropped = part(&[], json!({"packages": {}, "kernel": "9", "patch": "7.2"}));
        let kernel = part(&["kernel"], json!({"kernel": "6"}));
        let merged = merge(&[kernel, part(&["packages"], Value::Null), dropped]);
        assert_eq!(Value::Object(merged), json!({"kernel": "6", "patch": "7.2"}));
    }
}
