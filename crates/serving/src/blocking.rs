//! Work that would hold up the threads that serve requests.

use std::sync::LazyLock;

use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::sync::Semaphore;

use crate::callers::with_thread;

/// Runs work that takes milliseconds, off the threads that serve requests.
pub async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    spawn(with_thread(work).await).await
}

async fn spawn<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(result) => result,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and will drop this task too.
        Err(_) => std::future::pending().await,
    }
}

/// Like [`run_blocking`], for work that thousands of nodes may ask for at once. At most two such
/// jobs run at once, so that questions always find a free thread and a free core.
pub async fn run_queued<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    static TURNS: Semaphore = Semaphore::const_new(2);
    // The caller's own limit comes first, so that no caller has many places in the queue.
    let work = with_thread(work).await;
    let turn = TURNS.acquire().await;
    spawn(move || (work(), turn).0).await
}

/// Like [`run_blocking`], for work that may take much memory. It all runs on one thread, one job at a
/// time, since the allocator keeps what each thread has once used.
pub async fn run_alone<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    static THREAD: LazyLock<ThreadPool> = LazyLock::new(|| {
        ThreadPoolBuilder::new().num_threads(1).build().expect("a thread can be started")
    });
    let work = with_thread(work).await;
    spawn(move || THREAD.install(work)).await
}
