//! Lets a piece of work limit and account for its reads, which run on the ledger's threads.

use futures_util::future::BoxFuture;

/// Runs one read, on the thread that it has been given.
pub type Turn = Box<dyn FnOnce(&mut dyn FnMut()) + Send>;
/// Waits until the work may make another read.
pub type Meter = fn() -> BoxFuture<'static, Turn>;

tokio::task_local! {
    static METER: Meter;
}

impl crate::Ledger {
    /// Every read of saved answers that `work` makes takes a turn from `meter`.
    pub fn metered<F: Future>(meter: Meter, work: F) -> impl Future<Output = F::Output> {
        METER.scope(meter, work)
    }
}

pub async fn turn() -> Turn {
    match METER.try_with(|meter| meter()) {
        Ok(turn) => turn.await,
        Err(_) => Box::new(|read| read()),
    }
}

pub fn run<T>(turn: Turn, read: impl Fn() -> T) -> T {
    let mut result = None;
    turn(&mut || result = Some(read()));
    result.expect("a turn runs its read")
}
