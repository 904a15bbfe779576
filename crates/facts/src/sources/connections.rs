//! Established TCP connections in every network namespace, and every socket with the processes that
//! hold it. Finding those costs too much to be done as often as listeners are read.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr};

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tallyproof_question::{Fact, LOCAL_PROTOCOLS};

use super::sockets::{Kind, Owners, Socket, State};
use super::{Reader, gaps};
use crate::platform::{SocketOwners, Sockets};
use crate::{Config, Facts};

pub const NAMES: &[&str] = &["connections", "sockets", "local_sockets"];
/// With more connections than this the source fails. A question could not loop over many more, and
/// a truncated list would look complete.
const MAX_CONNECTIONS: usize = 10_000;
const MAX_SOCKET_BYTES: usize = 2 << 20;
const TOO_MANY: &str = "its processes hold more sockets than the agent lists";
/// These have IP addresses and ports, which the agent does not read.
const WITH_UNREAD_ENDS: [&str; 3] = ["sctp", "dccp", "l2tp_ip"];
const NOWHERE: End = (IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0);

type End = (IpAddr, u16);

pub struct Connections {
    sockets: Sockets,
    owners: SocketOwners,
}

impl Connections {
    pub fn new(config: &Config) -> Self {
        Self { owners: SocketOwners::new(&config.root), sockets: Sockets::new(config) }
    }
}

impl Reader for Connections {
    fn read(&mut self) -> Result<Facts> {
        let lists = self.sockets.list(Kind::ALL)?;
        let tcp = lists[Kind::TcpConnection as usize].iter();
        let established = tcp.filter(|it| it.state == State::Established);
        let ends = BTreeSet::from_iter(established.map(|it| (it.local, it.remote)));
        ensure!(ends.len() <= MAX_CONNECTIONS, "there are over {MAX_CONNECTIONS} connections");
        let hidden = self.sockets.gap();
        let handles = |lists: &[Vec<Socket>]| lists.iter().flatten().map(|it| it.handle).collect();
        let list_again = || Ok(handles(&self.sockets.list(Kind::ALL)?));
        let owners = self.owners.find(&handles(&lists), list_again)?;
        let (sockets, is_cut) = bounded(listed(&lists, &owners).chain(unlisted(&owners, false)));
        let (local, local_is_cut) = bounded(unlisted(&owners, true));
        let found = [
            (ends.into_iter().map(describe).collect(), hidden),
            (sockets, hidden.or(is_cut).or(owners.gap)),
            (local, local_is_cut.or(owners.gap)),
        ];
        // Windows does not list its local sockets.
        let found = NAMES.iter().zip(found).filter(|it| cfg!(unix) || *it.0 != "local_sockets");
        let (mut facts, mut reasons) = (Facts::new(), Vec::new());
        for (name, (list, gap)) in found {
            facts.insert(name.to_string(), list);
            reasons.extend(gap.map(|why| (name.to_string(), why)));
        }
        Ok(facts.into_iter().chain(gaps(reasons)).collect())
    }
}

/// An item for each socket and each process that holds it.
fn listed(lists: &[Vec<Socket>], owners: &Owners) -> impl Iterator<Item = Value> {
    let sockets = Kind::ALL.into_iter().zip(lists);
    let sockets = sockets
        .flat_map(|(kind, list)| BTreeSet::from_iter(list).into_iter().map(move |it| (kind, it)));
    sockets.flat_map(|(kind, socket)| {
        let mut item = describe((socket.local, socket.remote));
        (item["protocol"], item["state"]) = (json!(kind.protocol()), json!(socket.state));
        match (owners.by_handle.get(&socket.handle), owners.gap) {
            (Some(pids), _) => {
                pids.iter().map(|it| held(item.clone(), &owners.processes[it])).collect()
            }
            // Its process has closed it, and only the kernel's goodbyes are left.
            (None, _) if socket.state == State::Closing && socket.handle == 0 => Vec::new(),
            (None, None) => vec![held(item, &json!({"pid": 0, "uid": 0, "name": "", "path": ""}))],
            (None, Some(_)) => vec![item],
        }
    })
}

/// An item for each process and each protocol of which it holds a socket that is in no table.
fn unlisted(owners: &Owners, are_local: bool) -> impl Iterator<Item = Value> {
    let wanted =
        owners.unlisted.iter().filter(move |it| LOCAL_PROTOCOLS.contains(&&*it.0) == are_local);
    wanted.map(move |(protocol, pid)| {
        let mut item = json!({});
        if !are_local && !WITH_UNREAD_ENDS.contains(&&**protocol) {
            item = describe((NOWHERE, NOWHERE));
            item["state"] = json!(State::Open);
        }
        item["protocol"] = json!(protocol);
        held(item, &owners.processes[pid])
    })
}

fn held(mut item: Value, process: &Value) -> Value {
    for key in ["pid", "uid", "name", "name_is_cut", "path"] {
        process.get(key).inspect(|&it| item[key] = it.clone());
    }
    item
}

/// As many as there is room for, and the gap if that is not all.
fn bounded(items: impl Iterator<Item = Value>) -> (Fact, Option<&'static str>) {
    let mut bytes = 0;
    let fits = |item: &Value| {
        bytes += item.to_string().len();
        bytes <= MAX_SOCKET_BYTES
    };
    let list = items.take_while(fits).collect();
    (list, (bytes > MAX_SOCKET_BYTES).then_some(TOO_MANY))
}

/// An IPv6 socket shows an IPv4 peer as ::ffff:192.0.2.7, which no analyst would ask about.
fn describe((local, remote): (End, End)) -> Value {
    json!({
        "local_address": local.0.to_canonical(), "local_port": local.1,
        "remote_address": remote.0.to_canonical(), "remote_port": remote.1,
    })
}
