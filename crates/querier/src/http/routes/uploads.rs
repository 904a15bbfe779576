//! The room that all callers' feeds and lists share in a querier's memory.

use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::header::CONTENT_LENGTH;
use axum::http::request::Parts;
use tallyproof_serving::refusal::Refusal;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::http::refused::Refused;

/// One token may send eight feeds of the largest size at once.
const ROOM_BYTES: usize = 160 << 20;
const LONGEST_WAIT: Duration = Duration::from_secs(2);

/// Room for a request's body, which is taken before that is read. One that does not declare its
/// length is taken to have the `MOST` bytes that its route allows.
pub struct Upload<const MOST: usize> {
    _room: SemaphorePermit<'static>,
}

impl<S: Sync, const MOST: usize> FromRequestParts<S> for Upload<MOST> {
    type Rejection = Refused;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Refused> {
        static ROOM: Semaphore = Semaphore::const_new(ROOM_BYTES);
        const { assert!(MOST <= ROOM_BYTES) };
        let declared =
            parts.headers.get(CONTENT_LENGTH).and_then(|it| it.to_str().ok()?.parse().ok());
        let bytes = declared.unwrap_or(MOST).min(MOST) as u32;
        match tokio::time::timeout(LONGEST_WAIT, ROOM.acquire_many(bytes)).await {
            Ok(Ok(_room)) => Ok(Self { _room }),
            _ => {
                Err(Refusal::unavailable("too many feeds and lists are being read: try again")
                    .into())
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use axum::http::Request;

    use super::*;

    #[tokio::test]
    async fn an_upload_is_refused_while_others_fill_the_room_and_let_in_once_one_ends() {
        let begin = async || {
            let mut parts = Request::new(()).into_parts().0;
            Upload::<{ ROOM_BYTES / 2 }>::from_request_parts(&mut parts, &()).await
        };
        let [first, _second] = [begin().await.unwrap(), begin().await.unwrap()];
        assert!(begin().await.is_err_and(|it| it.0.is_temporary()));
        drop(first);
        assert!(begin().await.is_ok());
    }
}
