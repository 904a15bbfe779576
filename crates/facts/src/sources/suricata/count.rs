//! Checks the alerts that were read against `detect.alert`, Suricata's own count of them.
//!
//! That counter starts at 0 with each run of Suricata, and is in each `stats` line. Threads may have
//! a file each, so lines are put in the order of their times first.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::sources::CLOCK_SLACK_S;

/// Threads hand in their counters every 3 s. An alert that is younger than this may not be counted
/// yet, and so can make up for one that is lost.
const LAG_S: i64 = 5;
/// By this age an alert is in its file, and in the counter, even if its thread was held up.
const SETTLED_S: i64 = 60;

/// What a `stats` line says.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Counter {
    pub uptime_s: i32,
    pub alerts: u64,
    /// Those that were raised beyond `packet-alert-max`. They are neither logged nor in `alerts`.
    #[serde(default)]
    pub discarded: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Count {
    /// As of the last `stats` line that no later reading can change.
    settled: Option<Run>,
    /// The lines since.
    recent: Vec<(Timestamp, Line)>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Line {
    /// Those of one second.
    Alerts(u64),
    Stats(Counter),
}

/// One run of Suricata, up to one of its `stats` lines.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Run {
    time: Timestamp,
    counter: Counter,
    /// It is set to the counter after a miscount, so that the next shows too.
    read: u64,
    last_alert_s: Option<i64>,
    whole_until_s: i64,
}

#[derive(Default)]
pub struct Audit {
    /// The latest `stats` line that the alerts do not add up to. Those may yet turn up.
    pub miscounted: Option<Timestamp>,
    /// The same, of the lines that the next audit will not look at again.
    pub miscounted_for_good: Option<Timestamp>,
    /// Any alert that was lost before this Unix time has shown as a miscount.
    pub whole_until_s: Option<i64>,
}

impl Count {
    pub fn add_alert(&mut self, time: Timestamp) {
        match self.recent.last_mut() {
            Some((first, Line::Alerts(number))) if first.as_second() == time.as_second() => {
                (*first, *number) = (time.min(*first), *number + 1);
            }
            _ => self.recent.push((time, Line::Alerts(1))),
        }
    }

    pub fn add_counter(&mut self, time: Timestamp, counter: Counter) {
        self.recent.push((time, Line::Stats(counter)));
    }

    /// Alerts from before `oldest` that no `stats` line has followed are forgotten.
    pub fn audit(&mut self, oldest: Timestamp, now: Timestamp) -> Audit {
        // What is ahead of the clock was written before the clock was set back.
        let is_ahead = |time: Timestamp| time.as_second() > now.as_second() + CLOCK_SLACK_S;
        let place = |time| (!is_ahead(time), time);
        if let Some(settled) = self.settled.filter(|it| !is_ahead(it.time)) {
            self.recent.retain(|it| it.0 > settled.time);
        }
        self.recent.sort_by_key(|it| place(it.0));
        let (mut audit, mut run) = (Audit::default(), self.settled);
        let (mut counted, mut settled) = (0, 0);
        for (at, &(time, line)) in self.recent.iter().enumerate() {
            let Line::Stats(counter) = line else { continue };
            let (next, miscounted) = Run::after(run, &self.recent[counted..at], time, counter);
            (run, counted) = (Some(next), at + 1);
            audit.miscounted = audit.miscounted.max(miscounted);
            if is_ahead(time) || time.as_second() < now.as_second() - SETTLED_S {
                (self.settled, settled, audit.miscounted_for_good) =
                    (run, counted, audit.miscounted);
            }
        }
        self.recent.drain(..settled);
        if settled == counted {
            self.recent.retain(|it| it.0 >= oldest);
        }
        self.recent.shrink_to(2 * self.recent.len());
        Audit { whole_until_s: run.map(|it| it.whole_until_s), ..audit }
    }
}

impl Run {
    /// Takes in a `stats` line and the `alerts` since the `last`. Also gives the time of a miscount.
    fn after(
        last: Option<Self>,
        alerts: &[(Timestamp, Line)],
        time: Timestamp,
        counter: Counter,
    ) -> (Self, Option<Timestamp>) {
        let time_s = time.as_second();
        let started_s = time_s - i64::from(counter.uptime_s);
        let goes_on =
            |it: &Self| counter.uptime_s >= it.counter.uptime_s && started_s < it.time.as_second();
        let same = last.filter(goes_on);
        let mut miscounted = last.filter(|it| same.is_none() && it.is_unproven()).map(|it| it.time);
        let new = Self { time, counter, read: 0, last_alert_s: None, whole_until_s: started_s };
        let mut run = Self { time, counter, ..same.unwrap_or(new) };
        // Both times are rounded, so an alert from about the start may be the last run's, uncounted.
        // A run that has not lasted a second has no later ones to count.
        let is_in_doubt = last.is_some() && same.is_none() && counter.uptime_s > 0;
        let first_s = if is_in_doubt { started_s + 1 } else { started_s - 1 };
        for &(raised, line) in alerts {
            if let Line::Alerts(number) = line
                && (first_s..=time_s).contains(&raised.as_second())
            {
                run.read = run.read.saturating_add(number);
                run.last_alert_s = Some(raised.as_second());
            }
        }
        let calm_s = run.last_alert_s.map_or(i64::MAX, |it| time_s - it);
        if run.read < counter.alerts || run.read > counter.alerts && calm_s > SETTLED_S {
            (run.read, miscounted) = (counter.alerts, miscounted.max(Some(time)));
        }
        if counter.discarded > same.map_or(0, |it| it.counter.discarded) {
            miscounted = miscounted.max(Some(time));
        }
        if run.read == counter.alerts && (calm_s >= LAG_S || same.is_none()) {
            run.whole_until_s = time_s;
        }
        (run, miscounted)
    }

    /// Whether, if it ends here, it has left more than its last moments unchecked. At a clean stop,
    /// the last `stats` line counts every alert.
    fn is_unproven(&self) -> bool {
        self.read != self.counter.alerts && self.time.as_second() - self.whole_until_s > SETTLED_S
    }
}
