//! One line of Suricata's log.

use std::collections::BTreeMap;

use jiff::Timestamp;
use serde::Deserialize;
use tallyproof_question::spelling::{cves_in, cves_in_field};

#[derive(Deserialize)]
pub struct Event {
    pub timestamp: Timestamp,
    pub alert: Alert,
}

#[derive(Deserialize)]
pub struct Alert {
    signature: String,
    signature_id: u64,
    #[serde(default)]
    metadata: BTreeMap<String, Vec<String>>,
    /// Suricata logs this and the next only if it is set up to.
    #[serde(default)]
    references: Vec<String>,
    #[serde(default)]
    rule: String,
}

/// Fails with the time of an alert that cannot be read, or with the present if that is lost too.
pub fn alert_in(line: &str) -> Result<Option<Event>, Timestamp> {
    // Suricata's `prefix` setting puts text such as `@cee: ` first.
    let json =
        line.find('{').filter(|&at| !line[..at].contains('"')).map_or(line, |at| &line[at..]);
    // Most lines are flows, and a search is far cheaper than a parse.
    let event = line.contains("\"alert\"").then(|| serde_json::from_str(json));
    match event.transpose() {
        Err(_) if line.contains(r#""event_type":"alert""#) => {
            Err(times_in(line).max().unwrap_or_else(Timestamp::now))
        }
        other => Ok(other.unwrap_or_default()),
    }
}

/// A line that was cut off by a crash runs into the next, and so has two times.
pub fn times_in(line: &str) -> impl Iterator<Item = Timestamp> {
    let fields = line.split(r#""timestamp":"#).skip(1);
    fields.filter_map(|rest| rest.split('"').nth(1)?.parse().ok())
}

impl Alert {
    /// The names by which an analyst may ask for an alert: its text, its signature ID and its CVEs.
    pub fn names(self) -> impl Iterator<Item = String> {
        let mut cves = [cves_in(&self.signature), cves_in(&self.rule)].concat();
        for (key, values) in &self.metadata {
            cves.extend(values.iter().flat_map(|value| cves_in_field(key, value)));
        }
        // `reference:cve,2030-1111` is logged as that number after the address of MITRE's list.
        cves.extend(self.references.iter().flat_map(|it| cves_in_field(it, it)));
        [self.signature, format!("sid:{}", self.signature_id)].into_iter().chain(cves)
    }
}
