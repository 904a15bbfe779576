//! Established TCP connections in every network namespace, and the processes that hold them and
//! the listeners. Finding those costs too much to be done as often as listeners are read.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tallyproof_question::Fact;

use super::sockets::{Kind, Socket};
use super::{Reader, gaps};
use crate::Facts;
use crate::platform::{SocketOwners, Sockets};

pub const NAMES: &[&str] = &["connections", "sockets"];
/// With more connections than this the source fails. A question could not loop over many more, and
/// a truncated list would look complete.
const MAX_CONNECTIONS: usize = 10_000;
const MAX_SOCKET_BYTES: usize = 2 << 20;
const TOO_MANY: &str = "its processes hold more sockets than the agent lists";
/// Each with its protocol and state.
const KINDS: [(Kind, &str, &str); 3] = [
    (Kind::TcpListener, "tcp", "listening"),
    (Kind::UdpListener, "udp", "listening"),
    (Kind::TcpConnection, "tcp", "established"),
];

type End = (IpAddr, u16);

pub struct Connections {
    sockets: Sockets,
    owners: SocketOwners,
}

impl Connections {
    pub fn new(root: PathBuf) -> Self {
        Self { owners: SocketOwners::new(&root), sockets: Sockets::new(root) }
    }

    /// An item for each socket and each process that holds it, and why there may be more.
    fn with_owners(&mut self, lists: &[Vec<Socket>; 3]) -> Result<(Fact, Option<&'static str>)> {
        let owners = self.owners.find(&lists.iter().flatten().map(|it| it.handle).collect())?;
        let nobody = match owners.gap {
            None => json!({"pid": 0, "uid": 0, "name": "", "path": ""}),
            Some(_) => json!({}),
        };
        let (mut items, mut bytes) = (Vec::new(), 0);
        for ((_, protocol, state), sockets) in KINDS.iter().zip(lists) {
            for &Socket { local, remote, handle } in BTreeSet::from_iter(sockets) {
                let pids = owners.by_handle.get(&handle);
                let processes = pids.into_iter().flatten().map(|pid| &owners.processes[pid]);
                for process in processes.chain(pids.is_none().then_some(&nobody)) {
                    let mut item = describe((local, remote));
                    (item["protocol"], item["state"]) = (json!(protocol), json!(state));
                    for key in ["pid", "uid", "name", "name_is_cut", "path"] {
                        process.get(key).inspect(|&it| item[key] = it.clone());
                    }
                    bytes += item.to_string().len();
                    if bytes > MAX_SOCKET_BYTES {
                        return Ok((items.iter().collect(), Some(TOO_MANY)));
                    }
                    items.push(Fact::from(item));
                }
            }
        }
        Ok((items.iter().collect(), owners.gap))
    }
}

impl Reader for Connections {
    fn read(&mut self) -> Result<Facts> {
        let lists = self.sockets.list(KINDS.map(|it| it.0))?;
        let ends = BTreeSet::from_iter(lists[2].iter().map(|it| (it.local, it.remote)));
        ensure!(ends.len() <= MAX_CONNECTIONS, "there are over {MAX_CONNECTIONS} connections");
        let ((sockets, unowned), unlisted) = (self.with_owners(&lists)?, self.sockets.gap());
        let names = || NAMES.iter().map(ToString::to_string);
        let reasons = names().zip([unlisted, unlisted.or(unowned)]);
        let gaps = gaps(reasons.filter_map(|(name, why)| Some((name, why?))));
        Ok(names().zip([ends.into_iter().map(describe).collect(), sockets]).chain(gaps).collect())
    }
}

/// An IPv6 socket shows an IPv4 peer as ::ffff:192.0.2.7, which no analyst would ask about.
fn describe((local, remote): (End, End)) -> Value {
    json!({
        "local_address": local.0.to_canonical(), "local_port": local.1,
        "remote_address": remote.0.to_canonical(), "remote_port": remote.1,
    })
}
