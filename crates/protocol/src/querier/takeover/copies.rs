//! What a sweeper sends its successor. Times count from the start of their sweep.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyproof_sketch::RankKey;

use super::Claim;
use crate::{
    querier::{Asked, fleet_state::Lessons, sweep::Tried},
    wire::{Prompt, Seats, SweepId},
};

/// One batch of news. Batches may be repeated, and may come in any order. They hold the secret rank keys.
#[derive(Clone, Serialize, Deserialize)]
pub struct Copies {
    /// For [`crate::Querier::confirm_copies`].
    pub number: u64,
    pub(super) epoch: u32,
    pub(super) lessons: Option<Lessons>,
    pub(super) sweeps: Vec<(SweepId, Record)>,
}

/// All or some of what has happened in one sweep.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Record {
    pub opening: Option<Arc<Opening>>,
    /// The datagrams of top relays and of hosts, which any querier can authenticate, and when each came.
    pub replies: Vec<(Duration, Bytes)>,
    pub age: Duration,
    pub is_answered: bool,
    /// For each part that still lacks hosts, in some batches.
    pub tried: Vec<Tried>,
    /// Once it is answered, its questions' matches. The answers may be lost before they are saved.
    #[serde(default)]
    pub matches: Vec<Arc<Asked>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Opening {
    pub signed: Bytes,
    /// How many times the sweep had been resumed.
    pub takeovers: u8,
    pub queries: Vec<OpenedQuery>,
    /// When each part's flow was to start.
    pub starts_ms: Vec<u16>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct OpenedQuery {
    pub prompt: Prompt,
    pub rank_key: RankKey,
    /// Each caller, and when it asked in Unix milliseconds.
    pub callers: Vec<(Claim, u64)>,
    pub unix_ms: u64,
    /// The parts that are not wholly in its scope, with the seats that are, and those that could match.
    pub narrowed: Vec<(usize, Seats, Seats)>,
    pub queued_for: Duration,
    pub deadline: Duration,
    pub came_alone: bool,
}
