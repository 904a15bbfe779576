//! The threads among which a querier divides its hashing and signature checks.
//!
//! Each job reads shared state and changes only its own, and the results come back in order. So the
//! querier does exactly the same on any number of cores, unless it has threads in the background.

use std::sync::{Arc, Mutex};

use rayon::{ThreadPool, prelude::*};

/// Fewer things are freed faster than a thread is woken.
const WORTH_DISCARDING: usize = 64;

/// By default, only the thread that calls the querier.
#[derive(Default)]
pub struct Cores {
    pool: Option<Arc<ThreadPool>>,
    /// Apart from `pool`, so that receipts never queue behind its jobs.
    background: Option<Arc<ThreadPool>>,
}

pub enum Urgency {
    First,
    Later,
}

/// The result of a job that may not have ended.
pub struct Pending<R>(Arc<Mutex<Option<R>>>);

impl From<ThreadPool> for Cores {
    fn from(pool: ThreadPool) -> Self {
        Self { pool: Some(pool.into()), background: None }
    }
}

impl<R> Pending<R> {
    pub fn take(&self) -> Option<R> {
        self.0.lock().expect("no holder panics").take()
    }
}

impl Cores {
    /// The querier goes on reading its socket while the long jobs of a wide sweep run, and takes their
    /// results at a later tick. So what it does depends on the threads' speed.
    pub fn in_background(first: Arc<ThreadPool>, later: Arc<ThreadPool>) -> Self {
        Self { pool: Some(first), background: Some(later) }
    }

    /// The same threads, with nothing left for later.
    pub(super) fn waiting(&self) -> Self {
        Self { pool: self.pool.clone(), background: None }
    }

    /// Whether [`Self::start`] returns at once.
    pub(super) fn has_background(&self) -> bool {
        self.background.is_some()
    }

    pub(super) fn start<R: Send + 'static>(
        &self,
        urgency: Urgency,
        work: impl FnOnce() -> R + Send + 'static,
    ) -> Pending<R> {
        let pool = match urgency {
            Urgency::First => &self.pool,
            Urgency::Later => &self.background,
        };
        let Some(pool) = pool.as_ref().filter(|_| self.has_background()) else {
            return Pending(Arc::new(Mutex::new(Some(work()))));
        };
        let result = Arc::new(Mutex::new(None));
        let pending = Pending(Arc::clone(&result));
        pool.spawn(move || {
            let done = work();
            *result.lock().expect("no holder panics") = Some(done);
        });
        pending
    }

    /// Frees it on another thread. What other threads have allocated is slow to free.
    pub(super) fn discard<T: Send + 'static>(&self, waste: Vec<T>) {
        if waste.len() >= WORTH_DISCARDING {
            self.start(Urgency::Later, || drop(waste));
        }
    }

    pub(super) fn map<T: Send, R: Send>(
        &self,
        jobs: impl IntoIterator<Item = T>,
        work: impl Fn(T) -> R + Send + Sync,
    ) -> Vec<R> {
        let jobs = Vec::from_iter(jobs);
        match &self.pool {
            Some(pool) if jobs.len() > 1 => {
                pool.install(|| jobs.into_par_iter().map(work).collect())
            }
            _ => jobs.into_iter().map(work).collect(),
        }
    }
}
