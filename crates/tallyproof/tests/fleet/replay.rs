//! A relay that kept a sweep cannot get a second verdict on it by waiting for a restart.

use std::fs;
use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use rustix::process::Signal;
use tallyproof_agent::AgentConfig;
use tallyproof_api::identity::Identity;
use tallyproof_protocol::wire::{
    Contents, Frame, FromAgent, Kind, LinkKey, Request, SignedSweep, Sweep, ToAgent,
};
use tallyproof_registry::{Bytes, Credentials, QuerierId, SecretKey};
use tallyproof_sketch::Serial;

use crate::rig::{QUESTION, Rig, eventually};

const TIMEOUT: Duration = Duration::from_secs(90);

/// Stands in for one of the relays of `h0`, at its address and with the key of that link.
struct HostileRelay {
    socket: UdpSocket,
    key: LinkKey,
    credentials: Credentials,
}

impl HostileRelay {
    fn new(rig: &mut Rig) -> Self {
        let identity = fs::read(rig.path("h0/credentials.json")).unwrap();
        let Identity { credentials, .. } = serde_json::from_slice(&identity).unwrap();
        let relay = credentials.store_config.relays[0];
        (0..3).for_each(|n| _ = rig.stop(&format!("r{n}"), Signal::KILL));
        let socket = UdpSocket::bind(relay.address).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        let key = LinkKey::between(&read_key(rig, "h0/agent.key"), &relay.key).unwrap();
        Self { socket, key, credentials }
    }

    /// A sweep of a run that the agent has missed.
    fn sweep(&self, rig: &Rig, number: u32) -> SignedSweep {
        let fleet = read_key(rig, "fleet/q1/fleet.key");
        let serial = Serial { querier: QuerierId(0), boot: Bytes([7; 4]), number };
        let (version, questions) = (self.credentials.store_config.version, [&QUESTION.into()]);
        let contents =
            Contents { prompts: &questions, hint: <_>::default(), definitions: &<_>::default() };
        Sweep::new(serial, version, Bytes(rand::random()), contents, &fleet.question_secret())
            .sign(&fleet)
    }

    fn receive(&self) -> (SocketAddr, FromAgent) {
        let (mut buffer, deadline) = ([0; 1200], Instant::now() + TIMEOUT);
        loop {
            let (length, from) = self.socket.recv_from(&mut buffer).unwrap();
            let frame = Frame::parse(&buffer[..length]).unwrap();
            if frame.kind != Kind::FromQuerier {
                return (from, self.key.open(frame).unwrap());
            }
            assert!(Instant::now() < deadline, "only the queriers' pings arrive");
        }
    }

    /// The address of the next agent to say hello, unless that is `old`.
    fn greeted(&self, old: Option<SocketAddr>) -> SocketAddr {
        let is_new = |it: &(_, _)| Some(it.0) != old && matches!(it.1, FromAgent::Hello { .. });
        std::iter::repeat_with(|| self.receive()).find(is_new).unwrap().0
    }

    /// Asks for each sweep's receipt in turn, and says which is the first to be answered.
    fn first_answered(&self, agent: SocketAddr, sweeps: &[&SignedSweep]) -> usize {
        self.ask(agent, sweeps);
        self.next_answered(agent, sweeps)
    }

    fn ask(&self, agent: SocketAddr, sweeps: &[&SignedSweep]) {
        let (relay, request) = (self.credentials.store_config.relays[0].relay, Request::Receipt);
        for sweep in sweeps {
            let (mut bytes, id) = (Vec::new(), self.credentials.agent.0);
            let (sweep_id, stamp) = (sweep.id(), <_>::default());
            let ask = ToAgent::Ask { relay, sweep: sweep_id, stamp, copies: 1, request };
            self.key.write(&mut bytes, Kind::ToAgent, id, &ask, &sweep.bytes);
            self.socket.send_to(&bytes, agent).unwrap();
        }
    }

    fn next_answered(&self, agent: SocketAddr, sweeps: &[&SignedSweep]) -> usize {
        loop {
            if let (from, FromAgent::Receipt { sweep, .. }) = self.receive()
                && from == agent
            {
                return sweeps.iter().position(|it| it.id() == sweep).unwrap();
            }
        }
    }
}

fn read_key(rig: &Rig, path: &str) -> SecretKey {
    let seed: Bytes<32> = fs::read_to_string(rig.path(path)).unwrap().trim().parse().unwrap();
    SecretKey::from_seed(seed.0)
}

#[test]
fn an_agent_that_is_killed_never_gives_a_second_verdict() {
    let mut rig = Rig::start(3, 3, 0);
    rig.enrol_all(&["h0".into()]);
    // This machine's disk is not to pass for one that has hung, however busy it is.
    let (path, longest_write_ms) = (rig.path("h0/agent.toml"), Some(u32::MAX));
    AgentConfig { longest_write_ms, ..AgentConfig::load(&path).unwrap() }.save(&path).unwrap();
    rig.launch("h0");
    (0..3).for_each(|querier| rig.await_hosts(querier, 1));
    let relay = HostileRelay::new(&mut rig);
    let [first, second, third] = [0, 1, 2].map(|number| relay.sweep(&rig, number));
    let agent = relay.greeted(None);
    assert_eq!(relay.first_answered(agent, &[&first]), 0);

    rig.stop("h0", Signal::KILL);
    rig.launch("h0");
    let agent = relay.greeted(Some(agent));
    assert_eq!(relay.first_answered(agent, &[&first, &second]), 1);

    // Control: without the window file the replay succeeds, so the file is what stopped it.
    rig.stop("h0", Signal::KILL);
    fs::remove_file(rig.path("h0/data/replay-window")).unwrap();
    rig.launch("h0");
    assert_eq!(relay.first_answered(relay.greeted(Some(agent)), &[&first, &third]), 0);
}

#[test]
fn the_present_sweep_does_not_wait_for_the_missed_ones_that_came_before_it() {
    let mut rig = Rig::start(3, 3, 1);
    let relay = HostileRelay::new(&mut rig);
    let sweeps = Vec::from_iter((0..60).map(|number| relay.sweep(&rig, number)));
    let (agent, sweeps) = (relay.greeted(None), Vec::from_iter(&sweeps));
    rig.signal("h0", Signal::STOP);
    relay.ask(agent, &sweeps);
    rig.signal("h0", Signal::CONT);
    let waited = (0..60).position(|_| relay.next_answered(agent, &sweeps) == 59);
    assert_ne!(waited, Some(59), "it was answered last");
}

#[test]
fn a_host_that_cannot_record_its_sweeps_is_counted() {
    let mut rig = Rig::start(3, 1, 1);
    rig.stop("h0", Signal::KILL);
    fs::remove_file(rig.path("h0/data/replay-window")).unwrap();
    fs::create_dir(rig.path("h0/data/replay-window")).unwrap();
    rig.launch("h0");
    rig.await_hosts(0, 1);
}

#[test]
fn a_relay_that_is_killed_reads_back_which_sweeps_were_over() {
    let mut rig = Rig::start(3, 1, 1);
    let path = rig.path("r0/data/replay-window");
    // After the header, each run has 32 bytes, with a bit for each sweep from the ninth on.
    let runs = || {
        let file = fs::read(&path).unwrap_or_default();
        let runs = file.chunks_exact(32).skip(1).filter(|run| run[9..25] != [0; 16]);
        Vec::from_iter(runs.map(<[u8]>::to_vec))
    };
    eventually("a sweep is over", || {
        rig.await_hosts(0, 1);
        !runs().is_empty()
    });
    for node in ["r0", "q1", "q2", "q3"] {
        rig.stop(node, Signal::KILL);
    }
    let (before, file) = (runs(), fs::read(&path).unwrap());
    fs::write(&path, [&file[..], b"torn"].concat()).unwrap();
    rig.launch("r0");
    eventually("the file is written again", || fs::read(&path).unwrap().len() <= file.len());
    assert_eq!(runs(), before);
}
