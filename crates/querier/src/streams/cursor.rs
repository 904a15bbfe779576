//! A cursor is a line's position in the ledger, and a hash of what is there.
//!
//! Positions are the same at every querier, but they are used again after a restore, and in other
//! fleets. The hash keeps such a cursor from skipping lines that its holder has never seen.

use std::fmt;

use tallyproof_api::stream::Stream;
use tallyproof_serving::refusal::Refusal;

const MAX_POSITION_BYTES: usize = 24;

#[derive(PartialEq)]
pub struct Cursor {
    stream: &'static str,
    /// In hex, of a fixed width for each stream, so that cursors sort as their lines do.
    pub position: String,
    hash: [u8; 8],
}

impl Cursor {
    pub fn new(stream: Stream, position: String, saved: &[u8]) -> Self {
        let hash = *blake3::hash(saved).as_bytes().first_chunk().expect("a hash has 32 bytes");
        Self { stream: stream.name(), position, hash }
    }

    pub fn parse(stream: Stream, text: &str) -> Result<Self, Refusal> {
        let stream = stream.name();
        let parse = || {
            let (position, hash) = text.strip_prefix(stream)?.strip_prefix('-')?.split_once('-')?;
            let hash = hex::decode(hash).ok()?.try_into().ok()?;
            let is_usable = position.len() <= MAX_POSITION_BYTES && hex::decode(position).is_ok();
            is_usable.then(|| Self { stream, position: position.into(), hash })
        };
        let reason = || format!("`after` must be the `cursor` of a line from the {stream} stream");
        parse().ok_or_else(|| Refusal::bad_request(reason()))
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        write!(to, "{}-{}-{}", self.stream, self.position, hex::encode(self.hash))
    }
}
