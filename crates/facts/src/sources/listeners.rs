//! Sockets that wait for connections or datagrams, in the agent's network namespace.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::mem;
use std::net::IpAddr;
use std::path::PathBuf;

use anyhow::{Context, Result};
use netlink_packet_sock_diag::constants::{IPPROTO_TCP, IPPROTO_UDP, TCP_CLOSE, TCP_LISTEN};
use serde_json::{Value, json};

use super::{Reader, cannot_read, sock_diag};
use crate::Facts;

pub const NAMES: &[&str] = &["ports", "listeners"];

/// Each protocol, its number, and the kernel's code for the state in which it takes all comers.
const PROTOCOLS: [(&str, u8, u8); 2] =
    [("tcp", IPPROTO_TCP, TCP_LISTEN), ("udp", IPPROTO_UDP, TCP_CLOSE)];

pub struct Listeners {
    tables: PathBuf,
    has_warned: bool,
}

impl Listeners {
    pub fn new(root: PathBuf) -> Self {
        Self { tables: root.join("proc/net"), has_warned: false }
    }

    /// Costs about 50 times as much as asking `sock_diag`, and more with every open connection.
    fn read_tables(&self, protocol: &str, state: u8) -> Result<Vec<(IpAddr, u16)>> {
        let (mut found, state) = (Vec::new(), format!("{state:02X}"));
        let ipv6 = Some(self.tables.join(format!("{protocol}6"))).filter(|it| it.exists());
        for table in [self.tables.join(protocol)].into_iter().chain(ipv6) {
            let file = File::open(&table).with_context(cannot_read(&table))?;
            for line in BufReader::new(file).lines() {
                found.extend(listener(&line?, &state));
            }
        }
        Ok(found)
    }
}

impl Reader for Listeners {
    fn read(&mut self) -> Result<Facts> {
        // With a wrong `root`, our sockets would be a container's, and must not pass for the host's.
        fs::metadata(&self.tables).with_context(cannot_read(&self.tables))?;
        let mut listeners = BTreeSet::new();
        for (protocol, number, state) in PROTOCOLS {
            // A sandbox may forbid netlink, and a kernel may lack the protocol's module.
            let found = sock_diag::sockets(number, state).or_else(|error| {
                if !mem::replace(&mut self.has_warned, true) {
                    tracing::info!("reading /proc/net, which costs more than sock_diag: {error}");
                }
                self.read_tables(protocol, state)
            });
            listeners.extend(found?.into_iter().map(|(address, port)| (protocol, port, address)));
        }
        let ports = listeners.iter().filter(|it| it.0 == "tcp").map(|it| it.1);
        let described = listeners.iter().map(|(protocol, port, address)| {
            json!({"protocol": protocol, "address": address, "port": port})
        });
        let ports = BTreeSet::from_iter(ports).into_iter().map(Value::from).collect();
        Ok(Facts::from([("ports".into(), ports), ("listeners".into(), described.collect())]))
    }
}

/// A row starts "SLOT: ADDRESS:PORT ADDRESS:PORT STATE", all in hexadecimal.
fn listener(row: &str, listening: &str) -> Option<(IpAddr, u16)> {
    let mut columns = row.split_ascii_whitespace();
    let (local, state) = (columns.nth(1)?, columns.nth(1)?);
    let (address, port) = local.split_once(':').filter(|_| state == listening)?;
    // The address is printed as 32-bit words in the processor's byte order.
    let mut bytes = Vec::new();
    for start in (0..address.len()).step_by(8) {
        bytes.extend(u32::from_str_radix(address.get(start..start + 8)?, 16).ok()?.to_ne_bytes());
    }
    let address = match <[u8; 4]>::try_from(bytes.as_slice()) {
        Ok(ipv4) => ipv4.into(),
        Err(_) => <[u8; 16]>::try_from(bytes).ok()?.into(),
    };
    Some((address, u16::from_str_radix(port, 16).ok()?))
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, UdpSocket};

    use super::*;

    #[test]
    fn the_tables_in_proc_list_a_listener_for_when_sock_diag_cannot() {
        let tcp = TcpListener::bind("127.0.0.1:0").unwrap();
        let udp = UdpSocket::bind("[::1]:0").or_else(|_| UdpSocket::bind("127.0.0.1:0")).unwrap();
        let addresses = [tcp.local_addr().unwrap(), udp.local_addr().unwrap()];
        for ((protocol, _, state), at) in PROTOCOLS.into_iter().zip(addresses) {
            let found = Listeners::new("/".into()).read_tables(protocol, state).unwrap();
            assert!(found.contains(&(at.ip(), at.port())), "{protocol}");
        }
    }

    #[test]
    fn a_protocol_that_sock_diag_lacks_is_an_error_and_not_an_empty_list() {
        const UNASSIGNED: u8 = 200;
        assert!(sock_diag::sockets(UNASSIGNED, TCP_LISTEN).is_err());
    }
}
