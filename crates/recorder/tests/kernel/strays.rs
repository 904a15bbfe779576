//! Sockets in a network namespace that no thread is in.

use std::fs::File;
use std::time::{Duration, SystemTime};

use nix::sys::signal::Signal;
use tallyproof_facts::{Config, collect};

use crate::rig::{Rig, comes_to};

#[test]
fn sockets_in_a_namespace_that_no_thread_is_in_are_seen_or_else_are_a_gap() {
    let Some(mut rig) = Rig::started() else { return };
    let mut holder = rig.spawn(
        "import ctypes
listener, peer = create_server(('127.0.0.1', 28321)), socket(AF_INET6, SOCK_DGRAM)
peer.connect(('::ffff:127.0.0.9', 28322))
assert ctypes.CDLL(None).unshare(0x40000000) == 0
open('left', 'w'); sys.stdin.read()",
    );
    comes_to(|| rig.path("left").exists(), true);
    let config = Config { history: rig.path("record"), ..Config::default() };
    let seen = || {
        let facts = collect(&config);
        let held =
            facts["sockets"].as_array().unwrap().iter().filter(|it| it["pid"] == holder.id());
        let held = held.map(|it| match it["state"].as_str().unwrap() {
            "listening" => format!("{} {}", it["local_address"], it["local_port"]),
            _ => format!("{} {}", it["remote_address"], it["remote_port"]),
        });
        let has_port = facts["ports"].as_array().unwrap().contains(&28321.into());
        let has_gap = facts.get("fact_gaps").is_some_and(|it| it.get("ports").is_some());
        (has_port.then(|| Vec::from_iter(held).join(", ")), has_gap)
    };
    comes_to(seen, (Some(r#""127.0.0.1" 28321, "127.0.0.9" 28322"#.into()), false));
    rig.end(Signal::SIGTERM);
    let list = File::open(rig.path("record/sockets-1")).unwrap();
    list.set_modified(SystemTime::now() - Duration::from_secs(60)).unwrap();
    assert_eq!(seen(), (None, true));
    drop(holder.stdin.take());
    holder.wait().unwrap();
}
