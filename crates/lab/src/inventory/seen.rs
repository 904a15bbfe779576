//! A simulated host's record: the fact `seen` in its line of the inventory.

use jiff::Timestamp;
use serde_json::Value;
use tallyproof_question::{Covered, Record, Rows};

/// It goes back for ever, and has only the gaps that the host's `fact_gaps` names.
pub struct Listed(pub Value);

impl Record for Listed {
    fn read(&self, list: &str, since_s: Option<u32>, rows: &mut Rows<'_>) -> Covered {
        let Some(entries) = self.0[list].as_array() else { return Covered::Nothing };
        let start = since_s.map(|it| Timestamp::now().as_second() - i64::from(it));
        let is_in_period = |entry: &&Value| last_seen(entry).is_none_or(|it| Some(it) >= start);
        entries.iter().filter(is_in_period).for_each(|entry| rows.push_json(entry));
        Covered::All
    }
}

/// From RFC 3339, or from seconds since 1970.
fn last_seen(entry: &Value) -> Option<i64> {
    match &entry["last_seen"] {
        Value::String(text) => text.parse().ok().map(Timestamp::as_second),
        other => other.as_f64().map(|it| it as i64),
    }
}
