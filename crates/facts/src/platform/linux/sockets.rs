//! The sockets of each kind, in every network namespace.
//!
//! Our own is listed by `sock_diag`, or else from `/proc/net`.

use std::fs::{self, File};
use std::mem;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use anyhow::{Context, Result};
use netlink_packet_sock_diag::constants::{IPPROTO_TCP, IPPROTO_UDP};

use super::contained::Contained;
use super::sock_diag::{Found, SockDiag};
use super::socket_tables::{self, count_in};
use super::strays::FromRecorder;
use crate::Config;
use crate::sources::cannot_read;
use crate::sources::sockets::{Kind, Socket};

/// With more UDP sockets than this, a new list costs less than a look at each.
const MAX_LOOKED_UP: usize = 64;

pub struct Sockets {
    tables: PathBuf,
    kernel: Option<SockDiag>,
    /// Every UDP socket, as last listed.
    udp: Vec<Found>,
    /// The files that count the sockets of IPv4 and IPv6.
    counts: Vec<File>,
    has_warned: bool,
    contained: Contained,
    strays: FromRecorder,
}

impl Sockets {
    pub fn new(Config { root, history, .. }: &Config) -> Self {
        let tables = root.join("proc/net");
        let counts =
            ["sockstat", "sockstat6"].iter().flat_map(|it| File::open(tables.join(it))).collect();
        let (contained, strays) = (Contained::new(root), FromRecorder::new(history.clone()));
        Self { tables, kernel: None, udp: Vec::new(), counts, has_warned: false, contained, strays }
    }

    /// The sockets of each kind.
    pub fn list<const N: usize>(&mut self, kinds: [Kind; N]) -> Result<[Vec<Socket>; N]> {
        let mut lists = kinds.map(|_| Vec::new());
        for (list, kind) in lists.iter_mut().zip(kinds) {
            *list = self.list_own(kind)?;
        }
        self.contained.add_to(&mut lists, &kinds)?;
        self.strays.add_to(&mut lists, &kinds);
        Ok(lists)
    }

    /// Why there may be sockets that [`Self::list`] does not find.
    pub fn gap(&self) -> Option<&'static str> {
        self.contained.gap.or(self.strays.gap)
    }

    fn list_own(&mut self, kind: Kind) -> Result<Vec<Socket>> {
        // Fail if `root` has no `/proc/net`. With a wrong `root`, `sock_diag` would list a
        // container's sockets as if they were the host's.
        fs::metadata(&self.tables).with_context(cannot_read(&self.tables))?;
        let number = match kind {
            Kind::TcpListener | Kind::TcpConnection => IPPROTO_TCP,
            Kind::Udp => IPPROTO_UDP,
            _ => {
                return socket_tables::read(
                    &self.tables,
                    kind,
                    socket_tables::counts(&self.tables, kind),
                );
            }
        };
        // A sandbox may forbid netlink, and a kernel may lack the protocol's module.
        self.ask_kernel(number, kind).or_else(|error| {
            if !mem::replace(&mut self.has_warned, true) {
                tracing::info!("reading /proc/net, which costs more than sock_diag: {error}");
            }
            socket_tables::read(&self.tables, kind, [None; 2])
        })
    }

    fn ask_kernel(&mut self, protocol: u8, kind: Kind) -> Result<Vec<Socket>> {
        let kernel = self.kernel.take().map_or_else(SockDiag::open, Ok)?;
        let found = if protocol == IPPROTO_UDP {
            if !self.has_same_udp(&kernel) {
                self.udp = kernel.sockets(protocol, kind)?;
            }
            self.udp.iter().filter_map(|it| it.socket(kind)).collect()
        } else {
            kernel.sockets(protocol, kind)?.iter().filter_map(|it| it.socket(kind)).collect()
        };
        self.kernel = Some(kernel);
        Ok(found)
    }

    /// To list UDP sockets, the kernel walks a table whose size goes by the machine's memory. But if
    /// those that we know are still there, and were all that it counted just before, none is new.
    fn has_same_udp(&self, kernel: &SockDiag) -> bool {
        let count = |file: &File| {
            let mut bytes = [0; 512];
            let length = file.read_at(&mut bytes, 0).ok()?;
            count_in(str::from_utf8(&bytes[..length]).ok()?, "udp")
        };
        // A count is added up over the processors, so one that is taken during a change can be off.
        let is_all =
            || self.counts.iter().map(count).sum::<Option<usize>>() == Some(self.udp.len());
        self.counts.len() == 2
            && (1..=MAX_LOOKED_UP).contains(&self.udp.len())
            && (0..2).all(|_| is_all())
            && self.udp.iter().all(|it| kernel.is_unchanged(it))
    }
}

#[cfg(test)]
mod tests {
    use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};

    use super::*;
    use crate::sources::sockets::State;

    #[test]
    fn the_tables_in_proc_list_sockets_for_when_sock_diag_cannot() {
        let tcp = TcpListener::bind("127.0.0.1:0").unwrap();
        let udp = UdpSocket::bind("[::1]:0").or_else(|_| UdpSocket::bind("127.0.0.1:0")).unwrap();
        let stream = TcpStream::connect(tcp.local_addr().unwrap()).unwrap();
        let end = |at: std::io::Result<SocketAddr>| at.map(|at| (at.ip(), at.port())).unwrap();
        let remotes = |kind, local| {
            let found = socket_tables::read("/proc/net".as_ref(), kind, [None; 2]).unwrap();
            Vec::from_iter(found.into_iter().filter(|it| it.local == local).map(|it| it.remote))
        };
        assert!(!remotes(Kind::TcpListener, end(tcp.local_addr())).is_empty());
        assert!(!remotes(Kind::Udp, end(udp.local_addr())).is_empty());
        // Another program's connection may have the same local port.
        let remotes = remotes(Kind::TcpConnection, end(stream.local_addr()));
        assert!(remotes.contains(&end(tcp.local_addr())), "{remotes:?}");
    }

    #[test]
    fn one_request_lists_the_tcp_sockets_of_ipv4_and_ipv6() {
        let Ok(kernel) = SockDiag::open() else { return };
        for listener in ["127.0.0.1:0", "[::1]:0"].iter().flat_map(TcpListener::bind) {
            let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let has = |kind, at: SocketAddr| {
                // Without the kernel's module, the tables are read.
                let found = kernel.sockets(IPPROTO_TCP, kind).ok()?;
                let mut found =
                    found.iter().map(|it| it.socket(kind).expect("no other was asked for"));
                Some(found.any(|it| it.local == (at.ip(), at.port())))
            };
            assert_ne!(has(Kind::TcpListener, listener.local_addr().unwrap()), Some(false));
            assert_ne!(has(Kind::TcpConnection, stream.local_addr().unwrap()), Some(false));
        }
    }

    #[test]
    fn a_udp_socket_is_seen_at_once_when_it_opens_takes_anothers_place_or_connects() {
        let mut sockets = Sockets::new(&Config::default());
        let mut lists = |at: SocketAddr| {
            let [listed] = sockets.list([Kind::Udp]).unwrap();
            listed.iter().any(|it| it.local == (at.ip(), at.port()) && it.state == State::Listening)
        };
        // Nothing else uses these addresses.
        let bind = |last| UdpSocket::bind(format!("127.81.0.{last}:0")).unwrap();
        let (first, added) = (bind(1), || bind(2));
        let first_at = first.local_addr().unwrap();
        assert!(lists(first_at));
        let added = added();
        assert!(lists(added.local_addr().unwrap()));
        drop(added);
        let other = bind(3);
        assert!(lists(other.local_addr().unwrap()));
        first.connect(other.local_addr().unwrap()).unwrap();
        assert!(!lists(first_at));
    }

    #[test]
    fn a_protocol_that_sock_diag_lacks_is_an_error_and_not_an_empty_list() {
        const UNASSIGNED: u8 = 200;
        assert!(
            Sockets::new(&Config::default()).ask_kernel(UNASSIGNED, Kind::TcpListener).is_err()
        );
    }
}
