//! Answering hunts over HTTPS, as a host with no direct path does.

use std::time::Duration;

use anyhow::{Context, Result};
use tallyproof_api::client::Client;
use tallyproof_api::hunts::{CALL, HuntAnswers, HuntAsks};
use tallyproof_hunts::Ask;

/// About how long to wait after a call that failed.
const RETRY_AFTER: Duration = Duration::from_secs(10);

/// What follows a call.
pub enum Next {
    /// Another, with the replies to these.
    Answer(Vec<Ask>),
    CallIn(Duration),
    Nothing,
}

/// Hands in the replies to the asks of the last call, if any.
pub fn call(client: &Client, replies: &[Vec<u8>]) -> Result<Next> {
    let replies = replies.iter().map(hex::encode).collect();
    let HuntAsks { asks, again_in_s } =
        client.post(CALL, &HuntAnswers { replies })?.success()?.json()?;
    let asks = Ask::unpack_all(&hex::decode(asks)?).context("cannot read what is asked")?;
    Ok(match again_in_s {
        _ if !asks.is_empty() => Next::Answer(asks),
        Some(seconds) => Next::CallIn(Duration::from_secs(seconds.into())),
        None => Next::Nothing,
    })
}

impl Next {
    pub fn after_failure() -> Self {
        Self::CallIn(RETRY_AFTER.mul_f64(rand::random_range(0.5..1.5)))
    }
}
