use std::{collections::VecDeque, net::SocketAddr, sync::Arc, time::Duration};

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tallyproof_question::Host;
use tallyproof_registry::{Card, Credentials, RelayId, SecretKey};
use tallyproof_sketch::{QueryId, SignedQuery, Witness};

use crate::{
    Node, Outbox, Reader, Time,
    wire::{Links, Message, Peer},
};

const HELLO_GAP: Duration = Duration::from_millis(400);
/// After this many hellos with no welcome, a path counts as down, and the gaps stop growing.
const PATIENCE: u32 = 12;
const MAX_REMEMBERED: usize = 256;

/// Keeps its links to its store's relays open, and gives a witness to whichever of them asks.
pub struct Agent {
    key: SecretKey,
    credentials: Credentials,
    host: Arc<Host>,
    reader: Reader,
    rng: SmallRng,
    links: Links,
    paths: Vec<Path>,
    /// Kept while their queries run, so that a retry gets the same verdict after facts change.
    given: VecDeque<Given>,
}

struct Path {
    relay: RelayId,
    hello_at: Time,
    unanswered: u32,
    open: bool,
}

struct Given {
    query: QueryId,
    until: Time,
    witness: Witness,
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
        let links = Links::new(Peer::Agent(credentials.agent));
        let (card, rng) = (credentials.card.clone(), SmallRng::seed_from_u64(seed));
        let (paths, given) = Default::default();
        let mut agent = Self { key, credentials, host, reader, rng, links, paths, given };
        agent.update(card);
        let first_hello = now + HELLO_GAP.mul_f64(agent.rng.random());
        agent.paths.iter_mut().for_each(|path| path.hello_at = first_hello);
        agent
    }

    pub fn set_host(&mut self, host: Arc<Host>) {
        self.host = host;
    }

    /// Moves to the relays on `card`, and keeps the links to those that stay.
    pub fn update(&mut self, card: Card) {
        let stays = |peer| card.relays.iter().any(|it| peer == Peer::Relay(it.relay));
        self.links.retain(stays);
        self.paths.retain(|path| stays(Peer::Relay(path.relay)));
        for neighbour in &card.relays {
            let relay = neighbour.relay;
            self.links.add(&self.key, Peer::Relay(relay), &neighbour.key);
            self.links.locate(Peer::Relay(relay), neighbour.address);
            if self.paths.iter().all(|path| path.relay != relay) {
                self.paths.push(Path {
                    relay,
                    hello_at: Time::default(),
                    unanswered: 0,
                    open: false,
                });
            }
        }
        self.credentials.card = card;
    }

    /// Whether all of its relays have answered.
    pub fn is_linked(&self) -> bool {
        self.paths.iter().all(|path| path.open)
    }

    fn testify(&mut self, now: Time, signed: SignedQuery) -> Option<Message> {
        let query = signed.query.id;
        self.given.retain(|given| now < given.until);
        if let Some(given) = self.given.iter().find(|given| given.query == query) {
            return Some(Message::Testify(query, given.witness));
        }
        let until = now + Duration::from_millis(signed.query.budget_ms.into());
        let Credentials { agent, fleet_key, .. } = self.credentials;
        let (digest, verdict) = self.reader.judge(fleet_key, signed, &self.host)?;
        let witness = Witness::sign(&self.key, &digest, agent, verdict);
        self.given.truncate(MAX_REMEMBERED - 1);
        self.given.push_front(Given { query, until, witness });
        Some(Message::Testify(query, witness))
    }
}

impl Node for Agent {
    fn receive(&mut self, now: Time, _: SocketAddr, datagram: &[u8], out: &mut Outbox) {
        match self.links.open(datagram) {
            Some((Peer::Relay(relay), Message::Welcome)) => {
                // Random, so that a fleet which started together does not refresh together.
                let keepalive = Duration::from_secs(self.credentials.card.keepalive_s.into());
                let hello_at = now + keepalive.mul_f64(self.rng.random_range(0.5..1.0));
                let awaited = |path: &&mut Path| path.relay == relay && path.unanswered > 0;
                if let Some(path) = self.paths.iter_mut().find(awaited) {
                    *path = Path { relay, hello_at, unanswered: 0, open: true };
                }
            }
            Some((relay, Message::Ask(signed))) => {
                if let Some(reply) = self.testify(now, signed) {
                    self.links.send(relay, &reply, 1, out);
                }
            }
            _ => {}
        }
    }

    fn wake(&mut self, now: Time, out: &mut Outbox) {
        for path in self.paths.iter_mut().filter(|path| path.hello_at <= now) {
            let copies = if path.unanswered == 0 { 1 } else { 2 };
            self.links.send(Peer::Relay(path.relay), &Message::Hello, copies, out);
            path.unanswered = (path.unanswered + 1).min(PATIENCE);
            path.open &= path.unanswered < PATIENCE;
            path.hello_at = now + HELLO_GAP * path.unanswered;
        }
    }

    fn wake_at(&self) -> Option<Time> {
        self.paths.iter().map(|path| path.hello_at).min()
    }
}
