//! `libraries` and `library_scan`: when the host is scanned, and how a question gets at the list.
//!
//! A walk of the disk costs far more than an idle agent may. So the host is scanned often only while
//! questions read the list, and otherwise as seldom as keeps that cost small.

use std::fmt::from_fn;
use std::fs::File;
use std::io::{self, Read, Seek};
use std::path::PathBuf;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tallyproof_indicators::scanner::libraries::{Job, Library, Listed};
use tallyproof_indicators::{Limits, scanner};
use tallyproof_question::{BEFORE_CLUES, Cell, Covered, Rows};

use crate::Config;
use crate::age::{LIBRARIES_S, MARGIN};
use crate::patient::Patient;
use crate::platform::since_boot;

pub const LIBRARY_SCAN: &str = "library_scan";
const LIFETIME: Duration = Duration::from_secs(LIBRARIES_S as u64).saturating_sub(MARGIN);
/// A monitor that is checked within this time always finds a fresh list.
const WANTED_FOR: Duration = Duration::from_secs(25 * 3600);
/// Unasked, scans take 0.025% of a core at most.
const PAUSE_FOR_EACH_SECOND_OF_CPU: u32 = 4000;
/// A thread's timeout does not advance while the host is suspended.
const MAX_PAUSE: Duration = Duration::from_secs(30);
/// Only what is filled takes memory. glibc would keep a block of under 32 MiB after it was freed.
const RESERVED_BYTES: usize = 33 << 20;
const UNPOISONED: &str = "nothing panics while holding the libraries";

/// Its thread stops when this is dropped.
pub struct Libraries(Arc<Shared>);

struct Shared {
    limits: Limits,
    root: PathBuf,
    directory: PathBuf,
    state: Mutex<State>,
    wake: Condvar,
    disk: Patient<Vec<u8>>,
}

#[derive(Default)]
struct State {
    /// With when its scan began. A failure is in words.
    latest: Option<(Result<Arc<List>, String>, Duration)>,
    /// When the last scan ended, or else when the agent started.
    ended_at: Duration,
    /// What the last walk cost. `None` until there has been one.
    walking: Option<Duration>,
    /// When a question last read the list.
    read_at: Option<Duration>,
    /// Whether an analyst has asked for a scan that has yet to begin.
    is_called_for: bool,
    has_changed: bool,
    is_dropped: bool,
}

struct List {
    file: Mutex<File>,
    listed: Listed,
}

impl Libraries {
    /// It scans on a thread of its own, unless scans are turned off.
    pub fn watch(config: &Config, directory: PathBuf) -> Result<Self> {
        let libraries = Self::new(config, directory);
        let shared = libraries.0.clone();
        if shared.limits.enabled {
            thread::Builder::new()
                .name("libraries".into())
                .spawn(move || shared.keep_scanning())?;
        }
        Ok(libraries)
    }

    /// Scans once, with no pauses.
    pub fn scanned_now(config: &Config, directory: PathBuf) -> Self {
        let indicators = Limits { cpu_percent: 100, ..config.indicators.clone() };
        let libraries = Self::new(&Config { indicators, ..config.clone() }, directory);
        libraries.0.scan();
        libraries
    }

    fn new(config: &Config, directory: PathBuf) -> Self {
        let state = State { ended_at: since_boot(), ..State::default() }.into();
        let (limits, root, (wake, disk)) =
            (config.indicators.clone(), config.root.clone(), Default::default());
        Self(Arc::new(Shared { limits, root, directory, state, wake, disk }))
    }

    /// Only if questions have been reading the list.
    pub(crate) fn scan_again(&self) {
        let mut state = self.0.state();
        state.is_called_for = state.read_at.is_some();
        self.0.wake.notify_one();
    }

    /// Whether [`Self::scan`] differs from when this was last called.
    pub(crate) fn take_change(&self) -> bool {
        std::mem::take(&mut self.0.state().has_changed)
    }

    /// Why there is no list, if there is none.
    pub fn problem(&self) -> Option<String> {
        self.0
            .latest()
            .err()
            .map(|it| it.unwrap_or_else(|| "its scan for libraries has yet to end".into()))
    }

    /// Whether a scan is still to come, or has ended since [`Self::take_change`].
    pub(crate) fn is_awaited(&self) -> bool {
        matches!(self.0.latest(), Err(None)) || self.0.state().has_changed
    }

    /// The fact `library_scan`.
    pub fn scan(&self) -> Value {
        let (state, reason) = match self
            .0
            .latest()
            .map(|it| it.listed.gap.iter().chain(it.listed.gaps.values()).next().cloned())
        {
            Ok(None) => ("complete", None),
            Ok(gap) => ("partial", gap),
            Err(None) => ("pending", None),
            Err(problem) => ("failed", problem),
        };
        let covers = self.0.limits.covers_for_libraries();
        json!({ "state": state, "reason": reason.unwrap_or_default(), "covers": covers })
    }

    /// The fact `libraries`.
    pub fn to_json(&self) -> Option<Value> {
        let mut all = Vec::new();
        let add = |Library { ecosystem, name, version, path, .. }: Library<&str>| {
            let mut library = json!({ "ecosystem": ecosystem.name(), "name": name, "path": path });
            version.into_iter().for_each(|it| library["version"] = it.into());
            all.push(library);
        };
        self.0.each(self.0.latest().ok()?, add).ok().map(|()| all.into())
    }

    pub(crate) fn read(&self, rows: Option<&mut Rows<'_>>) -> Covered {
        if rows.is_some()
            && self
                .0
                .state()
                .read_at
                .replace(since_boot())
                .is_none_or(|it| it + WANTED_FOR <= since_boot())
        {
            self.0.wake.notify_one();
        }
        let Ok(list) = self.0.latest() else { return Covered::Nothing };
        let Listed { gap, gaps, .. } = list.listed.clone();
        let read = rows.map_or(Ok(()), |rows| {
            self.0.each(list, |Library { ecosystem, name, version, path, clues }| {
                let with_clues =
                    from_fn(|out| write!(out, "{name}{BEFORE_CLUES}{}", clues.unwrap_or_default()));
                rows.push(&[
                    ("ecosystem", Some(Cell::Text(ecosystem.name()))),
                    ("name", Some(clues.map_or(Cell::Text(name), |_| Cell::Shown(&with_clues)))),
                    ("path", Some(Cell::Text(path))),
                    ("version", version.map(Cell::Text)),
                ]);
            })
        });
        let unread = read.err().map(|it| format!("its list of libraries cannot be read: {it}"));
        let gaps = gaps.into_iter().map(|(ecosystem, reason)| (ecosystem.name().into(), reason));
        unread.or(gap).map_or_else(|| Covered::AllBut(gaps.collect()), Covered::Part)
    }
}

impl Drop for Libraries {
    fn drop(&mut self) {
        self.0.state().is_dropped = true;
        self.0.wake.notify_one();
    }
}

impl Shared {
    /// A list that has reached its greatest age is no longer in it.
    fn state(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock().expect(UNPOISONED);
        state.has_changed |= state.latest.take_if(|it| it.1 + LIFETIME <= since_boot()).is_some();
        state
    }

    /// The error is `None` while a scan is still to come.
    fn latest(&self) -> Result<Arc<List>, Option<String>> {
        if !self.limits.enabled {
            return Err(Some("its scans are turned off".into()));
        }
        self.state().latest.as_ref().ok_or(None)?.0.clone().map_err(Some)
    }

    fn each(&self, list: Arc<List>, visit: impl FnMut(Library<&str>)) -> io::Result<()> {
        let held = list.clone();
        let bytes = self.disk.wait_for(move || {
            let (mut file, mut bytes) =
                (held.file.lock().expect(UNPOISONED), Vec::with_capacity(RESERVED_BYTES));
            file.rewind().and_then(|()| file.read_to_end(&mut bytes)).map(|_| bytes)
        })?;
        list.listed.libraries(&bytes).ok_or(io::ErrorKind::InvalidData)?.for_each(visit);
        Ok(())
    }

    fn keep_scanning(&self) {
        let mut state = self.state();
        while !state.is_dropped {
            let (now, interval) =
                (since_boot(), Duration::from_secs(self.limits.interval_s.into()));
            let pause = state.due(now, interval).saturating_sub(now);
            if pause.is_zero() {
                state.is_called_for = false;
                drop(state);
                self.scan();
                state = self.state();
            } else {
                state = self.wake.wait_timeout(state, pause.min(MAX_PAUSE)).expect(UNPOISONED).0;
            }
        }
    }

    fn scan(&self) {
        let began = since_boot();
        let list = self.list().map(Arc::new).map_err(|error| format!("{error:#}"));
        let mut state = self.state();
        if let (Err(error), false) = (&list, state.is_dropped) {
            tracing::warn!("cannot scan for libraries: {error}");
        }
        // One that failed may have used all its time.
        let most = Duration::from_secs(self.limits.time_limit_s.into())
            * self.limits.cpu_percent.into()
            / 100;
        let cost = list.as_ref().map_or(most.min(since_boot() - began), |it| it.listed.walking);
        (state.latest, state.walking) = (Some((list, began)), Some(cost));
        (state.ended_at, state.has_changed) = (since_boot(), true);
    }

    fn list(&self) -> Result<List> {
        ensure!(self.limits.enabled, "its scans are turned off");
        let (limits, root) = (self.limits.clone(), self.root.clone());
        let job = Job { limits, root, directory: self.directory.clone() };
        let path = job.list();
        let listed = scanner::list_libraries(job, &|| !self.state().is_dropped)?;
        let file = File::open(&path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(List { file: file.into(), listed })
    }
}

impl State {
    /// When the next scan begins.
    fn due(&self, now: Duration, interval: Duration) -> Duration {
        let is_wanted = self.read_at.is_some_and(|it| now < it + WANTED_FOR);
        match self.walking {
            _ if self.is_called_for => now,
            None if is_wanted => now,
            Some(cost) if !is_wanted => {
                self.ended_at + interval.max(cost * PAUSE_FOR_EACH_SECOND_OF_CPU)
            }
            _ => self.ended_at + interval,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_secs(600);

    fn due_s(walking_ms: Option<u64>, read_s: Option<u64>, now_s: u64) -> u64 {
        let (walking, read_at) =
            (walking_ms.map(Duration::from_millis), read_s.map(Duration::from_secs));
        State { walking, read_at, ..State::default() }
            .due(Duration::from_secs(now_s), INTERVAL)
            .as_secs()
    }

    #[test]
    fn a_host_that_has_just_started_scans_for_libraries_early_only_when_asked() {
        assert_eq!([due_s(None, None, 5), due_s(None, Some(5), 5)], [600, 5]);
    }

    #[test]
    fn unasked_scans_for_libraries_are_spaced_by_their_cost_and_asked_ones_by_the_interval() {
        assert_eq!([due_s(Some(50), None, 5), due_s(Some(3000), None, 5)], [600, 12_000]);
        assert_eq!(
            [due_s(Some(30_000), Some(1), 5), due_s(Some(30_000), Some(1), 95_000)],
            [600, 120_000]
        );
    }
}
