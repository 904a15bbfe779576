//! Agents that turn hostile and keep their real keys and secrets.

use std::{collections::VecDeque, net::SocketAddr, time::Duration};

use clap::ValueEnum;
use curve25519_dalek::{EdwardsPoint, Scalar, constants::EIGHT_TORSION, scalar::clamp_integer};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha512};
use tallyproof_protocol::{
    Agent, Brief, Node, Outbox, Signed, Time, Wave,
    wire::{Frame, FromAgent, Kind, LinkKey},
};
use tallyproof_registry::{Bytes, Credentials, SecretKey, Signature};
use tallyproof_sketch::{Digest, Opening, QueryId, Verdict, Witness};

use super::{frame_of_kind, insider::COPIES};

const MAX_QUERIES: usize = 64;

/// With `FLOOD_COPIES`, this comes to about 0.7 Mbit/s over three paths.
const FLOOD_TICK: Duration = Duration::from_millis(50);
const FLOOD_COPIES: u8 = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum AgentMode {
    /// Tells each path another verdict, in every query that it hears of
    TwoVerdicts,
    /// Signs seals that do not open
    BadSeal,
    /// Signs with a small-order part, on which careless verifiers disagree
    SmallOrder,
    /// Sends hellos, false alarms and ever lesser witnesses, without end
    Flood,
}

/// The shipped agent, until it is turned.
pub struct CorruptibleAgent {
    pub shipped: Agent,
    hostile: Option<Box<HostileAgent>>,
}

impl From<Agent> for CorruptibleAgent {
    fn from(shipped: Agent) -> Self {
        Self { shipped, hostile: None }
    }
}

impl CorruptibleAgent {
    /// `None` makes it honest again.
    pub fn turn(&mut self, mode: Option<AgentMode>, seed: impl FnOnce() -> u64) {
        if mode != self.hostile.as_ref().map(|hostile| hostile.mode) {
            self.hostile = mode.map(|mode| HostileAgent::new(mode, &self.shipped, seed()).into());
        }
    }
}

impl Node for CorruptibleAgent {
    fn receive(&mut self, now: Time, from: SocketAddr, datagram: &[u8], out: &mut Outbox) {
        match &mut self.hostile {
            Some(hostile) => hostile.receive(&mut self.shipped, now, from, datagram, out),
            None => self.shipped.receive(now, from, datagram, out),
        }
    }

    fn wake(&mut self, now: Time, out: &mut Outbox) {
        self.shipped.wake(now, out);
        if let Some(hostile) =
            self.hostile.as_mut().filter(|it| it.flood_at.is_some_and(|at| at <= now))
        {
            hostile.flood(now, out);
        }
    }

    fn wake_at(&self) -> Option<Time> {
        self.shipped
            .wake_at()
            .into_iter()
            .chain(self.hostile.as_ref().and_then(|it| it.flood_at))
            .min()
    }
}

struct HostileAgent {
    mode: AgentMode,
    key: SecretKey,
    credentials: Credentials,
    links: Vec<(SocketAddr, LinkKey)>,
    /// Oldest first.
    queries: VecDeque<(QueryId, Digest)>,
    flood_at: Option<Time>,
    /// Counts down, so that each witness of a flood is worth verifying.
    flood_seal: u128,
    rng: StdRng,
}

impl HostileAgent {
    fn new(mode: AgentMode, agent: &Agent, seed: u64) -> Self {
        let (key, credentials) = agent.secrets();
        let relays = credentials.card.relays.iter();
        let links = relays.filter_map(|it| Some((it.address, LinkKey::between(key, &it.key)?)));
        Self {
            links: links.collect(),
            mode,
            key: key.clone(),
            credentials: credentials.clone(),
            queries: VecDeque::new(),
            flood_at: (mode == AgentMode::Flood).then(Time::default),
            flood_seal: u128::MAX,
            rng: StdRng::seed_from_u64(seed),
        }
    }

    fn receive(
        &mut self,
        agent: &mut Agent,
        now: Time,
        from: SocketAddr,
        datagram: &[u8],
        out: &mut Outbox,
    ) {
        if let Some((_, waves)) = frame_of_kind(datagram, Kind::Ask).and_then(Frame::ask) {
            for signed in waves.filter_map(|wave| postcard::from_bytes::<Signed<Wave>>(wave).ok()) {
                self.take_wave(&signed.content, out);
            }
        }
        let mut honest = Outbox::default();
        agent.receive(now, from, datagram, &mut honest);
        for datagram in honest.iter() {
            let link = self.links.iter().position(|(address, _)| *address == datagram.to);
            let message = link.zip(Frame::parse(datagram.bytes));
            match message.and_then(|(path, frame)| Some((path, self.links[path].1.open(frame)?))) {
                Some((path, FromAgent::Witness { query, seal, .. })) => {
                    self.replace_witness(path, query, seal, out);
                }
                _ => out.push(datagram.to, datagram.bytes, datagram.copies),
            }
        }
    }

    fn take_wave(&mut self, wave: &Wave, out: &mut Outbox) {
        let (query, digest) = (wave.query.id, wave.query.digest());
        if self.queries.contains(&(query, digest)) {
            return;
        }
        self.queries.drain(..self.queries.len().saturating_sub(MAX_QUERIES - 1));
        self.queries.push_back((query, digest));

        let Credentials { agent, agent_secret, question_secret, .. } = self.credentials;
        let Some(brief) = Brief::decrypt(&wave.query.brief, &question_secret, &query) else {
            return;
        };
        let verdicts = [Verdict::Match, Verdict::NoMatch, Verdict::Error].into_iter().cycle();
        for (path, verdict) in verdicts.take(self.links.len().max(2)).enumerate() {
            let seal = match self.mode {
                AgentMode::TwoVerdicts => {
                    Opening::new(&agent_secret, &digest, verdict).seal(&brief.expression)
                }
                AgentMode::BadSeal => Bytes(self.rng.random()),
                AgentMode::SmallOrder | AgentMode::Flood => return,
            };
            let signature = Witness::sign(&self.key, &digest, agent, seal).signature;
            self.send(path, &FromAgent::Witness { query, seal, signature }, COPIES, out);
        }
    }

    /// Only one mode lets the true verdict out, under another signature on each path.
    fn replace_witness(&mut self, path: usize, query: QueryId, seal: Bytes<16>, out: &mut Outbox) {
        let digest = self.queries.iter().find(|(id, _)| *id == query);
        if let (AgentMode::SmallOrder, Some((_, digest))) = (self.mode, digest) {
            let text = Witness::signed_bytes(digest, self.credentials.agent, &seal);
            let signature = sign_with_small_order_part(&self.key, &text, &mut self.rng);
            self.send(path, &FromAgent::Witness { query, seal, signature }, COPIES, out);
        }
    }

    fn flood(&mut self, now: Time, out: &mut Outbox) {
        self.flood_at = Some(now + FLOOD_TICK);
        let mut messages = vec![FromAgent::Hello { keepalive_s: 0 }];
        if let Some(&(query, digest)) = self.queries.back() {
            self.flood_seal -= 1;
            let seal = Bytes(self.flood_seal.to_be_bytes());
            let signature =
                Witness::sign(&self.key, &digest, self.credentials.agent, seal).signature;
            let relays = self.credentials.card.relays.iter().map(|it| it.relay).collect();
            messages.push(FromAgent::Witness { query, seal, signature });
            messages.push(FromAgent::Missing { query, relays });
            // One path is also sent forgeries, so that the others go on listening.
            let forgery = FromAgent::Witness { query, seal: Bytes([0; 16]), signature };
            self.send(0, &forgery, FLOOD_COPIES, out);
        }
        for path in 0..self.links.len() {
            messages.iter().for_each(|message| self.send(path, message, FLOOD_COPIES, out));
        }
    }

    fn send(&self, path: usize, message: &FromAgent, copies: u8, out: &mut Outbox) {
        if let Some((address, link)) = self.links.iter().cycle().nth(path) {
            out.write(*address, copies, |buffer| {
                link.write(buffer, Kind::FromAgent, self.credentials.agent.0, message);
            });
        }
    }
}

/// RFC 8032's signature, with a point of small order added to R. A verifier that multiplies by
/// the cofactor accepts it, one that does not rejects it, and a careless batch does either.
fn sign_with_small_order_part(key: &SecretKey, text: &[u8], rng: &mut StdRng) -> Signature {
    let secret = clamp_integer(Bytes::truncated(&Sha512::digest(key.seed())).0);
    let nonce = Scalar::from_bytes_mod_order(rng.random());
    let point = (EdwardsPoint::mul_base(&nonce) + EIGHT_TORSION[rng.random_range(1..8)]).compress();
    let hash =
        Sha512::new().chain_update(point.0).chain_update(key.public().0.0).chain_update(text);
    let challenge = Scalar::from_bytes_mod_order_wide(&hash.finalize().into());
    let response = nonce + challenge * Scalar::from_bytes_mod_order(secret);
    Bytes::truncated(&[point.0, response.to_bytes()].concat())
}

#[cfg(test)]
mod tests {
    use tallyproof_registry::verify_all;

    use super::*;

    #[test]
    fn a_small_order_part_passes_alone_and_in_a_batch_alike() {
        let (key, mut rng) = (SecretKey::from_seed([1; 32]), StdRng::seed_from_u64(1));
        for _ in 0..50 {
            let odd = sign_with_small_order_part(&key, b"yes", &mut rng);
            assert!(key.public().verify(b"yes", &odd));
            let batch = [odd, key.sign(b"yes")].map(|signature| (key.public(), b"yes", signature));
            assert!(verify_all(&batch, &mut rng));
        }
    }
}
