//! Downloading content from a querier.

use std::time::Duration;

use anyhow::{Context, Result};
use tallyproof_api::client::Client;
use tallyproof_api::content::{CONTENT, ComeAgain};
use tallyproof_protocol::content::{Downloaded, Label};

/// `open` takes the pieces, and gives `None` if they are false.
pub fn download<T>(
    client: &Client,
    label: Label,
    open: impl FnOnce(Vec<u8>) -> Option<T>,
) -> Result<Downloaded<T>> {
    let reply = client.get(&format!("{CONTENT}/{label}"))?;
    if reply.status == 404 {
        return Ok(Downloaded::Unknown);
    }
    if reply.status == 429
        && let Ok(ComeAgain { again_in_ms }) = reply.json()
    {
        return Ok(Downloaded::Later(Duration::from_millis(again_in_ms.into())));
    }
    open(reply.success()?.body).map(Downloaded::Got).context("it is not signed by the fleet key")
}
