//! The cryptography behind HTTPS.

use std::sync::Arc;

use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::kx_group::{SECP256R1, X25519};

/// For every client. A server may accept only one group, and under TLS 1.2 it refuses a client that
/// does not offer its certificate's curve, so none is left out.
#[expect(deprecated, reason = "ring lacks post-quantum key exchange, but is far lighter to build")]
pub fn provider() -> Arc<CryptoProvider> {
    rustls::crypto::ring::default_provider().into()
}

/// For a querier's own server. It leaves out P-384, which rustls prefers when it is offered, and which
/// was most of the cost of serving relays.
pub fn server_provider() -> Arc<CryptoProvider> {
    let kx_groups = vec![X25519, SECP256R1];
    Arc::new(CryptoProvider { kx_groups, ..Arc::unwrap_or_clone(provider()) })
}
