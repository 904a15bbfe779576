//! HTTP calls from a querier to services outside the fleet.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rustls::AlertDescription::{HandshakeFailure, ProtocolVersion};
use rustls::CertificateError::UnknownIssuer;
use rustls::Error::{AlertReceived, InvalidCertificate};
use tallyproof_api::client::https_agent;
use tallyproof_api::client::proxy::FromEnvironment;
use ureq::http::{Request, Response};
use ureq::{Body, Error, Proxy, ProxyProtocol};

use crate::config::QuerierConfig;

const TLS_NEEDS: &str = "it must accept TLS 1.2 or 1.3, with AES-GCM or ChaCha20, and with X25519, \
    P-256 or P-384";

/// It uses the proxy in `HTTPS_PROXY`, if any, and follows no redirect. That proxy limits where admins can
/// make a querier POST, so only `NO_PROXY` exempts a host, even on loopback.
#[derive(Clone)]
pub struct Outbound {
    http: ureq::Agent,
    proxy: Option<(Proxy, FromEnvironment)>,
    config: Arc<QuerierConfig>,
}

impl Outbound {
    pub fn new(config: &QuerierConfig) -> Result<Self> {
        let proxy = FromEnvironment::read().map(|it| usable(&it.url).map(|proxy| (proxy, it)));
        let http = https_agent(config.outbound_ca_cert.as_deref())?
            // Calls are rare, so an idle connection would often be dead by the next one.
            .max_idle_connections(0)
            .user_agent(concat!("tallyproof/", env!("CARGO_PKG_VERSION")))
            .build();
        Ok(Self {
            http: http.new_agent(),
            proxy: proxy.transpose()?,
            config: config.clone().into(),
        })
    }

    pub fn config(&self) -> Arc<QuerierConfig> {
        self.config.clone()
    }

    /// Blocks for up to `timeout`, which also covers reading the body. An error is a phrase such as
    /// "refused the connection", and never holds the URL, which may be a secret.
    pub fn send(
        &self,
        request: Request<Vec<u8>>,
        timeout: Duration,
    ) -> Result<Response<Body>, String> {
        let proxy = self.proxy.as_ref().filter(|it| !it.1.exempts(request.uri()));
        let request = self.http.configure_request(request).proxy(proxy.map(|it| it.0.clone()));
        self.http.run(request.timeout_global(Some(timeout)).build()).map_err(|error| match error {
            Error::Timeout(_) => format!("did not reply within {:.0} s", timeout.as_secs_f64()),
            Error::Io(error) if error.kind() == ErrorKind::ConnectionRefused => {
                "refused the connection".into()
            }
            Error::BadUri(_) => "has a URL that cannot be used".into(),
            error => match tls_error(&error) {
                Some(InvalidCertificate(UnknownIssuer)) => {
                    "has a certificate from an unknown authority: set `outbound_ca_cert`".into()
                }
                Some(AlertReceived(HandshakeFailure | ProtocolVersion)) => {
                    format!("refused the TLS handshake: {TLS_NEEDS}")
                }
                _ => format!("cannot be reached ({error})"),
            },
        })
    }
}

fn tls_error(error: &Error) -> Option<&rustls::Error> {
    match error {
        Error::Rustls(error) => Some(error),
        Error::Io(error) => error.get_ref()?.downcast_ref(),
        _ => None,
    }
}

/// The URL may hold a password, so no error quotes it.
fn usable(url: &str) -> Result<Proxy> {
    let is_http = |it: &Proxy| matches!(it.protocol(), ProxyProtocol::Http | ProxyProtocol::Https);
    Proxy::new(url).ok().filter(is_http).context(
        "cannot use the proxy in HTTPS_PROXY: give an http or https URL, with any user and password \
         percent-encoded",
    )
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpListener;

    use rcgen::{CertificateParams, KeyPair, PKCS_ECDSA_P384_SHA384};
    use rustls::crypto::ring::ALL_KX_GROUPS;
    use rustls::crypto::{CryptoProvider, SupportedKxGroup};
    use rustls::pki_types::PrivateKeyDer;
    use rustls::{
        ALL_VERSIONS, ServerConfig, ServerConnection, StreamOwned, SupportedProtocolVersion,
    };

    use super::*;

    /// Calls a server that has a P-384 certificate, and takes only this version and this group.
    fn call(
        version: &'static SupportedProtocolVersion,
        group: &'static dyn SupportedKxGroup,
        is_trusted: bool,
    ) -> Result<u16, String> {
        let key = KeyPair::generate_for(&PKCS_ECDSA_P384_SHA384).unwrap();
        let cert = CertificateParams::new(["127.0.0.1".into()]).unwrap().self_signed(&key).unwrap();
        let all = Arc::unwrap_or_clone(tallyproof_api::tls::provider());
        let provider = CryptoProvider { kx_groups: vec![group], ..all };
        let server = ServerConfig::builder_with_provider(provider.into())
            .with_protocol_versions(&[version])
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(
                vec![cert.der().clone()],
                PrivateKeyDer::Pkcs8(key.serialize_der().into()),
            )
            .unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("https://{}/", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            let connection = ServerConnection::new(server.into()).unwrap();
            let mut stream = StreamOwned::new(connection, listener.accept()?.0);
            stream.read_exact(&mut [0; 4])?;
            stream.write_all(b"HTTP/1.1 204 No Content\r\n\r\n")?;
            stream.read_to_end(&mut Vec::new())
        });

        let authority = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&authority, cert.pem()).unwrap();
        let sample =
            toml::from_str(include_str!("../../../packaging/config/querier.toml")).unwrap();
        let outbound_ca_cert = is_trusted.then(|| authority.path().into());
        let outbound = Outbound::new(&QuerierConfig { outbound_ca_cert, ..sample }).unwrap();
        let request = Request::post(url).body(Vec::new()).unwrap();
        outbound.send(request, Duration::from_secs(60)).map(|reply| reply.status().as_u16())
    }

    #[test]
    fn a_server_is_reached_whichever_version_and_group_it_insists_on() {
        for version in ALL_VERSIONS {
            for &group in ALL_KX_GROUPS {
                assert_eq!(call(version, group, true), Ok(204), "{version:?}, {group:?}");
            }
        }
    }

    #[test]
    fn an_unknown_authority_is_reported_with_the_setting_that_mends_it() {
        let error = call(ALL_VERSIONS[0], ALL_KX_GROUPS[0], false).unwrap_err();
        assert!(error.contains("`outbound_ca_cert`"), "{error}");
    }
}
