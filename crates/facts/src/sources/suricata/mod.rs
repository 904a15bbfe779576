//! Signatures from the recent alerts in Suricata's `eve.json`.
//!
//! An alert that was read is always given. Any other is denied only if no line is known to be lost,
//! and the alerts add up to Suricata's own count of them.

mod count;
mod event;

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tallyproof_question::SIGNATURE_SOURCES;
use tallyproof_question::spelling::cves_in;

use self::count::Count;
use self::event::{alert_in, counter_in, times_in};
use super::saved::Saved;
use super::{CLOCK_SLACK_S, Reader, cannot_read, facts, gaps};
use crate::tail::{Entry, Position, Tail};
use crate::{Facts, SuricataConfig};

pub const NAMES: &[&str] = &["signatures", SIGNATURE_SOURCES];
const MAX_SIGNATURES: usize = 10_000;
const TOO_MANY: &str = "Suricata has raised over 10,000 signatures; shorten `window_s`";
const UNREADABLE: &str = "one of Suricata's alerts is malformed or over 1 MiB";
const UNREAD: &str = "part of Suricata's log is damaged, or was rotated away unread; keep its rotated files beside it";
const MISCOUNTED: &str = "the alerts in Suricata's log do not add up to `detect.alert` in its \
    `stats` lines, so some may be lost; if `detect.alert_queue_overflow` has grown, raise `packet-alert-max`";
const UNCOUNTED: &str = "no recent `stats` line vouches for Suricata's log: add `stats` to the \
    same eve-log's types, or give the rules that alert without a pause a threshold";

pub struct Suricata {
    log: Tail,
    window: SignedDuration,
    max_silence_s: i64,
    alerts: Alerts,
    /// `alerts` is saved at each rotation and new signature. A restart can read the rest again.
    saved: Saved,
}

/// What the log says, up to `positions`.
#[derive(Serialize, Deserialize)]
struct Alerts {
    log: PathBuf,
    #[serde(default)]
    positions: Vec<Position>,
    /// Earlier releases saved this and the next in place of `positions`.
    #[serde(default, skip_serializing)]
    position: Option<Position>,
    #[serde(default, skip_serializing)]
    thread_positions: BTreeMap<PathBuf, Position>,
    #[serde(skip)]
    has_new_signature: bool,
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
    /// `None` if the log was read by a release that did not count.
    count: Option<Count>,
    /// The time of the latest `stats` line that the alerts did not add up to.
    last_miscounted: Option<Timestamp>,
}

impl Suricata {
    pub fn new(config: &SuricataConfig, data_dir: Option<&Path>) -> Self {
        let saved = Saved::new(data_dir, "suricata.json");
        let mut alerts = (saved.load().filter(|it: &Alerts| it.log == config.log))
            .unwrap_or_else(|| Alerts::new(&config.log));
        // An earlier release may have saved texts whose CVEs it did not find.
        for (name, seen) in alerts.last_seen.clone() {
            cves_in(&name).into_iter().for_each(|cve| alerts.note(cve, seen));
        }
        alerts.positions.extend(alerts.position.iter().chain(alerts.thread_positions.values()));
        Self {
            log: Tail::new(&config.log, alerts.positions.clone()),
            window: SignedDuration::from_secs(config.window_s.into()),
            max_silence_s: config.max_silence_s.into(),
            alerts,
            saved,
        }
    }

    fn catch_up(&mut self, now: Timestamp) -> Result<()> {
        let alerts = &mut self.alerts;
        let oldest = now.checked_sub(self.window)?;
        alerts.oldest = oldest;
        alerts.last_seen.retain(|_, seen| *seen >= oldest);
        let since = UNIX_EPOCH + Duration::from_secs(oldest.as_second().try_into().unwrap_or(0));
        alerts.read(&mut self.log, since, now)
    }

    fn save(&mut self) {
        let before = std::mem::replace(&mut self.alerts.positions, self.log.positions());
        let was_rotated = self.log.was_rotated_since(&before);
        if was_rotated && !before.is_empty() {
            // What went missing while the clock was ahead must not count until that date. Doing this
            // at every reading would forget it whenever a host starts with its clock behind.
            let Alerts { last_lost, last_unreadable, last_unread, last_miscounted, .. } =
                &mut self.alerts;
            for time in [last_lost, last_unreadable, last_unread].into_iter().chain(last_miscounted)
            {
                *time = Timestamp::now().min(*time);
            }
        }
        let has_new_signature = std::mem::take(&mut self.alerts.has_new_signature);
        self.saved.keep(&self.alerts, was_rotated || has_new_signature);
    }
}

impl Reader for Suricata {
    fn read(&mut self) -> Result<Facts> {
        let dropped_before = self.alerts.oldest;
        let mut read = self.catch_up(Timestamp::now());
        // If the clock has gone back or the window has grown, dropped alerts may count again.
        if dropped_before.duration_since(self.alerts.oldest).as_secs() > CLOCK_SLACK_S
            || self.alerts.count.is_none()
        {
            read = read.and_then(|()| {
                self.log = Tail::new(&self.alerts.log, None);
                self.alerts.count = Some(Count::default());
                self.catch_up(Timestamp::now())
            });
            if read.is_err() {
                self.alerts.oldest = dropped_before;
            }
        }
        let gap = read.map(|()| self.alerts.gap(self.max_silence_s));
        self.save();
        let (gap, log) = (gap?, &self.alerts.log);
        let silence = Timestamp::now().duration_since(self.alerts.last_logged);
        ensure!(
            (-CLOCK_SLACK_S..=self.max_silence_s).contains(&silence.as_secs()),
            "{} is missing or has not grown in {} s; is Suricata running, with `stats` among its eve-log types?",
            log.display(),
            self.max_silence_s
        );
        let names = self.alerts.last_seen.keys().cloned().collect();
        let found = facts([("signatures", names), (SIGNATURE_SOURCES, json!(["suricata"]))]);
        Ok(found.into_iter().chain(gaps(gap.map(|why| ("signatures".into(), why)))).collect())
    }
}

impl Alerts {
    fn new(log: &Path) -> Self {
        Self {
            log: log.into(),
            positions: Vec::new(),
            position: None,
            thread_positions: BTreeMap::new(),
            has_new_signature: false,
            oldest: Timestamp::MIN,
            last_seen: BTreeMap::new(),
            last_logged: Timestamp::MIN,
            last_lost: Timestamp::MIN,
            last_unreadable: Timestamp::MIN,
            last_unread: Timestamp::MIN,
            is_in_gap: false,
            count: Some(Count::default()),
            last_miscounted: None,
        }
    }

    /// Why there may be alerts that were not read. Call it after a reading of all the files.
    fn gap(&mut self, max_silence_s: i64) -> Option<&'static str> {
        let now = Timestamp::now();
        let audit = self.count.get_or_insert_default().audit(self.oldest, now);
        self.last_miscounted = self.last_miscounted.max(audit.miscounted_for_good);
        let is_recent = |time| time >= self.oldest;
        let is_fresh =
            |time_s| (-CLOCK_SLACK_S..=max_silence_s).contains(&(now.as_second() - time_s));
        let reasons = [
            (is_recent(self.last_lost), TOO_MANY),
            (is_recent(self.last_unreadable), UNREADABLE),
            (is_recent(self.last_unread) || self.is_in_gap, UNREAD),
            (self.last_miscounted.max(audit.miscounted).is_some_and(is_recent), MISCOUNTED),
            (!audit.whole_until_s.is_some_and(is_fresh), UNCOUNTED),
        ];
        reasons.into_iter().find_map(|(applies, why)| applies.then_some(why))
    }

    fn read(&mut self, log: &mut Tail, since: SystemTime, now: Timestamp) -> Result<()> {
        let mut has_grown = false;
        let read = log.read(since, |entry| match entry {
            Entry::Line(line) => {
                has_grown = true;
                self.take(&String::from_utf8_lossy(line), now);
            }
            // Suricata writes in blocks. Its own count shows whether an alert stays unfinished.
            Entry::Unfinished => {}
            Entry::Lost(None) => self.is_in_gap = true,
            Entry::Lost(Some(until)) => {
                self.last_unread = self.last_unread.max(until.try_into().unwrap_or(now));
            }
        });
        // A rotation gives files new times, but leaves the log empty.
        if let Some(log) = fs::metadata(log.path()).ok().filter(|it| has_grown && it.len() > 0) {
            self.note_activity(log.modified()?.try_into()?);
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
        if let Some(time) = time {
            self.note_activity(time);
        }
        if std::mem::take(&mut self.is_in_gap) {
            self.last_unread = self.last_unread.max(time.unwrap_or(now));
        }
        if let (Some(count), Some((time, counter))) = (&mut self.count, counter_in(line)) {
            return count.add_counter(time, counter);
        }
        let event = alert_in(line).unwrap_or_else(|time| {
            self.last_unreadable = time.max(self.last_unreadable);
            None
        });
        if let (Some(count), Some(event)) = (&mut self.count, &event)
            && event.is_counted()
        {
            count.add_alert(event.timestamp);
        }
        let Some(event) = event.filter(|it| it.timestamp >= self.oldest) else { return };
        event.alert.names().for_each(|name| self.note(name, event.timestamp));
    }

    /// Files are not read in the order of their times. A time ahead of the clock yields to any other.
    fn note_activity(&mut self, time: Timestamp) {
        if time >= self.last_logged
            || self.last_logged.duration_since(Timestamp::now()).as_secs() > CLOCK_SLACK_S
        {
            self.last_logged = time;
        }
    }

    fn note(&mut self, name: String, time: Timestamp) {
        let is_new = !self.last_seen.contains_key(&name);
        let is_lost = is_new && self.last_seen.len() >= MAX_SIGNATURES;
        self.has_new_signature |= is_new && !is_lost;
        let seen = match is_lost {
            true => &mut self.last_lost,
            false => self.last_seen.entry(name).or_insert(time),
        };
        *seen = time.max(*seen);
    }
}
