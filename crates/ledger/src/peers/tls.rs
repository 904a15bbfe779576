//! TLS 1.3 in which both ends prove that they hold the queriers' secret.

use std::error::Error;
use std::sync::Arc;

use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::kx_group::X25519;
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::FORMAT;

pub(super) const NAME: &str = "ledger.tallyproof.invalid";

/// The DER that precedes an Ed25519 seed in PKCS #8 (RFC 8410, section 7).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// Every querier derives the same key and trusts only that one, so there is nothing to issue or renew.
#[derive(Clone)]
pub struct PeerTls {
    pub(super) connector: TlsConnector,
    pub(super) acceptor: TlsAcceptor,
}

impl PeerTls {
    /// `own` is a secret that all queriers hold, and nobody else. The holders of `others` are trusted
    /// too, so that queriers can change their secret one by one.
    pub fn from_secrets(own: &[u8; 32], others: &[[u8; 32]]) -> PeerTls {
        derive(own, others).expect("any 32 bytes are an Ed25519 seed")
    }
}

/// Named in the handshake, so that no message passes between queriers of different formats.
pub(super) fn protocol() -> Vec<u8> {
    format!("tallyproof-ledger/{FORMAT}").into()
}

type Credential = (CertificateDer<'static>, PrivatePkcs8KeyDer<'static>);

fn credential(secret: &[u8; 32]) -> Result<Credential, Box<dyn Error>> {
    let seed = blake3::derive_key("tallyproof ledger TLS key, version 1", secret);
    let key = PrivatePkcs8KeyDer::from([PKCS8_PREFIX, &seed].concat());
    let pair = rcgen::KeyPair::from_pkcs8_der_and_sign_algo(&key, &rcgen::PKCS_ED25519)?;
    let certificate =
        rcgen::CertificateParams::new([NAME.to_string()])?.self_signed(&pair)?.der().clone();
    Ok((certificate, key))
}

/// rustls would use P-384, which takes 2 ms at each end. A burst of questions opens a connection for
/// each, on the threads that also run Raft. Every release has X25519.
#[expect(deprecated, reason = "ring lacks post-quantum key exchange, but is far lighter to build")]
fn provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider { kx_groups: vec![X25519], ..rustls::crypto::ring::default_provider() })
}

fn derive(own: &[u8; 32], others: &[[u8; 32]]) -> Result<PeerTls, Box<dyn Error>> {
    let (certificate, key) = credential(own)?;
    let mut roots = RootCertStore::empty();
    roots.add(certificate.clone())?;
    for other in others {
        roots.add(credential(other)?.0)?;
    }
    let roots = Arc::new(roots);

    let provider = provider();
    let verifier =
        WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
    let mut server = ServerConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(verifier)
        .with_single_cert(vec![certificate.clone()], key.clone_key().into())?;
    let mut client = ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_root_certificates(roots)
        .with_client_auth_cert(vec![certificate], key.into())?;
    (server.alpn_protocols, client.alpn_protocols) = (vec![protocol()], vec![protocol()]);
    Ok(PeerTls { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() })
}
