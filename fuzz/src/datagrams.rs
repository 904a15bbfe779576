//! Datagrams into agents, relays and queriers.
//!
//! Random bytes never get past a MAC. So the input is a script for an attacker inside a running
//! fleet, who takes real datagrams, edits them, and signs and MACs them again with the sender's keys.

use std::{collections::HashSet, ops::Range, time::Duration};

use arbitrary::{Arbitrary, Unstructured};
use serde::{Serialize, Serializer, ser::SerializeTuple};
use tallyproof_protocol::{
    Event, MAX_DATAGRAM_BYTES, Signable, Signed, Wave, addressee,
    wire::{self, Down, Frame, FromAgent, Kind, MAX_BODY_BYTES, News, Up, Welcome},
};
use tallyproof_registry::AgentId;
use tallyproof_sketch::{Digest, QueryId, Report, Witness};

use crate::{
    Edit, Target,
    fleet::{AGENTS, BUDGET, Fleet, Letter, QUERIERS, REGISTRY, RELAYS, key, link_key},
};

const MAX_MOVES: usize = 64;
const HEAD_BYTES: usize = 5;
const MAC_BYTES: usize = 16;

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
        for wave in frame.ask().into_iter().flat_map(|(_, waves)| waves) {
            let _ = postcard::from_bytes::<Signed<Wave>>(wave);
        }
        let (link, mut sealed) = (wire::LinkKey(key(0).derive("fuzz")), Vec::new());
        link.write(&mut sealed, frame.kind, frame.id, &Bare(&input[HEAD_BYTES..]));
        for frame in [Some(frame), Frame::parse(&sealed)].into_iter().flatten() {
            let _ = (link.open::<Up>(frame), link.open::<Down>(frame));
            let _ = (link.open::<FromAgent>(frame), link.open::<Welcome>(frame));
        }
    },
    seeds: || {
        let mut fleet = Fleet::asking();
        while fleet.answers() == 0 {
            fleet.step();
        }
        fleet.delivered.into_iter().map(|letter| letter.bytes).collect()
    },
};

#[derive(Arbitrary, Debug)]
struct Move {
    /// Of the honest fleet, beforehand.
    steps: u8,
    deed: Deed,
}

#[derive(Arbitrary, Debug)]
enum Deed {
    Tamper(Tampering),
    /// The next datagram for a victim is replaced, not just followed, by a forgery.
    Intercept(Tampering),
    /// Counts back from the latest datagram that a victim got, which is then sent elsewhere.
    Misdirect {
        back: u8,
        from: u8,
        to: u8,
    },
    Lose(u8),
    Ask(bool),
    Announce,
    Sleep {
        ms: u16,
    },
}

#[derive(Arbitrary, Debug)]
struct Tampering {
    back: u8,
    edit: Edit,
    more: [Option<Edit>; 2],
    /// 0 leaves the MAC as it was. Over 63 also signs again.
    effort: u8,
    /// Turns a report into an accusation.
    accuse: bool,
}

struct Attack {
    fleet: Fleet,
    victims: Range<usize>,
    /// The ports whose signing keys have been used.
    traitors: HashSet<usize>,
}

/// Encodes as its bytes alone, with no length.
struct Bare<'a>(&'a [u8]);

fn scripts() -> Vec<Vec<u8>> {
    let noise = |n: u8| (0..16).flat_map(move |block| key(0).derive(&format!("{n} {block}")).0);
    (0..32).map(|n| noise(n).collect()).collect()
}

fn attack(victims: Range<usize>, input: &[u8]) {
    let (mut script, mut asked) = (Unstructured::new(input), 1);
    let mut attack = Attack { fleet: Fleet::asking(), victims, traitors: HashSet::new() };
    for _ in 0..MAX_MOVES {
        let Some(Ok(Move { steps, deed })) = (!script.is_empty()).then(|| script.arbitrary())
        else {
            break;
        };
        (0..steps % 16).for_each(|_| attack.fleet.step());
        asked += usize::from(attack.commit(deed));
    }

    let Attack { mut fleet, traitors, .. } = attack;
    let deadline = fleet.now + BUDGET;
    while fleet.answers() < asked {
        assert!(fleet.now <= deadline, "a question was not answered in time");
        fleet.step();
    }
    for event in fleet.events {
        match event {
            Event::Proven(proof) => {
                let port = RELAYS.start + proof.relay().index();
                assert!(traitors.contains(&port), "an honest relay was convicted");
            }
            Event::Answered { answer, evidence, .. } => {
                assert_eq!(evidence.verify(&REGISTRY).as_ref(), Ok(&answer));
                let matches = |host: &String| ["h0", "h1", "h2"].contains(&host.as_str());
                assert!(answer.hosts.iter().all(matches), "a match was invented");
            }
        }
    }
}

impl Attack {
    /// Says whether a question was asked.
    fn commit(&mut self, deed: Deed) -> bool {
        let fleet = &mut self.fleet;
        let victims = self.victims.clone();
        let is_for_victim = |letter: &Letter| victims.contains(&letter.to);
        let past = |fleet: &Fleet, back: u8| {
            let all: Vec<_> = fleet.delivered.iter().rev().filter(|l| is_for_victim(l)).collect();
            all.get(usize::from(back) % all.len().max(1)).copied().cloned()
        };
        match deed {
            Deed::Tamper(how) => {
                let letter = past(fleet, how.back);
                letter.into_iter().for_each(|letter| self.tamper(letter, &how));
            }
            Deed::Intercept(how) => {
                let next = fleet.in_flight.iter().position(is_for_victim);
                let letter = next.and_then(|next| fleet.in_flight.remove(next));
                letter.into_iter().for_each(|letter| self.tamper(letter, &how));
            }
            Deed::Misdirect { back, from, to } => {
                let (from, to) = (from.into(), victims.start + usize::from(to) % victims.len());
                if let Some(letter) = past(fleet, back) {
                    fleet.deliver(&Letter { from, to, ..letter });
                }
            }
            Deed::Lose(count) => {
                fleet.in_flight.drain(..fleet.in_flight.len().min(usize::from(count % 8)));
            }
            Deed::Ask(second) => return fleet.ask(second.into()),
            Deed::Announce => fleet.announce(),
            Deed::Sleep { ms } => fleet.now = fleet.now + Duration::from_millis(u64::from(ms) / 8),
        }
        false
    }

    fn tamper(&mut self, mut letter: Letter, how: &Tampering) {
        let edited = |bytes: &[u8]| {
            let mut bytes = bytes.to_vec();
            how.more.iter().flatten().chain([&how.edit]).for_each(|edit| edit.apply(&mut bytes));
            bytes
        };
        let frame = Frame::parse(&letter.bytes).expect("an honest node sent it");
        let (signs, mut forged) = (how.effort > 63, Vec::new());
        match frame.ask().filter(|_| frame.kind == Kind::Ask) {
            Some((ask, waves)) if signs => {
                let sign = |wave| {
                    let Signed::<Wave> { content, .. } =
                        postcard::from_bytes(&edited(wave)).ok()?;
                    Some(content.signed(key(0)).to_bytes())
                };
                let waves: Vec<_> = waves.filter_map(sign).collect();
                let waves: Vec<_> = waves.iter().map(Vec::as_slice).collect();
                wire::write_ask(&mut forged, AgentId(frame.id), ask, &waves);
            }
            None if how.effort > 0 => {
                let mut body = edited(&letter.bytes[HEAD_BYTES..letter.bytes.len() - MAC_BYTES]);
                if signs {
                    body = self.sign_again(frame, letter.from, &body, how.accuse).unwrap_or(body);
                }
                body.truncate(MAX_BODY_BYTES);
                link_key(letter.from, letter.to).write(
                    &mut forged,
                    frame.kind,
                    frame.id,
                    &Bare(&body),
                );
            }
            _ => forged = edited(&letter.bytes),
        }
        forged.truncate(MAX_DATAGRAM_BYTES + 1);
        letter.bytes = forged;
        self.fleet.deliver(&letter);
    }

    fn sign_again(
        &mut self,
        frame: Frame,
        from: usize,
        body: &[u8],
        accuse: bool,
    ) -> Option<Vec<u8>> {
        match frame.kind {
            Kind::FromParent | Kind::FromQuerier => match postcard::from_bytes(body).ok()? {
                Down::Wave(wave) => encode(Down::Wave(wave.content.signed(key(0)))),
                Down::Bulletin(news) => encode(Down::Bulletin(news.content.signed(key(0)))),
            },
            Kind::FromAgent => {
                let FromAgent::Witness { query, seal, .. } = postcard::from_bytes(body).ok()?
                else {
                    return None;
                };
                let witness =
                    Witness::sign(key(from), &self.digest(query)?, AgentId(frame.id), seal);
                encode(FromAgent::Witness { query, seal, signature: witness.signature })
            }
            Kind::FromChild => {
                let Up { query, news } = postcard::from_bytes(body).ok()?;
                let (report, heard) = match news {
                    News::Report { report, heard } => (report, heard),
                    News::Accusation(report) => (report, Vec::new()),
                };
                let report =
                    Report::sign(key(from), &self.digest(query)?, report.relay, report.witnesses);
                self.traitors.insert(from);
                let news =
                    if accuse { News::Accusation(report) } else { News::Report { report, heard } };
                encode(Up { query, news })
            }
            Kind::Ask | Kind::Welcome | Kind::FromPeer => None,
        }
    }

    fn digest(&self, id: QueryId) -> Option<Digest> {
        let digest = |letter: &Letter| {
            (Frame::parse(&letter.bytes)?.kind == Kind::FromQuerier).then_some(())?;
            let Down::Wave(wave) = postcard::from_bytes(&letter.bytes[HEAD_BYTES..]).ok()? else {
                return None;
            };
            (wave.content.query.id == id).then(|| wave.content.query.digest())
        };
        self.fleet.delivered.iter().find_map(digest)
    }
}

fn encode(message: impl Serialize) -> Option<Vec<u8>> {
    postcard::to_stdvec(&message).ok()
}

impl Serialize for Bare<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut tuple = serializer.serialize_tuple(self.0.len())?;
        self.0.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}
