//! A hunt's matches, one by one, in the order in which they were saved.

use std::sync::Arc;

use serde::Deserialize;
use serde_json::Value;
use serde_json::value::RawValue;
use tallyproof_hunts::{Kept, Match, Proof, Results, Row, Shape};
use tallyproof_ledger::Ledger;
use tallyproof_question::{Question, SEEN};
use tallyproof_registry::Registry;
use tallyproof_serving::refusal::Refusal;
use tallyproof_sketch::values::canonical;
use utoipa::IntoParams;

use super::report::entry;
use super::shelf::Loaded;
use super::stored::{read_batch, time};

#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct WhichRows {
    /// Only the matches whose value is this, or has it as an element, given as JSON.
    pub value: Option<String>,
    /// Leave out this many of the first matches.
    pub after: Option<u64>,
    /// Look at no more matches than this. Without it, at all.
    pub limit: Option<u64>,
}

/// Reads from the ledger, so use it only where blocking is allowed.
pub struct Matches {
    ledger: Ledger,
    hunt: Arc<Loaded>,
    /// The numbers of the matches that are still to come.
    wanted: std::ops::Range<u64>,
    sought: Option<Sought>,
    /// The rest of the present batch.
    batch: (std::vec::IntoIter<Match>, Saved),
}

/// What a value must have, or else be. A value that is not a list is its own one element.
struct Sought {
    element: Option<u32>,
    list: Option<String>,
}

/// A batch's number, and its time.
type Saved = (usize, i64);

impl Matches {
    pub fn new(ledger: Ledger, hunt: Arc<Loaded>, which: &WhichRows) -> Result<Self, Refusal> {
        let not_json =
            || Refusal::bad_request("`value` must be JSON, so put text in double quotes");
        let text =
            which.value.as_deref().map(|it| canonical(it).ok_or_else(not_json)).transpose()?;
        let sought = text.map(|it| Sought {
            element: hunt.results().texts.number(&it),
            list: it.starts_with('[').then_some(it),
        });
        let (start, all) = (which.after.unwrap_or(0), hunt.results().row_count());
        let end = match sought {
            Some(Sought { element: None, list: None }) => 0,
            _ => all.min(start.saturating_add(which.limit.unwrap_or(all))),
        };
        Ok(Self { ledger, hunt, wanted: start..end, sought, batch: <_>::default() })
    }

    /// The next match, though its host may no longer be one.
    pub fn next_match(&mut self) -> Result<Option<(Match, Saved)>, Refusal> {
        for number in self.wanted.by_ref() {
            if self.batch.0.len() == 0 {
                let Some((at, skipped)) = self.hunt.results().batch_with_match(number) else {
                    break;
                };
                let mut batch = read_batch(&self.ledger, self.hunt.id, at)?;
                self.batch = (batch.matches.split_off(skipped).into_iter(), (at, batch.at_s));
            }
            let is_wanted = |Match { value, .. }: &Match| {
                self.sought.as_ref().is_none_or(|Sought { element, list }| {
                    element.is_some_and(|it| value.elements().contains(&it))
                        || list.is_some() && self.hunt.results().texts.json(value) == *list
                })
            };
            if let Some(found) = self.batch.0.next().filter(is_wanted) {
                return Ok(Some((found, self.batch.1)));
            }
        }
        Ok(None)
    }

    /// The next match as the API gives it, without the `hidden` paths of a host's facts.
    pub fn next_row(
        &mut self,
        registry: &Registry,
        hidden: &[String],
    ) -> Result<Option<Row>, Refusal> {
        self.next_match()?
            .map(|found| row(found, &self.hunt.results(), registry, hidden))
            .transpose()
    }
}

fn row(
    found: (Match, Saved),
    results: &Results,
    registry: &Registry,
    hidden: &[String],
) -> Result<Row, Refusal> {
    let (Match { agent, value, signature }, (batch, at_s)) = found;
    let (present, state) = results.present(agent, batch);
    let name_now = &entry(registry, present)?.host;
    let (entry, mut json) = (entry(registry, agent)?, results.texts.json(&value));
    let partial = matches!(value, Kept::Elements(Shape::PartOfAList, _));
    let may_hide = results.terms.selects_all_facts() && !hidden.is_empty();
    let hidden = json.as_mut().filter(|_| may_hide).map_or_else(Vec::new, |it| hide(it, hidden));
    let proof = |signature: Box<_>| Proof {
        agent,
        signature: *signature,
        hunt: results.terms_of_batch(batch),
    };
    Ok(Row {
        host: entry.host.clone(),
        store: registry.stores[entry.store.index()].name.clone(),
        region: entry.region.clone(),
        answered_at: time(at_s).to_string(),
        value: json.and_then(|it| RawValue::from_string(it).ok()).unwrap_or_default(),
        partial,
        error: if let Kept::Missing(cause) = value { Some(cause) } else { None },
        // With the signature, a short secret could be guessed.
        proof: signature.filter(|_| hidden.is_empty()).map(proof),
        hidden,
        state,
        renamed_to: (*name_now != entry.host).then(|| name_now.clone()),
    })
}

/// Takes these paths out of the JSON of a host's facts. Returns those that it had.
fn hide(json: &mut String, paths: &[String]) -> Vec<String> {
    let mut facts: Value = serde_json::from_str(json).unwrap_or_default();
    let mut had = |path: &str| remove(&mut facts, &path.to_lowercase());
    let found = paths.iter().filter(|it| had(it) | had(&format!("{SEEN}.{it}"))).cloned().collect();
    *json = facts.to_string();
    found
}

/// Takes out just what a question would count as reading the path.
fn remove(value: &mut Value, path: &str) -> bool {
    let mut any = false;
    match value {
        Value::Array(items) => items.iter_mut().for_each(|it| any |= remove(it, path)),
        Value::Object(members) => members.retain(|key, member| {
            let below = Question::path_below(path, key);
            any |= below.is_some_and(|it| it.is_empty() || remove(member, it));
            below != Some("")
        }),
        _ => {}
    }
    any
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_sensitive_path_leaves_every_item_every_member_and_the_history() {
        let processes = json!([{"name": "a", "command": "secret"}, {"command": "secret"}]);
        let osquery =
            json!({"one": [{"cmdline": "secret", "pid": 1}], "two": {"cmdline": "secret"}});
        let mut json =
            json!({"processes": processes, "seen": {"processes": processes}, "osquery": osquery})
                .to_string();
        let paths = ["osquery.*.cmdline", "processes.command", "till.pin"].map(String::from);
        assert_eq!(hide(&mut json, &paths), paths[..2]);
        assert!(!json.contains("secret") && json.contains(r#""pid":1"#), "{json}");
    }
}
