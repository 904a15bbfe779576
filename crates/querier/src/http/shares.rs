//! The layer that holds every route to its caller's share. See [`tallyproof_serving::callers`].

use std::sync::Arc;

use axum::body::{Body, HttpBody, to_bytes};
use axum::extract::{Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use tallyproof_serving::callers::{Callers, Lane, Share, Unread, Visit, timed};
use tallyproof_serving::refusal::Refusal;

use crate::http::refused::Refused;

/// A reply of up to this size is never refused, since a connection's buffers hold as much anyway.
const SMALL_BYTES: usize = 64 << 10;
/// What a reply that is made as it is sent is taken to hold.
const STREAM_BYTES: usize = 4 << 20;

struct Held {
    bytes: Bytes,
    _unread: Unread,
}

pub async fn limit(State(callers): State<Arc<Callers>>, request: Request, next: Next) -> Response {
    let lane = if is_question(&request) { Lane::Questions } else { Lane::Other };
    // Any other request may have changed something, so its reply must not be lost.
    let is_read = request.method() == Method::GET;
    match Visit::run(callers, lane, next.run(request)).await {
        (response, None) => response,
        (response, Some(share)) => {
            let (head, body) = response.into_parts();
            hold(body, share, is_read)
                .await
                .map(|body| Response::from_parts(head, body))
                .map_err(Refused)
                .into_response()
        }
    }
}

pub fn is_question(request: &Request) -> bool {
    request.method() == Method::POST && request.uri().path() == "/v1/queries"
}

/// The same body, which counts against the caller until its last byte is sent or its connection closes.
async fn hold(body: Body, share: Arc<Share>, is_read: bool) -> Result<Body, Refusal> {
    if body.size_hint().exact().is_some() {
        let bytes = to_bytes(body, usize::MAX).await;
        let bytes = bytes.map_err(|error| Refusal::unavailable(error.to_string()))?;
        let may_be_refused = is_read && bytes.len() > SMALL_BYTES;
        let _unread = share.hold((bytes.as_ptr().addr(), bytes.len()), may_be_refused)?;
        return Ok(Bytes::from_owner(Held { bytes, _unread }).into());
    }
    let mut chunks = Box::new(body.into_data_stream());
    let unread = share.clone().hold(((&raw const *chunks).addr(), STREAM_BYTES), is_read)?;
    Ok(Body::from_stream(stream::poll_fn(move |context| {
        let _ = &unread;
        timed(|| chunks.poll_next_unpin(context), || Some(share.clone()))
    })))
}

impl AsRef<[u8]> for Held {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[cfg(test)]
mod tests {
    use axum::Router;
    use axum::extract::Path;
    use axum::http::StatusCode;
    use axum::middleware::from_fn_with_state;
    use axum::routing::any;
    use hyper::service::Service;
    use hyper_util::service::TowerToHyperService;
    use tallyproof_serving::callers::{self, Limits};

    use super::*;

    #[tokio::test]
    async fn a_caller_that_leaves_its_replies_unread_gets_no_more_large_ones_and_others_still_do() {
        let shared = Bytes::from(vec![0; 80 << 20]);
        let reply = async |Path((name, mib)): Path<(String, usize)>| {
            callers::enter(name, Limits::TOKEN).await.unwrap();
            if mib == 80 { shared } else { vec![0; mib << 20].into() }
        };
        let layer = from_fn_with_state(Arc::default(), limit);
        let router = Router::new().route("/{name}/{mib}", any(reply)).layer(layer);
        let (router, mut unread) = (TowerToHyperService::new(router), Vec::new());
        let mut call = async |method, path| {
            let request = Request::builder().method(method).uri(path).body(Body::empty());
            let (head, body) = router.call(request.unwrap()).await.unwrap().into_parts();
            unread.push(to_bytes(body, usize::MAX).await.unwrap());
            head.status
        };
        for path in ["/script/80", "/script/80", "/script/80", "/script/40", "/script/10"] {
            assert_eq!(call("GET", path).await, StatusCode::OK);
        }
        assert_eq!(call("GET", "/script/1").await, StatusCode::TOO_MANY_REQUESTS);
        for (method, path) in [("GET", "/ann/1"), ("GET", "/script/0"), ("POST", "/script/1")] {
            assert_eq!(call(method, path).await, StatusCode::OK);
        }
        unread.clear();
        let again = Request::builder().uri("/script/1").body(Body::empty()).unwrap();
        assert_eq!(router.call(again).await.unwrap().status(), StatusCode::OK);
    }
}
