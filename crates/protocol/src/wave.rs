//! What queriers sign and relays pass down.

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher24;
use tallyproof_registry::{PublicKey, RelayId, SecretKey, Signature};
use tallyproof_sketch::{Cutoff, Query, QueryId, Serial};

/// Puts a query to the agents that rank under `width`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wave {
    /// Counts the query's waves from zero.
    pub round: u8,
    pub query: Query,
    pub width: Cutoff,
    /// Something was lost: ask those who were asked before too, and report everything again.
    pub again: bool,
    /// Whether relays report to all their parents. If not, each reports to its [`first_parent`],
    /// and a witness climbs one chain from each of its store's relays, at a third of the cost.
    pub every_path: bool,
    /// The time over which relays spread the asking of their stores.
    pub period_ms: u16,
    /// Which [`Bulletin`]'s quarantine is in force. A relay that has another enforces none, so
    /// that missing a bulletin can never keep an honest relay shut out.
    pub quarantine_epoch: u64,
}

/// The position among `parents` of the one that `relay` reports to, if it is alive.
pub fn first_parent(query: &QueryId, relay: RelayId, parents: usize) -> usize {
    let lot = SipHasher24::new_with_key(&query.0).hash(&u64::from(relay.0).to_be_bytes());
    (lot % parents.max(1) as u64) as usize
}

/// The first fields of a [`Wave`], which are enough to tell a copy from news without decoding it.
#[derive(Clone, Copy, Deserialize)]
pub(crate) struct Heading {
    pub round: u8,
    pub id: QueryId,
    pub serial: Serial,
}

impl Heading {
    pub fn of(signed_wave: &[u8]) -> Option<Self> {
        postcard::from_bytes(signed_wave).ok()
    }
}

/// News for every relay.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bulletin {
    /// The registry version that queries are about to use.
    pub registry_version: u32,
    pub quarantine_epoch: u64,
    pub quarantined: Vec<RelayId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed<T> {
    pub content: T,
    pub signature: Signature,
}

pub trait Signable: Serialize + Sized {
    /// Keeps a signature on one kind of message from passing for another.
    const DOMAIN: &str;

    fn signed(self, fleet: &SecretKey) -> Signed<Self> {
        Signed { signature: fleet.sign(&signed_bytes(&self)), content: self }
    }
}

impl Signable for Wave {
    const DOMAIN: &str = "tallyproof wave v1";
}

impl Signable for Bulletin {
    const DOMAIN: &str = "tallyproof bulletin v1";
}

impl<T: Signable> Signed<T> {
    pub fn is_by(&self, fleet: &PublicKey) -> bool {
        fleet.verify(&signed_bytes(&self.content), &self.signature)
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("messages always encode")
    }
}

fn signed_bytes<T: Signable>(content: &T) -> Vec<u8> {
    postcard::to_extend(content, T::DOMAIN.as_bytes().to_vec()).expect("messages always encode")
}
