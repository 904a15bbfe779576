//! A question's progress, as server-sent events.
//!
//! This layer is outside those that wait for a majority or change a reply. So no wait of theirs silences
//! a stream, and its last event is just what a plain request would have had.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::extract::{Request, State};
use axum::http::{HeaderMap, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::{FutureExt, stream};
use tallyproof_asking::sweeper::Sweeper;
use tallyproof_membership::registry::Fleet;
use tallyproof_overlay::WatchId;
use tallyproof_protocol::Progress;
use tallyproof_tables::encode;
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::{sleep, timeout};

use crate::http::shares::is_question;

const EVENTS: &str = "text/event-stream";
const LOOK_EVERY: Duration = Duration::from_millis(80);
/// The last figures are repeated if no newer ones come, as when the sweeper is far or lost.
const SEND_EVERY: Duration = Duration::from_millis(120);
/// A client that falls further behind misses some progress, but never its answer.
const MAX_UNSENT: usize = 16;

/// How the handler of a question tells its stream what the caller may be shown.
pub struct Watch {
    id: WatchId,
    begun: Notify,
    confirmed: Notify,
}

impl Watch {
    /// Until this querier has let in the token and the body, a refusal is a plain reply. From now on every
    /// registered host is shown as pending, which `/v1/status` would tell the same token.
    pub fn begin(&self) -> WatchId {
        self.begun.notify_one();
        self.id
    }

    /// Nothing of the sweep is shown until a majority has confirmed the token.
    pub fn confirm(&self) {
        self.confirmed.notify_one();
    }
}

pub async fn stream_if_wanted(
    State(sweeper): State<Arc<Sweeper>>,
    State(fleet): State<Arc<Fleet>>,
    mut request: Request,
    next: Next,
) -> Response {
    if !is_question(&request) || !wants_events(request.headers()) {
        return next.run(request).await;
    }
    let watch =
        Arc::new(Watch { id: rand::random(), begun: Notify::new(), confirmed: Notify::new() });
    request.extensions_mut().insert(watch.clone());
    let mut reply = next.run(request).boxed();
    tokio::select! {
        biased;
        () = watch.begun.notified() => {}
        response = &mut reply => match watch.begun.notified().now_or_never() {
            Some(()) => reply = async { response }.boxed(),
            None => return response,
        },
    }
    let (unsent, mut chunks) = mpsc::channel(MAX_UNSENT);
    let so_far = Progress { pending: fleet.newest().registered, ..Progress::default() };
    tokio::spawn(async move {
        tokio::select! {
            biased;
            () = send_progress(&sweeper, &watch, so_far, &unsent) => {}
            response = reply => send_answer(response, &unsent).await.unwrap_or_default(),
        }
    });
    let chunks =
        stream::poll_fn(move |it| chunks.poll_recv(it).map(|it| it.map(Ok::<_, Infallible>)));
    let headers = [
        (header::CONTENT_TYPE, EVENTS),
        (header::CACHE_CONTROL, "no-store"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ];
    (headers, Body::from_stream(chunks)).into_response()
}

fn wants_events(headers: &HeaderMap) -> bool {
    let lists = headers.get_all(header::ACCEPT).iter().filter_map(|it| it.to_str().ok());
    lists.flat_map(|it| it.split([',', ';'])).any(|it| it.trim().eq_ignore_ascii_case(EVENTS))
}

/// Ends when the client has gone.
async fn send_progress(
    sweeper: &Sweeper,
    watch: &Watch,
    so_far: Progress,
    unsent: &mpsc::Sender<Bytes>,
) {
    let (found, mut latest) = watch::channel(so_far);
    let look = async {
        watch.confirmed.notified().await;
        loop {
            sleep(LOOK_EVERY).await;
            if let Some(progress) = sweeper.progress(watch.id).await {
                found.send_replace(progress);
            }
        }
    };
    let send = async {
        while !unsent.is_closed() {
            let json = encode(&*latest.borrow_and_update());
            let event = [b"event: progress\ndata: ", &json[..], b"\n\n"].concat();
            unsent.try_send(event.into()).ok();
            timeout(SEND_EVERY, latest.changed()).await.ok();
        }
    };
    tokio::select! {
        () = send => {}
        never = look => never,
    }
}

/// The reply is one line of JSON. It is not copied, so it counts against its caller until it is sent.
async fn send_answer(response: Response, unsent: &mpsc::Sender<Bytes>) -> Option<()> {
    let end = format!("\nid: {}\n\n", response.status().as_str());
    let json = to_bytes(response.into_body(), usize::MAX).await.ok()?;
    for chunk in [Bytes::from("event: answer\ndata: "), json, end.into()] {
        unsent.send(chunk).await.ok()?;
    }
    Some(())
}
