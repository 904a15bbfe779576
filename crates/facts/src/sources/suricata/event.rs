//! One line of Suricata's log.

use std::collections::BTreeMap;

use jiff::Timestamp;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Value;
use tallyproof_question::spelling::{cves_in, cves_in_field};

use super::count::Counter;

#[derive(Deserialize)]
pub struct Event {
    pub timestamp: Timestamp,
    #[serde(default)]
    event_type: String,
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

#[derive(Deserialize)]
struct Statistics {
    timestamp: Timestamp,
    stats: Counters,
}

/// Suricata can be set to leave out those that are 0, and to give them by thread in place of totals.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Counters {
    uptime: i32,
    detect: Option<Value>,
    threads: BTreeMap<String, Value>,
}

/// Suricata's `prefix` setting puts text such as `@cee: ` first.
fn json_in(line: &str) -> &str {
    line.find('{').filter(|&at| !line[..at].contains('"')).map_or(line, |at| &line[at..])
}

pub fn counter_in(line: &str) -> Option<(Timestamp, Counter)> {
    let json = line.contains("\"stats\"").then(|| json_in(line))?;
    let Statistics { timestamp, stats } = serde_json::from_str(json).ok()?;
    let by_thread = || stats.threads.values().map(|it| &it["detect"]).collect();
    let parts = stats.detect.as_ref().map_or_else(by_thread, |total| vec![total]);
    let sum = |name: &str| {
        let mut each = parts.iter().filter_map(|it| it.get(name));
        each.try_fold(0_u64, |sum, it| Some(sum.saturating_add(it.as_u64()?)))
    };
    let (alerts, discarded) = (sum("alert")?, sum("alert_queue_overflow")?);
    Some((timestamp, Counter { uptime_s: stats.uptime, alerts, discarded }))
}

/// Fails with the time of an alert that cannot be read, or with the present if that is lost too.
pub fn alert_in(line: &str) -> Result<Option<Event>, Timestamp> {
    let json = json_in(line);
    // Most lines are flows, and a search is far cheaper than a parse.
    let event = line.contains("\"alert\"").then(|| serde_json::from_str(json));
    match event {
        Some(Ok(event)) => Ok(Some(event)),
        _ if may_be_alert(line, json) => Err(times_in(line).max().unwrap_or_else(Timestamp::now)),
        _ => Ok(None),
    }
}

/// Whether an event in the line is called an alert, or was cut off before it said what it is.
fn may_be_alert(line: &str, json: &str) -> bool {
    let is_word =
        |kind: &&str| kind.bytes().all(|it| it.is_ascii_alphanumeric() || b"_-".contains(&it));
    let kinds = Vec::from_iter(texts_of(line, r#""event_type""#).filter(is_word));
    kinds.contains(&"alert")
        || kinds.len() < line.matches(r#""timestamp""#).count()
            && serde_json::from_str::<IgnoredAny>(json).is_err()
}

/// A line that was cut off by a crash runs into the next, and so has two times.
pub fn times_in(line: &str) -> impl Iterator<Item = Timestamp> {
    texts_of(line, r#""timestamp""#).filter_map(|it| it.parse().ok())
}

/// Each whole text that follows `key`, in JSON that may be damaged.
fn texts_of<'a>(line: &'a str, key: &'a str) -> impl Iterator<Item = &'a str> {
    line.split(key).skip(1).filter_map(|rest| {
        let value = rest.trim_start().strip_prefix(':')?.trim_start();
        Some(value.strip_prefix('"')?.split_once('"')?.0)
    })
}

impl Event {
    /// A `drop` event repeats an alert that has a line of its own.
    pub fn is_counted(&self) -> bool {
        self.event_type == "alert"
    }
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
