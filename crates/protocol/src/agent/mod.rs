//! The agent: answers each signed query once, and only when it matches or is told to.

mod reader;
mod uplink;

use std::{net::SocketAddr, sync::Arc, time::Duration};

use rand::{SeedableRng, rngs::SmallRng};
use tallyproof_question::Host;
use tallyproof_registry::{AgentId, Card, Credentials, MAX_PATHS, SecretKey};
use tallyproof_sketch::{CallKey, Opening, QueryId, Rank, Verdict, Witness};

pub use self::reader::Reader;
use self::{reader::Reading, uplink::Uplink};
use crate::{
    Node, Outbox, QUERY_LIFETIME, SCOUT_PATIENCE, Time,
    brief::StoreLots,
    copies,
    freshness::Freshness,
    wave::Heading,
    wire::{Ask, Frame, FromAgent, Kind},
};

const MAX_OPEN_QUERIES: usize = 256;

/// All of an agent's paths start on one link, whose queue may be full at the moment that it
/// testifies. So a witness is sent again after each of these pauses.
const ECHO_PAUSES: [Duration; 2] = [Duration::from_millis(15), Duration::from_millis(45)];

pub struct Agent {
    uplinks: Vec<Uplink>,
    /// The queries that this agent has evaluated.
    answered: Freshness<32>,
    open: Vec<OpenQuery>,
    wake_at: Option<Time>,
    reader: Reader,
    host: Arc<Host>,
    call_key: CallKey,
    lots: StoreLots,
    store_group: u64,
    credentials: Credentials,
    key: SecretKey,
    rng: SmallRng,
}

/// A query that this agent has testified in, or scouts for. Most leave no such trace.
struct OpenQuery {
    id: QueryId,
    opened_at: Time,
    /// The last round that each uplink has brought.
    rounds: [Option<u8>; MAX_PATHS],
    /// With the round in which it was first sent.
    witness: Option<(u8, FromAgent)>,
    /// When the witness is next sent again, and how many echoes it has had.
    echo: Option<(Time, usize)>,
    scout_at: Option<Time>,
    /// Whether it has said that some relay is not delivering.
    has_complained: bool,
}

impl Agent {
    pub fn new(
        key: SecretKey,
        credentials: Credentials,
        host: Arc<Host>,
        reader: Reader,
        seed: u64,
        now: Time,
    ) -> Self {
        let lots = StoreLots::new(&credentials.question_secret);
        let mut agent = Self {
            uplinks: Vec::new(),
            answered: Freshness::default(),
            open: Vec::new(),
            wake_at: None,
            reader,
            host,
            call_key: CallKey::new(&credentials.agent_secret),
            store_group: lots.group(credentials.card.store),
            lots,
            credentials,
            key,
            rng: SmallRng::seed_from_u64(seed),
        };
        agent.link(now);
        agent
    }

    /// Queries that it has already answered keep their answer.
    pub fn set_host(&mut self, host: Arc<Host>) {
        self.host = host;
    }

    pub fn update(&mut self, card: Card) {
        self.credentials.card = card;
        self.link(Time::default());
    }

    /// All that whoever takes over its host would learn.
    pub fn secrets(&self) -> (&SecretKey, &Credentials) {
        (&self.key, &self.credentials)
    }

    /// Whether every one of its relays is answering.
    pub fn is_linked(&self) -> bool {
        !self.uplinks.is_empty() && self.uplinks.iter().all(Uplink::is_up)
    }

    /// Makes the uplinks those of the card, keeping the ones that are on it already.
    fn link(&mut self, now: Time) {
        let relays = &self.credentials.card.relays;
        self.uplinks.retain(|uplink| relays.contains(&uplink.relay));
        self.uplinks.reserve_exact(relays.len().saturating_sub(self.uplinks.len()));
        for relay in relays.iter().take(MAX_PATHS) {
            if self.uplinks.iter().all(|uplink| uplink.relay != *relay) {
                self.uplinks.extend(Uplink::new(&self.key, *relay, now, &mut self.rng));
            }
        }
        self.set_timer();
    }

    fn take_wave(&mut self, now: Time, path: usize, ask: Ask, bytes: &[u8], out: &mut Outbox) {
        let Some(heading) = Heading::of(bytes) else { return };
        self.open.retain(|open| now - open.opened_at < QUERY_LIFETIME);
        self.open.shrink_to_fit();
        self.note_delivery(heading, path, out);
        if !self.answered.is_new(heading.serial) {
            return;
        }

        let Credentials { agent, fleet_key, question_secret, .. } = &self.credentials;
        let reading = self.reader.recall(bytes).or_else(|| {
            self.uplinks[path].allowance.spend(now).then_some(())?;
            self.reader.read(now, bytes, fleet_key, question_secret)
        });
        let Some(reading) = reading else { return };

        let rank = Rank::of(&heading.id, *agent);
        if ask.scout && self.open.iter().all(|open| open.id != heading.id) {
            self.open(now, heading, path).scout_at = Some(now + SCOUT_PATIENCE);
            self.set_timer();
        }
        if reading.wave.width.covers(rank) {
            self.answered.mark(heading.serial);
            // Evaluated even when called, so that a match takes no longer than a call.
            let verdict = reading.verdict_on(&self.host);
            if self.is_summoned(&reading, rank) | (verdict == Verdict::Match) {
                let witness = self.testify(&reading, verdict, out);
                let open = self.open(now, heading, path);
                open.witness = Some((heading.round, witness));
                open.echo = Some((now + ECHO_PAUSES[0], 0));
                self.set_timer();
            }
        }
    }

    /// Whether it is called, recalled, or chosen to speak for its store.
    fn is_summoned(&self, reading: &Reading, rank: Rank) -> bool {
        let (brief, id) = (&reading.brief, &reading.wave.query.id);
        let Credentials { seat, card, .. } = &self.credentials;
        let draw = self.call_key.draw(id);
        draw.is_called(rank, brief.registered)
            || brief.summons.names(&draw)
            || (brief.store_groups & self.store_group != 0
                && self.lots.seat(id, card.store, card.seats) == *seat)
    }

    fn testify(&self, reading: &Reading, verdict: Verdict, out: &mut Outbox) -> FromAgent {
        let Credentials { agent, agent_secret, .. } = &self.credentials;
        let opening = Opening::new(agent_secret, &reading.digest, verdict);
        let seal = opening.seal(&reading.brief.expression);
        let signature = Witness::sign(&self.key, &reading.digest, *agent, seal).signature;
        let witness = FromAgent::Witness { query: reading.wave.query.id, seal, signature };
        let copies = copies::per_path(copies::FROM_AGENT, self.uplinks.len());
        self.uplinks.iter().for_each(|uplink| uplink.send(*agent, &witness, copies, out));
        witness
    }

    /// Being asked again in a later round means that the witness may have been lost.
    fn note_delivery(&mut self, heading: Heading, path: usize, out: &mut Outbox) {
        let Some(open) = self.open.iter_mut().find(|open| open.id == heading.id) else { return };
        // The round is the relay's word, so it bears on that relay's path alone.
        let last = open.rounds[path];
        open.rounds[path] = last.max(Some(heading.round));
        if let Some((sent_in, witness)) = &open.witness
            && last.max(Some(*sent_in)) < Some(heading.round)
        {
            let copies = copies::per_path(copies::FROM_AGENT, self.uplinks.len());
            self.uplinks[path].send(self.credentials.agent, witness, copies, out);
        }
        // It was only slow. Making up for it would add to the queue that it is stuck in.
        if open.has_complained && last.is_none() && heading.round == 0 {
            open.scout(self.credentials.agent, &self.uplinks, out);
        }
    }

    fn open(&mut self, now: Time, heading: Heading, path: usize) -> &mut OpenQuery {
        let Heading { id, round, .. } = heading;
        if self.open.iter().all(|open| open.id != id) {
            if self.open.len() == MAX_OPEN_QUERIES {
                self.open.remove(0);
            }
            let mut rounds = [None; MAX_PATHS];
            rounds[path] = Some(round);
            self.open.reserve_exact(1);
            self.open.push(OpenQuery {
                id,
                opened_at: now,
                rounds,
                witness: None,
                echo: None,
                scout_at: None,
                has_complained: false,
            });
        }
        self.open.iter_mut().rfind(|open| open.id == id).expect("it was just opened")
    }

    fn set_timer(&mut self) {
        let hellos = self.uplinks.iter().map(Uplink::hello_at);
        let timers = self.open.iter().flat_map(|open| [open.scout_at, open.echo.map(|(at, _)| at)]);
        self.wake_at = hellos.chain(timers.flatten()).min();
    }
}

impl OpenQuery {
    fn echo_if_due(&mut self, now: Time, agent: AgentId, uplinks: &[Uplink], out: &mut Outbox) {
        if let Some((_, witness)) = &self.witness
            && let Some((_, done)) = self.echo.take_if(|(due, _)| *due <= now)
        {
            let copies = copies::per_path(copies::IN_ECHO, uplinks.len());
            uplinks.iter().for_each(|uplink| uplink.send(agent, witness, copies, out));
            self.echo = ECHO_PAUSES.get(done + 1).map(|&pause| (now + pause, done + 1));
        }
    }

    /// Tells the relays that have brought the query which ones have not.
    fn scout(&self, agent: AgentId, uplinks: &[Uplink], out: &mut Outbox) {
        let (brought, missing): (Vec<_>, Vec<_>) =
            uplinks.iter().zip(self.rounds).partition(|(_, round)| round.is_some());
        let relays = missing.iter().map(|(uplink, _)| uplink.relay.relay).collect();
        let message = FromAgent::Missing { query: self.id, relays };
        for (uplink, _) in brought {
            uplink.send(agent, &message, copies::ON_ONE_PATH, out);
        }
    }
}

impl Node for Agent {
    fn receive(&mut self, now: Time, _from: SocketAddr, datagram: &[u8], out: &mut Outbox) {
        let Some(frame) = Frame::parse(datagram) else { return };
        match frame.kind {
            Kind::Ask => {
                let Some((ask, waves)) = frame.ask() else { return };
                let path = self.uplinks.iter().position(|uplink| uplink.cookie == ask.cookie);
                if let Some(path) = path {
                    self.uplinks[path].heard_at = now;
                    waves.for_each(|wave| self.take_wave(now, path, ask, wave, out));
                }
            }
            Kind::Welcome => {
                for uplink in &mut self.uplinks {
                    uplink.take_welcome(now, frame, self.credentials.card.keepalive_s);
                }
                self.set_timer();
            }
            _ => {}
        }
    }

    fn wake(&mut self, now: Time, out: &mut Outbox) {
        let Credentials { agent, card, .. } = &self.credentials;
        for uplink in self.uplinks.iter_mut().filter(|uplink| uplink.hello_at() <= now) {
            uplink.say_hello(now, *agent, card.keepalive_s, &mut self.rng, out);
        }
        for open in &mut self.open {
            open.echo_if_due(now, *agent, &self.uplinks, out);
            let is_due = open.scout_at.take_if(|due| *due <= now).is_some();
            if is_due && open.rounds[..self.uplinks.len()].contains(&None) {
                open.has_complained = true;
                open.scout(*agent, &self.uplinks, out);
            }
        }
        self.set_timer();
    }

    fn wake_at(&self) -> Option<Time> {
        self.wake_at
    }
}
