//! The cryptography behind HTTPS.

use std::sync::Arc;

use rustls::crypto::ring::kx_group::{SECP256R1, SECP384R1, X25519};
use rustls::crypto::{CryptoProvider, SupportedKxGroup};

/// For every client. A server may accept only one group, and under TLS 1.2 it refuses a client that
/// does not offer its certificate's curve, so none is left out. P-384 comes last, where rustls would
/// put it first: it is slow, and a server that declines the first costs a round trip.
pub fn provider() -> Arc<CryptoProvider> {
    with_groups(vec![X25519, SECP256R1, SECP384R1])
}

/// For a querier's own server. It leaves out P-384, which was most of the cost of serving clients that
/// prefer it.
pub fn server_provider() -> Arc<CryptoProvider> {
    with_groups(vec![X25519, SECP256R1])
}

#[expect(deprecated, reason = "ring lacks post-quantum key exchange, but is far lighter to build")]
fn with_groups(kx_groups: Vec<&'static dyn SupportedKxGroup>) -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider { kx_groups, ..rustls::crypto::ring::default_provider() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_querier_accepts_the_first_key_that_a_client_sends() {
        let first = provider().kx_groups[0].name();
        assert!(server_provider().kx_groups.iter().any(|it| it.name() == first), "{first:?}");
    }
}
