//! Whether the request that is being served has read anything that may be out of date.

use std::cell::Cell;

tokio::task_local! {
    static IS_CURRENT: Cell<bool>;
}

/// Serves a request, and says whether nothing called [`doubt`] meanwhile.
pub async fn track<T>(serving: impl Future<Output = T>) -> (T, bool) {
    IS_CURRENT.scope(Cell::new(true), async { (serving.await, is_current()) }).await
}

/// Has the reply marked as perhaps out of date. It does nothing outside a request's own task.
pub fn doubt() {
    IS_CURRENT.try_with(|it| it.set(false)).ok();
}

pub fn is_current() -> bool {
    IS_CURRENT.try_with(Cell::get).unwrap_or(true)
}
