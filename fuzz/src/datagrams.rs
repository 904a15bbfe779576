//! Datagrams into agents, relays and queriers.
//!
//! Random bytes never get past a MAC. So the input is a script for an attacker inside a running
//! fleet, who takes real datagrams, edits them, and authenticates them again.

use std::{collections::HashSet, fmt::Debug, ops::Range, time::Duration};

use arbitrary::{Arbitrary, Unstructured};
use serde::{Serialize, de::DeserializeOwned};
use tallyproof_protocol::{
    Event, addressee,
    wire::{
        Aggregate, Call, Down, Frame, FromAgent, Kind, Missing, Poll, Pong, Sweep, ToAgent,
        ToCollector, Up,
    },
};
use tallyproof_registry::AgentId;
use tallyproof_sketch::{Answer, Evidence};

use crate::{
    Target,
    fleet::{AGENTS, BUDGET, Fleet, Packet, QUERIERS, REGISTRY, RELAYS, key, question},
    forgery::{Forger, Tampering},
};

const MAX_MOVES: usize = 64;

/// An honest fleet answers everything that a script can ask in far fewer steps.
const MAX_STEPS: usize = 200_000;

pub const AGENT: Target = Target { name: "agent", run: |i| attack(AGENTS, i), seeds: scripts };
pub const RELAY: Target = Target { name: "relay", run: |i| attack(RELAYS, i), seeds: scripts };
pub const QUERIER: Target =
    Target { name: "querier", run: |i| attack(QUERIERS, i), seeds: scripts };

/// Decoding alone, which is a thousand times faster than a fleet.
pub const FRAME: Target = Target {
    name: "frame",
    run: |input| {
        let _ = addressee(input);
        let Some(frame) = Frame::parse(input) else { return };
        if let Ok(sweep) = postcard::from_bytes::<Sweep>(frame.sweep) {
            sweep.decrypt(&key(0).question_secret());
        }
        match frame.kind {
            Kind::ToAgent => _ = decoded::<ToAgent>(frame),
            Kind::FromParent | Kind::FromQuerier => _ = decoded::<Down<'_>>(frame),
            Kind::FromChild => _ = decoded::<Up<'_>>(frame),
            Kind::Pong => _ = decoded::<Pong>(frame),
            Kind::Poll => _ = decoded::<Poll>(frame),
            Kind::ToCollector => _ = decoded::<ToCollector>(frame),
            Kind::PageOnLan => _ = decoded::<(tallyproof_protocol::wire::SweepId, u16)>(frame),
            Kind::Call => _ = decoded::<Call>(frame),
            Kind::ToSource => _ = decoded::<Missing>(frame),
            Kind::HuntRequest | Kind::HuntReply => _ = frame.peek::<([u8; 12], Vec<u8>)>(),
            Kind::Farewell | Kind::FarewellSaved => {
                _ = decoded::<tallyproof_protocol::farewell::Farewell>(frame)
            }
            Kind::FromAgent => {
                if let Some(FromAgent::Collected { receipts, .. }) = decoded(frame) {
                    let mut merged = Aggregate::default();
                    assert!(merged.merge(&receipts) && merged == receipts);
                    assert_eq!(receipts.iter().count(), receipts.seats().len());
                }
            }
        }
    },
    seeds: || {
        let mut fleet = Fleet::with_open_query();
        fleet.announce();
        fleet.ping();
        while fleet.answers() == 0 {
            fleet.step();
        }
        let kind = |packet: &Packet| Frame::parse(&packet.bytes).map(|frame| frame.kind as u8);
        let kinds: HashSet<_> = fleet.delivered.iter().filter_map(kind).collect();
        assert_eq!(kinds.len(), 8, "the fleet no longer sends every kind of datagram");
        let is_direct = |it: &&Packet| {
            QUERIERS.contains(&it.from.min(it.to)) && AGENTS.contains(&it.from.max(it.to))
        };
        let direct = fleet.delivered.iter().filter(is_direct).map(|it| it.bytes.as_slice());
        let messages: HashSet<_> = direct.filter_map(kind_and_variant).collect();
        assert_eq!(messages.len(), 5, "a knock, its reply, a request, a receipt and a witness");
        fleet.delivered.into_iter().map(|packet| packet.bytes).collect()
    },
};

#[derive(Arbitrary, Debug)]
struct Move {
    /// How many steps the honest fleet runs before the action.
    steps: u8,
    action: Action,
}

/// `back` counts back from the latest datagram that a victim got.
#[derive(Arbitrary, Debug)]
enum Action {
    Tamper {
        back: u8,
        how: Tampering,
    },
    /// Replaces the next datagram for a victim with a forgery, so that the original never arrives.
    Intercept(Tampering),
    Misdirect {
        back: u8,
        from: u8,
        to: u8,
    },
    Lose(u8),
    /// Up to three questions at once, or seldom a full sweep of them.
    Ask {
        at_second: bool,
        questions: u8,
    },
    Announce,
    Sleep {
        ms: u16,
    },
    Ping,
}

struct Attack {
    fleet: Fleet,
    victims: Range<usize>,
    compromised: HashSet<usize>,
}

/// A relay decodes what it passes on and encodes it again, which must not change its meaning.
fn decoded<T: Serialize + DeserializeOwned + PartialEq + Debug>(frame: Frame<'_>) -> Option<T> {
    let message: T = frame.peek()?;
    let bytes = postcard::to_stdvec(&message).expect("messages always encode");
    assert_eq!(postcard::from_bytes(&bytes).as_ref(), Ok(&message));
    Some(message)
}

fn kind_and_variant(datagram: &[u8]) -> Option<(u8, u8)> {
    Frame::parse(datagram).and_then(|frame| Some((frame.kind as u8, frame.peek()?)))
}

fn scripts() -> Vec<Vec<u8>> {
    let noise = |n: u8| (0..16).flat_map(move |block| key(0).derive(&format!("{n} {block}")).0);
    (0..32).map(|n| noise(n).collect()).collect()
}

fn attack(victims: Range<usize>, input: &[u8]) {
    let mut script = Unstructured::new(input);
    let mut attack =
        Attack { fleet: Fleet::with_open_query(), victims, compromised: HashSet::new() };
    for _ in 0..MAX_MOVES {
        let Some(Ok(Move { steps, action })) = (!script.is_empty()).then(|| script.arbitrary())
        else {
            break;
        };
        (0..steps % 16).for_each(|_| attack.fleet.step());
        attack.act(action);
    }

    let Attack { mut fleet, compromised, .. } = attack;
    let (deadline, mut steps) = (fleet.now + BUDGET, 0..MAX_STEPS);
    while fleet.answers() < fleet.asked {
        assert!(steps.next().is_some(), "the fleet does not come to rest");
        fleet.step();
        assert!(fleet.now <= deadline, "a question was not answered in time");
    }
    for event in fleet.events {
        match event {
            Event::Proven(proof) => {
                let port = RELAYS.start + proof.relay().index();
                assert!(compromised.contains(&port), "an honest relay was convicted");
            }
            Event::Collected(_, collected) => check(collected.conclude(), &compromised),
            Event::Refused(_) | Event::BackOn(..) | Event::Late(_) => {}
        }
    }
}

/// Whatever the others do, an honest host is counted as it answered, or is named as missing.
fn check((answer, evidence): (Answer, Evidence), compromised: &HashSet<usize>) {
    assert_eq!(evidence.verify(&REGISTRY).as_ref(), Ok(&answer));
    let limit = (0..=u8::MAX).find(|&limit| question(limit) == answer.expression);
    for (n, _) in (0..).zip(AGENTS).filter(|(_, port)| !compromised.contains(port)) {
        let host = format!("h{n}");
        let is_counted = evidence.statement.hosts.matched.contains(AgentId(n.into()));
        let is_unheard = evidence.statement.hosts.unheard.contains(AgentId(n.into()));
        match Some(n) < limit {
            true => assert!(is_counted || is_unheard, "the match of {host} was hidden"),
            false => assert!(!is_counted, "a match was invented for {host}"),
        }
    }
}

impl Attack {
    fn act(&mut self, action: Action) {
        let (fleet, victims) = (&mut self.fleet, self.victims.clone());
        let is_for_victim = |packet: &Packet| victims.contains(&packet.to);
        let past = |fleet: &Fleet, back: u8| {
            let all: Vec<_> = fleet.delivered.iter().rev().filter(|l| is_for_victim(l)).collect();
            all.get(usize::from(back) % all.len().max(1)).copied().cloned()
        };
        match action {
            Action::Tamper { back, how } => {
                past(fleet, back).into_iter().for_each(|packet| self.tamper(packet, &how));
            }
            Action::Intercept(how) => {
                // Queriers get few datagrams, and each is delivered soon after it is sent.
                for _ in 0..64 {
                    if let Some(next) = fleet.in_flight.iter().position(is_for_victim) {
                        let packet = fleet.in_flight.remove(next).expect("it was just found");
                        return self.tamper(packet, &how);
                    }
                    fleet.step();
                }
            }
            Action::Misdirect { back, from, to } => {
                let (from, to) = (from.into(), victims.start + usize::from(to) % victims.len());
                if let Some(packet) = past(fleet, back) {
                    fleet.deliver(&Packet { from, to, ..packet });
                }
            }
            Action::Lose(count) => {
                fleet.in_flight.drain(..fleet.in_flight.len().min(usize::from(count % 8)));
            }
            Action::Ask { at_second, questions } => {
                // Like questions share a query, so those that fill a sweep must differ.
                let (count, kinds) =
                    if questions == u8::MAX { (64, 64) } else { (1 + questions % 3, 10) };
                for more in 0..count {
                    fleet.ask(at_second.into(), (questions / 3 + more) % kinds);
                }
            }
            Action::Announce => fleet.announce(),
            Action::Ping => fleet.ping(),
            Action::Sleep { ms } => {
                fleet.now = fleet.now + Duration::from_millis(u64::from(ms) / 8);
            }
        }
    }

    fn tamper(&mut self, packet: Packet, how: &Tampering) {
        let bytes =
            Forger { fleet: &self.fleet, compromised: &mut self.compromised }.forge(&packet, how);
        self.fleet.deliver(&Packet { bytes, ..packet });
    }
}
