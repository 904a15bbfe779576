//! Encryption to the holder of a signing key, with HPKE (RFC 9180) in its base mode: X25519,
//! HKDF-SHA256 and ChaCha20-Poly1305. [`SecretKey::agree`] says why one key pair may serve for both.

use hpke::aead::ChaCha20Poly1305 as Aead;
use hpke::kdf::HkdfSha256 as Kdf;
use hpke::kem::X25519HkdfSha256 as Kem;
use hpke::{Deserializable, OpModeR, OpModeS, Serializable};

use crate::{PublicKey, SecretKey};

const INFO: &[u8] = b"tallyproof encrypted reply v1";
const ENCAPSULATED_KEY_BYTES: usize = 32;

impl PublicKey {
    /// The encapsulated key, and then the ciphertext. `None` if this key is weak.
    pub fn encrypt(&self, plaintext: &[u8]) -> Option<Vec<u8>> {
        let key = Deserializable::from_bytes(self.point()?.to_montgomery().as_bytes()).ok()?;
        let (encapsulated, ciphertext) =
            hpke::single_shot_seal::<Aead, Kdf, Kem>(&OpModeS::Base, &key, INFO, plaintext, &[])
                .ok()?;
        Some([&encapsulated.to_bytes()[..], &ciphertext].concat())
    }
}

impl SecretKey {
    /// `None` if the message was encrypted to another key, or has been altered.
    pub fn decrypt(&self, message: &[u8]) -> Option<Vec<u8>> {
        let (encapsulated, ciphertext) = message.split_at_checked(ENCAPSULATED_KEY_BYTES)?;
        hpke::single_shot_open::<Aead, Kdf, Kem>(
            &OpModeR::Base,
            &Deserializable::from_bytes(&self.scalar().0).ok()?,
            &Deserializable::from_bytes(encapsulated).ok()?,
            INFO,
            ciphertext,
            &[],
        )
        .ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_holder_of_the_key_reads_a_message_and_only_as_it_was_sent() {
        let [own, other] = [1, 2].map(|n| SecretKey::from_seed([n; 32]));
        let mut message = own.public().encrypt(b"secret").unwrap();
        assert_eq!(own.decrypt(&message).unwrap(), b"secret");
        assert_eq!(other.decrypt(&message), None);
        message[ENCAPSULATED_KEY_BYTES] ^= 1;
        assert_eq!((own.decrypt(&message), own.decrypt(&[])), (None, None));
    }
}
