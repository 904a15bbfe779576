//! Sockets that wait for connections or datagrams, in the agent's network namespace.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::Result;
use netlink_packet_sock_diag::constants::{IPPROTO_TCP, IPPROTO_UDP, TCP_CLOSE, TCP_LISTEN};
use serde_json::{Value, json};

use super::Reader;
use super::sockets::Sockets;
use crate::Facts;

pub const NAMES: &[&str] = &["ports", "listeners"];

/// Each protocol's name and number, and the kernel's state code for a listening socket. An
/// unconnected UDP socket is in state `TCP_CLOSE`.
const PROTOCOLS: [(&str, u8, u8); 2] =
    [("tcp", IPPROTO_TCP, TCP_LISTEN), ("udp", IPPROTO_UDP, TCP_CLOSE)];

pub struct Listeners(Sockets);

impl Listeners {
    pub fn new(root: PathBuf) -> Self {
        Self(Sockets::new(root))
    }
}

impl Reader for Listeners {
    fn read(&mut self) -> Result<Facts> {
        let mut listeners = BTreeSet::new();
        for (protocol, number, state) in PROTOCOLS {
            let found = self.0.list(protocol, number, state)?;
            listeners.extend(found.into_iter().map(|it| (protocol, it.local.1, it.local.0)));
        }
        let ports = listeners.iter().filter(|it| it.0 == "tcp").map(|it| it.1);
        let described = listeners.iter().map(|(protocol, port, address)| {
            json!({"protocol": protocol, "address": address, "port": port})
        });
        let ports = BTreeSet::from_iter(ports).into_iter().map(Value::from).collect();
        Ok(Facts::from([("ports".into(), ports), ("listeners".into(), described.collect())]))
    }
}
