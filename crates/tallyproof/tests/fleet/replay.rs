//! A relay that kept a sweep cannot get a second verdict on it by waiting for a restart.

use std::fs;
use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use rustix::process::Signal;
use tallyproof_api::identity::Identity;
use tallyproof_protocol::wire::{
    Frame, FromAgent, Kind, LinkKey, Request, SignedSweep, Sweep, ToAgent,
};
use tallyproof_registry::{Bytes, Credentials, QuerierId, SecretKey};
use tallyproof_sketch::Serial;

use crate::rig::{QUESTION, Rig};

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
        std::iter::repeat_with(|| self.receive().0).find(|&from| Some(from) != old).unwrap()
    }

    /// Asks for each sweep's receipt in turn, and says which is the first to be answered.
    fn first_answered(&self, agent: SocketAddr, sweeps: &[&SignedSweep]) -> usize {
        let (relay, request) = (self.credentials.store_config.relays[0].relay, Request::Receipt);
        for sweep in sweeps {
            let (mut bytes, id) = (Vec::new(), self.credentials.agent.0);
            let (sweep_id, stamp) = (sweep.id(), <_>::default());
            let ask = ToAgent::Ask { relay, sweep: sweep_id, stamp, copies: 1, request };
            self.key.write(&mut bytes, Kind::ToAgent, id, &ask, &sweep.bytes);
            self.socket.send_to(&bytes, agent).unwrap();
        }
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
    let mut rig = Rig::start(3, 3, 1);
    let relay = HostileRelay::new(&mut rig);
    let fleet = read_key(&rig, "fleet/q1/fleet.key");
    let [first, second, third] = [0, 1, 2].map(|number| {
        let serial = Serial { querier: QuerierId(0), boot: Bytes([7; 4]), number };
        let version = relay.credentials.store_config.version;
        Sweep::new(
            serial,
            version,
            Bytes(rand::random()),
            (&[QUESTION], <_>::default()),
            &fleet.question_secret(),
        )
        .sign(&fleet)
    });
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
