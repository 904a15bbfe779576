//! The sockets of one kind, from the tables that `netstat` shows.

use std::net::Ipv4Addr;

use anyhow::Result;
use netstat2::{AddressFamilyFlags, ProtocolFlags, ProtocolSocketInfo, TcpState, get_sockets_info};

use crate::Config;
use crate::sources::sockets::{Kind, Socket, State};

pub struct Sockets;

impl Sockets {
    pub fn new(_config: &Config) -> Self {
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
        let protocol = match kind {
            Kind::TcpListener | Kind::TcpConnection => ProtocolFlags::TCP,
            Kind::Udp => ProtocolFlags::UDP,
            Kind::UdpLite | Kind::Icmp | Kind::Raw | Kind::Packet => return Ok(Vec::new()),
        };
        let state_of = |state| {
            let state = match state {
                TcpState::Listen => State::Listening,
                TcpState::SynSent | TcpState::SynReceived => State::Connecting,
                TcpState::Established => State::Established,
                TcpState::TimeWait | TcpState::Closed | TcpState::DeleteTcb => return None,
                _ => State::Closing,
            };
            ((state == State::Listening) == (kind == Kind::TcpListener)).then_some(state)
        };
        let all = get_sockets_info(AddressFamilyFlags::all(), protocol)?.into_iter();
        let wanted = all.filter_map(|socket| {
            let handle = socket.associated_pids.first().copied().unwrap_or(0);
            match socket.protocol_socket_info {
                ProtocolSocketInfo::Tcp(it) => Some(Socket {
                    state: state_of(it.state)?,
                    local: (it.local_addr, it.local_port),
                    remote: (it.remote_addr, it.remote_port),
                    handle,
                }),
                ProtocolSocketInfo::Udp(it) => Some(Socket {
                    local: (it.local_addr, it.local_port),
                    remote: (Ipv4Addr::UNSPECIFIED.into(), 0),
                    state: State::Listening,
                    handle,
                }),
            }
        });
        Ok(wanted.collect())
    }
}
