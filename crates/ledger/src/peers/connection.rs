//! One TLS connection that carries messages: a length, then that many bytes. See `wire.rs`.

use std::io;

use rustls::AlertDescription::NoApplicationProtocol;
use rustls::Error::AlertReceived;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use super::message::{Hello, Machine};
use super::{PeerTls, tls};
#[cfg(feature = "test-hooks")]
use crate::link_filter::FilteredConnection;
use crate::{Config, NodeId, wire};

const MAX_MESSAGE_BYTES: usize = 64 << 20;

trait Socket: AsyncRead + AsyncWrite + Send + Sync + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Socket for T {}

pub struct Connection {
    /// Boxed, as is its handshake, or every future that may call a peer would hold several of them.
    stream: Box<TlsStream<Box<dyn Socket>>>,
    /// `None` before the hellos, and for an operator.
    peer: Option<Machine>,
    #[cfg(feature = "test-hooks")]
    filtered: Option<FilteredConnection>,
}

impl Connection {
    pub async fn dial(address: &str, tls: &PeerTls) -> io::Result<Connection> {
        Connection::dial_through(address, tls, |socket| Box::new(socket)).await
    }

    /// Dials a querier, through any link filter.
    pub async fn dial_peer(address: &str, config: &Config, peer: NodeId) -> io::Result<Connection> {
        #[cfg(feature = "test-hooks")]
        if let Some(filter) = &config.link_filter
            && let [Some(mut out), Some(mut back)] = [(); 2].map(|()| filter.clone().stream(peer))
        {
            // TCP's own handshake.
            tokio::time::sleep_until(out(1).into()).await;
            tokio::time::sleep_until(back(1).into()).await;
            let delayed = |socket| Box::new(crate::link_filter::delayed(socket, [out, back])) as _;
            return Connection::dial_through(address, &config.tls, delayed).await;
        }
        _ = peer;
        Connection::dial(address, &config.tls).await
    }

    async fn dial_through(
        address: &str,
        tls: &PeerTls,
        wrap: impl FnOnce(TcpStream) -> Box<dyn Socket>,
    ) -> io::Result<Connection> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let name = tls::NAME.try_into().expect("the name is a constant");
        let handshake = Box::pin(tls.connector.connect(name, wrap(socket)));
        Connection::over(handshake.await.map_err(explain)?.into())
    }

    pub async fn accept(socket: TcpStream, tls: &PeerTls) -> io::Result<Connection> {
        socket.set_nodelay(true)?;
        Connection::over(tls.acceptor.accept(Box::new(socket) as _).await?.into())
    }

    /// Connects as an operator does, and not as a querier.
    pub async fn visit(address: &str, tls: &PeerTls) -> io::Result<(Connection, Hello)> {
        let mut connection = Connection::dial(address, tls).await?;
        connection.send(&None::<Hello>).await?;
        let hello = connection.receive().await?;
        Ok((connection, hello))
    }

    pub fn identify(&mut self, peer: Machine) {
        self.peer = Some(peer);
    }

    #[cfg(feature = "test-hooks")]
    pub fn apply_link_filter(&mut self, config: &Config, peer: NodeId) {
        self.filtered = config
            .link_filter
            .clone()
            .map(|link_filter| FilteredConnection::new(link_filter, config.id, peer));
    }

    pub fn peer(&self) -> Option<&Machine> {
        self.peer.as_ref()
    }

    pub async fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        #[cfg(feature = "test-hooks")]
        if self.filtered.as_mut().is_some_and(FilteredConnection::drops_outgoing) {
            return Ok(());
        }
        let mut frame = wire::encode(message, vec![0; 4]);
        let length = check_length(frame.len() - 4)? as u32;
        frame[..4].copy_from_slice(&length.to_be_bytes());
        self.stream.write_all(&frame).await?;
        self.stream.flush().await
    }

    /// Waits for the start of a message or the end of the connection. It consumes nothing.
    pub async fn readable(&mut self) -> io::Result<()> {
        self.stream.fill_buf().await.map(drop)
    }

    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let frame = self.read_frame().await?;
        #[cfg(feature = "test-hooks")]
        if self.filtered.as_mut().is_some_and(FilteredConnection::drops_incoming) {
            tokio::io::copy(&mut self.stream, &mut tokio::io::sink()).await?;
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        wire::decode(&frame)
    }

    async fn read_frame(&mut self) -> io::Result<Vec<u8>> {
        let mut frame = vec![0; check_length(self.stream.read_u32().await? as usize)?];
        self.stream.read_exact(&mut frame).await?;
        Ok(frame)
    }

    fn over(stream: TlsStream<Box<dyn Socket>>) -> io::Result<Connection> {
        // Releases of format 1 name no protocol, and TLS lets that pass.
        if stream.get_ref().1.alpn_protocol().is_none() {
            return Err(io::Error::other(OtherFormat::Earlier));
        }
        Ok(Connection {
            stream: Box::new(stream),
            peer: None,
            #[cfg(feature = "test-hooks")]
            filtered: None,
        })
    }
}

#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum OtherFormat {
    #[error("it runs an earlier release, which cannot share a ledger with this one; upgrade it")]
    Earlier,
    #[error("its release cannot share a ledger with this one; run the later of the two on both")]
    Unknown,
}

fn explain(error: io::Error) -> io::Error {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(AlertReceived(NoApplicationProtocol)) => io::Error::other(OtherFormat::Unknown),
        _ => error,
    }
}

fn check_length(bytes: usize) -> io::Result<usize> {
    if bytes > MAX_MESSAGE_BYTES {
        return Err(io::Error::other(format!("a message of {bytes} bytes is too large")));
    }
    Ok(bytes)
}
