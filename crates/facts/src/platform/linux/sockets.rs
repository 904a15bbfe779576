//! The sockets in one state, from `sock_diag` or else from `/proc/net`.

use std::path::PathBuf;
use std::{fs, mem};

use anyhow::{Context, Result};
use netlink_packet_sock_diag::constants::{
    IPPROTO_TCP, IPPROTO_UDP, TCP_CLOSE, TCP_ESTABLISHED, TCP_LISTEN,
};
use procfs::FromReadSI;
use procfs::net::TcpNetEntries;

use super::sock_diag;
use crate::sources::cannot_read;
use crate::sources::sockets::{Kind, Socket};

pub struct Sockets {
    tables: PathBuf,
    has_warned: bool,
}

impl Sockets {
    pub fn new(root: PathBuf) -> Self {
        Self { tables: root.join("proc/net"), has_warned: false }
    }

    pub fn list(&mut self, kind: Kind) -> Result<Vec<Socket>> {
        let (protocol, number, state) = match kind {
            Kind::TcpListener => ("tcp", IPPROTO_TCP, TCP_LISTEN),
            // An unconnected UDP socket is in this state.
            Kind::UdpListener => ("udp", IPPROTO_UDP, TCP_CLOSE),
            Kind::TcpConnection => ("tcp", IPPROTO_TCP, TCP_ESTABLISHED),
        };
        // Fail if `root` has no `/proc/net`. With a wrong `root`, `sock_diag` would list a
        // container's sockets as if they were the host's.
        fs::metadata(&self.tables).with_context(cannot_read(&self.tables))?;
        // A sandbox may forbid netlink, and a kernel may lack the protocol's module.
        sock_diag::sockets(number, state).or_else(|error| {
            if !mem::replace(&mut self.has_warned, true) {
                tracing::info!("reading /proc/net, which costs more than sock_diag: {error}");
            }
            self.read_tables(protocol, state)
        })
    }

    /// Costs about 50 times as much as asking `sock_diag`, and more with every open connection.
    fn read_tables(&self, protocol: &str, state: u8) -> Result<Vec<Socket>> {
        let mut found = Vec::new();
        let ipv6 = Some(self.tables.join(format!("{protocol}6"))).filter(|it| it.exists());
        for table in [self.tables.join(protocol)].into_iter().chain(ipv6) {
            // UDP's table has the columns and the states of TCP's.
            let rows = TcpNetEntries::from_file(&table, procfs::current_system_info());
            let rows = rows.with_context(cannot_read(&table))?.0;
            found.extend(rows.iter().filter(|row| row.state.to_u8() == state).map(|row| Socket {
                local: (row.local_address.ip(), row.local_address.port()),
                remote: (row.remote_address.ip(), row.remote_address.port()),
            }));
        }
        Ok(found)
    }
}

#[cfg(test)]
mod tests {
    use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};

    use super::*;

    #[test]
    fn the_tables_in_proc_list_sockets_for_when_sock_diag_cannot() {
        let tcp = TcpListener::bind("127.0.0.1:0").unwrap();
        let udp = UdpSocket::bind("[::1]:0").or_else(|_| UdpSocket::bind("127.0.0.1:0")).unwrap();
        let stream = TcpStream::connect(tcp.local_addr().unwrap()).unwrap();
        let end = |at: std::io::Result<SocketAddr>| at.map(|at| (at.ip(), at.port())).unwrap();
        let remotes = |protocol, state, local| {
            let found = Sockets::new("/".into()).read_tables(protocol, state).unwrap();
            Vec::from_iter(found.into_iter().filter(|it| it.local == local).map(|it| it.remote))
        };
        assert!(!remotes("tcp", TCP_LISTEN, end(tcp.local_addr())).is_empty());
        assert!(!remotes("udp", TCP_CLOSE, end(udp.local_addr())).is_empty());
        // Another program's connection may have the same local port.
        let remotes = remotes("tcp", TCP_ESTABLISHED, end(stream.local_addr()));
        assert!(remotes.contains(&end(tcp.local_addr())), "{remotes:?}");
    }

    #[test]
    fn a_protocol_that_sock_diag_lacks_is_an_error_and_not_an_empty_list() {
        const UNASSIGNED: u8 = 200;
        assert!(sock_diag::sockets(UNASSIGNED, TCP_LISTEN).is_err());
    }
}
