//! The tables of sockets in a `/proc/net` directory.
//!
//! For each reading of a table, the kernel walks its slots for all the host's sockets. That costs
//! about 50 times as much as asking `sock_diag`.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;

use anyhow::{Context, Result};
use netlink_packet_sock_diag::constants::{
    TCP_CLOSE, TCP_ESTABLISHED, TCP_LISTEN, TCP_SYN_RECV, TCP_SYN_SENT, TCP_TIME_WAIT,
};
use procfs::FromReadSI;
use procfs::net::TcpNetEntries;

use crate::sources::cannot_read;
use crate::sources::sockets::{Handle, Kind, Socket, State};

/// The kernel walks only as far as it must to fill a read.
const ROW_BYTES: usize = 150;

/// The number of sockets over IPv4 and over IPv6, where it is known.
pub type Counts = [Option<usize>; 2];

/// `None` unless a socket in the kernel's `state` is of this kind. All protocols use TCP's states.
pub fn state_of(kind: Kind, state: u8) -> Option<State> {
    match (kind, state) {
        (Kind::TcpListener, _) => (state == TCP_LISTEN).then_some(State::Listening),
        (_, TCP_ESTABLISHED) => Some(State::Established),
        (Kind::TcpConnection, TCP_SYN_SENT | TCP_SYN_RECV) => Some(State::Connecting),
        (Kind::TcpConnection, TCP_LISTEN | TCP_TIME_WAIT | TCP_CLOSE | 0 | 12..) => None,
        (Kind::TcpConnection, _) => Some(State::Closing),
        (Kind::Udp | Kind::UdpLite, _) => Some(State::Listening),
        (Kind::Icmp | Kind::Raw | Kind::Packet, _) => Some(State::Open),
    }
}

/// `None` as for [`state_of`].
pub fn socket(kind: Kind, state: u8, ends: [SocketAddr; 2], handle: Handle) -> Option<Socket> {
    // In place of a port, the kernel gives a raw socket's protocol, and a ping's identifier.
    let has_ports = !matches!(kind, Kind::Icmp | Kind::Raw);
    let [local, remote] = ends.map(|it| (it.ip(), if has_ports { it.port() } else { 0 }));
    Some(Socket { local, remote, state: state_of(kind, state)?, handle })
}

/// Of this kind's protocol, in any state.
pub fn counts(directory: &Path, kind: Kind) -> Counts {
    let count = |file| count_in(&fs::read_to_string(directory.join(file)).ok()?, kind.protocol());
    ["sockstat", "sockstat6"].map(count)
}

/// How many sockets of this protocol a `sockstat` file counts.
pub fn count_in(counts: &str, protocol: &str) -> Option<usize> {
    let is_wanted = |line: &&str| {
        line.split([':', '6']).next().is_some_and(|it| it.eq_ignore_ascii_case(protocol))
    };
    counts.lines().find(is_wanted)?.split(' ').nth(2)?.parse().ok()
}

/// Skips a table that `counts` shows to be empty.
pub fn read(directory: &Path, kind: Kind, counts: Counts) -> Result<Vec<Socket>> {
    let mut found = Vec::new();
    for (family, count) in ["", "6"].into_iter().zip(counts) {
        let table = directory.join([kind.protocol(), family].concat());
        // A kernel may lack IPv6, and the rarer protocols.
        if count != Some(0) && (family.is_empty() && kind <= Kind::Udp || table.exists()) {
            found.extend(read_table(&table, kind).with_context(cannot_read(&table))?);
        }
    }
    Ok(found)
}

/// One whose ring is mapped goes on receiving once it is closed, and then shows only here.
fn read_packet_table(table: &Path) -> Result<Vec<Socket>> {
    let nowhere = (Ipv4Addr::UNSPECIFIED.into(), 0);
    let socket = |row: &str| {
        let handle = row.split_whitespace().nth(8).context("a row has no inode")?.parse()?;
        Ok(Socket { local: nowhere, remote: nowhere, state: State::Open, handle })
    };
    fs::read_to_string(table)?.lines().skip(1).map(socket).collect()
}

fn read_table(table: &Path, kind: Kind) -> Result<Vec<Socket>> {
    if kind == Kind::Packet {
        return read_packet_table(table);
    }
    let (mut states, mut text) = (Vec::new(), String::new());
    let comes_first = kind == Kind::TcpListener;
    let mut lines = match File::open(table)? {
        file if comes_first => BufReader::with_capacity(ROW_BYTES, file).lines(),
        file => BufReader::new(file).lines(),
    };
    text += &lines.next().transpose()?.unwrap_or_default();
    for line in lines {
        let line = line?;
        let column = line.split_whitespace().nth(3).context("a row has no state")?;
        let state = u8::from_str_radix(column, 16)?;
        if state_of(kind, state).is_some() {
            states.push(state);
            text.extend(["\n", &line]);
        } else if comes_first {
            break;
        }
    }
    // Every other table has the columns of TCP's.
    let rows = TcpNetEntries::from_read(text.as_bytes(), procfs::current_system_info())?.0;
    let ends = rows.iter().zip(states).filter_map(|(row, state)| {
        socket(kind, state, [row.local_address, row.remote_address], row.inode as Handle)
    });
    Ok(ends.collect())
}
