//! Sockets that wait for connections or datagrams, in the agent's network namespace.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::net::IpAddr;
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::{Value, json};

use super::{Reader, cannot_read};
use crate::Facts;

pub const NAMES: &[&str] = &["ports", "listeners"];

/// Each protocol, and the kernel's code for the state in which its sockets take all comers.
const PROTOCOLS: [(&str, &str); 2] = [("tcp", "0A"), ("udp", "07")];

/// Holds the root of the host's file system.
pub struct Listeners(pub PathBuf);

impl Reader for Listeners {
    fn read(&mut self) -> Result<Facts> {
        let mut listeners = BTreeSet::new();
        for (protocol, listening) in PROTOCOLS {
            let ipv4 = self.0.join("proc/net").join(protocol);
            let ipv6 = Some(ipv4.with_file_name(format!("{protocol}6"))).filter(|it| it.exists());
            for table in [ipv4].into_iter().chain(ipv6) {
                let file = File::open(&table).with_context(cannot_read(&table))?;
                for line in BufReader::new(file).lines() {
                    let found = listener(&line?, listening);
                    listeners.extend(found.map(|(address, port)| (protocol, port, address)));
                }
            }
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
