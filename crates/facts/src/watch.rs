//! Keeps the facts fresh in the background.
//!
//! A reading's age is checked when the facts are about to be used, and not by a timer. When a host
//! resumes from suspend, a waiting question could be evaluated before any timer fires.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use tallyproof_indicators::Finding;
use tallyproof_question::{LIBRARIES, SYSTEM_PACKAGES};

use crate::merge::{Part, merge};
use crate::platform::since_boot;
use crate::sources::{self, Source, yara};
use crate::{Config, Facts, KNOWN, LIBRARY_SCAN, Libraries, Scans, scans};

/// How long [`watch`] waits for first readings. It is enough for every source but a scan, so that a
/// new agent does not fail every question.
const MAX_FIRST_WAIT: Duration = Duration::from_secs(2);
/// How late a reading may be, on a busy machine, before its source counts as stuck.
const GRACE: Duration = Duration::from_secs(30);
/// A thread's timeout does not advance while the host is suspended, so long waits are split into
/// steps of this length.
const MAX_PAUSE: Duration = Duration::from_secs(5);
/// Sources whose intervals are multiples of this keep in step, so that they can share their work.
const BEAT_MS: u128 = 3000;
const UNPOISONED: &str = "nothing panics while holding the facts";

/// Stops the watching when it is dropped. A reading that is under way runs to its end.
#[must_use]
pub struct Watcher {
    shared: Arc<Shared>,
    scans: Option<Arc<Scans>>,
    libraries: Option<Arc<Libraries>>,
    /// A message has a source read again, and dropping its sender stops it.
    wakers: Vec<SyncSender<()>>,
}

struct Shared {
    latest: Mutex<Latest>,
    has_read: Condvar,
    grace: Duration,
    clock: Box<dyn Fn() -> Duration + Send + Sync>,
}

/// The last reading of each source.
struct Latest {
    parts: Vec<Part>,
    names: Vec<&'static str>,
    stale_at: Vec<Option<Duration>>,
    began: Vec<Option<Duration>>,
    /// Why its last reading failed, if it did.
    problems: Vec<Option<String>>,
    /// When an analyst last asked for a scan.
    asked_at: Option<Duration>,
    has_changed: bool,
}

/// Starts reading every source, and waits a moment for the first readings.
pub fn watch(config: &Config, scans: Option<Arc<Scans>>) -> Result<Watcher> {
    config.check()?;
    let watch = |it: &PathBuf| Libraries::watch(config, it.join(LIBRARIES)).map(Arc::new);
    let libraries = config.data_dir.as_ref().map(watch).transpose()?;
    Ok(Watcher {
        scans,
        libraries,
        ..watch_sources(sources::configured(config), GRACE, since_boot)?
    })
}

impl Watcher {
    /// All the facts that are fresh enough to use now, or `None` if they are unchanged since the
    /// last call. Call it just before each use.
    pub fn changed(&self) -> Option<Facts> {
        let (mut latest, now) = (self.shared.latest(), (self.shared.clock)());
        latest.drop_stale(now);
        latest.has_changed |= self.scans.as_ref().is_some_and(|scans| scans.take_change(now));
        latest.has_changed |= self.libraries.as_ref().is_some_and(|it| it.take_change());
        std::mem::take(&mut latest.has_changed).then(|| {
            let mut facts = merge(&latest.parts);
            // Only the scanner may supply these facts, so that a file in the drop directory cannot
            // declare the host clean.
            let scanned = [scans::NAMES, &[LIBRARIES, LIBRARY_SCAN]].concat();
            facts.retain(|name, _| !scanned.contains(&name.as_str()));
            facts.extend(self.libraries.iter().map(|it| (LIBRARY_SCAN.into(), it.scan().into())));
            facts.extend(self.scans.iter().flat_map(|scans| scans.facts()));
            facts
        })
    }

    /// For each of the facts that an agent can gather and this one lacks, the reason.
    pub fn problems(&self) -> BTreeMap<&'static str, String> {
        let latest = self.shared.latest();
        let problem = |name: &str| {
            let owners =
                (0..latest.parts.len()).filter(|&it| latest.parts[it].owns.contains(&name));
            let mut owners = owners.peekable();
            if scans::NAMES.contains(&name) {
                return Some("its scans are turned off, or it has yet to fetch their list".into());
            } else if let Some(libraries) = self.libraries.as_ref().filter(|_| name == LIBRARIES) {
                return libraries.problem();
            } else if name == SYSTEM_PACKAGES {
                return Some("it lacks `packages` or `os`".into());
            } else if name == tallyproof_question::SEEN {
                return Some("`tallyproof-recorder`, which needs Linux, has not run there".into());
            } else if owners.peek().is_none() {
                return Some("its agent is not set up to gather it".into());
            }
            let at = owners.find(|&it| latest.parts[it].facts.is_none())?;
            let source = latest.names[at];
            Some(match (&latest.problems[at], latest.began[at]) {
                (Some(problem), _) => format!("{source} cannot be read: {problem}"),
                (None, Some(_)) => format!("a reading of {source} is overdue"),
                (None, None) => format!("the first reading of {source} has yet to end"),
            })
        };
        KNOWN.iter().filter_map(|(name, _)| Some((*name, problem(name)?))).collect()
    }

    /// Whether a reading of this fact is still to come, as after a start or a suspend, or anything has
    /// been read since [`Self::changed`]. A source that has failed has been read.
    pub fn is_awaiting(&self, fact: &str) -> bool {
        if fact == LIBRARIES {
            return self.libraries.as_ref().is_some_and(|it| it.is_awaited());
        } else if fact == SYSTEM_PACKAGES {
            return self.is_awaiting("packages") || self.is_awaiting("os");
        }
        let latest = self.shared.latest();
        let is_owned = latest.parts.iter().any(|it| it.owns.contains(&fact));
        let gives = |it: &Part| if is_owned { it.owns.contains(&fact) } else { it.owns.is_empty() };
        let mut sources = latest.parts.iter().zip(&latest.stale_at);
        latest.has_changed || sources.any(|(part, stale_at)| stale_at.is_none() && gives(part))
    }

    /// Runs every scan again, for indicators and with the host's own rules, and lists the matches.
    /// The present verdicts stand until those scans end.
    pub fn scan_again(&self) {
        let mut latest = self.shared.latest();
        latest.asked_at = Some((self.shared.clock)());
        latest.own_rules().and_then(|source| self.wakers[source].try_send(()).ok());
        self.scans.iter().for_each(|scans| scans.scan_again());
        self.libraries.iter().for_each(|it| it.scan_again());
    }

    /// What to give [`record`](crate::record).
    pub fn libraries(&self) -> Option<Arc<Libraries>> {
        self.libraries.clone()
    }

    /// Whether any scan that [`Self::scan_again`] asked for has yet to end.
    pub fn is_scanning_again(&self) -> bool {
        let latest = self.shared.latest();
        latest.own_rules().is_some_and(|source| latest.began[source] < latest.asked_at)
            || self.scans.as_ref().is_some_and(|scans| scans.is_scanning_again())
    }

    /// How each scan stands: the indicators, newest first, and then the host's own rules.
    pub fn findings(&self) -> Vec<Finding> {
        let (latest, now) = (self.shared.latest(), (self.shared.clock)());
        let own = latest.own_rules().map(|source| {
            let age = latest.began[source].map(|began| now.saturating_sub(began));
            yara::finding(latest.parts[source].facts.as_ref(), age)
        });
        self.scans.iter().flat_map(|scans| scans.findings(now)).chain(own).collect()
    }
}

fn watch_sources(
    sources: Vec<Source>,
    grace: Duration,
    clock: impl Fn() -> Duration + Send + Sync + 'static,
) -> Result<Watcher> {
    let latest = Mutex::new(Latest::new(&sources));
    let shared =
        Arc::new(Shared { latest, has_read: Condvar::new(), grace, clock: Box::new(clock) });
    let mut wakers = Vec::new();
    for (index, source) in sources.into_iter().enumerate() {
        let (waker, woken) = mpsc::sync_channel(1);
        let shared = shared.clone();
        wakers.push(waker);
        thread::Builder::new()
            .name(source.name.into())
            .spawn(move || shared.keep_reading(index, source, &woken))?;
    }
    let is_waiting = |latest: &mut Latest| latest.stale_at.contains(&None);
    drop(shared.has_read.wait_timeout_while(shared.latest(), MAX_FIRST_WAIT, is_waiting));
    Ok(Watcher { shared, scans: None, libraries: None, wakers })
}

impl Shared {
    fn latest(&self) -> MutexGuard<'_, Latest> {
        self.latest.lock().expect(UNPOISONED)
    }

    fn keep_reading(&self, index: usize, mut source: Source, woken: &Receiver<()>) {
        let (mut last_problem, first_start) = (None, (self.clock)());
        loop {
            let start = (self.clock)();
            let facts = source.reader.read();
            let end = (self.clock)();
            let problem = facts.as_ref().err().map(|error| format!("{error:#}"));
            match &problem {
                _ if problem == last_problem => {}
                Some(problem) => tracing::warn!("no facts from {}: {problem}", source.name),
                None => tracing::info!("facts from {} are back", source.name),
            }
            last_problem.clone_from(&problem);
            self.latest().problems[index] = problem;
            // The next reading may take twice as long as this one did before it counts as stuck.
            let overdue_at = end + 2 * (source.interval + (end - start)) + self.grace;
            let stale_at = overdue_at.min(start + source.lifetime);
            self.latest().accept(index, facts.ok(), start, stale_at);
            self.has_read.notify_one();
            // A slow source needs all of its pause.
            let keeps_step = source.interval.as_millis().is_multiple_of(BEAT_MS)
                && (end - start).as_millis() < BEAT_MS / 6;
            let late_ms = if keeps_step { (end - first_start).as_millis() % BEAT_MS } else { 0 };
            if !self
                .pause_until(end + source.interval - Duration::from_millis(late_ms as u64), woken)
            {
                return;
            }
        }
    }

    /// Returns false if the watcher was dropped.
    fn pause_until(&self, due: Duration, woken: &Receiver<()>) -> bool {
        loop {
            let left = due.saturating_sub((self.clock)());
            match woken.recv_timeout(left.min(MAX_PAUSE)) {
                Err(RecvTimeoutError::Timeout) if left > MAX_PAUSE => {}
                outcome => return outcome != Err(RecvTimeoutError::Disconnected),
            }
        }
    }
}

impl Latest {
    fn new(sources: &[Source]) -> Self {
        Self {
            parts: sources.iter().map(|source| Part { owns: source.owns, facts: None }).collect(),
            names: sources.iter().map(|source| source.name).collect(),
            stale_at: vec![None; sources.len()],
            began: vec![None; sources.len()],
            problems: vec![None; sources.len()],
            asked_at: None,
            has_changed: true,
        }
    }

    /// The source that scans with the host's own rules, if there is one.
    fn own_rules(&self) -> Option<usize> {
        self.parts.iter().position(|part| part.owns == yara::NAMES)
    }

    fn accept(&mut self, source: usize, facts: Option<Facts>, began: Duration, stale_at: Duration) {
        (self.began[source], self.stale_at[source]) = (Some(began), Some(stale_at));
        if self.parts[source].facts != facts {
            self.parts[source].facts = facts;
            self.has_changed = true;
        }
    }

    fn drop_stale(&mut self, now: Duration) {
        for (source, stale_at) in self.stale_at.iter_mut().enumerate() {
            if stale_at.take_if(|at| *at <= now).is_some() {
                tracing::warn!("no facts from {}: a reading is overdue", self.names[source]);
                self.has_changed |= self.parts[source].facts.take().is_some();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering};

    use serde_json::{Value, json};

    use super::*;
    use crate::sources::{Reader, facts};

    const HOUR: Duration = Duration::from_secs(3600);

    /// A source that blocks until the test sends it a value.
    struct Fed(&'static str, Receiver<Result<i32>>);

    impl Reader for Fed {
        fn read(&mut self) -> Result<Facts> {
            Ok(facts([(self.0, self.1.recv()??.into())]))
        }
    }

    fn fed(name: &'static str, interval: Duration) -> (SyncSender<Result<i32>>, Source) {
        let (feed, fed) = mpsc::sync_channel(4);
        feed.send(Ok(1)).unwrap();
        let reader = Box::new(Fed(name, fed));
        (feed, Source { name, owns: &[], interval, lifetime: 2 * HOUR, reader })
    }

    fn changed(watcher: &Watcher) -> Option<Value> {
        watcher.changed().map(|facts| Value::Object(crate::to_json(facts)))
    }

    fn await_facts(watcher: &Watcher, wanted: Value) {
        let deadline = since_boot() + GRACE;
        while changed(watcher).as_ref() != Some(&wanted) {
            assert!(since_boot() < deadline, "the facts never came to {wanted}");
            thread::sleep(Duration::from_millis(1));
        }
    }

    /// A clock that moves only when the test sets it, in seconds.
    fn set_clock() -> (impl Fn(u64), impl Fn() -> Duration + Send + Sync) {
        let seconds = Arc::new(AtomicU64::new(0));
        let read = seconds.clone();
        (
            move |now| seconds.store(now, Ordering::SeqCst),
            move || Duration::from_secs(read.load(Ordering::SeqCst)),
        )
    }

    #[test]
    fn a_stuck_source_loses_its_facts_until_it_returns_and_holds_up_no_other() {
        let (feed, stuck) = fed("stuck", Duration::ZERO);
        let (_feed, steady) = fed("steady", HOUR);
        let watcher =
            watch_sources(vec![stuck, steady], Duration::from_secs(1), since_boot).unwrap();
        await_facts(&watcher, json!({"stuck": 1, "steady": 1}));
        await_facts(&watcher, json!({"steady": 1}));
        feed.send(Ok(2)).unwrap();
        await_facts(&watcher, json!({"stuck": 2, "steady": 1}));
    }

    #[test]
    fn a_source_that_fails_loses_its_facts_at_once() {
        let (feed, source) = fed("flaky", Duration::ZERO);
        let watcher = watch_sources(vec![source], HOUR, since_boot).unwrap();
        await_facts(&watcher, json!({"flaky": 1}));
        feed.send(Err(anyhow::anyhow!("gone"))).unwrap();
        await_facts(&watcher, json!({}));
        assert!(!watcher.is_awaiting("flaky"));
    }

    #[test]
    fn a_host_that_wakes_has_no_old_facts_even_for_a_moment_and_soon_reads_new_ones() {
        let ((feed, source), (set_now, clock)) = (fed("slow", HOUR), set_clock());
        let watcher = watch_sources(vec![source], 100 * HOUR, clock).unwrap();
        await_facts(&watcher, json!({"slow": 1}));
        set_now(2 * 3600 - 1);
        assert_eq!(changed(&watcher), None);
        set_now(2 * 3600);
        assert_eq!(changed(&watcher), Some(json!({})));
        assert!(watcher.is_awaiting("slow"));
        feed.send(Ok(2)).unwrap();
        await_facts(&watcher, json!({"slow": 2}));
        assert!(!watcher.is_awaiting("slow"));
    }

    #[test]
    fn a_readings_age_counts_from_when_it_began() {
        struct Slow<F>(F);

        impl<F: Fn(u64) + Send> Reader for Slow<F> {
            fn read(&mut self) -> Result<Facts> {
                self.0(2 * 3600);
                Ok(facts([("slow", 1.into())]))
            }
        }

        let (set_now, clock) = set_clock();
        let source = Source { reader: Box::new(Slow(set_now)), ..fed("slow", HOUR).1 };
        let watcher = watch_sources(vec![source], HOUR, clock).unwrap();
        assert_eq!(changed(&watcher), Some(json!({})));
    }
}
