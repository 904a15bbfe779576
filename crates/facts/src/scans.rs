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
use tallyproof_indicators::scanner::{self, Listing, Memory, Outcome, Scan, Scanned};
use tallyproof_indicators::{Finding, Indicator, Limits, Match};

use crate::age::{INDICATORS_S, MARGIN};
use crate::platform::since_boot;
use crate::{Config, Facts};

pub const NAMES: &[&str] = &["indicators", "indicator_scans"];

/// A thread's timeout does not advance while the host is suspended, so long waits are split into
/// steps of this length.
const MAX_PAUSE: Duration = Duration::from_secs(5);
const LIFETIME: Duration = Duration::from_secs(INDICATORS_S as u64).saturating_sub(MARGIN);
const HASH_INDEX: &str = "hashes";
const UNPOISONED: &str = "nothing panics while holding the scans";

/// Runs the indicator scans. Its thread starts when there is something to scan for, and stops when
/// this is dropped.
pub struct Scans(Arc<Shared>);

struct Shared {
    root: PathBuf,
    /// Holds one file per indicator, in which the scanner records the files that did not match its
    /// rules, and the index of hashes that they share.
    directory: PathBuf,
    state: Mutex<State>,
    wake: Condvar,
}

#[derive(Default)]
struct State {
    /// Oldest first.
    entries: Vec<Entry>,
    limits: Limits,
    has_changed: bool,
    has_thread: bool,
    is_tidying: bool,
}

struct Entry {
    indicator: Arc<Indicator>,
    /// Where this host looks for it.
    covers: String,
    latest: Option<Ended>,
    /// When its last scan ended.
    ended_at: Option<Duration>,
    /// `None` until its first scan has ended.
    due: Option<Duration>,
    /// When an analyst last asked for a scan, until one that began later has listed its matches.
    asked_at: Option<Duration>,
    /// The last matches, and when their scan began. Malware that deletes itself is still named here.
    found: Option<(Listing, Duration)>,
}

struct Ended {
    /// `None` if the scanner failed.
    outcome: Option<Outcome>,
    began: Duration,
}

impl Ended {
    /// `Clean` is as old as the oldest reading that it rests on.
    fn new(Scanned { outcome, age_s }: Scanned, began: Duration) -> Self {
        let age = Duration::from_secs(if outcome == Outcome::Clean { age_s.into() } else { 0 });
        match began.checked_sub(age).filter(|_| age < LIFETIME) {
            Some(began) => Self { outcome: Some(outcome), began },
            None => Self { outcome: Some(Outcome::OutOfTime), began },
        }
    }
}

impl Scans {
    pub fn new(config: &Config, directory: PathBuf) -> Self {
        let state = State { limits: config.indicators.clone(), ..State::default() }.into();
        Self(Arc::new(Shared { root: config.root.clone(), directory, state, wake: Condvar::new() }))
    }

    /// Replaces the list of indicators. Results are kept for the indicators that have not changed.
    pub fn set(&self, list: &[Indicator]) -> Result<()> {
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
        // The caller answers questions, so it must not wait for the disk.
        if !state.is_tidying {
            let shared = self.0.clone();
            thread::Builder::new().name("indicators".into()).spawn(move || shared.tidy())?;
            state.is_tidying = true;
        }
        Ok(())
    }

    pub(crate) fn scan_again(&self) {
        self.0.state().scan_again(since_boot());
        self.0.wake.notify_one();
    }

    pub(crate) fn is_scanning_again(&self) -> bool {
        self.0.state().entries.iter().any(|it| it.asked_at.is_some())
    }

    pub(crate) fn findings(&self, now: Duration) -> Vec<Finding> {
        self.0.state().entries.iter().rev().map(|it| it.finding(now)).collect()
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

    /// Deletes the files of withdrawn indicators, until it has caught up with the list.
    fn tidy(&self) {
        let mut done = None;
        loop {
            let files =
                Vec::from_iter(fs::read_dir(&self.directory).into_iter().flatten().flatten());
            let mut state = self.state();
            let list = Vec::from_iter(state.entries.iter().map(|it| it.indicator.clone()));
            if done.as_ref() == Some(&list) {
                return state.is_tidying = false;
            }
            drop(state);
            let digests = done.insert(list).iter().map(|it| it.definition.digest());
            let wanted = Vec::from_iter(digests.chain([HASH_INDEX.into()]));
            for file in files.iter().filter(|file| wanted.iter().all(|it| file.file_name() != **it))
            {
                fs::remove_file(file.path()).ok();
            }
        }
    }

    fn keep_scanning(&self) {
        while let Some(indicator) = self.await_turn() {
            let (name, definition) = (&indicator.name, indicator.definition.clone());
            let (began, limits) = (since_boot(), self.state().limits.clone());
            let interval = Duration::from_secs(limits.interval_s.into());
            let memory = Some(Memory {
                cleared: self.directory.join(definition.digest()),
                hash_index: self.directory.join(HASH_INDEX),
                takes_walk_within_s: self.state().takes_walk_within(&indicator, began).as_secs()
                    as u32,
            });
            let is_wanted = || self.state().is_wanted(&indicator);
            let scan = Scan { definition, limits, root: self.root.clone(), memory };
            let ended = scanner::scan(scan.clone(), &is_wanted)
                .inspect_err(|error| tracing::warn!(name, "cannot scan: {error:#}"))
                .map_or(Ended { outcome: None, began }, |it| Ended::new(it, began));
            // A scan that was preempted gives no result, and resumes when it is next scheduled.
            if !matches!(ended.outcome, Some(Outcome::Found(_) | Outcome::Clean)) && !is_wanted() {
                continue;
            }
            let wants_list = self.state().record(&indicator, ended);
            let listing = wants_list.then(|| scanner::list(scan, &is_wanted).ok()).flatten();
            let due = since_boot() + interval;
            self.state().finish(&indicator, began, listing, due);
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
    fn set(&mut self, list: &[Indicator]) {
        let mut old = std::mem::take(&mut self.entries);
        let entry =
            |indicator: &Indicator| match old.iter().position(|it| *it.indicator == *indicator) {
                Some(at) => old.swap_remove(at),
                None => Entry::new(indicator.clone(), &self.limits),
            };
        self.entries = list.iter().map(entry).collect();
        self.has_changed = true;
    }

    fn scan_again(&mut self, now: Duration) {
        for entry in &mut self.entries {
            (entry.due, entry.asked_at) = (entry.due.min(Some(now)), Some(now));
        }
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

    fn entry(&mut self, indicator: &Arc<Indicator>) -> Option<&mut Entry> {
        self.entries.iter_mut().find(|it| Arc::ptr_eq(&it.indicator, indicator))
    }

    /// How old another indicator's walk may be, and still stand in for this one's. It must have begun
    /// since this one's last scan, and nobody may be waiting for a fresh look.
    fn takes_walk_within(&mut self, indicator: &Arc<Indicator>, now: Duration) -> Duration {
        // A file that comes just after that walk is found this much later than it would be.
        let most = Duration::from_secs(self.limits.interval_s.into()) / 2;
        let entry = self.entry(indicator).filter(|it| it.asked_at.is_none());
        entry
            .and_then(|it| it.ended_at)
            .map_or(Duration::ZERO, |at| now.saturating_sub(at).min(most))
    }

    /// Takes a scan's verdict. Returns whether an analyst is waiting for a list of its matches.
    fn record(&mut self, indicator: &Arc<Indicator>, ended: Ended) -> bool {
        let Some(entry) = self.entry(indicator) else { return false };
        let is_new = entry.latest.as_ref().is_none_or(|latest| latest.outcome != ended.outcome);
        let mut wants_list = false;
        if let Some(Outcome::Found(first)) = &ended.outcome {
            wants_list = entry.asked_at.is_some_and(|at| at < ended.began);
            if is_new || entry.found.as_ref().is_none_or(|(it, _)| it.matches.len() == 1) {
                let listing = Listing { matches: vec![first.clone()], is_whole: false };
                entry.found = Some((listing, ended.began));
            }
        }
        entry.latest = Some(ended);
        if is_new {
            tracing::info!(name = indicator.name, scan = %entry.describe(), "scanned for an indicator");
            self.has_changed = true;
        }
        wants_list
    }

    /// Ends the turn of the scan that began at `began`. The next is `due`, unless one was asked for since.
    fn finish(
        &mut self,
        indicator: &Arc<Indicator>,
        began: Duration,
        listing: Option<Listing>,
        due: Duration,
    ) {
        let Some(entry) = self.entry(indicator) else { return };
        if let Some(listing) = listing.filter(|it| !it.matches.is_empty()) {
            entry.found = Some((listing, began));
        }
        entry.ended_at = Some(since_boot());
        entry.asked_at.take_if(|at| *at < began);
        entry.due = entry.asked_at.or(Some(due));
    }

    fn take_change(&mut self, now: Duration) -> bool {
        for entry in &mut self.entries {
            self.has_changed |= entry.latest.take_if(|it| it.began + LIFETIME <= now).is_some();
        }
        std::mem::take(&mut self.has_changed)
    }

    fn facts(&self) -> Facts {
        let (mut verdicts, mut scans) = (Map::new(), Map::new());
        for entry @ Entry { indicator, latest, .. } in &self.entries {
            let verdict = match latest.as_ref().and_then(|it| it.outcome.as_ref()) {
                Some(Outcome::Found(_)) => Some(true),
                Some(Outcome::Clean) => Some(false),
                _ => None,
            };
            verdicts.extend(verdict.map(|it| (indicator.name.clone(), it.into())));
            scans.insert(indicator.name.clone(), entry.describe());
        }
        let facts = [verdicts, scans].map(|map| Value::Object(map).into());
        NAMES.iter().map(|name| name.to_string()).zip(facts).collect()
    }
}

impl Entry {
    fn new(indicator: Indicator, limits: &Limits) -> Self {
        let (latest, ended_at, due, asked_at, found) = Default::default();
        let covers = limits.covers(&indicator.definition);
        Self { indicator: indicator.into(), covers, latest, ended_at, due, asked_at, found }
    }

    /// The state, the rule and the path.
    fn standing(&self) -> [&str; 3] {
        match self.latest.as_ref().map(|it| &it.outcome) {
            None => ["pending", "", ""],
            Some(None) => ["failed", "", ""],
            Some(Some(Outcome::Found(Match { rule, path }))) => ["found", rule, path],
            Some(Some(Outcome::Clean)) => ["clean", "", ""],
            Some(Some(Outcome::Unreadable(path))) => ["unreadable", "", path],
            Some(Some(Outcome::OutsideLimits(path))) => ["outside_limits", "", path],
            Some(Some(Outcome::TooLarge(path))) => ["too_large", "", path],
            Some(Some(Outcome::Undecided(path))) => ["undecided", "", path],
            Some(Some(Outcome::OutOfTime)) => ["out_of_time", "", ""],
        }
    }

    fn describe(&self) -> Value {
        let [state, rule, path] = self.standing();
        json!({ "state": state, "rule": rule, "path": path, "covers": self.covers })
    }

    fn finding(&self, now: Duration) -> Finding {
        let ([state, rule, path], found) = (self.standing(), self.found.as_ref());
        let began = self.latest.as_ref().map(|it| it.began);
        let age_s = |began: Duration| now.saturating_sub(began).as_secs() as u32;
        Finding {
            indicator: Some(self.indicator.name.clone()),
            state: state.into(),
            covers: self.covers.clone(),
            age_s: began.map(age_s),
            stopped_at: (rule.is_empty() && !path.is_empty()).then(|| path.into()),
            matches: found.map(|(it, _)| it.matches.clone()).unwrap_or_default(),
            matches_age_s: found.map(|&(_, began)| age_s(began)),
            has_every_match: found.is_some_and(|(it, at)| it.is_whole && Some(*at) == began),
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyproof_indicators::Definition;

    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    fn list(indicators: &[(&str, &str)]) -> Vec<Indicator> {
        let indicator = |&(name, path): &(&str, &str)| Indicator {
            name: name.into(),
            definition: Definition { paths: vec![path.into()], ..Definition::default() },
        };
        indicators.iter().map(indicator).collect()
    }

    fn finish_next(state: &mut State, outcome: Option<Outcome>) {
        let next = state.next().unwrap().indicator.clone();
        state.record(&next, Ended { outcome, began: Duration::ZERO });
        state.finish(&next, Duration::ZERO, None, HOUR);
    }

    fn found(path: &str) -> Match {
        Match { rule: "R".into(), path: path.into() }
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
    fn clean_goes_stale_an_hour_after_the_oldest_reading_that_it_rests_on() {
        let mut state = State::default();
        state.set(&list(&[("a", "/a")]));
        let indicator = state.next().unwrap().indicator.clone();
        state
            .record(&indicator, Ended::new(Scanned { outcome: Outcome::Clean, age_s: 1800 }, HOUR));
        for (now, expected) in [(HOUR * 5 / 4, json!({"a": false})), (HOUR * 3 / 2, json!({}))] {
            state.take_change(now);
            assert_eq!(verdicts(&state), expected);
        }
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
    fn a_request_to_scan_again_keeps_the_verdict_and_is_met_only_by_a_scan_that_began_after_it() {
        let mut state = State::default();
        state.set(&list(&[("a", "/a")]));
        finish_next(&mut state, Some(Outcome::Clean));
        state.scan_again(HOUR / 4);
        assert_eq!(verdicts(&state), json!({"a": false}));
        let indicator = state.next().unwrap().indicator.clone();
        for (began, is_met, due) in [(HOUR / 5, false, HOUR / 4), (HOUR / 3, true, HOUR)] {
            let outcome = Some(Outcome::Found(found("/a")));
            assert_eq!(state.record(&indicator, Ended { outcome, began }), is_met);
            state.finish(&indicator, began, None, HOUR);
            let entry = state.next().unwrap();
            assert_eq!((entry.asked_at.is_none(), entry.due), (is_met, Some(due)));
        }
    }

    #[test]
    fn a_list_of_matches_outlasts_later_scans_but_is_then_not_called_whole() {
        let mut state = State::default();
        state.set(&list(&[("a", "/*")]));
        let indicator = state.next().unwrap().indicator.clone();
        let (first, matches) = (Outcome::Found(found("/a")), vec![found("/a"), found("/b")]);
        finish_next(&mut state, Some(first.clone()));
        let listing = Listing { matches: matches.clone(), is_whole: true };
        state.finish(&indicator, Duration::ZERO, Some(listing), HOUR);
        assert!(state.entries[0].finding(HOUR).has_every_match);
        for outcome in [first, Outcome::Clean] {
            state.record(&indicator, Ended { outcome: Some(outcome), began: HOUR });
            let finding = state.entries[0].finding(HOUR);
            assert_eq!((&finding.matches, finding.has_every_match), (&matches, false));
            assert_eq!((finding.age_s, finding.matches_age_s), (Some(0), Some(3600)));
        }
    }

    #[test]
    fn only_a_scan_that_nobody_waits_for_rests_on_another_indicators_walk() {
        let mut state = State::default();
        state.set(&list(&[("a", "/a")]));
        let indicator = state.next().unwrap().indicator.clone();
        let within = |state: &mut State| state.takes_walk_within(&indicator, since_boot() + HOUR);
        assert_eq!(within(&mut state), Duration::ZERO);
        finish_next(&mut state, Some(Outcome::Clean));
        assert_eq!(within(&mut state), HOUR / 12);
        state.scan_again(since_boot());
        assert_eq!(within(&mut state), Duration::ZERO);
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
