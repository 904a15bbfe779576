//! Signatures from the recent alerts in Suricata's `eve.json`.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use tallyproof_files as files;

use super::{CLOCK_SLACK_S, Reader, cannot_read, facts};
use crate::tail::{Entry, Position, Tail};
use crate::{Facts, SuricataConfig};

const MAX_SIGNATURES: usize = 10_000;

pub struct Suricata {
    log: Tail,
    window: SignedDuration,
    max_silence_s: i64,
    alerts: Alerts,
    /// Where `alerts` is kept. It is saved at each rotation, since a restart can read the rest again.
    saved: Option<PathBuf>,
    is_saved: bool,
}

/// What the log says, up to `position`.
#[derive(Serialize, Deserialize)]
struct Alerts {
    log: PathBuf,
    position: Option<Position>,
    /// Earlier alerts have been dropped.
    oldest: Timestamp,
    last_seen: BTreeMap<String, Timestamp>,
    last_logged: Timestamp,
    /// The time of the latest alert that was dropped because `MAX_SIGNATURES` was reached.
    last_lost: Timestamp,
    /// The time of the latest alert that was malformed or too long.
    last_unreadable: Timestamp,
    /// The end of the latest stretch of the log that was rotated away unread.
    last_unread: Timestamp,
    /// Whether such a stretch ends only at the next line.
    is_in_gap: bool,
}

impl Suricata {
    pub fn new(config: &SuricataConfig, data_dir: Option<&Path>) -> Self {
        let saved = data_dir.map(|it| it.join("suricata.json"));
        let alerts = saved.as_ref().and_then(|it| serde_json::from_slice(&fs::read(it).ok()?).ok());
        let alerts = (alerts.filter(|it: &Alerts| it.log == config.log))
            .unwrap_or_else(|| Alerts::new(&config.log));
        Self {
            log: Tail::new(&config.log, alerts.position),
            window: SignedDuration::from_secs(config.window_s.into()),
            max_silence_s: config.max_silence_s.into(),
            alerts,
            saved,
            is_saved: true,
        }
    }

    fn catch_up(&mut self, now: Timestamp) -> Result<()> {
        let (alerts, path) = (&mut self.alerts, &self.log.path().to_owned());
        let oldest = now.checked_sub(self.window)?;
        alerts.oldest = oldest;
        alerts.last_seen.retain(|_, seen| *seen >= oldest);
        let since = UNIX_EPOCH + Duration::from_secs(oldest.as_second().try_into().unwrap_or(0));
        let mut has_grown = false;
        let read = self.log.read(since, |entry| match entry {
            Entry::Line(line) => {
                has_grown = true;
                alerts.take(&String::from_utf8_lossy(line), now);
            }
            Entry::Lost(None) => alerts.is_in_gap = true,
            Entry::Lost(Some(until)) => {
                alerts.last_unread = alerts.last_unread.max(until.try_into().unwrap_or(now));
            }
        });
        // A rotation gives files new times, but leaves the log empty.
        if let Some(log) = fs::metadata(path).ok().filter(|it| has_grown && it.len() > 0) {
            alerts.last_logged = log.modified()?.try_into()?;
        }
        read.with_context(cannot_read(path))
    }

    fn save(&mut self) {
        let Some(position) = self.log.position() else { return };
        let before = self.alerts.position.replace(position);
        let was_rotated = before.is_some_and(|it| !it.is_in_same_file(&position));
        if was_rotated {
            // What went missing while the clock was ahead must not count until that date. Doing this
            // at every reading would forget it whenever a host starts with its clock behind.
            let Alerts { last_lost, last_unreadable, last_unread, .. } = &mut self.alerts;
            for time in [last_lost, last_unreadable, last_unread] {
                *time = Timestamp::now().min(*time);
            }
        }
        if let Some(path) = &self.saved
            && (was_rotated || before.is_none() || !self.is_saved)
        {
            let json = serde_json::to_vec(&self.alerts).map_err(Into::into);
            let saved = json.and_then(|json| files::write_secret(path, &json));
            if let (Err(error), true) = (&saved, self.is_saved) {
                tracing::warn!("{error:#}");
            }
            self.is_saved = saved.is_ok();
        }
    }
}

impl Reader for Suricata {
    fn read(&mut self) -> Result<Facts> {
        let dropped_before = self.alerts.oldest;
        let mut read = self.catch_up(Timestamp::now());
        // The clock has gone back or the window has grown, so dropped alerts may count again.
        if dropped_before.duration_since(self.alerts.oldest).as_secs() > CLOCK_SLACK_S {
            read = read.and_then(|()| {
                self.log = Tail::new(&self.alerts.log, None);
                self.catch_up(Timestamp::now())
            });
            if read.is_err() {
                self.alerts.oldest = dropped_before;
            }
        }
        self.save();
        read?;
        let Alerts { log, oldest, last_lost, last_unreadable, last_unread, .. } = &self.alerts;
        let silence = Timestamp::now().duration_since(self.alerts.last_logged);
        ensure!(
            (-CLOCK_SLACK_S..=self.max_silence_s).contains(&silence.as_secs()),
            "{} has not grown in {} s; is Suricata running, with `stats` among its eve-log types?",
            log.display(),
            self.max_silence_s
        );
        ensure!(last_lost < oldest, "over {MAX_SIGNATURES} signatures; shorten `window_s`");
        ensure!(
            last_unreadable < oldest,
            "the alert of {last_unreadable} is malformed or over 1 MiB"
        );
        ensure!(
            last_unread < oldest && !self.alerts.is_in_gap,
            "part of {} was rotated away unread; keep the rotated files beside it",
            log.display()
        );
        Ok(facts([("signatures", self.alerts.last_seen.keys().cloned().collect())]))
    }
}

impl Alerts {
    fn new(log: &Path) -> Self {
        Self {
            log: log.into(),
            position: None,
            oldest: Timestamp::MIN,
            last_seen: BTreeMap::new(),
            last_logged: Timestamp::MIN,
            last_lost: Timestamp::MIN,
            last_unreadable: Timestamp::MIN,
            last_unread: Timestamp::MIN,
            is_in_gap: false,
        }
    }

    fn take(&mut self, line: &str, now: Timestamp) {
        let time = times_in(line).next();
        self.last_logged = time.unwrap_or(self.last_logged);
        if std::mem::take(&mut self.is_in_gap) {
            self.last_unread = self.last_unread.max(time.unwrap_or(now));
        }
        let event = alert_in(line).unwrap_or_else(|time| {
            self.last_unreadable = time.max(self.last_unreadable);
            None
        });
        let Some(event) = event.filter(|it| it.timestamp >= self.oldest) else { return };
        for name in event.alert.names() {
            let is_lost =
                self.last_seen.len() >= MAX_SIGNATURES && !self.last_seen.contains_key(&name);
            let seen = match is_lost {
                true => &mut self.last_lost,
                false => self.last_seen.entry(name).or_insert(event.timestamp),
            };
            *seen = event.timestamp.max(*seen);
        }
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
fn alert_in(line: &str) -> Result<Option<Event>, Timestamp> {
    // Most lines are flows, and a search is far cheaper than a parse.
    let event = line.contains("\"alert\"").then(|| serde_json::from_str(line));
    match event.transpose() {
        Err(_) if line.contains(r#""event_type":"alert""#) => {
            Err(times_in(line).max().unwrap_or_else(Timestamp::now))
        }
        other => Ok(other.unwrap_or_default()),
    }
}

/// A line that was cut off by a crash runs into the next, and so has two times.
fn times_in(line: &str) -> impl Iterator<Item = Timestamp> {
    let fields = line.split(r#""timestamp":"#).skip(1);
    fields.filter_map(|rest| rest.split('"').nth(1)?.parse().ok())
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
