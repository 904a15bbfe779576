//! Signatures from the recent alerts in Suricata's `eve.json`.

use std::collections::BTreeMap;
use std::fs;

use anyhow::{Context, Result, ensure};
use jiff::{SignedDuration, Timestamp};
use serde::Deserialize;

use super::{Reader, cannot_read, facts};
use crate::tail::Tail;
use crate::{Facts, SuricataConfig};

const MAX_SIGNATURES: usize = 10_000;

pub struct Suricata {
    log: Tail,
    window: SignedDuration,
    max_silence_s: u64,
    last_seen: BTreeMap<String, Timestamp>,
    /// The time of the latest alert that was dropped because `MAX_SIGNATURES` was reached.
    last_lost: Timestamp,
    /// The time of the latest alert that was malformed or too long.
    last_unreadable: Timestamp,
}

impl Suricata {
    pub fn new(config: &SuricataConfig) -> Self {
        Self {
            log: Tail::new(&config.log),
            window: SignedDuration::from_secs(config.window_s.into()),
            max_silence_s: config.max_silence_s.into(),
            last_seen: BTreeMap::new(),
            last_lost: Timestamp::MIN,
            last_unreadable: Timestamp::MIN,
        }
    }
}

impl Reader for Suricata {
    fn read(&mut self) -> Result<Facts> {
        let oldest = Timestamp::now().checked_sub(self.window)?;
        self.last_seen.retain(|_, seen| *seen >= oldest);
        let read = self.log.read(|line| {
            let event = alert_in(line).unwrap_or_else(|time| {
                self.last_unreadable = time.max(self.last_unreadable);
                None
            });
            let Some(event) = event.filter(|it| it.timestamp >= oldest) else { return };
            for name in event.alert.names() {
                let is_lost =
                    self.last_seen.len() >= MAX_SIGNATURES && !self.last_seen.contains_key(&name);
                let seen = match is_lost {
                    true => &mut self.last_lost,
                    false => self.last_seen.entry(name).or_insert(event.timestamp),
                };
                *seen = event.timestamp.max(*seen);
            }
        });
        let path = self.log.path();
        let written = read.and_then(|()| fs::metadata(path)?.modified());
        let silence = written.with_context(cannot_read(path))?.elapsed().unwrap_or_default();
        ensure!(
            silence.as_secs() <= self.max_silence_s,
            "{} has not grown in {} s; is Suricata running, with `stats` among its eve-log types?",
            path.display(),
            self.max_silence_s
        );
        ensure!(self.last_lost < oldest, "over {MAX_SIGNATURES} signatures; shorten `window_s`");
        ensure!(
            self.last_unreadable < oldest,
            "the alert of {} is malformed or over 1 MiB",
            self.last_unreadable
        );
        Ok(facts([("signatures", self.last_seen.keys().cloned().collect())]))
    }
}

#[derive(Deserialize)]
struct Event {
    timestamp: Timestamp,
    alert: Alert,
}

#[derive(Deserialize)]
struct Alert {
    signature: String,
    signature_id: u64,
    #[serde(default)]
    metadata: Metadata,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Metadata {
    cve: Vec<String>,
}

/// Fails with the time of an alert that cannot be read, or with the present if that is lost too.
fn alert_in(line: &[u8]) -> Result<Option<Event>, Timestamp> {
    // Most lines are flows, and a search is far cheaper than a parse.
    let line = String::from_utf8_lossy(line);
    let event = line.contains("\"alert\"").then(|| serde_json::from_str(&line));
    match event.transpose() {
        Err(_) if line.contains(r#""event_type":"alert""#) => {
            // A line that was cut off by a crash runs into the next, and so has two times.
            let fields = line.split(r#""timestamp":""#).skip(1);
            let times = fields.filter_map(|rest| rest.split('"').next()?.parse().ok());
            Err(times.max().unwrap_or_else(Timestamp::now))
        }
        other => Ok(other.unwrap_or_default()),
    }
}

impl Alert {
    /// The names by which an analyst may ask for an alert: its text, its signature ID and its CVEs.
    fn names(self) -> impl Iterator<Item = String> {
        let cves = self.metadata.cve.into_iter().map(|cve| {
            let number = cve.trim_start_matches(|letter: char| !letter.is_ascii_digit());
            format!("CVE-{}", number.replace('_', "-"))
        });
        [self.signature, format!("sid:{}", self.signature_id)].into_iter().chain(cves)
    }
}
