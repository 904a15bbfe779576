//! Agents that turn hostile and keep their real keys and secrets. Each runs the shipped agent, and
//! tampers with what that would have sent.

use std::{collections::VecDeque, net::SocketAddr, time::Duration};

use clap::ValueEnum;
use curve25519_dalek::{EdwardsPoint, Scalar, constants::EIGHT_TORSION, scalar::clamp_integer};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha512};
use tallyproof_protocol::{
    Agent, Datagram, Node, Outbox, Time,
    wire::{
        Aggregate, Frame, Freshness, FromAgent, Kind, LinkKey, Mac, PartId, Poll, SignedSweep,
        Stamp, SweepId, ToAgent, ToCollector,
    },
};
use tallyproof_registry::{Bytes, Credentials, SecretKey, Signature};
use tallyproof_sketch::{Opening, Receipt, ReceiptKey, Seal, Verdict, Witness};

use super::resend_queue::ResendQueue;

const MAX_SWEEPS: usize = 16;

/// A flood repeats at most this many challenged hellos in each tick.
const MAX_CHALLENGES: usize = 4;

/// With `FLOOD_COPIES`, this comes to about 0.7 Mbit/s over three paths.
const FLOOD_TICK: Duration = Duration::from_millis(50);
const FLOOD_COPIES: u8 = 6;

/// A delayed report arrives anywhere from just in time to after the relays have drawn another
/// collector. Its stamp tells them of a queue that is not there.
const DELAY_WITHIN: Duration = Duration::from_millis(600);

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum AgentMode {
    /// Gives a different verdict on each path, in its receipts and in its witnesses
    TwoVerdicts,
    /// Claims to match, and signs verdict commitments (seals) that the querier cannot open
    BadSeal,
    /// Adds a small-order point to its Ed25519 signatures, on which verifiers can disagree
    SmallOrder,
    /// Sends hellos, receipts and witnesses without end, and forges its neighbours' replies on the
    /// LAN
    Flood,
    /// Sends a bad tag, which spoils every aggregate that includes its receipt
    BadTag,
    /// Claims to match, and never signs
    NeverSign,
    /// As a collector, never reports its segment's receipts
    DropSegment,
    /// As a collector, reports late
    DelaySegment,
    /// As a collector, changes its segment's receipts
    GarbleSegment,
    /// Answers every other sweep, and so is always waited for
    Flap,
}

impl AgentMode {
    /// Whether an agent in this mode may give a verdict that is not its own, or none.
    pub fn changes_own_verdict(self) -> bool {
        !matches!(
            self,
            Self::SmallOrder | Self::DropSegment | Self::DelaySegment | Self::GarbleSegment
        )
    }
}

/// The secrets that an attacker finds on a host, and a seed for the attacker's random choices.
pub struct Stolen {
    pub key: SecretKey,
    pub credentials: Credentials,
    pub seed: u64,
}

/// Behaves as the shipped agent until it is given a hostile mode.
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
    pub fn set_mode(&mut self, mode: Option<AgentMode>, steal: impl FnOnce() -> Stolen) {
        if mode != self.hostile.as_ref().map(|hostile| hostile.mode) {
            self.hostile =
                mode.map(|mode| HostileAgent::new(mode, steal(), self.shipped.run()).into());
        }
    }
}

impl Node for CorruptibleAgent {
    fn receive(&mut self, now: Time, from: SocketAddr, datagram: &[u8], out: &mut Outbox) {
        let Some(hostile) = &mut self.hostile else {
            return self.shipped.receive(now, from, datagram, out);
        };
        Frame::parse(datagram).and_then(|frame| hostile.watch(from, frame, out));
        let mut honest = Outbox::default();
        self.shipped.receive(now, from, datagram, &mut honest);
        honest.iter().for_each(|datagram| hostile.tamper(now, datagram, out));
    }

    fn wake(&mut self, now: Time, out: &mut Outbox) {
        let Some(hostile) = &mut self.hostile else { return self.shipped.wake(now, out) };
        let mut honest = Outbox::default();
        self.shipped.wake(now, &mut honest);
        honest.iter().for_each(|datagram| hostile.tamper(now, datagram, out));
        hostile.delayed.send_due(now, out);
        if hostile.flood_at.is_some_and(|at| at <= now) {
            hostile.flood(now, out);
        }
    }

    fn wake_at(&self) -> Option<Time> {
        let Some(hostile) = &self.hostile else { return self.shipped.wake_at() };
        [self.shipped.wake_at(), hostile.flood_at, hostile.delayed.next_at()]
            .into_iter()
            .flatten()
            .min()
    }
}

struct HostileAgent {
    mode: AgentMode,
    key: SecretKey,
    run: u32,
    credentials: Credentials,
    links: Vec<(SocketAddr, LinkKey)>,
    lan_key: LinkKey,
    /// Oldest first.
    sweeps: VecDeque<SignedSweep>,
    delayed: ResendQueue,
    flood_at: Option<Time>,
    /// The flood's hellos that relays have challenged, each with its cookie.
    challenges: Vec<FromAgent>,
    rng: StdRng,
}

impl HostileAgent {
    fn new(mode: AgentMode, Stolen { key, credentials, seed }: Stolen, run: u32) -> Self {
        let relays = credentials.store_config.relays.iter();
        let links = relays.filter_map(|it| Some((it.address, LinkKey::between(&key, &it.key)?)));
        Self {
            links: links.collect(),
            lan_key: LinkKey::of_store(
                &credentials.keys.question_secret,
                credentials.store_config.store,
            ),
            mode,
            key,
            run,
            credentials,
            sweeps: VecDeque::new(),
            delayed: ResendQueue::default(),
            challenges: Vec::new(),
            flood_at: (mode == AgentMode::Flood).then(Time::default),
            rng: StdRng::seed_from_u64(seed),
        }
    }

    fn watch(&mut self, from: SocketAddr, frame: Frame<'_>, out: &mut Outbox) -> Option<()> {
        let id = match frame.kind {
            Kind::ToAgent => match frame.peek()? {
                ToAgent::Ask { sweep, .. } => sweep,
                ToAgent::Welcome { .. }
                | ToAgent::Greeting { .. }
                | ToAgent::Knocked { .. }
                | ToAgent::Queriers { .. }
                | ToAgent::Piece { .. }
                | ToAgent::Page { .. }
                | ToAgent::Queued { .. } => {
                    return None;
                }
                ToAgent::Challenge { nonce, cookie, .. } => {
                    self.flood_at?;
                    // Each of these may be challenged again by every relay, and so multiply.
                    self.challenges.truncate(MAX_CHALLENGES - 1);
                    self.challenges.push(flooding_hello(nonce.try_into().ok()?, Some(cookie)));
                    return None;
                }
            },
            Kind::Poll => frame.peek::<Poll>()?.sweep,
            _ => return None,
        };
        self.sweep(id).is_none().then_some(())?;
        let sweep = SignedSweep::parse(id, frame.sweep)?;
        self.sweeps.drain(..self.sweeps.len().saturating_sub(MAX_SWEEPS - 1));
        self.sweeps.push_back(sweep);

        // A store's agents share the LAN's key, so any of them can answer a poll for all.
        (self.mode == AgentMode::Flood && frame.kind == Kind::Poll).then_some(())?;
        for seat in frame.peek::<Poll>()?.wanted.iter() {
            let receipt = Receipt { ciphertext: 0.into(), tag: self.rng.random(), run: None };
            let message = ToCollector { sweep: id, seat, receipt };
            out.write(from, 1, |buffer| {
                self.lan_key.write(buffer, Kind::ToCollector, frame.id, &message, &[]);
            });
        }
        Some(())
    }

    fn sweep(&self, id: SweepId) -> Option<&SignedSweep> {
        self.sweeps.iter().rfind(|sweep| sweep.id() == id)
    }

    fn tamper(&mut self, now: Time, datagram: Datagram<'_>, out: &mut Outbox) {
        let Datagram { to, bytes, copies } = datagram;
        let frame = Frame::parse(bytes).expect("the shipped agent's datagrams parse");
        let path = self.links.iter().position(|&(address, _)| address == to);
        match (frame.kind, path, frame.peek()) {
            // Its honest self would give its lies away.
            _ if self.credentials.store_config.direct.contains(&to) => {}
            (Kind::FromAgent, _, Some(FromAgent::Collected { .. }))
                if self.mode == AgentMode::DelaySegment =>
            {
                (0..copies)
                    .for_each(|_| self.delayed.add(now, DELAY_WITHIN, datagram, &mut self.rng));
            }
            (Kind::FromAgent, Some(path), Some(message)) => {
                if let Some(message) = self.rewrite(path, message) {
                    self.send(path, &message, copies, out);
                }
            }
            (Kind::ToCollector, ..) => {
                let Some(honest) = frame.peek::<ToCollector>() else { return };
                let Some(receipt) = self.receipt(honest.sweep, 0, honest.receipt) else { return };
                out.write(to, copies, |buffer| {
                    let message = ToCollector { receipt, ..honest };
                    self.lan_key.write(buffer, Kind::ToCollector, frame.id, &message, &[]);
                });
            }
            _ => out.push(to, bytes, copies),
        }
    }

    /// The message to send over a path in place of `honest`, if any.
    fn rewrite(&mut self, path: usize, honest: FromAgent) -> Option<FromAgent> {
        Some(match honest {
            FromAgent::Hello { .. }
            | FromAgent::Greeting(_)
            | FromAgent::Knock(_)
            | FromAgent::Text { .. }
            | FromAgent::Short { .. }
            | FromAgent::Want(_) => honest,
            FromAgent::Receipt { sweep, receipt, echo } => {
                FromAgent::Receipt { sweep, receipt: self.receipt(sweep, path, receipt)?, echo }
            }
            FromAgent::Witnesses { sweep, witnesses, echo } => {
                let rewrite = |(query, seal, signature)| match self
                    .rewrite(path, FromAgent::Witness { sweep, query, seal, signature, echo })?
                {
                    FromAgent::Witness { query, seal, signature, .. } => {
                        Some((query, seal, signature))
                    }
                    _ => None,
                };
                FromAgent::Witnesses {
                    sweep,
                    witnesses: witnesses.into_iter().filter_map(rewrite).collect(),
                    echo,
                }
            }
            FromAgent::Collected { sweep, receipts, echo } => FromAgent::Collected {
                sweep,
                receipts: self.aggregate(sweep, path, &receipts)?,
                echo,
            },
            FromAgent::Witness { sweep, query, seal, .. } => {
                self.witness(sweep, query, path, seal)?
            }
        })
    }

    /// The false verdict to claim over a path, or `None` to tell the truth.
    fn claim(&self, path: usize) -> Option<Verdict> {
        match self.mode {
            AgentMode::TwoVerdicts => {
                Some([Verdict::Match, Verdict::NoMatch, Verdict::Error][path % 3])
            }
            AgentMode::BadSeal | AgentMode::NeverSign => Some(Verdict::Match),
            _ => None,
        }
    }

    fn receipt_key(&self) -> ReceiptKey {
        ReceiptKey::new(&self.credentials.keys.agent_secret).of_run(self.run)
    }

    fn receipt(&self, sweep: SweepId, path: usize, honest: Receipt) -> Option<Receipt> {
        let (SignedSweep { sweep, digest, .. }, it) = (self.sweep(sweep)?, &self.credentials);
        match (self.mode, self.claim(path)) {
            (_, Some(verdict)) => {
                let verdicts = std::iter::repeat(verdict).collect();
                // Its encrypted fingerprints serve as invented ones, for which it has no text.
                let invented = &honest.ciphertext.fingerprints;
                let claimed = self.receipt_key().seal_with(
                    digest,
                    it.agent,
                    sweep.queries(),
                    verdicts,
                    invented,
                );
                Some(Receipt { run: honest.run, ..claimed })
            }
            (AgentMode::BadTag, _) => Some(Receipt { tag: !honest.tag, ..honest }),
            (AgentMode::Flap, _) => sweep.serial.number.is_multiple_of(2).then_some(honest),
            _ => Some(honest),
        }
    }

    /// Replaces this agent's own receipt in the collected aggregate with the receipt that it
    /// claims.
    fn aggregate(&self, sweep: SweepId, path: usize, honest: &Aggregate) -> Option<Aggregate> {
        (self.mode != AgentMode::DropSegment).then_some(())?;
        let (it, mut changed) = (&self.credentials, Aggregate::default());
        let (digest, (_, own)) =
            (self.sweep(sweep)?.digest, PartId::of(it.store_config.store, it.seat));
        for (seat, mut ciphertext) in honest.iter() {
            let run = honest.run_of(seat);
            let receipt = if seat == own {
                let tag = self.receipt_key().tag(&digest, it.agent, ciphertext);
                let claimed = self.receipt(sweep, path, Receipt { ciphertext, tag, run })?;
                Receipt { tag: claimed.tag ^ tag, ..claimed }
            } else {
                // Under a stream cipher, flipping this bit turns a match into a non-match, and the
                // reverse.
                ciphertext.verdicts ^= u128::from(self.mode == AgentMode::GarbleSegment);
                Receipt { ciphertext, tag: 0, run }
            };
            changed.insert(seat, receipt);
        }
        changed.tag ^= honest.tag;
        Some(changed)
    }

    fn witness(&mut self, id: SweepId, query: u8, path: usize, honest: Seal) -> Option<FromAgent> {
        let (random, sweep, it) = (Bytes(self.rng.random()), self.sweep(id)?, &self.credentials);
        let digest = sweep.query(query).map(|it| it.digest()).unwrap_or_default();
        let seal = match (self.mode, self.claim(path)) {
            (AgentMode::NeverSign, _) => return None,
            (AgentMode::BadSeal, _) => Seal { hash: random, ..honest },
            (_, Some(verdict)) => {
                let (expressions, _) = sweep.sweep.decrypt(&it.keys.question_secret)?;
                let opening = Opening::new(&it.keys.agent_secret, &digest, verdict);
                opening.seal(expressions.get(usize::from(query))?.prompt.wording())
            }
            (_, None) => honest,
        };
        let text = Witness::signed_bytes(&digest, it.agent, &seal);
        let signature = match self.mode {
            AgentMode::SmallOrder => sign_with_small_order_part(&self.key, &text, &mut self.rng),
            _ => self.key.sign(&text),
        };
        Some(FromAgent::Witness { sweep: id, query, seal, signature, echo: Default::default() })
    }

    /// Each hello claims a new segment, each receipt lies about the uplink's delay, and each witness
    /// is validly signed over a seal that cannot be opened.
    fn flood(&mut self, now: Time, out: &mut Outbox) {
        self.flood_at = Some(now + FLOOD_TICK);
        let mut messages = std::mem::take(&mut self.challenges);
        messages.push(flooding_hello(self.rng.random(), None));
        if let Some(sweep) = self.sweeps.back().map(SignedSweep::id) {
            let (seal, tag) = (Bytes(self.rng.random()), self.rng.random());
            messages.extend(self.witness(sweep, 0, 0, seal.into()));
            messages.push(FromAgent::Receipt {
                sweep,
                receipt: Receipt { ciphertext: 0.into(), tag, run: None },
                echo: Stamp { sent_ms: self.rng.random(), is_counted: true },
            });
        }
        for path in 0..self.links.len() {
            messages.iter().for_each(|message| self.send(path, message, FLOOD_COPIES, out));
        }
    }

    fn send(&self, path: usize, message: &FromAgent, copies: u8, out: &mut Outbox) {
        let (address, link) = &self.links[path];
        out.write(*address, copies, |buffer| {
            link.write(buffer, Kind::FromAgent, self.credentials.agent.0, message, &[]);
        });
    }
}

/// The nonce is the segment, so that a challenge says which hello to repeat.
fn flooding_hello(segment: u32, cookie: Option<Mac>) -> FromAgent {
    let freshness = Freshness { nonce: segment.into(), cookie };
    FromAgent::Hello { keepalive_s: 0, segment: Some(segment), freshness }
}

/// Makes an RFC 8032 signature with a point of small order added to R. A cofactored verifier
/// accepts it, a cofactorless verifier rejects it, and a careless batch verifier may do either.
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
    fn a_signature_with_a_small_order_part_verifies_both_alone_and_in_a_batch() {
        let (key, mut rng) = (SecretKey::from_seed([1; 32]), StdRng::seed_from_u64(1));
        for _ in 0..50 {
            let odd = sign_with_small_order_part(&key, b"yes", &mut rng);
            assert!(key.public().verify(b"yes", &odd));
            let batch = [odd, key.sign(b"yes")].map(|signature| (key.public(), b"yes", signature));
            assert!(verify_all(&batch, &mut rng));
        }
    }
}
