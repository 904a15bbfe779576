//! The fleet's own certificate authority, for the queriers' HTTPS.

use anyhow::{Context, Result};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};

const VALID_YEARS: i32 = 10;

pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    pub pem: Pem,
}

pub struct Pem {
    pub cert: String,
    pub key: String,
}

impl Authority {
    pub fn generate() -> Result<Self> {
        Self::with_key(new_key()?)
    }

    /// Reopens the authority from its key. The authority's name is fixed, so new certificates still
    /// verify under the original `ca.pem`.
    pub fn open(key_pem: &[u8]) -> Result<Self> {
        let key = KeyPair::from_pem(&String::from_utf8_lossy(key_pem));
        Self::with_key(key.context("ca.key is not a PEM private key")?)
    }

    fn with_key(key: KeyPair) -> Result<Self> {
        let mut params = params("Tallyproof fleet authority", Vec::new())?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let pem = Pem { cert: params.self_signed(&key)?.pem(), key: key.serialize_pem() };
        Ok(Self { issuer: Issuer::new(params, key), pem })
    }

    /// A certificate for the querier `name`, which clients reach as `host`, a name or an address.
    pub fn certify(&self, name: &str, host: &str) -> Result<Pem> {
        let mut hosts = vec![host.to_owned(), "localhost".into(), "127.0.0.1".into()];
        hosts.sort();
        hosts.dedup();
        let mut params = params(name, hosts)
            .with_context(|| format!("{host:?} is not a host name or address"))?;
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        let key = new_key()?;
        Ok(Pem { cert: params.signed_by(&key, &self.issuer)?.pem(), key: key.serialize_pem() })
    }
}

/// P-256, because a handshake with rcgen's default, P-384, costs several times as much.
fn new_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?)
}

fn params(common_name: &str, hosts: Vec<String>) -> Result<CertificateParams> {
    let mut params = CertificateParams::new(hosts)?;
    params.distinguished_name.push(DnType::CommonName, common_name);
    // `not_before` stays in the distant past, because the clocks in stores are often wrong.
    let year = jiff::Timestamp::now().to_zoned_datetime(jiff::tz::TimeZone::UTC).year();
    params.not_after = rcgen::date_time_ymd(i32::from(year) + VALID_YEARS, 12, 31);
    Ok(params)
}
