//! One TLS connection that carries messages: a length, then that many bytes. See `wire.rs`.

use std::io;
use std::sync::Arc;

use rustls::AlertDescription::NoApplicationProtocol;
use rustls::Error::AlertReceived;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use super::ages::Ages;
use super::message::{Hello, Machine};
use super::{PeerTls, patience, tls};
#[cfg(feature = "test-hooks")]
use crate::link_filter::FilteredConnection;
use crate::{Config, NodeId, wire};

const MAX_MESSAGE_BYTES: usize = 64 << 20;
/// A longer message moves in parts of this size, so that a slow link can be told from a dead one.
const PART_BYTES: usize = 32 << 10;

trait Socket: AsyncRead + AsyncWrite + Send + Sync + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Socket for T {}

pub struct Connection {
    /// Boxed, as is its handshake, or every future that may call a peer would hold several of them.
    stream: Box<TlsStream<Box<dyn Socket>>>,
    /// `None` before the hellos, and for an operator.
    peer: Option<(Machine, Arc<Ages>)>,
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
        tune(&socket)?;
        let name = tls::NAME.try_into().expect("the name is a constant");
        let handshake = Box::pin(tls.connector.connect(name, wrap(socket)));
        Connection::over(handshake.await.map_err(explain)?.into())
    }

    pub async fn accept(socket: TcpStream, tls: &PeerTls) -> io::Result<Connection> {
        tune(&socket)?;
        Connection::over(tls.acceptor.accept(Box::new(socket) as _).await?.into())
    }

    /// Connects as an operator does, and not as a querier.
    pub async fn visit(address: &str, tls: &PeerTls) -> io::Result<(Connection, Hello)> {
        let mut connection = Connection::dial(address, tls).await?;
        connection.send(&None::<Hello>).await?;
        let hello = connection.receive().await?;
        Ok((connection, hello))
    }

    pub fn identify(&mut self, peer: Machine, ages: Arc<Ages>) {
        self.peer = Some((peer, ages));
    }

    #[cfg(feature = "test-hooks")]
    pub fn apply_link_filter(&mut self, config: &Config, peer: NodeId) {
        self.filtered = config
            .link_filter
            .clone()
            .map(|link_filter| FilteredConnection::new(link_filter, config.id, peer));
    }

    pub fn peer(&self) -> Option<&Machine> {
        self.peer.as_ref().map(|(peer, _)| peer)
    }

    pub async fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        #[cfg(feature = "test-hooks")]
        if self.filtered.as_mut().is_some_and(FilteredConnection::drops_outgoing) {
            return Ok(());
        }
        let mut frame = wire::encode(message, vec![0; 4]);
        if let Some((peer, ages)) = &self.peer {
            ages.stamp(&mut frame, peer);
        }
        let length = check_length(frame.len() - 4)? as u32;
        frame[..4].copy_from_slice(&length.to_be_bytes());
        for part in frame.chunks(PART_BYTES) {
            #[cfg(feature = "test-hooks")]
            if let Some(filtered) = &self.filtered {
                filtered.carry(part.len()).await;
            }
            self.stream.write_all(part).await?;
            self.stream.flush().await?;
            note_progress(part);
        }
        Ok(())
    }

    /// Waits for the start of a message or the end of the connection. It consumes nothing.
    pub async fn readable(&mut self) -> io::Result<()> {
        self.stream.fill_buf().await.map(drop)
    }

    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let frame = self.read_frame().await;
        #[cfg(feature = "test-hooks")]
        if let Some(filtered) = &self.filtered {
            filtered.travel().await;
        }
        let frame = frame?;
        #[cfg(feature = "test-hooks")]
        if self.filtered.as_mut().is_some_and(FilteredConnection::drops_incoming) {
            tokio::io::copy(&mut self.stream, &mut tokio::io::sink()).await?;
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        if let Some((peer, ages)) = &self.peer {
            ages.check(&frame, peer)?;
        }
        wire::decode(&frame)
    }

    async fn read_frame(&mut self) -> io::Result<Vec<u8>> {
        let mut frame = vec![0; check_length(self.stream.read_u32().await? as usize)?];
        for part in frame.chunks_mut(PART_BYTES) {
            self.stream.read_exact(part).await?;
            note_progress(part);
        }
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

/// The kernel would take megabytes at once, and then nothing would show whether they move.
fn tune(socket: &TcpStream) -> io::Result<()> {
    _ = socket2::SockRef::from(socket).set_tcp_notsent_lowat(PART_BYTES as u32);
    socket.set_nodelay(true)
}

fn note_progress(part: &[u8]) {
    if part.len() == PART_BYTES {
        patience::moved();
    }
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
