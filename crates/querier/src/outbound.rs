//! HTTP calls from a querier to services outside the fleet.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use tallyproof_api::client::root_certs;
use ureq::http::{Request, Response};
use ureq::tls::TlsConfig;
use ureq::{Body, Error, Proxy, ProxyProtocol};

use crate::config::QuerierConfig;

/// Where `ureq` looks for a proxy, in its order. It passes over one that it cannot use.
const PROXY_VARIABLES: [&str; 6] =
    ["ALL_PROXY", "all_proxy", "HTTPS_PROXY", "https_proxy", "HTTP_PROXY", "http_proxy"];

/// It uses the proxy in `HTTPS_PROXY`, if any, and follows no redirect.
#[derive(Clone)]
pub struct Outbound(ureq::Agent, pub Arc<QuerierConfig>);

impl Outbound {
    pub fn new(config: &QuerierConfig) -> Result<Self> {
        check_proxy()?;
        let tls = TlsConfig::builder()
            .unversioned_rustls_crypto_provider(tallyproof_api::tls::provider())
            .root_certs(root_certs(config.outbound_ca_cert.as_deref())?)
            .build();
        let http = ureq::Agent::config_builder()
            .tls_config(tls)
            .http_status_as_error(false)
            .max_redirects(0)
            // Calls are rare, so an idle connection would often be dead by the next one.
            .max_idle_connections(0)
            .user_agent(concat!("tallyproof/", env!("CARGO_PKG_VERSION")))
            .build();
        Ok(Self(http.new_agent(), config.clone().into()))
    }

    /// Blocks for up to `timeout`, which also covers reading the body. An error is a phrase such as
    /// "refused the connection", and never holds the URL, which may be a secret.
    pub fn send(
        &self,
        request: Request<Vec<u8>>,
        timeout: Duration,
    ) -> Result<Response<Body>, String> {
        let request = self.0.configure_request(request).timeout_global(Some(timeout)).build();
        self.0.run(request).map_err(|error| match error {
            Error::Timeout(_) => format!("did not reply within {:.0} s", timeout.as_secs_f64()),
            Error::Io(error) if error.kind() == ErrorKind::ConnectionRefused => {
                "refused the connection".into()
            }
            Error::BadUri(_) => "has a URL that cannot be used".into(),
            error if error.to_string().contains("UnknownIssuer") => {
                "has a certificate from an unknown authority: set `outbound_ca_cert`".into()
            }
            error => format!("cannot be reached ({error})"),
        })
    }
}

/// A proxy limits where admins can make a querier POST, so no call may go round it.
fn check_proxy() -> Result<()> {
    let given = |name| Some((name, std::env::var_os(name).filter(|it| !it.is_empty())?));
    let Some((name, value)) = PROXY_VARIABLES.into_iter().find_map(given) else { return Ok(()) };
    let protocol = value.to_str().and_then(|it| Proxy::new(it).ok()).map(|it| it.protocol());
    // The value may hold a password, so it is not quoted.
    ensure!(
        matches!(protocol, Some(ProxyProtocol::Http | ProxyProtocol::Https)),
        "cannot use the proxy in {name}: give an http or https URL, with any user and password \
         percent-encoded"
    );
    Ok(())
}
