//! A datagram is the sender, the receiver and one message in postcard, then a tag made with the
//! secret that those two share. Nothing without a good tag has any effect.

use std::{collections::BTreeMap, net::SocketAddr};

use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, PublicKey, QuerierId, RelayId, Secret, SecretKey};
use tallyproof_sketch::{Proof, QueryId, Report, SignedQuery, Witness};

use crate::{MAX_DATAGRAM_BYTES, Outbox};

const TAG_BYTES: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Peer {
    Agent(AgentId),
    Relay(RelayId),
    Querier(QuerierId),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// An agent opens its link through the store's NAT, or keeps it open.
    Hello,
    Welcome,
    Ask(SignedQuery),
    /// A relay's acknowledgement of `Ask`.
    Asked(QueryId),
    /// An agent's answer to `Ask`, which is also its acknowledgement.
    Testify(QueryId, Witness),
    Deliver(Part),
    /// Acknowledges the part with this index.
    Delivered(QueryId, u8),
}

/// One datagram's worth of what a relay has collected. With all of them, it has finished.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    pub query: QueryId,
    pub index: u8,
    pub total: u8,
    pub content: Content,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Content {
    Report(Report),
    Accusation(Proof),
}

/// Which agent a datagram is for, so that many can share one socket.
pub fn addressee(datagram: &[u8]) -> Option<AgentId> {
    match ends(datagram)? {
        (_, Peer::Agent(agent)) => Some(agent),
        _ => None,
    }
}

/// The sender and the receiver that a datagram claims.
pub fn ends(datagram: &[u8]) -> Option<(Peer, Peer)> {
    postcard::from_bytes(datagram).ok()
}

/// Reads a datagram without checking its tag, as anyone on its path can.
pub fn peek(datagram: &[u8]) -> Option<(Peer, Peer, Message)> {
    postcard::from_bytes(&datagram[..datagram.len().checked_sub(TAG_BYTES)?]).ok()
}

/// One node's authenticated links to its neighbours.
pub struct Links {
    me: Peer,
    links: BTreeMap<Peer, Link>,
}

struct Link {
    secret: Secret,
    address: Option<SocketAddr>,
}

impl Links {
    pub fn new(me: Peer) -> Self {
        Self { me, links: BTreeMap::new() }
    }

    /// Agrees on a secret with `peer`, unless that is done or its key is weak.
    pub fn add(&mut self, mine: &SecretKey, peer: Peer, theirs: &PublicKey) {
        if !self.has(peer)
            && let Some(secret) = mine.agree(theirs)
        {
            self.links.insert(peer, Link { secret, address: None });
        }
    }

    pub fn has(&self, peer: Peer) -> bool {
        self.links.contains_key(&peer)
    }

    pub fn retain(&mut self, keep: impl Fn(Peer) -> bool) {
        self.links.retain(|&peer, _| keep(peer));
    }

    pub fn locate(&mut self, peer: Peer, address: SocketAddr) {
        self.links.entry(peer).and_modify(|link| link.address = Some(address));
    }

    pub fn address(&self, peer: Peer) -> Option<SocketAddr> {
        self.links.get(&peer)?.address
    }

    /// Sends nothing to a peer whose address is not known.
    pub fn send(&self, to: Peer, message: &Message, copies: u8, out: &mut Outbox) {
        let Some(Link { secret, address: Some(address) }) = self.links.get(&to) else { return };
        let mut buffer = [0; MAX_DATAGRAM_BYTES - TAG_BYTES];
        if let Ok(body) = postcard::to_slice(&(self.me, to, message), &mut buffer) {
            out.write(*address, copies, |datagram| {
                datagram.extend_from_slice(body);
                datagram.extend_from_slice(&tag(secret, body));
            });
        }
    }

    /// The sender and its message, if a neighbour really sent this datagram to this node.
    pub fn open(&self, datagram: &[u8]) -> Option<(Peer, Message)> {
        let (from, to) = ends(datagram)?;
        let (body, claimed) = datagram.split_last_chunk()?;
        let expected = tag(&self.links.get(&from)?.secret, body);
        if to != self.me || !constant_time_eq::constant_time_eq_16(claimed, &expected) {
            return None;
        }
        peek(datagram).map(|(_, _, message)| (from, message))
    }
}

fn tag(secret: &Secret, body: &[u8]) -> [u8; TAG_BYTES] {
    *blake3::keyed_hash(&secret.0, body).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

#[cfg(test)]
mod tests {
    use tallyproof_question::MAX_EXPRESSION_BYTES;
    use tallyproof_registry::Bytes;
    use tallyproof_sketch::{Query, Verdict};

    use super::*;

    const ENDS: [Peer; 2] = [Peer::Relay(RelayId(u32::MAX)), Peer::Agent(AgentId(u32::MAX))];

    fn send(message: &Message) -> (Vec<u8>, [Links; 2]) {
        let keys = [1, 2].map(|n| SecretKey::from_seed([n; 32]));
        let links = [0, 1].map(|n| {
            let mut links = Links::new(ENDS[n]);
            links.add(&keys[n], ENDS[1 - n], &keys[1 - n].public());
            links.locate(ENDS[1 - n], ([127, 0, 0, 1], 1).into());
            links
        });
        let mut out = Outbox::default();
        links[0].send(ENDS[1], message, 1, &mut out);
        let datagram = out.iter().next().expect("it fits").bytes.to_vec();
        (datagram, links)
    }

    #[test]
    fn the_largest_messages_fit_one_datagram() {
        let key = SecretKey::from_seed([1; 32]);
        let (id, digest) = (Bytes([0; 16]), Bytes([0; 32]));
        let witnesses = vec![Witness::sign(&key, &digest, AgentId(u32::MAX), Verdict::Match); 14];
        assert_eq!(witnesses.len(), Report::MAX_WITNESSES);
        let report = Report::sign(&key, RelayId(u32::MAX), digest, witnesses);
        let content = Content::Accusation(Proof { report });
        let query = Query {
            id,
            expression: "x".repeat(MAX_EXPRESSION_BYTES),
            asked_unix_ms: u64::MAX,
            budget_ms: u32::MAX,
            registry_version: u32::MAX,
            tolerated_offline: 0.02,
        };
        let part = Part { query: id, index: 0, total: 1, content };
        for message in [Message::Deliver(part), Message::Ask(query.sign(&key))] {
            let (datagram, [_, receiver]) = send(&message);
            assert!(datagram.len() <= MAX_DATAGRAM_BYTES);
            assert_eq!(receiver.open(&datagram), Some((ENDS[0], message)));
        }
    }

    #[test]
    fn an_altered_cut_or_reflected_datagram_does_not_open() {
        let (datagram, [sender, receiver]) = send(&Message::Delivered(Bytes([7; 16]), 3));
        assert_eq!(sender.open(&datagram), None);
        for at in 0..datagram.len() {
            let mut altered = datagram.clone();
            altered[at] ^= 1;
            assert_eq!(receiver.open(&altered), None);
            assert_eq!(receiver.open(&datagram[..at]), None);
        }
    }
}
