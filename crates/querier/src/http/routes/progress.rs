//! A question's progress, as server-sent events.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::http::{HeaderMap, StatusCode, header};
use axum::response::sse::{Event, Sse};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::stream;
use tallyproof_asking::sweeper::Sweeper;
use tallyproof_overlay::WatchId;
use tallyproof_protocol::Progress;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::encode;
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};

use crate::http::refused::status_of;

const LOOK_EVERY: Duration = Duration::from_millis(80);
/// The last figures are repeated if no newer ones come, as when the sweeper is far or lost.
const SEND_EVERY: Duration = Duration::from_millis(120);
/// A client that falls further behind misses some progress, but never its answer.
const MAX_UNSENT: usize = 16;

/// A new ID, if the request asks for events.
pub fn watch_id(headers: &HeaderMap) -> Option<WatchId> {
    let lists = headers.get_all(header::ACCEPT).iter().filter_map(|it| it.to_str().ok());
    let mut types = lists.flat_map(|it| it.split([',', ';']));
    types.any(|it| it.trim().eq_ignore_ascii_case("text/event-stream")).then(rand::random)
}

/// Until its sweeper has the question, all the `registered` hosts are pending.
pub fn events(
    (sweeper, id): (Arc<Sweeper>, WatchId),
    registered: u32,
    reply: impl Future<Output = Result<Bytes, Refusal>> + Send + 'static,
) -> Response {
    let (unsent, mut events) = mpsc::channel(MAX_UNSENT);
    let (found, mut latest) =
        watch::channel(Progress { pending: registered, ..Progress::default() });
    tokio::spawn(async move {
        let look = async {
            loop {
                sleep(LOOK_EVERY).await;
                if let Some(progress) = sweeper.progress(id).await {
                    found.send_replace(progress);
                }
            }
        };
        let send = async {
            while !unsent.is_closed() {
                timeout(SEND_EVERY, latest.changed()).await.ok();
                let json = encode(&*latest.borrow_and_update());
                unsent.try_send(event("progress", &json)).ok();
            }
        };
        let (code, json) = tokio::select! {
            biased;
            reply = reply => match reply {
                Ok(answer) => (StatusCode::OK, answer),
                Err(refusal) => (status_of(&refusal), encode(&refusal).into()),
            },
            () = send => return,
            never = look => never,
        };
        unsent.send(event("answer", &json).id(code.as_str())).await.ok();
    });
    let next = move |context: &mut std::task::Context<'_>| {
        events.poll_recv(context).map(|event| event.map(Ok::<_, Infallible>))
    };
    Sse::new(stream::poll_fn(next)).into_response()
}

fn event(name: &str, json: &[u8]) -> Event {
    Event::default().event(name).data(String::from_utf8_lossy(json))
}
