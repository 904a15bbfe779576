//! Established TCP connections, in every network namespace.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde_json::json;

use super::sockets::{Kind, Socket};
use super::{Reader, gaps};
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
        let [sockets] = self.0.list([Kind::TcpConnection])?.map(BTreeSet::from_iter);
        ensure!(sockets.len() <= MAX_CONNECTIONS, "there are over {MAX_CONNECTIONS} connections");
        // An IPv6 socket shows an IPv4 peer as ::ffff:192.0.2.7, which no analyst would ask about.
        let describe = |Socket { local, remote }| {
            json!({
                "local_address": local.0.to_canonical(), "local_port": local.1,
                "remote_address": remote.0.to_canonical(), "remote_port": remote.1,
            })
        };
        let list = ("connections".to_owned(), sockets.into_iter().map(describe).collect());
        let gaps = gaps(self.0.gap().map(|why| (list.0.clone(), why)));
        Ok([list].into_iter().chain(gaps).collect())
    }
}
