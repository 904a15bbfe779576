//! The sockets in network namespaces other than the agent's own.
//!
//! `sock_diag` would have to enter each, which takes privileges. So their tables are read, and only
//! if they can have changed. See journal/what-a-host-has-seen.md.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use nix::time::ClockId;

use super::namespaces::{Namespace, Namespaces};
use super::pids::HIDDEN;
use super::socket_tables::{self, Counts};
use crate::sources::sockets::{Kind, Socket};

/// CPU time for one reading of listeners. With more, they would go stale before the next.
const MAX_FOR_LISTENERS: Duration = Duration::from_millis(600);
const MAX_FOR_CONNECTIONS: Duration = Duration::from_secs(6);
const TOO_MANY: &str = "it has too many busy network namespaces to read them all in time";

pub struct Contained {
    namespaces: Namespaces,
    last: BTreeMap<(Namespace, Kind), (Counts, Vec<Socket>)>,
    /// Why the last reading may have missed some.
    pub gap: Option<&'static str>,
}

impl Contained {
    pub fn new(root: &Path) -> Self {
        Self { namespaces: Namespaces::new(root), last: BTreeMap::new(), gap: None }
    }

    /// Adds the sockets of each kind to its list.
    pub fn add_to(&mut self, lists: &mut [Vec<Socket>], kinds: &[Kind]) -> Result<()> {
        let spent = || ClockId::CLOCK_THREAD_CPUTIME_ID.now().map(Duration::from);
        let (start, mut last) = (spent()?, std::mem::take(&mut self.last));
        let others = self.namespaces.others().context("cannot list the network namespaces")?;
        self.gap = self.namespaces.are_hidden().then_some(HIDDEN);
        let limit = if kinds.contains(&Kind::TcpConnection) {
            MAX_FOR_CONNECTIONS
        } else {
            MAX_FOR_LISTENERS
        };
        for (id, members) in others {
            for (list, &kind) in lists.iter_mut().zip(kinds) {
                // A connection comes and goes while every process sleeps, but a listener does not.
                let before = last
                    .remove(&(id, kind))
                    .filter(|_| !members.have_run && kind != Kind::TcpConnection);
                // Any of them may have just ended.
                for tables in &members.tables {
                    let counts = socket_tables::counts(tables, kind);
                    let found = match &before {
                        Some((then, found)) if *then == counts => Ok(found.clone()),
                        _ if spent()? - start > limit => {
                            self.gap = Some(TOO_MANY);
                            break;
                        }
                        _ => socket_tables::read(tables, kind, counts),
                    };
                    if tables.join("tcp").exists() {
                        let found = found?;
                        list.extend(&found);
                        self.last.insert((id, kind), (counts, found));
                        break;
                    }
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn a_listener_that_takes_anothers_place_in_a_sleeping_namespace_is_seen() {
        let script = "import socket
for port in 28301, 28302:
    held = socket.create_server(('', port)); print(flush=True); input()";
        sees_in_turn(script, &[28301, 28302]);
    }

    #[test]
    fn a_listener_in_the_namespace_of_one_thread_is_seen() {
        let script = "import ctypes, socket, threading
def listen():
    assert ctypes.CDLL(None).unshare(0x40000000) == 0
    held = socket.create_server(('', 28311)); print(flush=True); input()
threading.Thread(target=listen).start()";
        sees_in_turn(script, &[28311]);
    }

    #[test]
    // Known bug (wrong answer): journal/every-kind-of-socket.md
    #[should_panic(expected = "28321")]
    fn a_listener_in_a_namespace_that_no_thread_is_in_is_seen() {
        let script = "import ctypes, socket
held = socket.create_server(('', 28321))
assert ctypes.CDLL(None).unshare(0x40000000) == 0; print(flush=True); input()";
        assert!(sees_in_turn(script, &[28321]), "28321 could not be tried");
    }

    /// False if this user may make no namespace.
    fn sees_in_turn(script: &str, ports: &[u16]) -> bool {
        let mut command = Command::new("unshare");
        command.args(["-rn", "python3", "-c", script]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.spawn().unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
        let mut contained = Contained::new(Path::new("/"));
        for (&port, _) in ports.iter().zip(&mut lines) {
            for _ in 0..3 {
                let mut lists = [Vec::new()];
                contained.add_to(&mut lists, &[Kind::TcpListener]).unwrap();
                let ours = lists[0].iter().map(|it| it.local.1).filter(|it| it / 10 == port / 10);
                assert_eq!(Vec::from_iter(ours), [port]);
            }
            child.stdin.as_ref().unwrap().write_all(b"\n").unwrap();
        }
        child.wait().unwrap().success()
    }
}
