use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};

use rand::{Rng, RngExt, seq::IndexedRandom};
use tallyproof_protocol::{
    MAX_DATAGRAM_BYTES, Outbox, Relay, Time,
    wire::{
        Aggregate, Announcement, Content, Down, Kind, LinkKey, MAX_COPIES, Method, Order, Readings,
        Reply, Request, Seats, SignedSweep, Stamp, Sweep, Task, ToAgent, Up, WitnessRequest, Work,
        split_to_fit,
    },
};
use tallyproof_registry::{AgentId, Bytes};
use tallyproof_sketch::{Receipt, Report, Serial};

use super::{Behaviour, CompromisedRelay, StepContext, compromised::Link, forger::invent_receipts};

const TICK: Duration = Duration::from_millis(10);

/// A flooder that was delayed catches up on at most this much time.
const LONGEST_TICK: Duration = Duration::from_millis(50);

/// What IP and UDP add to each datagram.
const HEADER_BYTES: usize = 28;

/// Each datagram is made once and sent this often, so that the rig's time goes to the victims.
const COPIES: u8 = 8;

/// About how many sweeps an agent of a busy fleet still answers for.
const LIVE_SWEEPS: usize = 8;

/// Spends its bandwidth on whatever costs its neighbours most, and signs nothing that could
/// convict it.
pub struct Flooder {
    bytes_per_s: f64,
    /// Negative when it has overspent.
    credit_bytes: f64,
    last_at: Option<Time>,
    agents: Option<Vec<(AgentId, SocketAddr, LinkKey)>>,
    template: Option<Template>,
}

/// The latest real sweep, and the forgeries made from it.
struct Template {
    sweep: Arc<SignedSweep>,
    orders: Vec<Order>,
    /// Those for the flooder's own hosts.
    requests: BTreeMap<AgentId, WitnessRequest>,
    /// Forged witnesses, under an invalid report signature that cannot convict the flooder.
    report: Report,
    /// A sweep that only a signature check can reject.
    false_sweep: SignedSweep,
}

impl Flooder {
    pub fn new(mbit_s: f64) -> Self {
        let bytes_per_s = mbit_s * 1e6 / 8.0;
        Self { bytes_per_s, credit_bytes: 0.0, last_at: None, agents: None, template: None }
    }

    /// Writes one datagram, and says where it goes.
    fn make(&self, me: &mut CompromisedRelay, buffer: &mut Vec<u8>) -> Option<SocketAddr> {
        let Some(template) = &self.template else { return garbage(me, buffer) };
        match me.rng.random_range(0..4) {
            0 => template.to_parent(me, buffer),
            1 if !me.children.is_empty() => template.to_child(me, buffer),
            1 => self
                .agents
                .as_ref()?
                .choose(&mut me.rng)
                .map(|it| template.to_agent(me, it, buffer)),
            _ => None,
        }
        .or_else(|| garbage(me, buffer))
    }
}

impl Template {
    /// Writes false receipts, which honest relays cannot check and so pass up. One time in 16 it
    /// writes a false report instead.
    fn to_parent(&self, me: &mut CompromisedRelay, buffer: &mut Vec<u8>) -> Option<SocketAddr> {
        let order = self.orders.choose(&mut me.rng)?;
        let (parent, part) = (me.link_up(&self.sweep, &order.route)?, order.task.part);
        let reply = |content| Reply {
            more: Default::default(),
            route: order.route.clone(),
            round: 0,
            copies: MAX_COPIES,
            last_copies: MAX_COPIES,
            content,
        };
        let replies: Vec<_> = match me.rng.random_range(0..16) {
            0 => {
                let report = Report { relay: *order.route.last()?, ..self.report.clone() };
                vec![reply(Content::Witnesses { query: 0.into(), report })]
            }
            1..8 => vec![invent_receipts(me, order.clone())?; 12],
            _ => {
                let receipt = Receipt { ciphertext: 0.into(), tag: me.rng.random(), run: None };
                let single = |seat| Content::Receipts {
                    part,
                    receipts: Aggregate::single(seat, receipt),
                    readings: Readings::default(),
                };
                (0..50).map(single).map(reply).collect()
            }
        };
        let up = Up { sweep: self.sweep.id(), replies: split_to_fit(&replies, 0).next()?.into() };
        parent.key.write(buffer, Kind::FromChild, me.view.relay.0, &up, &[]);
        Some(parent.address)
    }

    /// False orders, or false signatures.
    fn to_child(&self, me: &mut CompromisedRelay, buffer: &mut Vec<u8>) -> Option<SocketAddr> {
        let (own, order) = (me.view.relay, self.orders.choose(&mut me.rng)?);
        let next = order.route.iter().skip_while(|&&relay| relay != own).nth(1)?;
        let child = me.children.iter().find(|link| link.id == next.0)?;
        let work = Work::Receipts {
            expected: everyone(),
            absent: Seats::default(),
            method: Method::Singly,
        };
        let task = Task { copies: MAX_COPIES, last_copies: MAX_COPIES, work, ..order.task };
        let invent = |_| Order {
            more: Default::default(),
            route: order.route.clone(),
            task: task.clone(),
            mac: me.rng.random(),
            pass: order.pass,
        };
        let orders: Vec<_> = (0..50).map(invent).collect();
        let sweep = if me.rng.random() { &self.sweep } else { &self.false_sweep };
        let message = match me.rng.random_range(0..8) {
            0 => Down::Announcement(Announcement {
                registry_version: me.rng.random(),
                signature: self.report.signature,
            }),
            _ => Down::Orders {
                sweep: sweep.id(),
                orders: split_to_fit(&orders, sweep.bytes.len()).next()?.into(),
            },
        };
        child.key.write(buffer, Kind::FromParent, own.0, &message, &sweep.bytes);
        Some(child.address)
    }

    /// Draws the largest replies that it can, sent to all the store's relays, or sends a false
    /// sweep. Every host is made a collector, and real witness requests are repeated. An agent
    /// rations its replies by sweep, so the flooder spreads its requests over the latest few.
    fn to_agent(
        &self,
        me: &mut CompromisedRelay,
        &(agent, address, key): &(AgentId, SocketAddr, LinkKey),
        buffer: &mut Vec<u8>,
    ) -> SocketAddr {
        let collect = Request::Collect { expected: everyone(), absent: Seats::default() };
        let age = me.rng.random_range(0..me.sweeps.len().min(LIVE_SWEEPS));
        let (sweep, request) = match (me.rng.random_range(0..4), self.requests.get(&agent)) {
            (0, _) => (&self.false_sweep, collect),
            (1, Some(&request)) => (&*self.sweep, Request::Witness(request)),
            _ => (&*me.sweeps[me.sweeps.len() - 1 - age], collect),
        };
        let (relay, stamp) = (me.view.relay, Stamp { sent_ms: me.rng.random(), is_counted: false });
        let ask = ToAgent::Ask { relay, sweep: sweep.id(), stamp, copies: MAX_COPIES, request };
        key.write(buffer, Kind::ToAgent, agent.0, &ask, &sweep.bytes);
        address
    }
}

fn everyone() -> Seats {
    (0..=u8::MAX).collect()
}

/// Writes random bytes under a valid header, so that the receiver has to check at least a MAC.
fn garbage(me: &mut CompromisedRelay, buffer: &mut Vec<u8>) -> Option<SocketAddr> {
    let (links, kind): (&[Link], _) = match me.children.is_empty() || me.rng.random() {
        true => (&me.above, Kind::FromChild),
        false => (&me.children, Kind::FromParent),
    };
    buffer.clear();
    buffer.extend([kind.version(), kind as u8]);
    buffer.extend(me.view.relay.0.to_be_bytes());
    buffer.extend((MAX_DATAGRAM_BYTES as u16 - 16).to_be_bytes());
    buffer.resize(MAX_DATAGRAM_BYTES, 0);
    me.rng.fill_bytes(&mut buffer[8..]);
    links.choose(&mut me.rng).map(|link| link.address)
}

impl Behaviour for Flooder {
    fn on_orders(
        &mut self,
        me: &mut CompromisedRelay,
        at: StepContext<'_>,
        orders: &mut Vec<Order>,
    ) {
        let (Some(first), Some(sweep)) = (orders.first(), me.sweep(at.sweep.id())) else { return };
        self.template.take_if(|template| template.sweep.digest != sweep.digest);
        let template = self.template.get_or_insert_with(|| {
            let signature = me.key.sign(b"");
            let report = Report { relay: me.view.relay, witnesses: me.invent(first), signature };
            let serial = Serial { boot: Bytes(me.rng.random()), ..sweep.sweep.serial };
            let false_sweep = Sweep { serial, ..sweep.sweep.clone() }.sign(&me.key);
            Template { sweep, orders: Vec::new(), requests: BTreeMap::new(), report, false_sweep }
        });
        template.orders.extend_from_slice(orders);
        for Order { task, .. } in orders.iter() {
            if let Work::Witnesses(requests) = &task.work {
                let of_host = |&(seat, it)| Some((me.agent(task.part, seat)?, it));
                template.requests.extend(requests.iter().filter_map(of_host));
            }
        }
    }

    fn wake(&mut self, me: &mut CompromisedRelay, relay: &Relay, now: Time, out: &mut Outbox) {
        self.agents.get_or_insert_with(|| {
            let with_key = |(agent, contact): (_, tallyproof_protocol::Contact)| {
                let key = LinkKey::between(&me.key, &me.view.agent_key(agent)?)?;
                Some((agent, contact.address, key))
            };
            relay.contacts().into_iter().filter_map(with_key).collect()
        });
        let elapsed = self.last_at.replace(now).map_or(TICK, |last| (now - last).min(LONGEST_TICK));
        self.credit_bytes += self.bytes_per_s * elapsed.as_secs_f64();
        let mut buffer = Vec::new();
        while self.credit_bytes > 0.0 {
            buffer.clear();
            let Some(to) = self.make(me, &mut buffer) else { return };
            out.push(to, &buffer, COPIES);
            self.credit_bytes -= (usize::from(COPIES) * (buffer.len() + HEADER_BYTES)) as f64;
        }
    }

    fn wake_at(&self) -> Option<Time> {
        Some(self.last_at.map_or(Time::default(), |last| last + TICK))
    }
}
