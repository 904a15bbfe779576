//! The two sockets on a segment. Nothing that they send can leave its subnet.

use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};

use nix::sys::socket::{setsockopt, sockopt};

use crate::platform::attachment::{Attachment, broadcast_socket};

pub struct Sockets {
    /// Bound to the broadcast address. All agents on a host share it, and each gets every poll.
    pub polls: UdpSocket,
    /// Bound to the host's own address. Sends everything, and receives the replies to polls.
    pub own: UdpSocket,
}

impl Sockets {
    pub fn open(at: &Attachment, port: u16) -> io::Result<Self> {
        let bind = |ip: Ipv4Addr, port, is_shared| -> io::Result<UdpSocket> {
            let socket = broadcast_socket()?;
            socket.set_reuse_address(is_shared)?;
            setsockopt(&socket, sockopt::DontRoute, &true)?;
            // Before Linux 5.7 this needs a privilege. Binding to the address nearly always
            // suffices, so a failure is ignored.
            socket.bind_device(Some(at.interface.as_bytes())).ok();
            socket.bind(&SocketAddr::from((ip, port)).into())?;
            Ok(socket.into())
        };
        // Prefer the fixed port, so that a firewall rule can name it. Further agents on the same
        // host fall back to an ephemeral port.
        let own = match bind(at.address.addr(), port, false) {
            Err(error) if error.kind() == ErrorKind::AddrInUse => bind(at.address.addr(), 0, false),
            bound => bound,
        };
        Ok(Self { own: own?, polls: bind(at.address.broadcast(), port, true)? })
    }

    pub fn all(&self) -> [&UdpSocket; 2] {
        [&self.polls, &self.own]
    }
}
