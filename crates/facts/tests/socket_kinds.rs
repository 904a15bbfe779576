//! No kind of socket that a process holds is denied.
#![cfg(target_os = "linux")]

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use tallyproof_facts::{Config, collect};
use tallyproof_question::{Host, Question};

const HOLDER: &str = "
import fcntl, struct, sys
from socket import *
fcntl.ioctl(socket(), 0x8914, struct.pack('16sH14x', b'lo', 1))
open('/proc/sys/net/ipv4/ping_group_range', 'w').write('0 0')
def to(address, *kind):
    it = socket(AF_INET, *kind); it.setblocking(False); it.connect_ex(address); return it
server = create_server(('127.0.0.1', 28331), backlog=0)
closing = create_connection(('127.0.0.1', 28331)); server.accept()[0].close()
queued = create_connection(('127.0.0.1', 28331))
held = [to(('127.0.0.1', 28331), SOCK_STREAM), to(('127.0.0.77', 4444), SOCK_DGRAM),
    to(('127.0.0.78', 0), SOCK_RAW, 253), socket(AF_INET, SOCK_RAW, 1), to(('127.0.0.79', 0), SOCK_DGRAM, 1),
    socket(AF_PACKET, SOCK_RAW, htons(3)), socket(), socket(AF_UNIX), socket(AF_NETLINK, SOCK_RAW)]
print(flush=True); sys.stdin.read()";

#[test]
fn sockets_of_every_kind_and_state_are_listed_with_their_process() {
    let mut command = Command::new("unshare");
    command.args(["-rn", "python3", "-c", HOLDER]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut holder = command.spawn().unwrap();
    if BufReader::new(holder.stdout.take().unwrap()).lines().next().is_none() {
        holder.wait().unwrap();
        return eprintln!("skipped: it takes user namespaces");
    }
    let mut facts = collect(&Config::default());
    drop(holder.stdin.take());
    holder.wait().unwrap();
    let held = |fact: &str, members: &[&str]| {
        let items = facts[fact].as_array().unwrap().iter().filter(|it| it["pid"] == holder.id());
        let shown = items.map(|item| Vec::from_iter(members.iter().map(|it| item[it].to_string())));
        let mut shown = Vec::from_iter(shown.map(|it| it.join(" ").replace('"', "")));
        shown.sort();
        shown
    };
    let expected = [
        "icmp established 127.0.0.79 0",
        "packet open 0.0.0.0 0",
        "raw established 127.0.0.78 0",
        "raw open 0.0.0.0 0",
        "tcp closing 127.0.0.1 28331",
        "tcp connecting 127.0.0.1 28331",
        "tcp established 127.0.0.1 28331",
        "tcp listening 0.0.0.0 0",
        "tcp open 0.0.0.0 0",
        "udp established 127.0.0.77 4444",
    ];
    assert_eq!(held("sockets", &["protocol", "state", "remote_address", "remote_port"]), expected);
    assert_eq!(held("local_sockets", &["protocol", "name"]), ["netlink python3", "unix python3"]);

    // Only a process that this test may not trace can leave a gap.
    facts.remove("fact_gaps");
    let question = format!(
        "sockets.exists(s, s.pid == {} && s.remote_address == '192.0.2.0/24')",
        holder.id()
    );
    let said = Question::compile(&question).unwrap().evaluate(&Host::new("h", "s", "r", facts));
    assert_eq!(said.ok(), Some(false));
}

#[test]
fn a_socket_that_is_not_among_its_processs_open_files_is_listed() {
    const HIDER: &str = "
import ctypes, struct, sys, threading
from socket import *
libc, ring = ctypes.CDLL(None), socket(AF_PACKET, SOCK_RAW, htons(3))
ring.setsockopt(263, 5, struct.pack('IIII', 4096, 4, 2048, 8))
assert libc.mmap(None, ctypes.c_size_t(16384), 3, 1, ring.fileno(), ctypes.c_long(0)) != -1
ring.close()
def hold():
    assert libc.unshare(0x400) == 0
    held = socket(AF_PACKET, SOCK_RAW, htons(3)), create_server(('', 28341))
    print(flush=True); sys.stdin.read()
threading.Thread(target=hold).start()";
    let Some((pid, sockets)) = sockets_beside(HIDER) else { return };
    let held = sockets.iter().filter(|it| it["pid"] == pid).map(|it| &it["protocol"]);
    assert_eq!(Vec::from_iter(held), ["tcp", "packet"]);
    assert!(sockets.iter().any(|it| it["protocol"] == "packet" && it["pid"] != pid));
}

#[test]
fn a_socket_that_one_thread_of_a_large_process_holds_has_that_process() {
    const HIDER: &str = "
import ctypes, os, socket, sys, threading
files = [os.dup(0) for _ in range(300)]
def hold():
    assert ctypes.CDLL(None).unshare(0x400) == 0
    os.close(files[0]); held = socket.create_server(('', 28351))
    print(flush=True); sys.stdin.read()
threading.Thread(target=hold).start()";
    let Some((pid, sockets)) = sockets_beside(HIDER) else { return };
    let held = sockets.iter().filter(|it| it["local_port"] == 28351).map(|it| &it["pid"]);
    assert_eq!(Vec::from_iter(held), [pid]);
}

/// The script's pid, and `sockets` on a host where nothing else runs.
fn sockets_beside(script: &str) -> Option<(u32, Vec<serde_json::Value>)> {
    let mut command = Command::new("unshare");
    command.args(["-rn", "python3", "-c", script]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut hider = command.spawn().unwrap();
    if BufReader::new(hider.stdout.take().unwrap()).lines().next().is_none() {
        hider.wait().unwrap();
        eprintln!("skipped: it takes user namespaces");
        return None;
    }
    let root = tempfile::tempdir().unwrap();
    std::fs::create_dir(root.path().join("proc")).unwrap();
    for name in ["net".into(), hider.id().to_string()] {
        let path = std::path::Path::new("proc").join(name);
        std::os::unix::fs::symlink(std::path::Path::new("/").join(&path), root.path().join(path))
            .unwrap();
    }
    // Without a first process, the others would be taken to be hidden.
    std::fs::create_dir(root.path().join("proc/1")).unwrap();
    std::fs::write(root.path().join("proc/1/status"), "").unwrap();
    let facts = collect(&Config { root: root.path().into(), ..Config::default() });
    drop(hider.stdin.take());
    hider.wait().unwrap();
    Some((hider.id(), facts["sockets"].as_array().unwrap().clone()))
}
