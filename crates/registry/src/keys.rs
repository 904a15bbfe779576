//! Ed25519 under the ZIP-215 rules, which make batch and single verification agree. If they could
//! disagree, a hostile agent could craft a witness that one honest relay accepts and the next
//! one blames it for.

use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use ed25519_zebra::{SigningKey, VerificationKey, VerificationKeyBytes, batch};
use rand::{CryptoRng, SeedableRng, rngs::StdRng};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha512};

use crate::Bytes;

pub type Signature = Bytes<64>;

/// A symmetric key.
pub type Secret = Bytes<32>;

#[derive(Clone)]
pub struct SecretKey(Box<SigningKey>);

impl SecretKey {
    pub fn generate() -> Self {
        Self::from_seed(rand::random())
    }

    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(Box::new(SigningKey::from(seed)))
    }

    pub fn seed(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(Bytes(VerificationKeyBytes::from(&*self.0).into()))
    }

    pub fn sign(&self, message: &[u8]) -> Signature {
        let signature = Bytes(self.0.sign(message).to_bytes());
        #[cfg(feature = "test-hooks")]
        crate::meter::note_made(|| self.public(), message, &signature);
        signature
    }

    /// The secret that this key shares with the holder of `other`, or `None` if `other` is weak.
    ///
    /// This is X25519 on the signing keys, which is safe to do with one key pair: see Thormarker,
    /// "On using the same key pair for Ed25519 and an X25519 based KEM" (2021).
    pub fn agree(&self, other: &PublicKey) -> Option<Secret> {
        let agree = || {
            let shared = other.point()?.mul_clamped(self.scalar().0).to_montgomery();
            Some(Bytes(blake3::derive_key("tallyproof link key v1", shared.as_bytes())))
        };
        #[cfg(feature = "test-hooks")]
        let agree = || crate::meter::agreed([self.public(), *other], agree);
        agree()
    }

    /// This key as an X25519 secret.
    pub(crate) fn scalar(&self) -> Secret {
        Bytes::truncated(&Sha512::digest(self.seed()))
    }

    /// A secret for one `purpose`, which says nothing about this key or about other purposes.
    pub fn derive(&self, purpose: &str) -> Secret {
        Bytes(blake3::derive_key(purpose, &self.seed()))
    }
}

impl std::fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "SecretKey(of {})", self.public().0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PublicKey(pub Bytes<32>);

impl PublicKey {
    pub fn verify(&self, message: &[u8], signature: &Signature) -> bool {
        #[cfg(feature = "test-hooks")]
        if crate::meter::note_checked(&[(*self, message, *signature)]) {
            return true;
        }
        VerificationKey::try_from(self.0.0)
            .is_ok_and(|key| key.verify(&signature.0.into(), message).is_ok())
    }

    /// False for bytes that are not a curve point, and for small-order keys, for which anyone can
    /// sign. Enrolment must refuse both.
    pub fn is_sound(&self) -> bool {
        self.point().is_some()
    }

    pub(crate) fn point(&self) -> Option<EdwardsPoint> {
        CompressedEdwardsY(self.0.0).decompress().filter(|point| !point.is_small_order())
    }
}

/// Batch verification: true if every signature is valid. For more than a few signatures it is about
/// twice as fast as checking each.
pub fn verify_all<M: AsRef<[u8]>>(
    items: &[(PublicKey, M, Signature)],
    rng: &mut impl CryptoRng,
) -> bool {
    if items.len() < 2 {
        return items.iter().all(|(key, text, signature)| key.verify(text.as_ref(), signature));
    }
    #[cfg(feature = "test-hooks")]
    if crate::meter::note_checked(items) {
        return true;
    }
    let mut batch = batch::Verifier::new();
    for (key, text, signature) in items {
        batch.queue((VerificationKeyBytes::from(key.0.0), signature.0.into(), text.as_ref()));
    }
    batch.verify(rng).is_ok()
}

/// Which signatures are valid. They are checked in one batch, and singly only if that fails. The
/// batch's weights come from a hash of all that is in it, as BIP 340 advises.
pub fn verify_each<M: AsRef<[u8]>>(items: &[(PublicKey, M, Signature)]) -> Vec<bool> {
    let mut seed = blake3::Hasher::new_derive_key("tallyproof batch weights v1");
    for (key, text, signature) in items {
        seed.update(&key.0.0).update(blake3::hash(text.as_ref()).as_bytes()).update(&signature.0);
    }
    let all = items.len() > 1 && verify_all(items, &mut StdRng::from_seed(seed.finalize().into()));
    items.iter().map(|(key, text, signature)| all || key.verify(text.as_ref(), signature)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_ends_agree_on_a_secret_that_a_third_key_does_not_get() {
        let [a, b, c] = [1, 2, 3].map(|n| SecretKey::from_seed([n; 32]));
        assert_eq!(a.agree(&b.public()), b.agree(&a.public()));
        assert_ne!(a.agree(&b.public()), c.agree(&b.public()));
    }

    #[test]
    fn a_small_order_key_is_unsound_and_agrees_on_nothing() {
        let mut identity = [0; 32];
        identity[0] = 1;
        let weak = PublicKey(Bytes(identity));
        assert!(!weak.is_sound());
        assert_eq!(SecretKey::from_seed([1; 32]).agree(&weak), None);
    }

    #[test]
    fn one_bad_signature_fails_a_batch() {
        let keys = [1, 2, 3].map(|n| SecretKey::from_seed([n; 32]));
        let mut items = keys.map(|key| (key.public(), *b"yes", key.sign(b"yes")));
        assert!(verify_all(&items, &mut rand::rng()));
        assert_eq!(verify_each(&items), [true; 3]);
        items[1].1 = *b"no!";
        assert!(!verify_all(&items, &mut rand::rng()));
        assert_eq!(verify_each(&items), [true, false, true]);
        assert_eq!(verify_each(&items[1..2]), [false]);
    }
}
