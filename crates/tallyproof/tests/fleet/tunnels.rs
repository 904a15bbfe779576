//! Hosts whose UDP goes nowhere, and fleets with no relay.

use std::collections::HashMap;
use std::io::{self, BufRead, BufReader, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread;

use rustix::process::Signal;
use serde_json::Value;
use tallyproof_agent::AgentConfig;
use tallyproof_api::client::TunnelSocket;
use tallyproof_protocol::wire::{Kind, LinkKey};

use crate::rig::{QUESTION, Rig, eventually, free_port};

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
    for (index, querier) in ["q1", "q2", "q3"].into_iter().enumerate() {
        rig.stop(querier, Signal::KILL);
        await_verified(&rig, 6);
        rig.launch(querier);
        rig.await_ready(index);
    }
}

#[test]
fn a_tunnel_is_refused_to_strangers_and_closed_at_anything_but_its_hosts_datagrams() {
    let rig = Rig::start(3, 1, 0);
    rig.enrol_all(&["h0".into(), "h1".into()]);
    assert_eq!(rig.client.get("/v1/tunnel").unwrap().status, 401);
    let impostor = rig.client_as("h0").signing(&rig.key("h1/agent.key"));
    assert!(format!("{:#}", impostor.open_tunnel(0).err().unwrap()).contains("401"));

    let is_closed_by = |bytes: Vec<u8>| {
        let (mut socket, _): (TunnelSocket, _) = rig.client_as("h0").open_tunnel(0).unwrap();
        socket.send(tungstenite::Message::Ping(<_>::default())).unwrap();
        assert!(socket.read().unwrap().is_pong());
        socket.send(bytes.into()).unwrap();
        socket.send(tungstenite::Message::Ping(<_>::default())).ok();
        match socket.read() {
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
