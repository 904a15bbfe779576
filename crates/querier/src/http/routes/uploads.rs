//! Reads a request's body, which counts against its caller as it comes.

use std::time::Duration;

use axum::RequestExt;
use axum::body::BodyDataStream;
use axum::extract::Request;
use bytes::Bytes;
use futures_util::TryStreamExt;
use http_body_util::LengthLimitError;
use tallyproof_serving::callers;
use tallyproof_serving::refusal::{Ground, Refusal};
use tokio::time::timeout;

/// A longer body counts against its caller's share.
const SMALL_BODY_BYTES: usize = 16 << 10;
const LONGEST_SILENCE: Duration = Duration::from_secs(20);

pub async fn read(request: Request) -> Result<Vec<u8>, Refusal> {
    let (mut rest, mut chunks, mut bytes) =
        (request.into_limited_body().into_data_stream(), Vec::new(), 0);
    while let Some(chunk) = next(&mut rest).await? {
        bytes += chunk.len();
        chunks.push(chunk);
        if bytes > SMALL_BODY_BYTES
            && let Err(refusal) = callers::hold_large_body(bytes).await
        {
            drop(chunks);
            // A client that is still sending would not see the reply.
            while next(&mut rest).await?.is_some() {}
            return Err(refusal);
        }
    }
    Ok(chunks.concat())
}

async fn next(body: &mut BodyDataStream) -> Result<Option<Bytes>, Refusal> {
    match timeout(LONGEST_SILENCE, body.try_next()).await.map(|it| it.map_err(|it| it.into_inner()))
    {
        Ok(Ok(chunk)) => Ok(chunk),
        Ok(Err(error)) if error.is::<LengthLimitError>() => {
            Err(Refusal::new(Ground::TooLarge, "the body is longer than this route's length limit"))
        }
        // It broke off on the way, so another attempt may succeed.
        Ok(Err(error)) => Err(Refusal::unavailable(error.to_string())),
        Err(_) => Err(Refusal::unavailable("the body stopped coming: try again")),
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;
    use std::sync::Arc;

    use axum::body::Body;
    use axum::extract::DefaultBodyLimit;
    use futures_util::future::join_all;
    use futures_util::{StreamExt, stream};
    use tallyproof_serving::testing::visit;

    use super::*;

    fn upload(chunks: impl stream::Stream<Item = Bytes> + Send + 'static) -> Request {
        let mut request = Request::new(Body::from_stream(chunks.map(Ok::<_, Infallible>)));
        DefaultBodyLimit::max(96 << 20).apply(&mut request);
        request
    }

    fn mebibytes(count: usize) -> impl stream::Stream<Item = Bytes> + Send {
        stream::repeat(Bytes::from(vec![b' '; 1 << 20])).take(count)
    }

    #[tokio::test(start_paused = true)]
    async fn one_callers_stalled_uploads_leave_room_for_anothers_and_are_ended() {
        let callers = Arc::default();
        let stall = || read(upload(mebibytes(90).chain(stream::pending())));
        let stalled = join_all((0..8).map(|_| visit(&callers, "script", stall())));
        let other = async {
            tokio::time::sleep(LONGEST_SILENCE / 2).await;
            visit(&callers, "ann", read(upload(mebibytes(32)))).await
        };
        let (stalled, other) = tokio::join!(stalled, other);
        assert_eq!(other.unwrap().unwrap().len(), 32 << 20);
        assert!(stalled.into_iter().all(|it| it.unwrap().is_err_and(|it| it.is_temporary())));
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_is_refused_while_others_fill_the_room_and_let_in_once_one_ends() {
        let callers = Arc::default();
        let stall = |name| {
            Box::pin(visit(&callers, name, read(upload(mebibytes(90).chain(stream::pending())))))
        };
        let mut others = Vec::from(["a", "b"].map(stall));
        for other in &mut others {
            assert!(timeout(LONGEST_SILENCE / 10, other).await.is_err());
        }
        let begin = async || visit(&callers, "ann", read(upload(mebibytes(80)))).await.unwrap();
        assert!(begin().await.is_err_and(|it| it.is_temporary()));
        others.pop();
        assert_eq!(begin().await.unwrap().len(), 80 << 20);
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_that_finds_no_room_is_read_to_its_end_so_that_its_client_sees_why() {
        let (callers, (ends, mut ended)) = (Arc::default(), tokio::sync::oneshot::channel());
        let last = stream::once(async { ends.send(()).map(|()| Bytes::new()).unwrap() });
        let refused = visit(&callers, "script", async {
            callers::hold_large_body(150 << 20).await.unwrap();
            visit(&callers, "script", read(upload(mebibytes(30).chain(last)))).await.unwrap()
        });
        assert_eq!(refused.await.unwrap().unwrap_err().ground, Ground::Unavailable);
        assert!(ended.try_recv().is_ok());
    }

    #[tokio::test]
    async fn a_body_past_its_routes_limit_is_too_large() {
        assert_eq!(read(upload(mebibytes(97))).await.unwrap_err().ground, Ground::TooLarge);
    }
}
