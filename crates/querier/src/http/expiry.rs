//! When the certificates that a querier serves expire.

use std::time::Duration;

use jiff::Timestamp;
use rustls::client::verify_server_cert_signed_by_trust_anchor as verify;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, Error, RootCertStore};

/// That of the first to expire.
pub fn of_chain(chain: &[CertificateDer<'_>]) -> Option<Timestamp> {
    chain.iter().filter_map(of_certificate).min()
}

/// rustls names the date when it rejects a certificate as expired, which spares us a parser of X.509.
fn of_certificate(certificate: &CertificateDer<'_>) -> Option<Timestamp> {
    let parsed = ParsedCertificate::try_from(certificate).ok()?;
    let end_of_time = UnixTime::since_unix_epoch(Duration::MAX);
    match verify(&parsed, &RootCertStore::empty(), &[], end_of_time, &[]) {
        Err(Error::InvalidCertificate(CertificateError::ExpiredContext { not_after, .. })) => {
            Timestamp::from_second(not_after.as_secs().try_into().ok()?).ok()
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use rcgen::{BasicConstraints, CertificateParams, IsCa, KeyPair};

    use super::*;

    #[test]
    fn a_chain_expires_with_its_first_certificate_to_expire_even_if_that_is_an_authority() {
        let certificate = |year, is_ca| {
            let mut params = CertificateParams::default();
            (params.not_after, params.is_ca) = (rcgen::date_time_ymd(year, 3, 1), is_ca);
            params.self_signed(&KeyPair::generate().unwrap()).unwrap().der().clone()
        };
        let authority = IsCa::Ca(BasicConstraints::Unconstrained);
        let chain = [certificate(2061, IsCa::NoCa), certificate(2031, authority)];
        assert_eq!(of_chain(&chain[..1]), "2061-03-01T00:00Z".parse().ok());
        assert_eq!(of_chain(&chain), "2031-03-01T00:00Z".parse().ok());
    }
}
