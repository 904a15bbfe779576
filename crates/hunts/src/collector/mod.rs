//! A querier's side of the direct path: it asks each host that owes an answer, until that is in.

mod line;
mod talk;

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::time::Duration;

use tallyproof_protocol::wire::{Frame, Kind, LinkKey};
use tallyproof_protocol::{Outbox, Time};
use tallyproof_registry::{AgentId, StoreId};

use self::line::Line;
use self::talk::{Moment, Talk};
use crate::messages::{Answer, Ask, Piece, Request};
use crate::results::Taken;
use crate::terms::HuntId;

/// Requests a second, to the whole fleet. A stack starts at the first and doubles it this often, so
/// that its common elements are known by the time that most hosts are asked.
const FIRST_RATE: f64 = 1000.0;
const DOUBLES_EVERY: Duration = Duration::from_millis(300);
/// The full rate asks the whole fleet once in this long, within these bounds. A higher one delays
/// questions, and ends no sooner, since the largest stores on narrow lines are the last.
const FLEET_IN_S: f64 = 9.0;
const FULL_RATES: (f64, f64) = (2000.0, 45_000.0);
/// One call of [`Collector::send`] makes up for no more time than this.
const LONGEST_STEP: Duration = Duration::from_millis(20);

/// A host that is not ready is asked again after this long, or later if that would be more than so
/// many hosts a second.
const REST: Duration = Duration::from_secs(4);
const RESTED_RATE: u32 = 5000;

/// The hunts that a collector works for.
pub trait Book {
    /// The key of the host's direct path, if it is still a member.
    fn key(&self, agent: AgentId) -> Option<LinkKey>;

    /// What the host still owes.
    fn asks(&self, agent: AgentId) -> impl Iterator<Item = (HuntId, Ask)>;

    /// The Unix time by the queriers' clocks. It may be a little old.
    fn now_s(&self) -> i64;

    /// Takes an answer from this run of the host's agent, which was asked no earlier than `asked_s`.
    fn take(&self, agent: AgentId, run: u32, asked_s: i64, answer: Answer) -> Taken;
}

/// A host that owes an answer, and may be running.
#[derive(Clone, Copy)]
pub struct Debtor {
    pub agent: AgentId,
    pub store: StoreId,
    pub address: SocketAddr,
}

pub struct Collector {
    id: u32,
    talks: HashMap<AgentId, Talk, foldhash::fast::RandomState>,
    lines: BTreeMap<StoreId, Line>,
    /// The store whose turn is next.
    turn: StoreId,
    full_rate: f64,
    slowed_at: Time,
    sent_at: Time,
}

impl Collector {
    /// `id` must be random.
    pub fn new(id: u32) -> Self {
        let (talks, lines, slowed_at, sent_at) = Default::default();
        Self { id, talks, lines, turn: StoreId(0), full_rate: FULL_RATES.0, slowed_at, sent_at }
    }

    /// From now on it asks just these hosts, of so many that are `registered`. They must be in order of ID.
    pub fn set_debtors(&mut self, debtors: &[Debtor], registered: u32) {
        self.full_rate = (f64::from(registered) / FLEET_IN_S).clamp(FULL_RATES.0, FULL_RATES.1);
        self.talks.retain(|agent, _| debtors.binary_search_by_key(agent, |it| it.agent).is_ok());
        for &Debtor { agent, store, address } in debtors {
            let begin = || {
                self.lines.entry(store).or_default().add(agent);
                Talk::new(store, address)
            };
            self.talks.entry(agent).or_insert_with(begin).address = address;
        }
        self.talks.shrink_to(2 * self.talks.len());
        self.lines.retain(|_, line| !line.is_empty() && !self.talks.is_empty());
    }

    /// A hunt for many hosts' values has begun.
    pub fn start_slowly(&mut self, now: Time) {
        self.slowed_at = now;
    }

    /// Any hunt has begun, so no host rests any longer.
    pub fn hurry(&mut self, now: Time) {
        for (&agent, talk) in self.talks.iter_mut().filter(|it| it.1.is_resting()) {
            self.lines.entry(talk.store).or_default().schedule(agent, talk, now);
        }
    }

    pub fn is_idle(&self) -> bool {
        self.talks.is_empty()
    }

    /// The hosts that have had many tries in vain.
    pub fn unreached(&self) -> impl Iterator<Item = AgentId> {
        self.talks.iter().filter(|it| it.1.is_unreached()).map(|it| *it.0)
    }

    /// Sends the requests that are due, as far as the rates allow. Call it every few milliseconds.
    pub fn send(&mut self, now: Time, book: &impl Book, out: &mut Outbox) {
        let moment = Moment { sent_ms: self.origin_ms() + now.micros / 1000, unix_s: book.now_s() };
        let doublings = (now - self.slowed_at).div_duration_f64(DOUBLES_EVERY);
        let rate = (FIRST_RATE * doublings.exp2()).min(self.full_rate);
        let step = (now - std::mem::replace(&mut self.sent_at, now)).min(LONGEST_STEP);
        let mut allowed = (rate * step.as_secs_f64()).ceil() as usize;
        let rest = REST.max(Duration::from_secs(1) * self.talks.len() as u32 / RESTED_RATE);
        // A store's turn is in proportion to its hosts, or the large ones would all be left for last.
        let hosts_per_request = self.talks.len().div_ceil(2 * self.lines.len().max(1)).max(1);
        let in_turn = self.lines.range(self.turn..).chain(self.lines.range(..self.turn));
        let ready = in_turn.filter(|it| it.1.is_ready(now)).map(|it| *it.0);
        let mut ready = Vec::from_iter(ready.take(allowed));
        while allowed > 0 && !ready.is_empty() {
            ready.retain(|store| {
                let Some(line) = self.lines.get_mut(store) else { return false };
                for _ in 0..line.hosts().div_ceil(hosts_per_request).max(1).min(allowed) {
                    let Some((agent, due)) = line.next(now) else { return false };
                    let Some(talk) = self.talks.get_mut(&agent).filter(|it| it.due == due) else {
                        continue;
                    };
                    match book.key(agent).zip(talk.want(moment, book.asks(agent))) {
                        Some((key, want)) => {
                            let (copies, sent_ms) = (talk.reply_copies(), moment.sent_ms);
                            let request = Request { collector: self.id, sent_ms, copies, want };
                            let mut bytes = 0;
                            out.write(talk.address, talk.request_copies(), |to| {
                                let start = to.len();
                                key.write_secret(to, Kind::HuntRequest, agent.0, &request);
                                bytes = (to.len() - start) * usize::from(talk.request_copies());
                            });
                            let again_at = line.charge(now, &request, bytes) + talk.note_try();
                            line.schedule(agent, talk, again_at);
                            (allowed, self.turn) = (allowed - 1, StoreId(store.0 + 1));
                        }
                        None if talk.begin_rest() => line.schedule(agent, talk, now + rest),
                        None => drop(self.talks.remove(&agent)),
                    }
                }
                true
            });
        }
    }

    /// Takes any datagram. Returns `None` if it was ignored.
    pub fn receive(&mut self, now: Time, datagram: &[u8], book: &impl Book) -> Option<()> {
        let frame = Frame::parse(datagram).filter(|it| it.kind == Kind::HuntReply)?;
        let (agent, origin_ms) = (AgentId(frame.id), self.origin_ms());
        let talk = self.talks.get_mut(&agent)?;
        let piece: Piece = book.key(agent)?.open_secret(frame)?;
        let (line, echo_ms) = (self.lines.get_mut(&talk.store)?, piece.echo_ms);
        let first_bytes = line::first_bytes(&piece, datagram.len());
        let take = |run, asked_s, answer| book.take(agent, run, asked_s, answer);
        let has_all_asked = talk.take(origin_ms + now.micros / 1000, piece, take)?;
        let sent_at = Time { micros: echo_ms.saturating_sub(origin_ms) * 1000 };
        line.hear(now, agent, sent_at, first_bytes);
        if has_all_asked {
            line.schedule(agent, talk, now + talk.pause());
        }
        Some(())
    }

    /// Where its requests' times begin. A reply echoes only the time, so no reply to another collector
    /// fits a request of this one.
    fn origin_ms(&self) -> u64 {
        u64::from(self.id) << 9
    }
}
