//! When an exchange with a peer is given up: never while its bytes move.

use std::cell::Cell;
use std::io;
use std::pin::pin;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};

tokio::task_local! {
    static LAST_MOVED: Cell<Instant>;
}

/// Gives `work` up after `timeout`, which starts again whenever a part of a long message moves. It
/// also grows by as long as the message has been moving: the link may still hold its end, and there
/// is that much more to lose.
pub async fn within<T>(
    timeout: Duration,
    work: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let (began, mut work) = (Instant::now(), pin!(work));
    let deadline = move || began + timeout + 2 * (LAST_MOVED.with(Cell::get) - began);
    let waiting = async {
        loop {
            match timeout_at(deadline(), &mut work).await {
                Err(_) if Instant::now() < deadline() => {}
                result => return result?,
            }
        }
    };
    LAST_MOVED.scope(began.into(), waiting).await
}

/// Tells the innermost [`within`] that a part of a long message has been sent or received.
pub(super) fn moved() {
    _ = LAST_MOVED.try_with(|it| it.set(Instant::now()));
}

/// `base`, and time to write this many bytes at a slow 4 MB/s.
pub fn timeout_for(base: Duration, size_bytes: usize) -> Duration {
    base + Duration::from_micros(size_bytes as u64 / 4)
}
