//! Small reads for callers that cannot await. They run on threads of their own, so that a disk
//! which hangs holds a caller for two seconds, and later callers not at all.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::sync::{Arc, MutexGuard, Weak};
use std::time::Duration;

use super::{Fault, STALL, Store, View};

/// The wait is counted in turns, so that a pause of the whole process uses up only one.
const TURNS: u32 = 20;
const TURN: Duration = STALL.checked_div(TURNS).unwrap();

type Job = Box<dyn FnOnce() + Send>;

#[derive(Default)]
pub(super) struct Readers {
    idle: Vec<Sender<Job>>,
    /// The progress of each read that was given up. It is dropped when the read returns.
    overdue: Vec<Weak<AtomicU64>>,
}

impl Store {
    /// Reports any fault. A disk that hangs is none, since it may return.
    pub fn peek<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(&View) -> Result<T, Fault> + Send + 'static,
    ) -> Result<T, Fault> {
        let hangs = || Fault::Disk("it is not finishing its reads".into());
        if self.reads_hang() {
            return Err(hangs());
        }
        let idle = self.readers().idle.pop();
        let reader = idle.map_or_else(start_reader, Ok)?;
        let (store, rows_read) = (self.clone(), Arc::<AtomicU64>::default());
        let (progress, (done, result)) = (Arc::downgrade(&rows_read), mpsc::sync_channel(1));
        _ = reader.send(Box::new(move || {
            let result = store.view().and_then(|view| read(&View { rows_read, ..view }));
            let result = result.inspect_err(|fault| store.report(fault));
            drop(store);
            _ = done.send(result);
        }));
        let (mut seen, mut turns) = (Some(0), 0);
        while turns < TURNS {
            match result.recv_timeout(TURN) {
                Ok(result) => {
                    self.readers().idle.push(reader);
                    return result;
                }
                Err(RecvTimeoutError::Disconnected) => {
                    return Err(Fault::Disk("a read panicked".into()));
                }
                Err(RecvTimeoutError::Timeout) => {}
            }
            let now = progress.upgrade().map(|rows| rows.load(Relaxed));
            turns = if std::mem::replace(&mut seen, now) == now { turns + 1 } else { 0 };
        }
        tracing::warn!("this querier's disk is not finishing its reads");
        self.readers().overdue.push(progress);
        Err(hangs())
    }

    pub(super) fn reads_hang(&self) -> bool {
        let overdue = &mut self.readers().overdue;
        overdue.retain(|progress| progress.strong_count() > 0);
        !overdue.is_empty()
    }

    fn readers(&self) -> MutexGuard<'_, Readers> {
        self.readers.lock().expect("no panic under this lock")
    }
}

/// The thread ends when its sender is dropped.
fn start_reader() -> Result<Sender<Job>, Fault> {
    let (reader, jobs) = mpsc::channel::<Job>();
    let thread = std::thread::Builder::new().name("reader".into());
    thread.spawn(|| jobs.into_iter().for_each(|job| job())).map_err(fjall::Error::Io)?;
    Ok(reader)
}
