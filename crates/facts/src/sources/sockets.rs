//! What each platform reports of its sockets.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use serde::Serialize;
use serde_json::Value;

/// What leads to a socket's processes: its inode on Linux, and its maker's pid on Windows.
pub type Handle = u32;

#[derive(Default)]
pub struct Owners {
    /// The pids of each socket that has any.
    pub by_handle: BTreeMap<Handle, Vec<u32>>,
    /// The protocol and the pid of every other socket that a process holds.
    pub unlisted: BTreeSet<(String, u32)>,
    /// The description of each pid.
    pub processes: BTreeMap<u32, Value>,
    /// Why other processes may hold any of the sockets too.
    pub gap: Option<&'static str>,
}

/// The address and port at each end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Socket {
    pub local: (IpAddr, u16),
    pub remote: (IpAddr, u16),
    pub state: State,
    pub handle: Handle,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    Listening,
    Connecting,
    Established,
    Closing,
    /// It has neither a port nor a peer.
    Open,
}

/// The sockets that the system lists together.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    TcpListener,
    TcpConnection,
    Udp,
    UdpLite,
    Icmp,
    Raw,
    Packet,
}

impl Kind {
    pub const ALL: [Self; 7] = [
        Self::TcpListener,
        Self::TcpConnection,
        Self::Udp,
        Self::UdpLite,
        Self::Icmp,
        Self::Raw,
        Self::Packet,
    ];

    /// On Linux it is also the name of their table.
    pub fn protocol(self) -> &'static str {
        match self {
            Self::TcpListener | Self::TcpConnection => "tcp",
            Self::Udp => "udp",
            Self::UdpLite => "udplite",
            Self::Icmp => "icmp",
            Self::Raw => "raw",
            Self::Packet => "packet",
        }
    }
}
