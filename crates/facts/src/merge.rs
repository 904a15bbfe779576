//! One set of facts from many sources.

use std::collections::BTreeSet;

use serde_json::Value;
use tallyproof_question::Fact;

use crate::Facts;

/// The latest facts from one source.
pub struct Part {
    /// The fact names reserved for this source. Files in the drop directory cannot supply them,
    /// even while this source has failed.
    pub owns: &'static [&'static str],
    /// `None` when the source has failed or gone stale.
    pub facts: Option<Facts>,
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
            // YARA and Suricata share `signatures`. If either has failed, omit the fact, because a
            // partial list would look complete.
            let is_whole = owners.iter().all(|owner| owner.facts.is_some());
            if !may_give || !is_whole {
                continue;
            }
            debug_assert!(
                part.owns.is_empty() || fact.undeclared(name).is_none(),
                "declare {:?} of `{name}` in the question crate's `shapes`",
                fact.undeclared(name)
            );
            merged
                .entry(name.clone())
                .and_modify(|all| *all = union(all, fact))
                .or_insert_with(|| fact.clone());
        }
    }
    merged
}

fn union(left: &Fact, right: &Fact) -> Fact {
    let lists = match [left.to_json(), right.to_json()] {
        // Any source may add to `fact_gaps`.
        [Value::Object(left), Value::Object(right)] => {
            return Value::Object(left.into_iter().chain(right).collect()).into();
        }
        [map @ Value::Object(_), _] | [_, map @ Value::Object(_)] => return map.into(),
        lists => lists,
    };
    let names = lists.iter().filter_map(Value::as_array).flatten().filter_map(Value::as_str);
    BTreeSet::from_iter(names).into_iter().map(Value::from).collect()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn part(owns: &'static [&'static str], facts: Value) -> Part {
        Part {
            owns,
            facts: facts.as_object().map(|facts| {
                facts.iter().map(|(name, fact)| (name.clone(), fact.clone().into())).collect()
            }),
        }
    }

    #[test]
    fn a_shared_list_is_the_union_of_its_sources_or_is_missing() {
        let yara = || part(&["signatures"], json!({"signatures": ["b", "c"]}));
        let suricata = part(&["signatures"], json!({"signatures": ["a", "b"]}));
        assert_eq!(merge(&[yara(), suricata])["signatures"].to_json(), json!(["a", "b", "c"]));
        assert!(merge(&[yara(), part(&["signatures"], Value::Null)]).is_empty());
    }

    #[test]
    fn the_gaps_of_all_sources_are_kept() {
        let gap = |owns: &'static [&str]| part(owns, json!({"fact_gaps": {owns[0]: "why"}}));
        let merged =
            merge(&[gap(&["ports"]), gap(&["osquery"]), part(&[], json!({"fact_gaps": 1}))]);
        assert_eq!(merged["fact_gaps"].to_json(), json!({"osquery": "why", "ports": "why"}));
    }

    #[test]
    fn a_dropped_file_cannot_stand_in_for_a_source() {
        let dropped = part(&[], json!({"packages": {}, "kernel": "9", "patch": "7.2"}));
        let kernel = part(&["kernel"], json!({"kernel": "6"}));
        let merged = merge(&[kernel, part(&["packages"], Value::Null), dropped]);
        assert_eq!(Value::Object(crate::to_json(merged)), json!({"kernel": "6", "patch": "7.2"}));
    }
}
