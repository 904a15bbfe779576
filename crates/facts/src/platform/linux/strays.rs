//! The sockets in network namespaces that no thread is in, which the recorder lists.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::PathBuf;

use tallyproof_history::{Moment, Strays};

use super::socket_tables;
use crate::sources::sockets::{Kind, Socket};

const UNLISTED: &str = "processes hold sockets in other namespaces, and the recorder has stopped or cannot list them all";

pub struct FromRecorder {
    directory: PathBuf,
    boot: Option<u128>,
    /// Why the last reading may have missed some.
    pub gap: Option<&'static str>,
}

impl FromRecorder {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory, boot: Moment::now().ok().map(|it| it.boot), gap: None }
    }

    /// Adds to the list of each kind those that are in none.
    pub fn add_to(&mut self, lists: &mut [Vec<Socket>], kinds: &[Kind]) {
        let (sockets, are_all) = match self.boot.map(|it| Strays::load(&self.directory, it)) {
            Some(Ok(Some(it))) => (it.sockets, it.are_all),
            // An agent that may not read the record is as one with no recorder.
            Some(Err(error)) => (BTreeSet::new(), error.kind() == ErrorKind::PermissionDenied),
            _ => (BTreeSet::new(), true),
        };
        self.gap = (!are_all).then_some(UNLISTED);
        if sockets.is_empty() {
            return;
        }
        let listed = BTreeSet::from_iter(lists.iter().flatten().map(|it| it.handle));
        for (list, &kind) in lists.iter_mut().zip(kinds) {
            let new =
                sockets.iter().filter(|it| is_of(kind, it.protocol) && !listed.contains(&it.inode));
            list.extend(
                new.filter_map(|it| socket_tables::socket(kind, it.state, it.ends, it.inode)),
            );
        }
    }
}

fn is_of(kind: Kind, protocol: Option<u16>) -> bool {
    match kind {
        // The second is Multipath TCP.
        Kind::TcpListener | Kind::TcpConnection => matches!(protocol, Some(6 | 262)),
        Kind::Udp => protocol == Some(17),
        Kind::UdpLite => protocol == Some(136),
        Kind::Icmp => matches!(protocol, Some(1 | 58)),
        Kind::Raw => protocol.is_none(),
        Kind::Packet => false,
    }
}
