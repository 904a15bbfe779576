use std::fs;
use std::process::Command;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::rig::{Rig, eventually};

fn relay(rig: &Rig) -> Value {
    rig.get("/v1/relays")["relays"][0].take()
}

fn port(rig: &Rig) -> String {
    relay(rig)["address"].as_str().unwrap().rsplit(':').next().unwrap().into()
}

/// Restarts the only relay, so that it can be reached at this address and no other.
fn listen_at(rig: &mut Rig, address: &str) {
    rig.stop("r0", Signal::TERM);
    let config = fs::read_to_string(rig.path("r0/relay.toml")).unwrap();
    let line = config.lines().find(|line| line.starts_with("listen_udp")).unwrap();
    let config = config.replace(line, &format!("listen_udp = '{address}'"));
    fs::write(rig.path("r0/relay.toml"), config).unwrap();
    rig.launch("r0");
}

#[test]
fn a_relay_that_enrols_again_elsewhere_moves_and_nobody_else_can_move_it() {
    let mut rig = Rig::start(3, 1, 2);
    let there = format!("127.0.0.2:{}", port(&rig));
    assert!(rig.refusal(&["enrol", "relay", "r0", &there, "--dir", "thief"]).contains("already"));
    assert!(rig.refusal(&["enrol", "relay", "r0", "no-port", "--dir", "r0"]).contains("HOST:PORT"));
    listen_at(&mut rig, &there);
    rig.run(&["enrol", "relay", "r0", &there, "--dir", "r0"]);
    rig.await_hosts(0, 2);

    let name = format!("localhost:{}", port(&rig));
    rig.run(&["enrol", "relay", "r0", &name, "--dir", "r0"]);
    let found = json!([relay(&rig)["dns_name"], relay(&rig)["address"]]);
    assert_eq!(found, json!([name, name.replace("localhost", "127.0.0.1")]));
}

#[test]
fn the_fleet_follows_a_relay_whose_name_changes_and_keeps_it_when_the_name_fails() {
    let unshared = Command::new("unshare").args(["-Urm", "true"]).status();
    if !unshared.is_ok_and(|status| status.success()) {
        return eprintln!("skipped: it needs a mount namespace, to give the queriers a hosts file");
    }
    let mut rig = Rig::start(3, 1, 2);
    let point_at =
        |rig: &Rig, ip: &str| fs::write(rig.path("hosts"), format!("{ip} relay.test\n")).unwrap();
    point_at(&rig, "127.0.0.1");
    fs::write(rig.path("nsswitch.conf"), "hosts: files\n").unwrap();
    let mounts = "mount -B hosts /etc/hosts && mount -B nsswitch.conf /etc/nsswitch.conf";
    for (querier, name) in ["q1", "q2", "q3"].into_iter().enumerate() {
        rig.stop(name, Signal::TERM);
        rig.launch_under(
            name,
            &["unshare", "-Urm", "sh", "-c", &format!("{mounts} && exec \"$0\" \"$@\"")],
        );
        rig.await_ready(querier);
    }
    let port = port(&rig);
    rig.run(&["enrol", "relay", "r0", &format!("relay.test:{port}"), "--dir", "r0"]);

    let there = format!("127.0.0.3:{port}");
    listen_at(&mut rig, &there);
    point_at(&rig, "127.0.0.3");
    rig.await_hosts(0, 2);
    assert!(rig.run(&["audit"]).contains(&format!("r0 from 127.0.0.1:{port} to {there}")));

    fs::write(rig.path("hosts"), "").unwrap();
    eventually("the leader has tried the name", || {
        let log = |querier| fs::read_to_string(rig.path(&format!("q{querier}.log"))).unwrap();
        (1..=3).any(|querier| log(querier).contains("it keeps its last address"))
    });
    assert_eq!(relay(&rig)["address"], there);
    rig.await_hosts(0, 2);
}
