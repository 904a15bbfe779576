//! Every indicator that there has been, as of one version, and the replies that agents get.

use std::collections::HashMap;
use std::sync::Mutex;

use bytes::Bytes;
use tallyproof_api::indicators::{Published, SignedDelta};
use tallyproof_indicators::{Delta, Indicator, List};
use tallyproof_ledger::Ledger;
use tallyproof_protocol::wire::{Definitions, IndicatorHint};
use tallyproof_registry::{PublicKey, SecretKey};

use crate::refusal::Refusal;
use crate::tables::{self, INDICATOR_DEFINITIONS, INDICATORS};

/// The load that agents' fetches may put on all the queriers together after a change. Each fetch
/// costs a TLS handshake.
const FETCHES_PER_S: u64 = 10_000;
const BYTES_PER_S: u64 = 100 << 20;
/// Agents may still be fetching what was published this long before the latest change.
const RECENT_S: u32 = 3600;
/// An agent that has missed more changes than this gets the whole list.
const DELTAS_KEPT: usize = 8;

#[derive(Default)]
pub struct Catalogue {
    /// Oldest first.
    pub all: Vec<Published>,
    list: List,
    /// The latest few versions, newest first.
    versions: Vec<u32>,
    /// Encoded replies, by signing key and starting version. Agents share them, so slow readers
    /// cannot fill the querier's memory.
    replies: Mutex<HashMap<(PublicKey, u32), Bytes>>,
}

impl Catalogue {
    pub fn read(ledger: &Ledger) -> Result<Self, Refusal> {
        let mut all: Vec<Published> = tables::all(ledger, INDICATORS)?;
        all.sort_by_key(|it| it.published.version);
        let mut indicators = Vec::new();
        for Published { name, .. } in all.iter().filter(|it| it.withdrawn.is_none()) {
            let definition = tables::get(ledger, INDICATOR_DEFINITIONS, name)?
                .ok_or_else(|| Refusal::unavailable(format!("{name} has no definition yet")))?;
            indicators.push(Indicator { name: name.clone(), definition });
        }
        let acts = all.iter().flat_map(|it| it.withdrawn.iter().chain([&it.published]));
        let mut versions: Vec<_> = acts.map(|act| act.version).collect();
        versions.sort_by(|a, b| b.cmp(a));
        versions.truncate(DELTAS_KEPT + 1);
        let list = List { version: versions.first().copied().unwrap_or(0), indicators };
        Ok(Self { all, list, versions, replies: Mutex::default() })
    }

    pub fn version(&self) -> u32 {
        self.list.version
    }

    pub fn hint(&self, agents: u32) -> IndicatorHint {
        let is_recent = |it: &&Published| self.version() - it.published.version < RECENT_S;
        let bytes: usize = self.in_force().filter(is_recent).map(|it| it.bytes).sum();
        let agents = u64::from(agents);
        let spread_s = (agents / FETCHES_PER_S).max(agents * bytes as u64 / BYTES_PER_S);
        IndicatorHint { version: self.version(), spread_s: spread_s.try_into().unwrap_or(u16::MAX) }
    }

    pub fn definitions(&self) -> Definitions {
        Definitions(self.in_force().map(|it| (it.name.clone(), it.digest.clone())).collect())
    }

    /// The signed delta for an agent whose list is at version `have`.
    pub fn reply(&self, have: u32, key: &SecretKey) -> Bytes {
        let since = if self.versions.contains(&have) { have } else { 0 };
        let mut replies = self.replies.lock().expect("nothing panics while holding the replies");
        let encode = || {
            let signature = key.sign(&self.list.signed_bytes());
            let signed = SignedDelta { delta: self.delta(since), signature };
            postcard::to_stdvec(&signed).expect("a delta always encodes").into()
        };
        replies.entry((key.public(), since)).or_insert_with(encode).clone()
    }

    fn delta(&self, since: u32) -> Delta {
        let is_new = |it: &Published| it.published.version > since;
        let was_held = |it: &&Published| {
            !is_new(it) && it.withdrawn.as_ref().is_some_and(|act| act.version > since)
        };
        let added = self.in_force().zip(&self.list.indicators).filter(|(it, _)| is_new(it));
        Delta {
            version: self.version(),
            is_whole: since == 0,
            withdrawn: self.all.iter().filter(was_held).map(|it| it.name.clone()).collect(),
            added: added.map(|(_, indicator)| indicator.clone()).collect(),
        }
    }

    fn in_force(&self) -> impl Iterator<Item = &Published> {
        self.all.iter().filter(|it| it.withdrawn.is_none())
    }
}
