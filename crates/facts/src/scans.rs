//! Scans for published indicators, one at a time, and the two facts that they give.
//!
//! `indicators` has a name only once a scan has found a match or has covered everything. Until then
//! a question about it fails on this host, and is not mistaken for "no". `indicator_scans` says why.

use std::path::PathBuf;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;
use std::{fs, thread};

use anyhow::Result;
use serde_json::{Map, Value, json};
use tallyproof_indicators::scanner::{self, Outcome, Scan};
use tallyproof_indicators::{Indicator, Limits, List};

use crate::age::{INDICATORS_S, MARGIN};
use crate::platform::since_boot;
use crate::{Config, Facts};

pub const NAMES: &[&str] = &["indicators", "indicator_scans"];

/// A thread's timeout does not advance while the host is suspended, so long waits are split into
/// steps of this length.
const MAX_PAUSE: Duration = Duration::from_secs(5);
const LIFETIME: Duration = Duration::from_secs(INDICATORS_S as u64).saturating_sub(MARGIN);
const UNPOISONED: &str = "nothing panics while holding the scans";

/// Runs the indicator scans. Its thread starts when there is something to scan for, and stops when
/// this is dropped.
pub struct Scans(Arc<Shared>);

struct Shared {
    limits: Limits,
    root: PathBuf,
    /// Holds one file per indicator, in which the scanner records the files that did not match.
    directory: PathBuf,
    state: Mutex<State>,
    wake: Condvar,
}

#[derive(Default)]
struct State {
    /// Oldest first.
    entries: Vec<Entry>,
    has_changed: bool,
    has_thread: bool,
}

struct Entry {
    indicator: Arc<Indicator>,
    latest: Option<Finding>,
    /// `None` until its first scan has ended.
    due: Option<Duration>,
}

struct Finding {
    /// `None` if the scanner failed.
    outcome: Option<Outcome>,
    stale_at: Duration,
}

impl Scans {
    pub fn new(config: &Config, directory: PathBuf) -> Self {
        let (limits, root, (state, wake)) =
            (config.indicators.clone(), config.root.clone(), Default::default());
        Self(Arc::new(Shared { limits, root, directory, state, wake }))
    }

    /// Replaces the list of indicators. Results are kept for the indicators that have not changed.
    pub fn set(&self, list: &List) -> Result<()> {
        // Without the directory, every scan reads every file.
        fs::create_dir_all(&self.0.directory).ok();
        let mut state = self.0.state();
        state.set(list);
        if !state.has_thread && !state.entries.is_empty() {
            let shared = self.0.clone();
            thread::Builder::new()
                .name("indicators".into())
                .spawn(move || shared.keep_scanning())?;
            state.has_thread = true;
        }
        self.0.wake.notify_one();
        drop(state);

        let wanted: Vec<_> = list.indicators.iter().map(|it| it.definition.digest()).collect();
        for file in fs::read_dir(&self.0.directory).into_iter().flatten().flatten() {
            if wanted.iter().all(|digest| file.file_name() != **digest) {
                fs::remove_file(file.path()).ok();
            }
        }
        Ok(())
    }

    /// Whether [`Self::facts`] differs from when this was last called.
    pub(crate) fn take_change(&self, now: Duration) -> bool {
        self.0.state().take_change(now)
    }

    pub(crate) fn facts(&self) -> Facts {
        self.0.state().facts()
    }
}

impl Drop for Scans {
    fn drop(&mut self) {
        self.0.state().entries.clear();
        self.0.wake.notify_one();
    }
}

impl Shared {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect(UNPOISONED)
    }

    fn keep_scanning(&self) {
        while let Some(indicator) = self.await_turn() {
            let (name, definition) = (&indicator.name, indicator.definition.clone());
            let (began, cleared) = (since_boot(), self.directory.join(definition.digest()));
            let (limits, root) = (self.limits.clone(), self.root.clone());
            let is_wanted = || self.state().is_wanted(&indicator);
            let outcome = scanner::scan(Scan { definition, limits, root, cleared }, &is_wanted)
                .inspect_err(|error| tracing::warn!(name, "cannot scan: {error:#}"))
                .ok();
            // A scan that was preempted gives no result, and resumes when it is next scheduled.
            if !matches!(outcome, Some(Outcome::Found(_) | Outcome::Clean)) && !is_wanted() {
                continue;
            }
            let due = since_boot() + Duration::from_secs(self.limits.interval_s.into());
            self.state().record(&indicator, Finding { outcome, stale_at: began + LIFETIME }, due);
        }
    }

    /// Waits until a scan is due. `None` once there is nothing to scan for.
    fn await_turn(&self) -> Option<Arc<Indicator>> {
        let mut state = self.state();
        while let Some(next) = state.next() {
            let pause = next.due.unwrap_or_default().saturating_sub(since_boot());
            if pause.is_zero() {
                return Some(next.indicator.clone());
            }
            state = self.wake.wait_timeout(state, pause.min(MAX_PAUSE)).expect(UNPOISONED).0;
        }
        state.has_thread = false;
        None
    }
}

impl State {
    fn set(&mut self, list: &List) {
        let mut old = std::mem::take(&mut self.entries);
        let entry =
            |indicator: &Indicator| match old.iter().position(|it| *it.indicator == *indicator) {
                Some(at) => old.swap_remove(at),
                None => Entry { indicator: indicator.clone().into(), latest: None, due: None },
            };
        self.entries = list.indicators.iter().map(entry).collect();
        self.has_changed = true;
    }

    /// The next indicator to scan for. Unscanned indicators come first, newest first, because an
    /// analyst is probably waiting for them.
    fn next(&self) -> Option<&Entry> {
        self.entries.iter().rev().min_by_key(|entry| entry.due)
    }

    /// Whether a running scan should continue. It stops if a newer indicator has arrived, or if its
    /// own was withdrawn.
    fn is_wanted(&self, indicator: &Arc<Indicator>) -> bool {
        self.next().is_some_and(|next| Arc::ptr_eq(&next.indicator, indicator))
    }

    fn record(&mut self, indicator: &Arc<Indicator>, finding: Finding, due: Duration) {
        let mut entries = self.entries.iter_mut();
        let Some(entry) = entries.find(|it| Arc::ptr_eq(&it.indicator, indicator)) else { return };
        if entry.latest.as_ref().is_none_or(|latest| latest.outcome != finding.outcome) {
            let scan = describe(Some(&finding));
            tracing::info!(name = indicator.name, %scan, "scanned for an indicator");
            self.has_changed = true;
        }
        (entry.latest, entry.due) = (Some(finding), Some(due));
    }

    fn take_change(&mut self, now: Duration) -> bool {
        for entry in &mut self.entries {
            self.has_changed |= entry.latest.take_if(|it| it.stale_at <= now).is_some();
        }
        std::mem::take(&mut self.has_changed)
    }

    fn facts(&self) -> Facts {
        let (mut verdicts, mut scans) = (Map::new(), Map::new());
        for Entry { indicator, latest, .. } in &self.entries {
            let verdict = match latest.as_ref().and_then(|it| it.outcome.as_ref()) {
                Some(Outcome::Found(_)) => Some(true),
                Some(Outcome::Clean) => Some(false),
                _ => None,
            };
            verdicts.extend(verdict.map(|it| (indicator.name.clone(), it.into())));
            scans.insert(indicator.name.clone(), describe(latest.as_ref()));
        }
        let facts = [verdicts, scans].map(|map| Value::Object(map).into());
        NAMES.iter().map(|name| name.to_string()).zip(facts).collect()
    }
}

fn describe(finding: Option<&Finding>) -> Value {
    let (state, path) = match finding.map(|it| &it.outcome) {
        None => ("pending", ""),
        Some(None) => ("failed", ""),
        Some(Some(Outcome::Found(path))) => ("found", &**path),
        Some(Some(Outcome::Clean)) => ("clean", ""),
        Some(Some(Outcome::Unreadable(path))) => ("unreadable", &**path),
        Some(Some(Outcome::OutsideLimits(path))) => ("outside_limits", &**path),
        Some(Some(Outcome::TooLarge(path))) => ("too_large", &**path),
        Some(Some(Outcome::OutOfTime)) => ("out_of_time", ""),
    };
    json!({ "state": state, "path": path })
}

#[cfg(test)]
mod tests {
    use tallyproof_indicators::Definition;

    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    fn list(indicators: &[(&str, &str)]) -> List {
        let indicator = |&(name, path): &(&str, &str)| Indicator {
            name: name.into(),
            definition: Definition { paths: vec![path.into()], ..Definition::default() },
        };
        List { version: 1, indicators: indicators.iter().map(indicator).collect() }
    }

    fn finish_next(state: &mut State, outcome: Option<Outcome>) {
        let next = state.next().unwrap().indicator.clone();
        state.record(&next, Finding { outcome, stale_at: HOUR }, HOUR);
    }

    fn verdicts(state: &State) -> Value {
        state.facts()["indicators"].to_json()
    }

    #[test]
    fn only_a_complete_scan_reports_clean_and_only_until_it_is_stale() {
        let mut state = State::default();
        state.set(&list(&[("a", "/a")]));
        assert_eq!(verdicts(&state), json!({}));
        let gaps = [Outcome::Unreadable, Outcome::OutsideLimits, Outcome::TooLarge];
        let gaps = gaps.map(|gap| Some(gap("/a".into())));
        for unfinished in [None, Some(Outcome::OutOfTime)].into_iter().chain(gaps) {
            finish_next(&mut state, Some(Outcome::Clean));
            finish_next(&mut state, unfinished);
            assert_eq!(verdicts(&state), json!({}));
        }
        finish_next(&mut state, Some(Outcome::Clean));
        assert!(state.take_change(HOUR / 2));
        assert_eq!(verdicts(&state), json!({"a": false}));
        assert!(state.take_change(HOUR));
        assert_eq!(verdicts(&state), json!({}));
    }

    #[test]
    fn a_new_list_keeps_the_verdicts_on_unchanged_indicators_and_no_others() {
        let mut state = State::default();
        state.set(&list(&[("kept", "/a"), ("withdrawn", "/b"), ("changed", "/c")]));
        (0..3).for_each(|_| finish_next(&mut state, Some(Outcome::Clean)));
        state.set(&list(&[("kept", "/a"), ("changed", "/d")]));
        assert_eq!(verdicts(&state), json!({"kept": false}));
    }

    #[test]
    fn a_scan_is_preempted_by_a_newer_indicator_and_then_resumes() {
        let mut state = State::default();
        state.set(&list(&[("old", "/a")]));
        let old = state.next().unwrap().indicator.clone();
        state.set(&list(&[("old", "/a"), ("new", "/b")]));
        assert!(!state.is_wanted(&old));
        finish_next(&mut state, Some(Outcome::Clean));
        assert!(state.is_wanted(&old));
    }
}
