//! Sending what a relay collected to each parent that asked, until each part is acknowledged.

use std::collections::{BTreeMap, BTreeSet};

use tallyproof_registry::{RelayId, SecretKey};
use tallyproof_sketch::{Report, Witness};

use crate::{
    Outbox, Time,
    gather::Gather,
    retry::Retry,
    wire::{Content, Links, Message, Part, Peer},
};

pub(crate) struct Upload {
    parts: Vec<Message>,
    parents: BTreeMap<Peer, (BTreeSet<u8>, Retry)>,
}

impl Upload {
    pub fn new(key: &SecretKey, relay: RelayId, gather: &Gather) -> Self {
        let witnesses: Vec<_> = gather.sketch.witnesses().copied().collect();
        let report = |chunk: &[Witness]| {
            Content::Report(Report::sign(key, relay, *gather.sketch.digest(), chunk.to_vec()))
        };
        let mut contents: Vec<_> = witnesses.chunks(Report::MAX_WITNESSES).map(report).collect();
        contents.extend(gather.proofs.values().cloned().map(Content::Accusation));
        if contents.is_empty() {
            contents.push(report(&[]));
        }
        let (query, total) = (gather.signed.query.id, contents.len() as u8);
        let part = |(index, content)| Message::Deliver(Part { query, index, total, content });
        Self { parts: (0..total).zip(contents).map(part).collect(), parents: BTreeMap::new() }
    }

    pub fn add_parent(&mut self, now: Time, parent: Peer) {
        let all = 0..self.parts.len() as u8;
        self.parents.entry(parent).or_insert_with(|| (all.collect(), Retry::starting(now)));
    }

    pub fn delivered(&mut self, parent: Peer, index: u8) {
        self.parents.entry(parent).and_modify(|(pending, _)| _ = pending.remove(&index));
    }

    pub fn wake(&mut self, now: Time, links: &Links, out: &mut Outbox) {
        for (&parent, (pending, retry)) in &mut self.parents {
            let Some(copies) = retry.due(now) else { continue };
            for &index in pending.iter() {
                links.send(parent, &self.parts[usize::from(index)], copies, out);
            }
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        let waiting = self.parents.values().filter(|(pending, _)| !pending.is_empty());
        waiting.map(|(_, retry)| retry.at).min()
    }
}
