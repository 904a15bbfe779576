//! The sockets of one kind, from the tables that `netstat` shows.

use std::net::Ipv4Addr;
use std::path::PathBuf;

use anyhow::Result;
use netstat2::{AddressFamilyFlags, ProtocolFlags, ProtocolSocketInfo, TcpState, get_sockets_info};

use crate::sources::sockets::{Kind, Socket};

pub struct Sockets;

impl Sockets {
    pub fn new(_root: PathBuf) -> Self {
        Self
    }

    /// The sockets of each kind.
    pub fn list<const N: usize>(&mut self, kinds: [Kind; N]) -> Result<[Vec<Socket>; N]> {
        let lists = kinds.into_iter().map(Self::of_kind).collect::<Result<Vec<_>>>()?;
        Ok(lists.try_into().expect("there is one for each kind"))
    }

    /// Why there may be sockets that [`Self::list`] does not find.
    pub fn gap(&self) -> Option<&'static str> {
        None
    }

    /// Windows does not say which UDP sockets are connected, so all count as listeners.
    fn of_kind(kind: Kind) -> Result<Vec<Socket>> {
        let (protocol, state) = match kind {
            Kind::TcpListener => (ProtocolFlags::TCP, Some(TcpState::Listen)),
            Kind::UdpListener => (ProtocolFlags::UDP, None),
            Kind::TcpConnection => (ProtocolFlags::TCP, Some(TcpState::Established)),
        };
        let all = get_sockets_info(AddressFamilyFlags::all(), protocol)?.into_iter();
        let wanted = all.filter_map(|socket| {
            let handle = socket.associated_pids.first().copied().unwrap_or(0);
            match socket.protocol_socket_info {
                ProtocolSocketInfo::Tcp(it) => (Some(it.state) == state).then_some(Socket {
                    local: (it.local_addr, it.local_port),
                    remote: (it.remote_addr, it.remote_port),
                    handle,
                }),
                ProtocolSocketInfo::Udp(it) => Some(Socket {
                    local: (it.local_addr, it.local_port),
                    remote: (Ipv4Addr::UNSPECIFIED.into(), 0),
                    handle,
                }),
            }
        });
        Ok(wanted.collect())
    }
}
