//! Only agents run on Windows, and they have so little traffic that a batch is one datagram.

use std::io;
pub use std::net::TcpStream as WakeSocket;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, UdpSocket};

use socket2::SockRef;
use tallyproof_protocol::Datagram;

use crate::Arrival;

/// Holds any datagram. Windows reports one that does not fit as an error.
const SLOT_BYTES: usize = 64 << 10;

pub struct Batches(Vec<u8>);

impl Batches {
    /// Makes `socket` non-blocking, and asks for a receive buffer of this size.
    pub fn new(socket: &UdpSocket, buffer_bytes: usize) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        SockRef::from(socket).set_recv_buffer_size(buffer_bytes)?;
        Ok(Self(vec![0; SLOT_BYTES]))
    }

    pub fn record_arrival_times(&self, _: &UdpSocket) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn record_called_addresses(_: &UdpSocket, _: bool) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn max_copies_per_packet(&self) -> u8 {
        1
    }

    /// Delivers one batch, and returns whether more may be waiting.
    pub fn read(
        &mut self,
        socket: &UdpSocket,
        each: &mut impl FnMut(Arrival<'_>),
    ) -> io::Result<bool> {
        let (length, from) = socket.recv_from(&mut self.0)?;
        each(Arrival { from, to: None, bytes: &self.0[..length], copies: 1, at: None });
        Ok(true)
    }
}

/// Sends a prefix of `batch`, and returns its length.
pub fn send_some(
    socket: &UdpSocket,
    batch: &[Datagram<'_>],
    _: impl Fn(SocketAddr) -> Option<IpAddr>,
) -> io::Result<usize> {
    socket.send_to(batch[0].bytes, batch[0].to).map(|_| 1)
}

pub fn may_refuse_offload(_: &io::Error) -> bool {
    false
}

/// Windows can poll only sockets, and has no `socketpair`, so this is a connection over loopback.
pub fn wake_sockets() -> io::Result<(WakeSocket, WakeSocket)> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let writer = WakeSocket::connect(listener.local_addr()?)?;
    writer.set_nodelay(true)?;
    loop {
        // Another program may have connected first.
        let (reader, peer) = listener.accept()?;
        if peer == writer.local_addr()? {
            return Ok((writer, reader));
        }
    }
}
