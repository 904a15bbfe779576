//! One TLS connection that carries messages: a length, then that many bytes of `postcard`.

use std::io;
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use super::{PeerTls, tls};
use crate::{Gate, NodeId};

const MAX_MESSAGE_BYTES: usize = 64 << 20;

pub struct Connection {
    stream: TlsStream<TcpStream>,
    /// `None` before the hellos, and for an operator.
    ends: Option<Ends>,
}

struct Ends {
    here: NodeId,
    there: NodeId,
    address: String,
    gate: Arc<dyn Gate>,
    /// TCP delivers nothing past a gap, so one dropped message silences the connection for good.
    cut: bool,
}

impl Connection {
    pub async fn dial(address: &str, tls: &PeerTls) -> io::Result<Connection> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let name = tls::NAME.try_into().expect("the name is a constant");
        Ok(Connection { stream: tls.connector.connect(name, socket).await?.into(), ends: None })
    }

    pub async fn accept(socket: TcpStream, tls: &PeerTls) -> io::Result<Connection> {
        socket.set_nodelay(true)?;
        Ok(Connection { stream: tls.acceptor.accept(socket).await?.into(), ends: None })
    }

    pub fn identify(&mut self, here: NodeId, there: NodeId, address: String, gate: Arc<dyn Gate>) {
        self.ends = Some(Ends { here, there, address, gate, cut: false });
    }

    /// The other end's number, and the address that it believes it has.
    pub fn peer(&self) -> Option<(NodeId, &str)> {
        self.ends.as_ref().map(|ends| (ends.there, ends.address.as_str()))
    }

    pub async fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        if self.is_cut(|ends| (ends.here, ends.there)) {
            return Ok(());
        }
        let mut frame = postcard::to_extend(message, vec![0; 4]).map_err(io::Error::other)?;
        let length = check_length(frame.len() - 4)? as u32;
        frame[..4].copy_from_slice(&length.to_be_bytes());
        self.stream.write_all(&frame).await?;
        self.stream.flush().await
    }

    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        loop {
            let mut frame = vec![0; check_length(self.stream.read_u32().await? as usize)?];
            self.stream.read_exact(&mut frame).await?;
            if !self.is_cut(|ends| (ends.there, ends.here)) {
                return postcard::from_bytes(&frame).map_err(io::Error::other);
            }
        }
    }

    fn is_cut(&mut self, direction: fn(&Ends) -> (NodeId, NodeId)) -> bool {
        let Some(ends) = &mut self.ends else { return false };
        let (from, to) = direction(ends);
        ends.cut |= !ends.gate.passes(from, to);
        ends.cut
    }
}

fn check_length(bytes: usize) -> io::Result<usize> {
    if bytes > MAX_MESSAGE_BYTES {
        return Err(io::Error::other(format!("a message of {bytes} bytes is too large")));
    }
    Ok(bytes)
}
