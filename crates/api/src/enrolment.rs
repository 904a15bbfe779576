//! What a new agent or relay sends to join, and how it names itself from then on.
//!
//! A node makes its own key, and signs every request with it, the first included. See
//! [`crate::signed_request`].

use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, PublicKey, RelayId, RelayView, SecretKey, Signature};
use utoipa::ToSchema;

use crate::token::Token;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AgentApplication {
    pub host: String,
    /// Leave this empty to have it worked out from the imported list of stores.
    #[serde(default)]
    pub store: String,
    /// Leave this empty to use the store's region.
    #[serde(default)]
    pub region: String,
    /// The agent's Ed25519 public key, in hex.
    #[schema(value_type = String, pattern = "^[0-9a-f]{64}$")]
    pub key: PublicKey,
    /// Whether to move or rename the host, if this key is already enrolled. Without it, a copy of a
    /// host's disk would take the host's place by enrolling.
    #[serde(default)]
    pub moves: bool,
    /// The host's own addresses, which NAT hides from the queriers.
    #[serde(default)]
    #[schema(value_type = Vec<String>, example = json!(["10.0.17.4"]))]
    pub addresses: Vec<IpAddr>,
    /// A fingerprint of its network cards, by which it is known again if it is reimaged.
    #[serde(default)]
    pub hardware: Option<String>,
    /// Whether nobody chose `host`, so that a reimaged machine would rather have its old name.
    #[serde(default)]
    pub host_is_default: bool,
    /// From a machine that gives up a key for this one: that key's signature on this key. Hunts that are
    /// waiting for the old key's host then wait for this one too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub parting: Option<Parting>,
    /// Only from a host that asks to be taken back.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub voucher: Option<Voucher>,
    /// With the voucher, as the host was given them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<Object>)]
    pub warrants: Vec<Warrant>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RelayApplication {
    pub name: String,
    /// Where agents, relays and queriers can send the relay datagrams. The queriers resolve a DNS
    /// name again from time to time.
    #[schema(example = "r0042.example.net:7442")]
    pub address: String,
    /// The relay's Ed25519 public key, in hex.
    #[schema(value_type = String, pattern = "^[0-9a-f]{64}$")]
    pub key: PublicKey,
    /// What it can fail together with, such as its data centre. Without one, it keeps any that it has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
}

/// The fleet key's signature on an enrolment. If a restore makes the queriers forget a node, this
/// is the token that lets it back in.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Certificate {
    /// A registry version that contains this enrolment. For an agent, the first such version.
    pub version: u32,
    signature: Signature,
}

/// A signature on an enrolment, by a key that is made from the token that allowed it. No querier
/// keeps that key, so a thief of the fleet's cannot make one. It is good while the token is.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Voucher {
    pub by: PublicKey,
    signature: Signature,
}

/// Shows that the machine with a new key had another.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Parting {
    from: PublicKey,
    signature: Signature,
}

/// An admin's signature on a token that it made or rotated, by the key that makes its vouchers. It
/// shows the token to a restored ledger that knows only the admin's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Warrant {
    /// The token, as JSON.
    token: String,
    pub voucher: Voucher,
}

/// What a node sends when the queriers do not know it by its ID.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Readmission<A> {
    pub application: A,
    pub certificate: Certificate,
}

/// The reply to a relay that enrols.
#[derive(Serialize, Deserialize)]
pub struct RelayIdentity {
    #[serde(flatten)]
    pub view: RelayView,
    pub certificate: Certificate,
    /// The address to which the fleet will send the relay's datagrams.
    pub address: SocketAddr,
}

/// The time over which a fleet's agents spread their fetches of staged keys, at 2,000 a second.
pub fn key_spread(registered: u32) -> Duration {
    Duration::from_secs(registered.max(3000).into()) / 2000
}

/// The reply to a relay that asks whether its view has changed. It travels as postcard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelayViewUpdate {
    pub signed_delta: Option<Vec<u8>>,
    /// Seconds until the relay should ask again, in case it misses the announcement of a new
    /// version.
    pub again_in_s: u32,
    /// Whether it is one of the relays that hold a [`Keepsake`](crate::restore::Keepsake).
    pub is_keeper: bool,
}

/// An enrolled node. Its bearer token only names it, and is no secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Member {
    Agent(AgentId),
    Relay(RelayId),
}

impl AgentApplication {
    pub fn new(key: &SecretKey, host: String, store: String, region: String) -> Self {
        let (moves, addresses, hardware, host_is_default, voucher, warrants) = Default::default();
        let key = key.public();
        Self {
            host,
            store,
            region,
            key,
            moves,
            addresses,
            hardware,
            host_is_default,
            parting: None,
            voucher,
            warrants,
        }
    }

    /// What a [`Certificate`] for this application covers.
    pub fn terms(&self) -> Vec<u8> {
        Self::terms_for(&self.key, &self.host, &self.store, &self.region)
    }

    pub fn terms_for(key: &PublicKey, host: &str, store: &str, region: &str) -> Vec<u8> {
        let labels = format!("tallyproof enrol agent v1\n{host}\n{store}\n{region}\n");
        [&key.0.0, labels.as_bytes()].concat()
    }
}

impl RelayApplication {
    /// What a [`Certificate`] for this application covers.
    pub fn terms(&self) -> Vec<u8> {
        let labels = format!("tallyproof enrol relay v1\n{}\n{}\n", self.name, self.address);
        [&self.key.0.0, labels.as_bytes()].concat()
    }
}

impl Certificate {
    pub fn new(fleet: &SecretKey, version: u32, terms: &[u8]) -> Self {
        Self { version, signature: fleet.sign(&Self::signed_bytes(version, terms)) }
    }

    pub fn covers(&self, terms: &[u8], fleet_key: &PublicKey) -> bool {
        fleet_key.verify(&Self::signed_bytes(self.version, terms), &self.signature)
    }

    pub fn token(&self) -> String {
        format!("certificate_{}_{}", self.version, self.signature)
    }

    fn signed_bytes(version: u32, terms: &[u8]) -> Vec<u8> {
        [b"tallyproof certificate v1".as_slice(), &version.to_be_bytes(), terms].concat()
    }
}

impl Voucher {
    pub fn new(token: &str, terms: &[u8]) -> Self {
        let key = Self::key(token);
        Self { by: key.public(), signature: key.sign(terms) }
    }

    pub fn key(token: &str) -> SecretKey {
        SecretKey::from_seed(blake3::derive_key("tallyproof voucher v1", token.trim().as_bytes()))
    }

    pub fn covers(&self, terms: &[u8]) -> bool {
        self.by.verify(terms, &self.signature)
    }
}

impl Parting {
    pub fn new(old: &SecretKey, new: &PublicKey) -> Self {
        Self { from: old.public(), signature: old.sign(&Self::terms(new)) }
    }

    /// `None` unless the old key signed for `new`.
    pub fn old_key(&self, new: &PublicKey) -> Option<PublicKey> {
        self.from.verify(&Self::terms(new), &self.signature).then_some(self.from)
    }

    fn terms(new: &PublicKey) -> Vec<u8> {
        [b"tallyproof parting v1".as_slice(), &new.0.0].concat()
    }
}

impl Warrant {
    /// `secret` is the new token's, and `by` is the admin's.
    pub fn new(by: &str, secret: &str, token: &Token) -> Self {
        let token = serde_json::to_string(token).expect("a token always encodes");
        let voucher = Voucher::new(by, &Self::terms(&Voucher::key(secret).public(), &token));
        Self { token, voucher }
    }

    /// The token, if `key` is the one that makes its vouchers.
    pub fn token_with(&self, key: &PublicKey) -> Option<Token> {
        self.voucher.covers(&Self::terms(key, &self.token)).then_some(())?;
        serde_json::from_str(&self.token).ok()
    }

    fn terms(key: &PublicKey, token: &str) -> Vec<u8> {
        [&key.0.0[..], b"tallyproof warrant v1\n", token.as_bytes()].concat()
    }
}

impl FromStr for Certificate {
    type Err = ();

    fn from_str(token: &str) -> Result<Self, ()> {
        let fields = token.strip_prefix("certificate_").and_then(|rest| rest.split_once('_'));
        let (version, signature) = fields.ok_or(())?;
        Ok(Self {
            version: version.parse().map_err(drop)?,
            signature: signature.parse().map_err(drop)?,
        })
    }
}

impl Member {
    pub fn token(self) -> String {
        match self {
            Self::Agent(id) => format!("agent_{}", id.0),
            Self::Relay(id) => format!("relay_{}", id.0),
        }
    }
}

impl FromStr for Member {
    type Err = ();

    fn from_str(token: &str) -> Result<Self, ()> {
        match token.split_once('_').map(|(kind, id)| (kind, id.parse())) {
            Some(("agent", Ok(id))) => Ok(Self::Agent(AgentId(id))),
            Some(("relay", Ok(id))) => Ok(Self::Relay(RelayId(id))),
            _ => Err(()),
        }
    }
}
