//! Established TCP connections, in the agent's network namespace.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde_json::json;

use super::Reader;
use super::sockets::{Kind, Socket};
use crate::Facts;
use crate::platform::Sockets;

/// With more connections than this the source fails. A question could not loop over many more, and
/// a truncated list would look complete.
const MAX_CONNECTIONS: usize = 10_000;

pub struct Connections(Sockets);

impl Connections {
    pub fn new(root: PathBuf) -> Self {
        Self(Sockets::new(root))
    }
}

impl Reader for Connections {
    fn read(&mut self) -> Result<Facts> {
        let sockets = BTreeSet::from_iter(self.0.list(Kind::TcpConnection)?);
        ensure!(sockets.len() <= MAX_CONNECTIONS, "there are over {MAX_CONNECTIONS} connections");
        // An IPv6 socket shows an IPv4 peer as ::ffff:192.0.2.7, which no analyst would ask about.
        let describe = |Socket { local, remote }| {
            json!({
                "local_address": local.0.to_canonical(), "local_port": local.1,
                "remote_address": remote.0.to_canonical(), "remote_port": remote.1,
            })
        };
        Ok(Facts::from([("connections".into(), sockets.into_iter().map(describe).collect())]))
    }
}
