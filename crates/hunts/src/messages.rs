//! What passes between a querier and a host.

use miniz_oxide::{deflate::compress_to_vec, inflate::decompress_to_vec_with_limit};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tallyproof_registry::Signature;

use crate::terms::{HuntId, MAX_FACTS_BYTES, Tags, Terms};
use crate::value::{Sent, Short};

/// What a datagram has room for, of a request's asks and of a reply.
pub const ASKS_BYTES: usize = 1100;
pub const PIECE_BYTES: usize = 1140;
/// How many pieces one request brings: unasked, and at most.
pub const FIRST_PIECES: u16 = 2;
pub const PIECES_AT_ONCE: usize = 8;
/// Packed.
pub const MAX_REPLY_BYTES: usize = 1 << 20;

const PLAIN: u8 = 0;
const DEFLATED: u8 = 1;

#[derive(Serialize, Deserialize)]
pub struct Request {
    /// Random, for each collector.
    pub collector: u32,
    /// By that collector's clock.
    pub sent_ms: u64,
    /// How often to send a reply of one piece.
    pub copies: u8,
    pub want: Want,
}

#[derive(Serialize, Deserialize)]
pub enum Want {
    /// With none, the reply only shows that the host is there.
    Answers(Vec<Ask>),
    Pieces {
        reply: ReplyId,
        indexes: Vec<u16>,
    },
}

/// One hunt's question to one host.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ask {
    /// From [`crate::Terms::pack`].
    pub terms: Vec<u8>,
    /// How long the hunt has been open. Its period grows by as much.
    pub age_s: u32,
    pub wants_signature: bool,
    pub spell: Spell,
}

/// Which elements of its value a host is to give as text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Spell {
    Only(Vec<Short>),
    All,
}

/// The start of the hash of a packed reply.
pub type ReplyId = [u8; 8];

#[derive(Serialize, Deserialize)]
pub struct Piece {
    /// The request's `sent_ms`.
    pub echo_ms: u64,
    pub reply: ReplyId,
    pub index: u16,
    pub count: u16,
    pub bytes: Vec<u8>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Reply {
    /// Of the agent.
    pub run: u32,
    pub answers: Vec<Answer>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer {
    pub hunt: HuntId,
    pub outcome: Outcome<Sent>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome<V> {
    NoMatch,
    Match(V, Option<Box<Signature>>),
    /// With a cause that quotes none of the host's facts.
    Failed(String),
    Waiting(Wait),
}

/// What a host lacks before it can answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wait {
    List,
    Scan,
    Leave,
    Facts,
    /// It has not run for long enough for its no to count. Only a querier says this.
    Settling,
    /// Its agent is too old for its no to count. Only a querier says this.
    Upgrade,
}

impl Ask {
    pub(crate) fn bytes(&self) -> usize {
        postcard::experimental::serialized_size(self).expect("messages always encode")
    }

    pub fn pack_all(asks: &[Self]) -> Vec<u8> {
        pack(&asks)
    }

    pub fn unpack_all(bytes: &[u8]) -> Option<Vec<Self>> {
        unpack(bytes)
    }
}

impl Reply {
    pub fn pack(&self) -> Vec<u8> {
        pack(self)
    }

    pub fn unpack(bytes: &[u8]) -> Option<Self> {
        unpack(bytes)
    }
}

impl Terms {
    /// As hosts are sent them. `None` if they do not fit a datagram.
    pub fn pack(&self, tags: &Tags) -> Option<Vec<u8>> {
        Some(pack(&(self, tags))).filter(|it| it.len() <= ASKS_BYTES)
    }
}

/// Compresses only what would not fit a datagram otherwise.
pub fn pack(message: &impl Serialize) -> Vec<u8> {
    let plain = postcard::to_extend(message, vec![PLAIN]).expect("messages always encode");
    match plain.len() <= ASKS_BYTES {
        true => plain,
        false => [&[DEFLATED][..], &compress_to_vec(&plain[1..], 6)].concat(),
    }
}

pub fn unpack<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    match bytes.split_first()? {
        (&PLAIN, plain) => postcard::from_bytes(plain).ok(),
        (&DEFLATED, rest) => {
            let plain = decompress_to_vec_with_limit(rest, MAX_FACTS_BYTES + MAX_REPLY_BYTES);
            postcard::from_bytes(&plain.ok()?).ok()
        }
        _ => None,
    }
}
