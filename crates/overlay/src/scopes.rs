//! Works out questions' scopes, off the protocol's thread.
//!
//! A few cores do all of this work, in short slices. Askers take turns at them, so one asker's
//! costly questions wait behind each other, and hold up nobody else's. One whose turn cannot come in
//! time is refused at once.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use tallyproof_protocol::{Scope, Scoping, Topology};
use tallyproof_question::KnownLists;
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::refusal::Refusal;
use tokio::sync::Semaphore;

/// The other cores are left to the sweeps.
const MAX_CORES: usize = 6;

pub struct Scopes {
    cores: usize,
    free_cores: Arc<Semaphore>,
    askers: Mutex<HashMap<String, Weak<Turns>>>,
}

/// One asker's.
struct Turns {
    /// At the first slice of a scope, which for most is all there is.
    to_begin: Semaphore,
    /// At the rest of one. If they all went on together, none would be ready in time.
    to_go_on: Semaphore,
    /// The time that each of those needs, for as long as it waits or goes on.
    needs: Mutex<Vec<Weak<Duration>>>,
}

impl Turns {
    /// A place in the queue, unless those ahead need until after `by`.
    fn join(&self, own: Duration, by: Option<Instant>) -> Option<Arc<Duration>> {
        let mut needs = self.needs.lock().expect("nothing panics while holding the needs");
        needs.retain(|it| it.strong_count() > 0);
        let ahead: Duration = needs.iter().filter_map(Weak::upgrade).map(|it| *it).sum();
        by.is_none_or(|by| Instant::now() + ahead < by).then_some(())?;
        let place = Arc::new(own);
        needs.push(Arc::downgrade(&place));
        Some(place)
    }
}

impl Scopes {
    pub fn new(sweep_threads: usize) -> Self {
        let cores = sweep_threads.clamp(2, MAX_CORES);
        Self { cores, free_cores: Semaphore::new(cores).into(), askers: Mutex::default() }
    }

    /// The work stops within a slice of this future being dropped.
    pub async fn work_out(
        &self,
        topology: Arc<Topology>,
        (expression, lists): (String, KnownLists),
        asker: &str,
        by: Option<Instant>,
    ) -> Result<Scope, Refusal> {
        let turns = self.turns_of(asker);
        let turn = turns.to_begin.acquire().await;
        let begin = move || {
            let scoping = Arc::new(Scoping::new(topology, &expression, lists));
            (scoping.work(), scoping)
        };
        let (has_more, scoping) = self.on_a_core(begin).await;
        drop(turn);
        if has_more {
            let own = scoping.time_left() / self.cores as u32;
            let _place = turns.join(own, by).ok_or_else(Refusal::overloaded)?;
            let _turn = turns.to_go_on.acquire().await;
            let slice = |scoping: Arc<Scoping>| self.on_a_core(move || scoping.work());
            let worker = |_| async { while slice(scoping.clone()).await {} };
            join_all((0..self.cores).map(worker)).await;
        }
        scoping.finish().map_err(|error| Refusal::bad_request(error.to_string()))
    }

    async fn on_a_core<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let core = self.free_cores.clone().acquire_owned().await;
        run_blocking(move || (work(), core).0).await
    }

    fn turns_of(&self, asker: &str) -> Arc<Turns> {
        let mut askers = self.askers.lock().expect("nothing panics while holding the askers");
        askers.get(asker).and_then(Weak::upgrade).unwrap_or_else(|| {
            let to_begin = Semaphore::new(self.cores);
            let turns =
                Arc::new(Turns { to_begin, to_go_on: Semaphore::new(1), needs: Mutex::default() });
            askers.retain(|_, it| it.strong_count() > 0);
            askers.insert(asker.into(), Arc::downgrade(&turns));
            turns
        })
    }
}
