//! What is sent or signed changes only with its version. CONTRIBUTING.md says what to do when one of
//! these fails.

mod datagrams;
mod examples;
mod hunts;
mod records;
mod samples;

use tallyproof_registry::{Bytes, SecretKey};
use tallyproof_sketch::Digest;

const DIGEST: Digest = Bytes([0xd1; 32]);

fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}
