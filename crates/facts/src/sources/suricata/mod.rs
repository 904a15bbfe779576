//! Signatures from the recent alerts in Suricata's `eve.json`.

mod event;
mod threads;

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tallyproof_files as files;
use tallyproof_question::SIGNATURE_SOURCES;
use tallyproof_question::spelling::cves_in;

use self::event::{alert_in, times_in};
use super::{CLOCK_SLACK_S, Reader, cannot_read, facts};
use crate::tail::{Entry, Position, Tail};
use crate::{Facts, SuricataConfig};

pub const NAMES: &[&str] = &["signatures", SIGNATURE_SOURCES];
const MAX_SIGNATURES: usize = 10_000;

pub struct Suricata {
    log: Tail,
    /// While Suricata writes a log for each thread, and not `log`.
    threads: BTreeMap<PathBuf, Tail>,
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
    #[serde(default)]
    thread_positions: BTreeMap<PathBuf, Position>,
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
        let mut alerts = (alerts.filter(|it: &Alerts| it.log == config.log))
            .unwrap_or_else(|| Alerts::new(&config.log));
        // An earlier release may have saved texts whose CVEs it did not find.
        for (name, seen) in alerts.last_seen.clone() {
            cves_in(&name).into_iter().for_each(|cve| alerts.note(cve, seen));
        }
        let threads = alerts.thread_positions.iter();
        Self {
            log: Tail::new(&config.log, alerts.position),
            threads: threads.map(|(log, at)| (log.clone(), Tail::new(log, Some(*at)))).collect(),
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
        let logs = threads::logs_beside(path).with_context(cannot_read(path))?;
        // During a rotation, the threads may have no logs for a moment.
        if logs.is_empty() && (self.threads.is_empty() || !files::is_absent(path)) {
            self.threads.clear();
            return alerts.read(&mut self.log, since, now);
        }
        // What was logged before the threads' logs began still counts.
        if self.threads.is_empty() {
            alerts.read(&mut Tail::new(path, None).apart_from(logs.clone()), since, now)?;
        }
        for log in logs {
            self.threads.entry(log).or_insert_with_key(|log| Tail::new(log, None));
        }
        let is_past = |time: &Timestamp| time.duration_since(now).as_secs() <= CLOCK_SLACK_S;
        let mut latest = Some(alerts.last_logged).filter(is_past);
        let mut gone = Vec::new();
        for log in self.threads.values_mut() {
            let read = alerts.read(log, since, now);
            latest = latest.max(Some(alerts.last_logged).filter(is_past));
            // No line of another thread shows where this one's gap ends.
            if std::mem::take(&mut alerts.is_in_gap) {
                alerts.last_unread = now;
                gone.extend(Some(log.path().to_owned()).filter(|it| !it.exists()));
            }
            read?;
        }
        self.threads.retain(|log, _| !gone.contains(log));
        alerts.last_logged = latest.unwrap_or(Timestamp::MIN);
        Ok(())
    }

    fn save(&mut self) {
        let threads =
            self.threads.iter().filter_map(|(log, it)| Some((log.clone(), it.position()?)));
        let before = self.alerts.positions();
        self.alerts.position = self.log.position().or(self.alerts.position);
        self.alerts.thread_positions = threads.collect();
        let after = self.alerts.positions();
        if after.is_empty() {
            return;
        }
        let has_left = |(log, at): (&PathBuf, &Position)| {
            after.get(log).is_none_or(|now| !now.is_in_same_file(at))
        };
        let was_rotated = before.iter().any(has_left);
        if was_rotated {
            // What went missing while the clock was ahead must not count until that date. Doing this
            // at every reading would forget it whenever a host starts with its clock behind.
            let Alerts { last_lost, last_unreadable, last_unread, .. } = &mut self.alerts;
            for time in [last_lost, last_unreadable, last_unread] {
                *time = Timestamp::now().min(*time);
            }
        }
        if let Some(path) = &self.saved
            && (was_rotated || before.len() < after.len() || !self.is_saved)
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
                self.threads.clear();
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
            "{} is missing or has not grown in {} s; is Suricata running, with `stats` among its eve-log types?",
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
        let names = self.alerts.last_seen.keys().cloned().collect();
        Ok(facts([("signatures", names), (SIGNATURE_SOURCES, json!(["suricata"]))]))
    }
}

impl Alerts {
    fn new(log: &Path) -> Self {
        Self {
            log: log.into(),
            position: None,
            thread_positions: BTreeMap::new(),
            oldest: Timestamp::MIN,
            last_seen: BTreeMap::new(),
            last_logged: Timestamp::MIN,
            last_lost: Timestamp::MIN,
            last_unreadable: Timestamp::MIN,
            last_unread: Timestamp::MIN,
            is_in_gap: false,
        }
    }

    fn positions(&self) -> BTreeMap<PathBuf, Position> {
        let own = self.position.map(|it| (self.log.clone(), it));
        self.thread_positions.clone().into_iter().chain(own).collect()
    }

    fn read(&mut self, log: &mut Tail, since: SystemTime, now: Timestamp) -> Result<()> {
        let mut has_grown = false;
        let read = log.read(since, |entry| match entry {
            Entry::Line(line) => {
                has_grown = true;
                self.take(&String::from_utf8_lossy(line), now);
            }
            Entry::Lost(None) => self.is_in_gap = true,
            Entry::Lost(Some(until)) => {
                self.last_unread = self.last_unread.max(until.try_into().unwrap_or(now));
            }
        });
        // A rotation gives files new times, but leaves the log empty.
        if let Some(log) = fs::metadata(log.path()).ok().filter(|it| has_grown && it.len() > 0) {
            self.last_logged = log.modified()?.try_into()?;
        }
        match read {
            // Logs whose names hold their dates are read as the rotated files of one that never
            // exists. If there are none either, the silence tells.
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            read => read.with_context(cannot_read(log.path())),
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
        event.alert.names().for_each(|name| self.note(name, event.timestamp));
    }

    fn note(&mut self, name: String, time: Timestamp) {
        let is_lost = self.last_seen.len() >= MAX_SIGNATURES && !self.last_seen.contains_key(&name);
        let seen = match is_lost {
            true => &mut self.last_lost,
            false => self.last_seen.entry(name).or_insert(time),
        };
        *seen = time.max(*seen);
    }
}
