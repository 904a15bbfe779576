//! On several machines, each makes its own copy of the fleet's files. For a client on one to be
//! accepted by a querier on another, the certificate authority and the token must follow from the
//! seed too, so they replace the random ones of a real fleet.

use std::{fs, path::Path};

use anyhow::Result;
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};
use tallyproof_api::client::ClientConfig;
use tallyproof_api::token;
use tallyproof_querier::config::QuerierConfig;
use tallyproof_querier::setup::Fleet;

use crate::Plan;

/// The PKCS #8 encoding of an Ed25519 key, up to the key itself (RFC 8410, section 7).
const KEY_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub(super) fn derive_from_seed(dir: &Path, plan: &Plan, fleet: &mut Fleet) -> Result<()> {
    let key = KeyPair::try_from([KEY_PREFIX, &plan.seed.bytes("authority", 0)].concat())?;
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "Tallyproof lab authority");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    fs::write(&fleet.ca_cert, params.self_signed(&key)?.pem())?;
    fs::write(dir.join("ca.key"), key.serialize_pem())?;
    let authority = Issuer::new(params, key);

    fleet.token = format!("tp_{}", blake3::Hash::from(plan.seed.bytes("token", 0)));
    for path in &fleet.querier_configs {
        let config = QuerierConfig::load(path)?;
        let mut params = CertificateParams::new([config.listen_https.ip().to_string()])?;
        params.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
        fs::write(&config.tls_cert, params.signed_by(&key, &authority)?.pem())?;
        fs::write(&config.tls_key, key.serialize_pem())?;
        QuerierConfig { first_token_hash: token::hash(&fleet.token), ..config }.save(path)?;
    }
    let Fleet { urls: url, token, ca_cert, .. } = fleet.clone();
    ClientConfig { url, token, ca_cert: Some(ca_cert), proxy: None }.save(&dir.join("client.toml"))
}
