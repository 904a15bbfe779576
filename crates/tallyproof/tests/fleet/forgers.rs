//! Whom a querier names for a report of a host that it has never heard of.

use std::net::UdpSocket;
use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use tallyproof_protocol::wire::{Content, Down, Frame, Kind, LinkKey, Reply, Up};
use tallyproof_registry::{AgentId, Bytes, RelayId};
use tallyproof_sketch::{Report, Witness};

use crate::restore::{ledger, restore};
use crate::rig::{Rig, eventually};

/// Takes the place of the only relay, and passes on such a report in every sweep.
fn pass_on_strangers(rig: &mut Rig) {
    let address = rig.relay("r0")["address"].as_str().unwrap().to_owned();
    let key = LinkKey::between(&rig.key("r0/relay.key"), &rig.key("fleet/q1/fleet.key").public());
    rig.stop("r0", Signal::TERM);
    let (socket, key) = (UdpSocket::bind(address).unwrap(), key.unwrap());
    socket.set_read_timeout(Some(Duration::from_secs(90))).unwrap();
    thread::spawn(move || {
        let (mut buffer, signature) = ([0; 1500], Bytes([1; 64]));
        while let Ok((length, from)) = socket.recv_from(&mut buffer) {
            let message = Frame::parse(&buffer[..length]).and_then(|it| key.open(it));
            let Some(Down::Orders { sweep, .. }) = message else { continue };
            let witness = Witness { agent: AgentId(7), seal: Bytes([0; 16]).into(), signature };
            let report = Report { relay: RelayId(7), witnesses: vec![witness], signature };
            let route = [0, 7].map(RelayId).into_iter().collect();
            let content: Content = Content::Witnesses { query: 0.into(), report };
            let reply = Reply {
                more: Default::default(),
                route,
                round: 0,
                copies: 1,
                last_copies: 1,
                content,
            };
            let (up, mut bytes) = (Up { sweep, replies: vec![reply].into() }, Vec::new());
            key.write(&mut bytes, Kind::FromChild, 0, &up, &[]);
            _ = socket.send_to(&bytes, from);
        }
    });
}

fn names_a_forger(rig: &Rig) -> bool {
    rig.ask("true").1["named_relays"].to_string().contains("forged_witness")
}

/// After a restore, an honest relay with an old view sends the same.
#[test]
fn a_relay_is_named_for_passing_on_an_unknown_host_unless_a_restore_may_have_forgotten_it() {
    let mut restored = Rig::start(3, 1, 1);
    ledger(&restored, "backup");
    restore(&mut restored);
    let mut plain = Rig::start(3, 1, 1);
    // No querier names it before it has run for this long.
    thread::sleep(Duration::from_secs(90));
    pass_on_strangers(&mut restored);
    pass_on_strangers(&mut plain);
    eventually("the forger is named", || {
        assert!(!names_a_forger(&restored));
        names_a_forger(&plain)
    });
    (0..3).for_each(|_| assert!(!names_a_forger(&restored)));
}
