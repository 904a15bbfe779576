//! What each platform reports of its sockets.

use std::collections::BTreeMap;
use std::net::IpAddr;

use serde_json::Value;

/// What leads to a socket's processes: its inode on Linux, and its maker's pid on Windows.
pub type Handle = u32;

#[derive(Default)]
pub struct Owners {
    /// The pids of each socket that has any.
    pub by_handle: BTreeMap<Handle, Vec<u32>>,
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
    pub handle: Handle,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    TcpListener,
    UdpListener,
    TcpConnection,
}
