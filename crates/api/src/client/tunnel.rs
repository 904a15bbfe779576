//! Opens a [tunnel](crate::tunnel).

use std::io;
use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use rustls::pki_types::ServerName;
use rustls::{ClientConnection, RootCertStore, StreamOwned};
use tungstenite::client::client_with_config;
use tungstenite::protocol::WebSocketConfig;
use tungstenite::{ClientRequestBuilder, WebSocket};
use ureq::http::{Method, Uri};
use ureq::tls::RootCerts;

use super::{CHALLENGE, Client, REPLY_TIMEOUT, proxy};
use crate::signed_request::{RequestHead, RequestSignature, SIGNATURE_HEADER};
use crate::tunnel::{PATH, QUERIER_HEADER, READ_BUFFER_BYTES};

/// Time for three SYNs to be lost.
const CONNECT_WITHIN: Duration = Duration::from_secs(8);
/// More than any datagram has.
const MAX_MESSAGE_BYTES: usize = 2048;
const MAX_UNSENT_BYTES: usize = 64 << 10;

pub type TunnelSocket = WebSocket<StreamOwned<ClientConnection, TcpStream>>;

impl Client {
    /// Opens a tunnel by the URL at this position in the config's, if that leads to the querier at this
    /// position in the registry. The client must be an agent's.
    pub fn open_tunnel(&self, url: usize, querier: usize, is_spare: bool) -> Result<TunnelSocket> {
        let path = &format!("{PATH}?querier={querier}&spare={is_spare}");
        let key = self.node_key.as_ref().context("only an agent can open a tunnel")?;
        let challenge = self.exchange(url, Method::GET, CHALLENGE, &[], None, REPLY_TIMEOUT)?;
        let head = RequestHead { method: "GET", path, token: &self.token };
        let signature = RequestSignature::new(key, challenge.success()?.json()?, head, &[]);

        let url = &self.urls[url];
        let request = ClientRequestBuilder::new((url.replacen("https", "wss", 1) + path).parse()?)
            .with_header("authorization", format!("Bearer {}", self.token))
            .with_header(SIGNATURE_HEADER, signature.to_string());
        let limits = WebSocketConfig::default()
            .read_buffer_size(READ_BUFFER_BYTES)
            .write_buffer_size(MAX_UNSENT_BYTES / 4)
            .max_write_buffer_size(MAX_UNSENT_BYTES)
            .max_message_size(Some(MAX_MESSAGE_BYTES))
            .max_frame_size(Some(MAX_MESSAGE_BYTES));
        let (socket, reply) =
            client_with_config(request, self.connect(&url.parse()?)?, Some(limits))
                .map_err(|error| anyhow!("{url} gave no tunnel: {error}"))?;
        let position = reply.headers().get(QUERIER_HEADER);
        let position = position.and_then(|it| it.to_str().ok()?.parse().ok());
        ensure!(position == Some(querier), "{url} leads to another querier");
        Ok(socket)
    }

    /// With the proxy and the authorities that this client's requests have.
    fn connect(&self, url: &Uri) -> Result<StreamOwned<ClientConnection, TcpStream>> {
        let config = self.http.config();
        let host = url.host().context("a querier's URL has no host")?;
        let target = format!("{host}:{}", url.port_u16().unwrap_or(443));
        let stream = match config.proxy().filter(|it| !it.is_no_proxy(url)) {
            None => dial(&target)?,
            Some(proxy) => {
                let mut stream = dial(&format!("{}:{}", proxy.host(), proxy.port()))?;
                proxy::connect_through(proxy, &mut stream, &target)?;
                stream
            }
        };
        let RootCerts::Specific(authorities) = config.tls_config().root_certs() else {
            bail!("a tunnel needs `ca_cert`");
        };
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(authorities.iter().map(|it| it.der().into()));
        let tls = rustls::ClientConfig::builder_with_provider(crate::tls::provider())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned())?;
        Ok(StreamOwned::new(ClientConnection::new(tls.into(), name)?, stream))
    }
}

fn dial(address: &str) -> Result<TcpStream> {
    let mut outcome = Err(io::ErrorKind::NotFound.into());
    for address in address.to_socket_addrs()? {
        outcome = outcome.or_else(|_| TcpStream::connect_timeout(&address, CONNECT_WITHIN));
    }
    let stream = outcome.with_context(|| format!("cannot connect to {address}"))?;
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(REPLY_TIMEOUT))?;
    stream.set_write_timeout(Some(REPLY_TIMEOUT))?;
    Ok(stream)
}
