//! Hosts whose UDP goes nowhere, and fleets with no relay.

use std::collections::HashMap;
use std::io::{self, BufRead, BufReader, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::{fs, thread};

use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_agent::AgentConfig;
use tallyproof_api::client::TunnelSocket;
use tallyproof_protocol::wire::{Kind, LinkKey};
use tallyproof_querier::config::QuerierConfig;

use crate::clones::{configure, copy_to_other_hardware};
use crate::restore::{ledger, restart_from_backup};
use crate::rig::{QUESTION, Rig, eventually, free_port};
use crate::rollbacks::{await_unconfirmed, roll_every_disk_back, snapshot_every_disk};

/// An HTTP proxy that wants a password, and connects only the `routes`. Returns its URL.
fn proxy(routes: HashMap<String, String>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://till:s%40cret@{}", listener.local_addr().unwrap());
    let pipe = |mut from: TcpStream, mut to: TcpStream| {
        thread::spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)));
    };
    let serve = move |mut caller: TcpStream| {
        let lines = BufReader::new(&caller).lines().map_while(Result::ok);
        let head = Vec::from_iter(lines.take_while(|it| !it.is_empty()));
        head.iter().find(|it| it.ends_with(" Basic dGlsbDpzQGNyZXQ="))?;
        let target = head[0].strip_prefix("CONNECT ")?.split(' ').next()?;
        let querier = TcpStream::connect(routes.get(target)?).ok()?;
        caller.write_all(b"HTTP/1.1 200 OK\r\n\r\n").ok()?;
        pipe(caller.try_clone().ok()?, querier.try_clone().ok()?);
        pipe(querier, caller);
        Some(())
    };
    thread::spawn(move || listener.incoming().flatten().for_each(|it| _ = serve(it)));
    url
}

fn await_verified(rig: &Rig, hosts: u64) {
    eventually("every host is heard in a verified answer", || {
        let answer = rig.client.ask("true").and_then(|it| it.json::<Value>()).unwrap_or_default();
        answer["count"] == hosts && answer["status"] == "verified"
    });
}

#[test]
fn hosts_with_no_udp_are_counted_through_a_proxy_whichever_querier_is_killed() {
    let mut rig = Rig::start(3, 1, 0);
    let hosts = Vec::from_iter((0..6).map(|n| format!("h{n}")));
    rig.enrol_all(&hosts);
    // Only the proxy knows where these lead.
    let real = AgentConfig::load(&rig.path("h0/agent.toml")).unwrap().queriers;
    let route = |url: &String| (format!("127.0.0.1:{}", free_port()), url.replace("https://", ""));
    let routes = HashMap::from_iter(real.iter().map(route));
    let queriers = Vec::from_iter(routes.keys().map(|it| format!("https://{it}")));
    let proxy = Some(proxy(routes));
    for host in hosts.iter().step_by(2) {
        let path = rig.path(host).join("agent.toml");
        let mut config = AgentConfig::load(&path).unwrap();
        // The fleet has no address that this socket can send to.
        config.listen_udp = "[::1]:0".parse().unwrap();
        (config.queriers, config.proxy, config.lan) = (queriers.clone(), proxy.clone(), false);
        config.save(&path).unwrap();
    }
    hosts.iter().for_each(|it| rig.launch(it));
    await_verified(&rig, 6);
    assert_eq!(rig.ask(QUESTION).1["count"], 2);
    assert_eq!(rig.get("/v1/hosts/h0")["direct_path"], "over_https");
    assert_ne!(rig.get("/v1/hosts/h1")["direct_path"], "over_https");
    eventually("a metric counts them", || {
        let metrics = String::from_utf8(rig.client.get("/metrics").unwrap().body).unwrap();
        metrics.contains("tallyproof_tunnelled_hosts 3\n")
    });
    for (index, querier) in ["q1", "q2", "q3"].into_iter().enumerate() {
        rig.stop(querier, Signal::KILL);
        await_verified(&rig, 6);
        rig.launch(querier);
        rig.await_ready(index);
    }
}

#[test]
fn a_host_with_no_udp_that_was_enrolled_with_one_url_has_tunnels_to_every_querier() {
    let mut rig = Rig::start(3, 1, 0);
    rig.enrol_all(&["h0".into()]);
    let urls = AgentConfig::load(&rig.path("h0/agent.toml")).unwrap().queriers;
    configure(&rig, "h0", |it| {
        (it.listen_udp, it.lan) = ("[::1]:0".parse().unwrap(), false);
        it.queriers = urls[2..].to_vec();
    });
    rig.launch("h0");
    for querier in 0..3 {
        eventually("the querier has its tunnels", || {
            rig.client.prefer(querier);
            let metrics = String::from_utf8(rig.client.get("/metrics").unwrap().body).unwrap();
            metrics.contains("tallyproof_tunnelled_hosts 1\n")
        });
    }
    await_verified(&rig, 1);
}

#[test]
fn a_tunnel_that_has_been_open_follows_its_querier_to_a_new_url() {
    let mut rig = Rig::start(3, 1, 0);
    rig.enrol_all(&["h0".into()]);
    configure(&rig, "h0", |it| {
        (it.listen_udp, it.lan) = ("[::1]:0".parse().unwrap(), false);
        it.queriers.truncate(1);
    });
    rig.launch("h0");
    eventually("q3 has its tunnels", || {
        rig.client.prefer(2);
        let metrics = String::from_utf8(rig.client.get("/metrics").unwrap().body).unwrap();
        metrics.contains("tallyproof_tunnelled_hosts 1\n")
    });

    let (moved, path) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), rig.path("fleet/q1/querier.toml"));
    let mut config = QuerierConfig::load(&path).unwrap();
    config.peers[2].url = format!("https://{}", moved.local_addr().unwrap());
    config.save(&path).unwrap();
    rig.stop("q1", Signal::TERM);
    rig.launch("q1");
    rig.await_ready(0);
    rig.stop("q3", Signal::KILL);
    moved.set_nonblocking(true).unwrap();
    eventually("it calls the new URL", || moved.accept().is_ok());
}

#[test]
fn a_tunnel_is_refused_to_strangers_and_closed_at_anything_but_its_hosts_datagrams() {
    let rig = Rig::start(3, 1, 0);
    rig.enrol_all(&["h0".into(), "h1".into()]);
    assert_eq!(rig.client.get("/v1/tunnel").unwrap().status, 401);
    let impostor = rig.client_as("h0").signing(&rig.key("h1/agent.key"));
    assert!(format!("{:#}", impostor.open_tunnel(0, 0, false).err().unwrap()).contains("401"));

    // The querier may say that the last one is still open.
    let read = |socket: &mut TunnelSocket| loop {
        match socket.read() {
            Ok(message) if message.is_binary() => {}
            other => break other.map_err(Box::new),
        }
    };
    let is_closed_by = |bytes: Vec<u8>| {
        let mut socket = rig.client_as("h0").open_tunnel(0, 0, false).unwrap();
        socket.send(tungstenite::Message::Ping(<_>::default())).unwrap();
        assert!(read(&mut socket).unwrap().is_pong());
        socket.send(bytes.into()).unwrap();
        socket.send(tungstenite::Message::Ping(<_>::default())).ok();
        match read(&mut socket).map_err(|it| *it) {
            Err(tungstenite::Error::Io(error)) => error.kind() != io::ErrorKind::WouldBlock,
            other => other.is_err(),
        }
    };
    let datagram = |agent: u32, length: usize| {
        let (key, mut bytes) = (LinkKey::direct(&<_>::default()), Vec::new());
        key.write(&mut bytes, Kind::FromAgent, agent, &0u8, &[]);
        bytes.resize(length.max(bytes.len()), 0);
        bytes
    };
    let own = rig.identity("h0/credentials.json").credentials.agent.0;
    assert!(!is_closed_by(datagram(own, 1200)));
    for bad in [datagram(own, 1201), datagram(own + 1, 0), b"no datagram".into()] {
        assert!(is_closed_by(bad));
    }
}

#[test]
fn a_fleet_with_no_relay_gives_verified_answers_and_can_gain_one_later() {
    let mut rig = Rig::start(3, 0, 8);
    await_verified(&rig, 8);
    let (code, answer) = rig.ask(QUESTION);
    assert_eq!((code, &answer["count"]), (0, &2.into()), "{answer}");
    rig.add(&["r0".into()]);
    await_verified(&rig, 8);
}

#[test]
fn one_command_enrols_a_host_and_runs_its_agent_without_the_token() {
    let rig = Rig::start(3, 0, 0);
    let token = rig.run(&["token", "create", "rollout", "--role", "agent"]);
    let mut agent = rig.command(&["enrol", "agent", "--dir", "h0", "--store", "office", "--run"]);
    agent.env("TALLYPROOF_TOKEN", token.trim()).env("RUNTIME_DIRECTORY", rig.path("run"));
    let mut agent = agent.spawn().unwrap();
    await_verified(&rig, 1);
    let environment = fs::read_to_string(format!("/proc/{}/environ", agent.id()));
    agent.kill().and_then(|()| agent.wait()).unwrap();
    assert!(!environment.unwrap().contains(token.trim()));
}

/// The copy knows that it is one, and can tell no querier.
fn assert_a_copy_with_no_https_is_found(mut rig: Rig, listen_udp: &str) {
    let udp = AgentConfig::load(&rig.path("h0/agent.toml")).unwrap().listen_udp;
    configure(&rig, "h0", |it| (it.listen_udp, it.lan) = (listen_udp.parse().unwrap(), false));
    copy_to_other_hardware(&mut rig);
    let interval = |rig: &Rig| rig.ask(r#"patch == "infected""#).1["interval"].take();
    eventually("the host says no", || interval(&rig) == json!([0, 0]));
    configure(&rig, "copy", |it| {
        (it.listen_udp, it.queriers) = (udp, vec![format!("https://127.0.0.1:{}", free_port())])
    });
    rig.launch("copy");
    eventually("the host has met its copy", || {
        fs::read_to_string(rig.path("h0.log")).unwrap().contains("another machine has this")
    });
    (0..5).for_each(|_| assert_eq!(interval(&rig)[1], 1));
}

#[test]
fn a_host_on_tunnels_does_not_say_no_beside_a_copy_that_has_only_udp() {
    assert_a_copy_with_no_https_is_found(Rig::start(3, 1, 6), "[::1]:0");
}

#[test]
fn a_host_in_a_fleet_with_no_relay_does_not_say_no_beside_a_copy_that_has_only_udp() {
    assert_a_copy_with_no_https_is_found(Rig::start(3, 0, 6), "127.0.0.1:0");
}

/// The queriers forget a host that matches and is off.
fn assert_only_an_admin_vouches(remember: fn(&mut Rig), forget: fn(&mut Rig), advice: &str) {
    let mut rig = Rig::start(3, 0, 0);
    rig.add(&["h2".into()]);
    await_verified(&rig, 1);
    remember(&mut rig);
    rig.enrol_all(&["h0".into()]);
    forget(&mut rig);
    eventually("the host that is left is heard", || {
        let answer = rig.client.ask("true").and_then(|it| it.json::<Value>()).unwrap_or_default();
        assert_ne!(answer["status"], "verified", "{answer}");
        answer["count"] == 1
    });
    let (_, answer) = rig.ask(QUESTION);
    assert!(answer["status"] != "verified" && answer["interval"][1] != 0, "{answer}");
    assert!(answer.to_string().contains(advice), "{answer}");
    rig.run(&["restore", "confirm"]);
    await_verified(&rig, 1);
}

#[test]
fn with_no_relay_no_answer_is_verified_after_a_restore_until_an_admin_confirms_it() {
    let restore = |rig: &mut Rig| {
        restart_from_backup(rig);
        await_unconfirmed(rig);
    };
    assert_only_an_admin_vouches(|rig| ledger(rig, "backup"), restore, "restore status");
}

#[test]
fn with_no_relay_no_answer_is_verified_after_a_rollback_until_an_admin_confirms_it() {
    assert_only_an_admin_vouches(snapshot_every_disk, roll_every_disk_back, "restore confirm");
}

#[test]
fn host_lists_show_each_agents_version_and_filter_by_it() {
    let rig = Rig::start(3, 1, 2);
    rig.enrol_all(&["h2".into()]);
    let list = |version| rig.run(&["host", "list", "--json", "--version", version]);
    let own = env!("CARGO_PKG_VERSION");
    eventually("both running hosts have said their version", || list(own).lines().count() == 2);
    assert!(list(own).lines().all(|it| it.contains(&format!(r#""version":"{own}""#))));
    assert_eq!(list("0.0.1"), "");
    assert!(list("unknown").lines().map(|it| it.contains(r#""h2""#)).eq([true]));
    assert!(rig.run(&["host", "list"]).contains(own));
}
