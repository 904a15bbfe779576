//! Sockets that wait for connections or datagrams, in every network namespace.

use std::collections::BTreeSet;

use anyhow::Result;
use serde_json::{Value, json};

use super::sockets::{Kind, State};
use super::{Reader, gaps};
use crate::platform::Sockets;
use crate::{Config, Facts};

pub const NAMES: &[&str] = &["ports", "listeners"];

pub struct Listeners(Sockets);

impl Listeners {
    pub fn new(config: &Config) -> Self {
        Self(Sockets::new(config))
    }
}

impl Reader for Listeners {
    fn read(&mut self) -> Result<Facts> {
        let mut listeners = BTreeSet::new();
        let found = self.0.list([Kind::TcpListener, Kind::Udp])?;
        for (protocol, found) in ["tcp", "udp"].into_iter().zip(found) {
            let found = found.into_iter().filter(|it| it.state == State::Listening);
            listeners.extend(found.map(|it| (protocol, it.local.1, it.local.0.to_canonical())));
        }
        let ports = listeners.iter().filter(|it| it.0 == "tcp").map(|it| it.1);
        let described = listeners.iter().map(|(protocol, port, address)| {
            json!({"protocol": protocol, "address": address, "port": port})
        });
        let ports = BTreeSet::from_iter(ports).into_iter().map(Value::from).collect();
        let lists = [("ports".into(), ports), ("listeners".into(), described.collect())];
        let gaps = gaps(NAMES.iter().filter_map(|name| Some((name.to_string(), self.0.gap()?))));
        Ok(lists.into_iter().chain(gaps).collect())
    }
}
