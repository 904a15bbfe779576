//! The cryptography behind HTTPS.

use std::sync::Arc;

use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::kx_group::{SECP256R1, X25519};

#[expect(deprecated, reason = "ring lacks post-quantum key exchange, but is far lighter to build")]
pub fn provider() -> Arc<CryptoProvider> {
    // Leave out P-384. rustls prefers it when it is offered, and it was most of a querier's cost
    // for relay view fetches.
    let kx_groups = vec![X25519, SECP256R1];
    Arc::new(CryptoProvider { kx_groups, ..rustls::crypto::ring::default_provider() })
}
