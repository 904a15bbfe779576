//! The tables of sockets in a `/proc/net` directory.
//!
//! For each reading of a table, the kernel walks its slots for all the host's sockets. That costs
//! about 50 times as much as asking `sock_diag`.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result};
use netlink_packet_sock_diag::constants::{
    IPPROTO_TCP, IPPROTO_UDP, TCP_CLOSE, TCP_ESTABLISHED, TCP_LISTEN,
};
use procfs::FromReadSI;
use procfs::net::TcpNetEntries;

use crate::sources::cannot_read;
use crate::sources::sockets::{Kind, Socket};

/// The kernel walks only as far as it must to fill a read.
const ROW_BYTES: usize = 150;

/// The number of sockets over IPv4 and over IPv6, where it is known.
pub type Counts = [Option<usize>; 2];

/// The protocol's name and number, and the state.
pub fn selection(kind: Kind) -> (&'static str, u8, u8) {
    match kind {
        Kind::TcpListener => ("tcp", IPPROTO_TCP, TCP_LISTEN),
        // An unconnected UDP socket is in this state.
        Kind::UdpListener => ("udp", IPPROTO_UDP, TCP_CLOSE),
        Kind::TcpConnection => ("tcp", IPPROTO_TCP, TCP_ESTABLISHED),
    }
}

/// Of this kind's protocol, in any state.
pub fn counts(directory: &Path, kind: Kind) -> Counts {
    let count = |file| count_in(&fs::read_to_string(directory.join(file)).ok()?, selection(kind).0);
    ["sockstat", "sockstat6"].map(count)
}

/// How many sockets of this protocol a `sockstat` file counts.
pub fn count_in(counts: &str, protocol: &str) -> Option<usize> {
    let is_wanted = |line: &&str| line.get(..3).is_some_and(|it| it.eq_ignore_ascii_case(protocol));
    counts.lines().find(is_wanted)?.split(' ').nth(2)?.parse().ok()
}

/// Skips a table that `counts` shows to be empty.
pub fn read(directory: &Path, kind: Kind, counts: Counts) -> Result<Vec<Socket>> {
    let mut found = Vec::new();
    for (family, count) in ["", "6"].into_iter().zip(counts) {
        let table = directory.join([selection(kind).0, family].concat());
        // A kernel may lack IPv6.
        if count != Some(0) && (family.is_empty() || table.exists()) {
            found.extend(read_table(&table, kind).with_context(cannot_read(&table))?);
        }
    }
    Ok(found)
}

fn read_table(table: &Path, kind: Kind) -> Result<Vec<Socket>> {
    let (state, mut text) = (selection(kind).2, String::new());
    let comes_first = kind == Kind::TcpListener;
    let mut lines = match File::open(table)? {
        file if comes_first => BufReader::with_capacity(ROW_BYTES, file).lines(),
        file => BufReader::new(file).lines(),
    };
    text += &lines.next().transpose()?.unwrap_or_default();
    for line in lines {
        let line = line?;
        let column = line.split_whitespace().nth(3).context("a row has no state")?;
        if u8::from_str_radix(column, 16)? == state {
            text.extend(["\n", &line]);
        } else if comes_first {
            break;
        }
    }
    // UDP's table has the columns and the states of TCP's.
    let rows = TcpNetEntries::from_read(text.as_bytes(), procfs::current_system_info())?.0;
    let ends = rows.iter().map(|row| Socket {
        local: (row.local_address.ip(), row.local_address.port()),
        remote: (row.remote_address.ip(), row.remote_address.port()),
        handle: row.inode as u32,
    });
    Ok(ends.collect())
}
