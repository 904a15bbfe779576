//! How an agent or relay proves that it made a request, and made it just now.
//!
//! The node fetches a challenge from the querier that it is about to call, and signs it together
//! with the request. That querier takes each challenge once, and only for a short time by its own
//! clock. So a request that was overheard, or coaxed out of a node in advance, is of no use.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tallyproof_registry::{Bytes, PublicKey, SecretKey, Signature};
use utoipa::ToSchema;

pub const SIGNATURE_HEADER: &str = "tallyproof-signature";
/// The content type of a reply that is encrypted to the key that signed the request.
pub const ENCRYPTED: &str = "application/vnd.tallyproof.encrypted";

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Challenge {
    /// Means something only to the querier that gave it.
    #[schema(value_type = String, pattern = "^[0-9a-f]{48}$")]
    pub challenge: Bytes<24>,
}

/// The parts of a request that are signed, besides its body.
#[derive(Clone, Copy)]
pub struct RequestHead<'a> {
    pub method: &'a str,
    /// With its query string.
    pub path: &'a str,
    pub token: &'a str,
}

/// The value of [`SIGNATURE_HEADER`]. It holds the body's hash, so that a querier can check the
/// signature before it reads the body.
#[derive(Clone, Copy, Debug)]
pub struct RequestSignature {
    pub challenge: Challenge,
    body_hash: Bytes<32>,
    signature: Signature,
}

impl RequestSignature {
    pub fn new(key: &SecretKey, challenge: Challenge, head: RequestHead, body: &[u8]) -> Self {
        let body_hash = Bytes(blake3::hash(body).into());
        let unsigned = Self { challenge, body_hash, signature: Signature::default() };
        Self { signature: key.sign(&unsigned.signed_bytes(head)), ..unsigned }
    }

    pub fn is_by(&self, key: PublicKey, head: RequestHead) -> bool {
        key.verify(&self.signed_bytes(head), &self.signature)
    }

    pub fn covers(&self, body: &[u8]) -> bool {
        blake3::hash(body) == self.body_hash.0
    }

    fn signed_bytes(&self, RequestHead { method, path, token }: RequestHead) -> Vec<u8> {
        let Self { challenge: Challenge { challenge }, body_hash, .. } = self;
        format!("tallyproof request v1\n{challenge}\n{method}\n{path}\n{token}\n{body_hash}\n")
            .into()
    }
}

impl fmt::Display for RequestSignature {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}.{}", self.challenge.challenge, self.body_hash, self.signature)
    }
}

impl FromStr for RequestSignature {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut fields = text.splitn(3, '.');
        let mut next = || fields.next().unwrap_or_default();
        Ok(Self {
            challenge: Challenge { challenge: next().parse()? },
            body_hash: next().parse()?,
            signature: next().parse()?,
        })
    }
}
