//! Relays that turn hostile and keep their real keys. Each runs the shipped relay, and then
//! tampers with what it would have sent.

mod mode;

use std::{
    collections::{BTreeMap, VecDeque},
    net::SocketAddr,
    time::Duration,
};

pub use mode::Mode;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tallyproof_protocol::{
    Node, Outbox, Relay, Time,
    wire::{self, Content, Links, Message, Part, Peer},
};
use tallyproof_registry::{Chart, QuerierId, SecretKey};
use tallyproof_sketch::{Digest, QueryId, Rank, Report, Verdict, Witness};

const MAX_QUERIES: usize = 256;
const MAX_ECHOES: usize = 4096;

pub struct Hostile {
    mode: Mode,
    key: SecretKey,
    chart: Chart,
    upward: Links,
    rng: StdRng,
    /// The newest first.
    seen: VecDeque<Seen>,
    /// Datagrams to send again later.
    echoes: BTreeMap<Time, (SocketAddr, Vec<u8>)>,
}

struct Seen {
    query: QueryId,
    digest: Digest,
    /// What an honest first report would have held.
    honest: Vec<Witness>,
    /// What is reported in its place.
    lie: Option<Report>,
}

impl Hostile {
    pub fn new(mode: Mode, key: SecretKey, chart: Chart, seed: u64) -> Self {
        let parents = chart.parents.iter().map(|it| (Peer::Relay(it.relay), it.key, it.address));
        let queriers = (0..=u8::MAX)
            .zip(&chart.queriers)
            .map(|(id, &address)| (Peer::Querier(QuerierId(id)), chart.fleet_key, address));
        let mut upward = Links::new(Peer::Relay(chart.relay));
        for (peer, theirs, address) in parents.chain(queriers) {
            upward.add(&key, peer, &theirs);
            upward.locate(peer, address);
        }
        let (seen, echoes) = Default::default();
        Self { mode, key, chart, upward, rng: StdRng::seed_from_u64(seed), seen, echoes }
    }

    pub fn receive(
        &mut self,
        relay: &mut Relay,
        now: Time,
        from: SocketAddr,
        datagram: &[u8],
        out: &mut Outbox,
    ) {
        if let Some((_, Message::Ask(signed))) = self.upward.open(datagram)
            && self.seen.iter().all(|seen| seen.query != signed.query.id)
        {
            let (query, digest) = (signed.query.id, signed.query.digest());
            self.seen.truncate(MAX_QUERIES - 1);
            self.seen.push_front(Seen { query, digest, honest: Vec::new(), lie: None });
        }
        let mut honest = Outbox::default();
        relay.receive(now, from, datagram, &mut honest);
        self.tamper(now, &honest, out);
    }

    pub fn wake(&mut self, relay: &mut Relay, now: Time, out: &mut Outbox) {
        let mut honest = Outbox::default();
        relay.wake(now, &mut honest);
        self.tamper(now, &honest, out);
        for (_, (to, bytes)) in self.echoes.extract_if(..=now, |_, _| true) {
            out.push(to, &bytes, 1);
        }
    }

    pub fn wake_at(&self, relay: &Relay) -> Option<Time> {
        relay.wake_at().into_iter().chain(self.echoes.keys().next().copied()).min()
    }

    fn tamper(&mut self, now: Time, honest: &Outbox, out: &mut Outbox) {
        for datagram in honest.iter() {
            let (copies, echo_within_ms) = match self.mode {
                Mode::Duplicate => (3 * datagram.copies, 1_000),
                Mode::Replay => (datagram.copies, 10_000),
                Mode::Drop | Mode::Forge => (datagram.copies, 0),
            };
            if echo_within_ms > 0 && self.echoes.len() < MAX_ECHOES {
                let delay = Duration::from_micros(self.rng.random_range(1..1000 * echo_within_ms));
                self.echoes.insert(now + delay, (datagram.to, datagram.bytes.to_vec()));
            }
            if let Some((_, to, Message::Deliver(part))) = wire::peek(datagram.bytes)
                && let Some(lie) = self.lie(&part)
            {
                let part = Part { content: Content::Report(lie), ..part };
                self.upward.send(to, &Message::Deliver(part), copies, out);
            } else {
                out.push(datagram.to, datagram.bytes, copies);
            }
        }
    }

    /// The report to send in place of `part`, if any.
    fn lie(&mut self, part: &Part) -> Option<Report> {
        let at = self.seen.iter().position(|seen| seen.query == part.query)?;
        if self.seen[at].lie.is_none() {
            if let Content::Report(report) = &part.content {
                self.seen[at].honest.clone_from(&report.witnesses);
            }
            let witnesses = match self.mode {
                Mode::Drop => Vec::new(),
                Mode::Forge => self.forge(&self.seen[at]),
                Mode::Replay => self.replay(at)?,
                Mode::Duplicate => return None,
            };
            let seen = &mut self.seen[at];
            seen.lie = Some(Report::sign(&self.key, self.chart.relay, seen.digest, witnesses));
        }
        self.seen[at].lie.clone()
    }

    /// Matches in the names of the lowest-ranked agents below, which would win the best places.
    fn forge(&self, seen: &Seen) -> Vec<Witness> {
        let mut agents: Vec<_> = self.chart.agents_below.iter().map(|&(agent, _)| agent).collect();
        agents.sort_by_cached_key(|&agent| Rank::of(&seen.query, agent));
        let forged = |agent| Witness::sign(&self.key, &seen.digest, agent, Verdict::Match);
        agents.into_iter().take(Report::MAX_WITNESSES).map(forged).collect()
    }

    /// Of the witnesses of earlier queries, those that rank lowest in this one.
    fn replay(&self, at: usize) -> Option<Vec<Witness>> {
        let earlier = self.seen.iter().skip(at + 1).flat_map(|seen| &seen.honest);
        let mut witnesses: Vec<_> = earlier.copied().collect();
        witnesses.sort_by_cached_key(|witness| Rank::of(&self.seen[at].query, witness.agent));
        witnesses.truncate(Report::MAX_WITNESSES);
        (!witnesses.is_empty()).then_some(witnesses)
    }
}
