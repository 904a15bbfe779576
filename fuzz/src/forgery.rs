//! Edits a real datagram, and then recomputes the MACs, tags and signatures that the edit broke.
//! The attacker holds every key, and records which agents' and relays' keys it has used.

use std::collections::HashSet;

use arbitrary::Arbitrary;
use serde::{Serialize, Serializer, de::DeserializeOwned, ser::SerializeTuple};
use tallyproof_protocol::{
    MAX_DATAGRAM_BYTES,
    wire::{
        Aggregate, Announcement, Content, Down, Frame, FromAgent, Kind, LinkKey, Mac, Order, Poll,
        Request, SignedSweep, Sweep, SweepId, ToAgent, ToCollector, Up,
    },
};
use tallyproof_registry::AgentId;
use tallyproof_sketch::{Ciphertext, PerWitness, Receipt, ReceiptKey, Report, Witness};

use crate::{
    Edit,
    fleet::{AGENTS, Fleet, Packet, REGISTRY, RELAYS, key, link_key},
};

const HEADER_BYTES: usize = 8;

#[derive(Arbitrary, Debug)]
pub struct Tampering {
    edit: Edit,
    more: [Option<Edit>; 2],
    /// 0 recomputes nothing, and any other value recomputes the link's MAC. From 64, the tags and
    /// signatures inside the message are recomputed too. From 224, the sweep is edited and signed
    /// instead.
    effort: u8,
}

pub struct Forger<'a> {
    pub fleet: &'a Fleet,
    /// The ports of the agents and relays whose own keys have vouched for a forgery.
    pub compromised: &'a mut HashSet<usize>,
}

/// Encodes as its bytes alone, with no length.
struct Bare<'a>(&'a [u8]);

/// The message in a datagram that has been parsed as `frame`.
fn message<'a>(datagram: &'a [u8], frame: Frame<'_>) -> &'a [u8] {
    &datagram[HEADER_BYTES..datagram.len() - frame.sweep.len() - size_of::<Mac>()]
}

impl Tampering {
    fn edited(&self, bytes: &[u8]) -> Vec<u8> {
        let mut bytes = bytes.to_vec();
        self.more.iter().flatten().chain([&self.edit]).for_each(|edit| edit.apply(&mut bytes));
        bytes
    }
}

impl Forger<'_> {
    pub fn forge(&mut self, packet: &Packet, how: &Tampering) -> Vec<u8> {
        let frame = Frame::parse(&packet.bytes).expect("an honest node sent it");
        let (mut body, mut sweep) = (message(&packet.bytes, frame).to_vec(), frame.sweep.to_vec());
        match how.effort {
            0 => return how.edited(&packet.bytes),
            224.. if !sweep.is_empty() => {
                sweep = how.edited(&sweep);
                if let Some(signed) = decode::<Sweep>(&sweep).map(|it| it.sign(key(0))) {
                    body = self
                        .reauthenticate(packet, frame.kind, &body, Some(&signed))
                        .unwrap_or(body);
                    sweep = signed.bytes;
                }
            }
            1..64 => body = how.edited(&body),
            _ => {
                body = how.edited(&body);
                body = self.reauthenticate(packet, frame.kind, &body, None).unwrap_or(body);
            }
        }
        let link = match frame.kind {
            kind if kind.is_for_lan() => {
                let store = REGISTRY.agents[packet.from - AGENTS.start].store;
                LinkKey::of_store(&key(0).question_secret(), store)
            }
            _ => link_key(packet.from, packet.to),
        };
        let mut forged = Vec::new();
        link.write(&mut forged, frame.kind, frame.id, &Bare(&body), &sweep);
        forged.truncate(MAX_DATAGRAM_BYTES + 1);
        forged
    }

    /// Recomputes every MAC, tag and signature inside a message. With `new`, the message is also
    /// changed to refer to that sweep.
    fn reauthenticate(
        &mut self,
        &Packet { from, to, .. }: &Packet,
        kind: Kind,
        body: &[u8],
        new: Option<&SignedSweep>,
    ) -> Option<Vec<u8>> {
        let fleet = self.fleet;
        let find = |id: SweepId| new.or_else(|| fleet.sweeps.iter().find(|it| it.id() == id));
        match kind {
            Kind::FromQuerier | Kind::FromParent => match decode(body)? {
                other @ (Down::Ping(_) | Down::Page(_)) => encode(other),
                Down::Announcement(old) => {
                    encode(Down::Announcement(Announcement::new(key(0), old.registry_version)))
                }
                Down::Orders { sweep, orders } => {
                    let sweep = find(sweep)?;
                    let reauthenticate = |Order { route, task, .. }: Order| {
                        let last = route.last().map_or(0, |it| it.index() % RELAYS.len());
                        let mut order = Order::new(
                            &link_key(0, RELAYS.start + last),
                            &sweep.digest,
                            route,
                            task,
                        );
                        let middle = order
                            .middle()
                            .map(|it| link_key(0, RELAYS.start + it.index() % RELAYS.len()));
                        order.pass = middle.map(|key| order.pass_under(&key, &sweep.digest));
                        order
                    };
                    let orders = orders.into_owned().into_iter().map(reauthenticate).collect();
                    encode(Down::Orders { sweep: sweep.id(), orders })
                }
            },
            Kind::ToAgent => {
                let ToAgent::Ask { relay, sweep, stamp, copies, mut request } = decode(body)?
                else {
                    return None;
                };
                let (sweep, agent) = (find(sweep)?, agent_at(to)?);
                if let Request::Witness(request) = &mut request {
                    request.token = receipt_key(agent).token(&sweep.digest, agent, request.queries);
                }
                encode(ToAgent::Ask { relay, sweep: sweep.id(), stamp, copies, request })
            }
            Kind::Pong
            | Kind::Call
            | Kind::PageOnLan
            | Kind::ToSource
            | Kind::HuntRequest
            | Kind::HuntReply
            | Kind::Farewell
            | Kind::FarewellSaved => None,
            Kind::Poll => {
                let poll: Poll = decode(body)?;
                encode(Poll { sweep: find(poll.sweep)?.id(), ..poll })
            }
            Kind::ToCollector => {
                let reply: ToCollector = decode(body)?;
                let receipt = self.receipt(from, find(reply.sweep)?, reply.receipt.ciphertext)?;
                encode(ToCollector { receipt, ..reply })
            }
            Kind::FromAgent => encode(match decode(body)? {
                other @ (FromAgent::Hello { .. }
                | FromAgent::Greeting(_)
                | FromAgent::Knock(_)
                | FromAgent::Short { .. }
                | FromAgent::Witnesses { .. }
                | FromAgent::Want(_)) => other,
                FromAgent::Receipt { sweep, receipt: Receipt { ciphertext, .. }, echo } => {
                    FromAgent::Receipt {
                        sweep,
                        receipt: self.receipt(from, find(sweep)?, ciphertext)?,
                        echo,
                    }
                }
                FromAgent::Collected { sweep, mut receipts, echo } => {
                    receipts.tag = self.tag(from, find(sweep)?, &receipts)?;
                    FromAgent::Collected { sweep, receipts, echo }
                }
                FromAgent::Text { sweep, query, text, echo } => {
                    FromAgent::Text { sweep: find(sweep)?.id(), query, text, echo }
                }
                FromAgent::Witness { sweep, query, seal, echo, .. } => {
                    self.compromised.insert(from);
                    let digest = find(sweep)?.query(query)?.digest();
                    let signature =
                        Witness::sign(key(from), &digest, agent_at(from)?, seal).signature;
                    FromAgent::Witness { sweep, query, seal, signature, echo }
                }
            }),
            Kind::FromChild => {
                let mut up: Up<'_> = decode(body)?;
                let sweep = find(up.sweep)?;
                for reply in up.replies.to_mut() {
                    if let Content::Witnesses { query, report }
                    | Content::Rejected { query, report } = &mut reply.content
                    {
                        self.sign(report, sweep, query);
                    }
                }
                encode(up)
            }
        }
    }

    fn receipt(
        &mut self,
        port: usize,
        sweep: &SignedSweep,
        ciphertext: Ciphertext,
    ) -> Option<Receipt> {
        let agent = agent_at(port)?;
        self.compromised.insert(port);
        Some(Receipt {
            ciphertext,
            tag: receipt_key(agent).tag(&sweep.digest, agent, ciphertext),
            run: None,
        })
    }

    /// The tag of an aggregate, if all its hosts collude with the collector.
    fn tag(&mut self, collector: usize, sweep: &SignedSweep, receipts: &Aggregate) -> Option<u64> {
        let store = REGISTRY.agents[agent_at(collector)?.index()].store;
        receipts.iter().try_fold(0, |tag, (seat, ciphertext)| {
            let mut agents = REGISTRY.agents.iter();
            let agent = agents.position(|it| (it.store, it.seat) == (store, seat.into()))?;
            Some(tag ^ self.receipt(AGENTS.start + agent, sweep, ciphertext)?.tag)
        })
    }

    /// Has the relay that a report names sign it, unless it already has.
    fn sign(&mut self, report: &mut Report, sweep: &SignedSweep, query: &PerWitness<u8>) {
        let port = RELAYS.start + report.relay.index() % RELAYS.len();
        let digest = query
            .try_map(|it| Some(sweep.query(it).map(|query| query.digest()).unwrap_or_default()))
            .expect("each has a digest");
        let (witnesses, agent_key) = (report.witnesses.clone(), |agent| REGISTRY.agent_key(agent));
        if let Some(signed) = Report::sign(key(port), &digest, report.relay, witnesses, agent_key)
            && signed != *report
        {
            self.compromised.insert(port);
            *report = signed;
        }
    }
}

fn agent_at(port: usize) -> Option<AgentId> {
    AGENTS.contains(&port).then(|| AgentId((port - AGENTS.start) as u32))
}

fn receipt_key(agent: AgentId) -> ReceiptKey {
    ReceiptKey::new(&REGISTRY.agent_secret(key(0), agent))
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes).ok()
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

#[test]
fn only_an_agents_port_has_an_agent() {
    assert_eq!([0, AGENTS.start, AGENTS.end].map(agent_at), [None, Some(AgentId(0)), None]);
}
