//! Keeps the facts fresh in the background.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::time::{Duration, Instant};
use std::{io, thread};

use crate::merge::{Part, merge};
use crate::sources::{self, Source};
use crate::{Config, Facts};

/// Long enough for every source but a scan, so an agent does not start out failing every question.
const MAX_FIRST_WAIT: Duration = Duration::from_secs(2);
/// How late a busy machine may make a reading before the last one is stale.
const GRACE: Duration = Duration::from_secs(30);

/// Stops the watching when it is dropped. A reading that is under way runs to its end.
#[must_use]
pub struct Watcher {
    _stop_on_drop: Vec<SyncSender<()>>,
}

/// Calls `on_change` with all the facts before it returns, and from then on whenever they change.
pub fn watch(config: Config, on_change: impl FnMut(Facts) + Send + 'static) -> io::Result<Watcher> {
    watch_sources(sources::configured(&config), GRACE, on_change)
}

fn watch_sources(
    sources: Vec<Source>,
    grace: Duration,
    mut on_change: impl FnMut(Facts) + Send + 'static,
) -> io::Result<Watcher> {
    let (sender, readings) = mpsc::sync_channel(sources.len());
    let mut latest = Latest::new(&sources);
    let mut stops = Vec::new();
    for (index, source) in sources.into_iter().enumerate() {
        let (stop, stopped) = mpsc::sync_channel(0);
        let sender = sender.clone();
        stops.push(stop);
        thread::Builder::new()
            .name(source.name.into())
            .spawn(move || keep_reading(index, source, grace, &sender, &stopped))?;
    }
    latest.await_first(&readings);
    on_change(merge(&latest.parts));
    thread::Builder::new().name("facts".into()).spawn(move || {
        while let Some(has_changed) = latest.await_next(&readings) {
            if has_changed {
                on_change(merge(&latest.parts));
            }
        }
    })?;
    Ok(Watcher { _stop_on_drop: stops })
}

struct Reading {
    source: usize,
    facts: Option<Facts>,
    stale_at: Instant,
}

fn keep_reading(
    index: usize,
    mut source: Source,
    grace: Duration,
    readings: &SyncSender<Reading>,
    stopped: &Receiver<()>,
) {
    let mut last_problem = None;
    loop {
        let start = Instant::now();
        let facts = source.reader.read();
        let problem = facts.as_ref().err().map(|error| format!("{error:#}"));
        match &problem {
            _ if problem == last_problem => {}
            Some(problem) => tracing::warn!("no facts from {}: {problem}", source.name),
            None => tracing::info!("facts from {} are back", source.name),
        }
        last_problem = problem;
        let interval = source.interval * source.reader.slowdown();
        // The next reading may take twice as long as this one did before it counts as stuck.
        let stale_at = Instant::now() + 2 * (interval + start.elapsed()) + grace;
        if readings.send(Reading { source: index, facts: facts.ok(), stale_at }).is_err()
            || stopped.recv_timeout(interval) != Err(RecvTimeoutError::Timeout)
        {
            return;
        }
    }
}

/// The last reading of each source.
struct Latest {
    parts: Vec<Part>,
    names: Vec<&'static str>,
    stale_at: Vec<Option<Instant>>,
}

impl Latest {
    fn new(sources: &[Source]) -> Self {
        Self {
            parts: sources.iter().map(|source| Part { owns: source.owns, facts: None }).collect(),
            names: sources.iter().map(|source| source.name).collect(),
            stale_at: vec![None; sources.len()],
        }
    }

    fn await_first(&mut self, readings: &Receiver<Reading>) {
        let deadline = Instant::now() + MAX_FIRST_WAIT;
        while self.stale_at.contains(&None)
            && let Ok(reading) = readings.recv_timeout(time_until(deadline))
        {
            self.accept(reading);
        }
    }

    /// Waits until a reading comes or one goes stale. Returns whether that changed the facts, or
    /// `None` once every source has stopped.
    fn await_next(&mut self, readings: &Receiver<Reading>) -> Option<bool> {
        let wait = self.stale_at.iter().flatten().min().map_or(Duration::MAX, |&at| time_until(at));
        let has_changed = match readings.recv_timeout(wait) {
            Ok(reading) => self.accept(reading),
            Err(RecvTimeoutError::Timeout) => false,
            Err(RecvTimeoutError::Disconnected) => return None,
        };
        Some(self.drop_stale() || has_changed)
    }

    fn accept(&mut self, reading: Reading) -> bool {
        self.stale_at[reading.source] = Some(reading.stale_at);
        let facts = &mut self.parts[reading.source].facts;
        let has_changed = *facts != reading.facts;
        *facts = reading.facts;
        has_changed
    }

    fn drop_stale(&mut self) -> bool {
        let now = Instant::now();
        let mut has_changed = false;
        for (source, stale_at) in self.stale_at.iter_mut().enumerate() {
            if stale_at.take_if(|at| *at <= now).is_some() {
                tracing::warn!("no facts from {}: a reading is overdue", self.names[source]);
                has_changed |= self.parts[source].facts.take().is_some();
            }
        }
        has_changed
    }
}

fn time_until(deadline: Instant) -> Duration {
    deadline.saturating_duration_since(Instant::now())
}

#[cfg(test)]
mod tests {
    use anyhow::Result;
    use serde_json::{Value, json};

    use super::*;
    use crate::sources::{Reader, facts};

    /// Hangs until the test feeds it.
    struct Fed(&'static str, Receiver<Result<i32>>);

    impl Reader for Fed {
        fn read(&mut self) -> Result<Facts> {
            Ok(facts([(self.0, self.1.recv()??.into())]))
        }
    }

    fn fed(name: &'static str, interval: Duration) -> (SyncSender<Result<i32>>, Source) {
        let (feed, fed) = mpsc::sync_channel(4);
        feed.send(Ok(1)).unwrap();
        (feed, Source { name, owns: &[], interval, reader: Box::new(Fed(name, fed)) })
    }

    fn start(sources: Vec<Source>, grace: Duration) -> (Watcher, impl Fn(Value)) {
        let (sender, changes) = mpsc::sync_channel(64);
        let watcher = watch_sources(sources, grace, move |facts| drop(sender.send(facts))).unwrap();
        let await_facts = move |wanted: Value| {
            while Value::Object(crate::to_json(changes.recv_timeout(GRACE).expect("a change")))
                != wanted
            {}
        };
        (watcher, await_facts)
    }

    #[test]
    fn a_stuck_source_loses_its_facts_until_it_returns_and_holds_up_no_other() {
        let (feed, stuck) = fed("stuck", Duration::ZERO);
        let (_feed, steady) = fed("steady", Duration::from_secs(3600));
        let (_watcher, await_facts) = start(vec![stuck, steady], Duration::from_secs(1));
        await_facts(json!({"stuck": 1, "steady": 1}));
        await_facts(json!({"steady": 1}));
        feed.send(Ok(2)).unwrap();
        await_facts(json!({"stuck": 2, "steady": 1}));
    }

    #[test]
    fn a_source_that_fails_loses_its_facts_at_once() {
        let (feed, source) = fed("flaky", Duration::ZERO);
        let (_watcher, await_facts) = start(vec![source], Duration::from_secs(3600));
        await_facts(json!({"flaky": 1}));
        feed.send(Err(anyhow::anyhow!("gone"))).unwrap();
        await_facts(json!({}));
    }
}
