//! A cursor is a line's position in the ledger, and a hash of what is there.
//!
//! Positions are the same at every querier, but they are used again after a restore, and in other
//! fleets. The hash keeps such a cursor from skipping lines that its holder has never seen.

use std::fmt;

use tallyproof_api::stream::Stream;
use tallyproof_serving::refusal::Refusal;
use tallyproof_sketch::QueryId;

const MAX_POSITION_BYTES: usize = 24;
const HASH_BYTES: usize = 8;
const ID_HASH_BYTES: usize = 10;

#[derive(PartialEq)]
pub struct Cursor {
    stream: &'static str,
    /// In hex, of a fixed width for each stream, so that cursors sort as their lines do.
    pub position: String,
    hash: Vec<u8>,
}

impl Cursor {
    /// Whoever gets the cursor can test guesses at `shown`, so its line must show all of that.
    pub fn new(stream: Stream, position: String, shown: &[u8]) -> Self {
        let hash = blake3::hash(shown).as_bytes()[..HASH_BYTES].into();
        Self { stream: stream.name(), position, hash }
    }

    /// A line may leave out part of an answer, so this hashes only the ID.
    pub fn of_answer(serial: u64, id: QueryId) -> Self {
        let hash = blake3::hash(&id.0).as_bytes()[..ID_HASH_BYTES].into();
        Self { stream: Stream::Answers.name(), position: format!("{serial:016x}"), hash }
    }

    /// Whether this is the cursor of the answer at its position. Followers have stored cursors of
    /// 0.3.0, which hash the `whole` answer. Checking one would confirm a guess at any part that its
    /// holder may not see, so it is then taken on trust.
    pub fn is_of_answer(&self, serial: u64, id: QueryId, whole: Option<&[u8]>) -> bool {
        match self.hash.len() {
            HASH_BYTES => {
                whole.is_none_or(|it| blake3::hash(it).as_bytes().starts_with(&self.hash))
            }
            _ => *self == Self::of_answer(serial, id),
        }
    }

    pub fn parse(stream: Stream, text: &str) -> Result<Self, Refusal> {
        let stream = stream.name();
        let parse = || {
            let (position, hash) = text.strip_prefix(stream)?.strip_prefix('-')?.split_once('-')?;
            let hash = hex::decode(hash)
                .ok()
                .filter(|it| [HASH_BYTES, ID_HASH_BYTES].contains(&it.len()))?;
            let is_usable = position.len() <= MAX_POSITION_BYTES && hex::decode(position).is_ok();
            is_usable.then(|| Self { stream, position: position.into(), hash })
        };
        let reason = || format!("`after` must be the `cursor` of a line from the {stream} stream");
        parse().ok_or_else(|| Refusal::bad_request(reason()))
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        write!(to, "{}-{}-{}", self.stream, self.position, hex::encode(&self.hash))
    }
}
