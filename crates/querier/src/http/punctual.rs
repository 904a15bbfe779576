//! Keeps a request's deadline from waiting behind the work that it bounds.
//!
//! A runtime runs its tasks in turn, so on busy or starved threads a timer is seconds late, and so is
//! the reading that starts it. So the threads that read requests, time them and write replies do
//! nothing else. All else is handed to the `work` runtime.

use std::ops::Range;
use std::time::{Duration, Instant};

use axum::body::{Body, BodyDataStream, HttpBody};
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use tallyproof_serving::refusal::Refusal;
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::timeout_at;

use super::refused::Refused;

/// A request that follows its connection's handshake within this time was waiting for it.
const ON_ITS_HEELS: Duration = Duration::from_millis(200);

/// When a request's caller began to wait, which is when a question's five seconds start.
#[derive(Clone, Copy)]
pub struct WaitingSince(pub Instant);

impl WaitingSince {
    /// For a connection's first request, which came at `now`.
    pub fn first(handshake: Range<Instant>, now: Instant) -> Self {
        Self(if now - handshake.end < ON_ITS_HEELS { handshake.start } else { now })
    }
}

/// Runs `task` on other threads. Dropping the future drops the task, even if it has yet to start.
pub async fn elsewhere<T: Send + 'static>(
    threads: &Handle,
    task: impl Future<Output = T> + Send + 'static,
) -> Option<T> {
    let mut tasks = JoinSet::new();
    tasks.spawn_on(task, threads);
    tasks.join_next().await?.ok()
}

/// The handler's response, or at `cutoff` a refusal.
pub async fn respond(
    work: Handle,
    cutoff: Instant,
    handler: impl Future<Output = Response> + Send + 'static,
) -> Response {
    let response = timeout_at(cutoff.into(), elsewhere(&work, handler)).await;
    let too_long =
        || Refused(Refusal::unavailable("this took too long: try again")).into_response();
    response.ok().flatten().unwrap_or_else(too_long).map(|body| made_on(work, body))
}

/// The same body. If it is made as it is sent, that is done on `work`.
fn made_on(work: Handle, body: Body) -> Body {
    if body.size_hint().exact().is_some() {
        return body;
    }
    let next = |(work, mut chunks): (Handle, BodyDataStream)| async move {
        let made = elsewhere(&work, async { (chunks.next().await, chunks) }).await;
        // A body that ended here would pass for whole, so its reader waits to be dropped instead.
        let Some((chunk, chunks)) = made else { return std::future::pending().await };
        Some((chunk?, (work, chunks)))
    };
    Body::from_stream(stream::unfold((work, body.into_data_stream()), next))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

    use axum::Json;
    use axum::http::StatusCode;
    use tokio::runtime::Builder;

    use super::*;

    #[test]
    fn a_request_whose_handler_gets_no_thread_is_refused_and_never_runs() {
        let [front, work] = [(); 2].map(|()| Builder::new_current_thread().enable_all().build());
        let (front, work, has_run) = (front.unwrap(), work.unwrap(), Arc::<AtomicBool>::default());
        let flag = has_run.clone();
        let handler = async move { Json(flag.swap(true, SeqCst)).into_response() };
        let response = front.block_on(respond(work.handle().clone(), Instant::now(), handler));
        assert_eq!(response.status(), StatusCode::SERVICE_UNAVAILABLE);
        work.block_on(async { tokio::spawn(async {}).await.unwrap() });
        assert!(!has_run.load(SeqCst));
    }

    #[test]
    fn a_slow_handshake_counts_against_a_question_that_waited_for_it_and_no_other() {
        let (start, second) = (Instant::now(), Duration::from_secs(1));
        let since = |came| WaitingSince::first(start..start + second, came).0;
        assert_eq!(since(start + second), start);
        assert_eq!(since(start + 3 * second), start + 3 * second);
    }
}
