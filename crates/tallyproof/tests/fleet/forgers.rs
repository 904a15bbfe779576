//! Whom a querier names for a report of a host that it has never heard of.

use std::net::UdpSocket;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use tallyproof_protocol::wire::{Content, Down, Frame, Kind, LinkKey, Reply, SignedSweep, Up};
use tallyproof_registry::{AgentId, Bytes, RelayId};
use tallyproof_sketch::{Report, Witness};

use crate::restore::{ledger, restore};
use crate::rig::{Rig, eventually};

#[derive(Default)]
struct StandIn {
    /// Whether a sweep has told it to reject such reports, and whether it passes them on even then.
    was_told: AtomicBool,
    is_hostile: AtomicBool,
}

/// Takes the place of the only relay, and has such a report from a child in every sweep.
fn pass_on_strangers(rig: &mut Rig, relay: Arc<StandIn>) {
    let address = rig.relay("r0")["address"].as_str().unwrap().to_owned();
    let key = LinkKey::between(&rig.key("r0/relay.key"), &rig.key("fleet/q1/fleet.key").public());
    rig.stop("r0", Signal::TERM);
    let (socket, key) = (UdpSocket::bind(address).unwrap(), key.unwrap());
    socket.set_read_timeout(Some(Duration::from_secs(90))).unwrap();
    thread::spawn(move || {
        let (mut buffer, signature) = ([0; 1500], Bytes([1; 64]));
        while let Ok((length, from)) = socket.recv_from(&mut buffer) {
            let Some(frame) = Frame::parse(&buffer[..length]) else { continue };
            let Some(Down::Orders { sweep, .. }) = key.open(frame) else { continue };
            let Some(signed) = SignedSweep::parse(sweep, frame.sweep) else { continue };
            relay.was_told.fetch_or(signed.extent().is_some(), Relaxed);
            let witness = Witness { agent: AgentId(7), seal: Bytes([0; 16]).into(), signature };
            let report = Report { relay: RelayId(7), witnesses: vec![witness], signature };
            let route = [0, 7].map(RelayId).into_iter().collect();
            let content: Content = match signed.extent() {
                Some(_) if !relay.is_hostile.load(Relaxed) => {
                    Content::Rejected { query: 0.into(), report }
                }
                _ => Content::Witnesses { query: 0.into(), report },
            };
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

/// Until it is told, an honest relay with another version of the registry sends the same.
fn assert_named_only_once_hostile(mut rig: Rig) {
    let relay = Arc::<StandIn>::default();
    pass_on_strangers(&mut rig, relay.clone());
    eventually("a sweep gives the registry's size", || {
        assert!(!names_a_forger(&rig));
        relay.was_told.load(Relaxed)
    });
    (0..3).for_each(|_| assert!(!names_a_forger(&rig)));
    relay.is_hostile.store(true, Relaxed);
    eventually("the forger is named", || names_a_forger(&rig));
}

#[test]
fn a_relay_is_named_for_passing_on_an_unknown_host_once_it_has_been_told_not_to() {
    assert_named_only_once_hostile(Rig::start(3, 1, 1));
}

#[test]
fn a_relay_is_named_for_passing_on_an_unknown_host_even_just_after_a_restore() {
    let mut rig = Rig::start(3, 1, 1);
    ledger(&rig, "backup");
    restore(&mut rig);
    assert_named_only_once_hostile(rig);
}
