//! The exchange with one host.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use tallyproof_protocol::Time;
use tallyproof_registry::StoreId;

use crate::evaluate::MAX_ASKS;
use crate::messages::{
    ASKS_BYTES, Answer, Ask, FIRST_PIECES, MAX_REPLY_BYTES, PIECE_BYTES, PIECES_AT_ONCE, Piece,
    Reply, ReplyId, Spell, Want,
};
use crate::results::Taken;
use crate::terms::HuntId;

/// After this many tries in vain, a host gets only a request for nothing, this often.
const TRIES: u8 = 8;
const PROBE_EVERY: Duration = Duration::from_secs(4);
/// The longest round trip that a host's tries are spread out for.
const LONGEST_TRIP: Duration = Duration::from_secs(60);

/// A host that has sent this many pieces is asked only once a second. A stolen one could otherwise
/// keep its store's line to itself, by never finishing.
const PIECES_AT_FULL_SPEED: u16 = 1000;

pub struct Talk {
    pub store: StoreId,
    pub address: SocketAddr,
    /// When to ask next. `None` before the first request.
    pub due: Option<Time>,
    /// The requests since the host was last heard.
    tries: u8,
    /// The requests since it last sent any of an answer. A path may pass only short datagrams.
    fruitless: u8,
    pieces: u16,
    /// The round trip of the reply that ended its last silence. It may be far slower than its store.
    trip: Duration,
    phase: Phase,
    /// When the first of the requests that are now open was sent.
    opened: Moment,
    /// The hunts whose last answer was not the host's last word.
    unsettled: Vec<(HuntId, Unsettled)>,
}

#[derive(Clone, Copy, Default)]
pub struct Moment {
    /// As a request has it, and its reply echoes it.
    pub sent_ms: u64,
    /// By the queriers' clocks.
    pub unix_s: i64,
}

enum Phase {
    /// No request is open, so nothing is taken.
    Ready,
    Resting,
    Probed,
    /// With the first hunt that it was asked, which a reply always has room for.
    Asked(HuntId),
    Fetching(HuntId, Box<Assembly>),
}

enum Unsettled {
    /// It is not asked again before the host has rested.
    Later,
    Spell(Spell),
}

struct Assembly {
    reply: ReplyId,
    count: u16,
    pieces: BTreeMap<u16, Vec<u8>>,
    /// The last of those that are on their way.
    last_asked: u16,
}

impl Talk {
    pub fn new(store: StoreId, address: SocketAddr) -> Self {
        Self {
            store,
            address,
            due: None,
            tries: 0,
            fruitless: 0,
            pieces: 0,
            trip: Duration::ZERO,
            phase: Phase::Ready,
            opened: Moment::default(),
            unsettled: Vec::new(),
        }
    }

    pub fn is_resting(&self) -> bool {
        matches!(self.phase, Phase::Resting)
    }

    pub fn is_unreached(&self) -> bool {
        self.fruitless >= TRIES
    }

    fn is_silent(&self) -> bool {
        self.tries >= TRIES
    }

    /// A request is small, and a store's line is wider on its way.
    pub fn request_copies(&self) -> u8 {
        (2 + self.tries / 2).min(3)
    }

    pub fn reply_copies(&self) -> u8 {
        (1 + self.tries / 2).min(3)
    }

    /// How long to wait between a reply and the next request. A host ignores one with the same time
    /// as the last.
    pub fn pause(&self) -> Duration {
        Duration::from_millis(if self.pieces < PIECES_AT_FULL_SPEED { 1 } else { 1000 })
    }

    /// Counts a request. Returns how long to wait once its reply is overdue.
    pub fn note_try(&mut self) -> Duration {
        self.tries = self.tries.saturating_add(1);
        self.fruitless = self.fruitless.saturating_add(1);
        match self.phase {
            Phase::Probed => PROBE_EVERY,
            // The tries must outlast a round trip, since no reply counts after them.
            _ => {
                let spread = 2 * self.trip / TRIES.into();
                self.pause() + spread + Duration::from_millis(50) * u32::from(self.tries - 1)
            }
        }
    }

    /// What to request next, of a host that `owes` these. `None` if there is nothing to ask for now.
    pub fn want(&mut self, now: Moment, owes: impl Iterator<Item = (HuntId, Ask)>) -> Option<Want> {
        if !self.is_silent()
            && let Phase::Fetching(_, assembly) = &mut self.phase
        {
            let missing = (0..assembly.count).filter(|it| !assembly.pieces.contains_key(it));
            let indexes = Vec::from_iter(missing.take(PIECES_AT_ONCE));
            assembly.last_asked = *indexes.last()?;
            return Some(Want::Pieces { reply: assembly.reply, indexes });
        }
        let (mut first, mut asks, mut bytes) = (None, Vec::new(), 0);
        for (hunt, mut ask) in owes {
            match self.unsettled.iter().find(|it| it.0 == hunt) {
                Some((_, Unsettled::Later)) => continue,
                Some((_, Unsettled::Spell(spell))) => ask.spell = spell.clone(),
                None => {}
            }
            if self.is_silent() {
                self.phase = Phase::Probed;
                return Some(Want::Answers(Vec::new()));
            }
            if ask.bytes() > ASKS_BYTES {
                ask.spell = Spell::All;
            }
            bytes += ask.bytes();
            if asks.len() == MAX_ASKS || first.is_some() && bytes > ASKS_BYTES {
                break;
            }
            first.get_or_insert(hunt);
            asks.push(ask);
        }
        if !matches!(self.phase, Phase::Asked(_)) {
            self.opened = now;
        }
        self.phase = Phase::Asked(first?);
        Some(Want::Answers(asks))
    }

    /// For a host that has nothing to be asked now. Returns whether it has later.
    pub fn begin_rest(&mut self) -> bool {
        self.phase = Phase::Resting;
        self.unsettled.drain(..).any(|it| matches!(it.1, Unsettled::Later))
    }

    /// Takes a piece, and hands over the answers once they are whole, with when they were asked for.
    /// Returns whether the last request has brought all that it will, or `None` if the piece is not wanted.
    pub fn take(
        &mut self,
        now_ms: u64,
        piece: Piece,
        take: impl Fn(u32, i64, Answer) -> Taken,
    ) -> Option<bool> {
        let Piece { echo_ms, reply, index, count, bytes } = piece;
        (self.opened.sent_ms..=now_ms).contains(&echo_ms).then_some(())?;
        (index < count && usize::from(count) <= MAX_REPLY_BYTES.div_ceil(PIECE_BYTES))
            .then_some(())?;
        self.pieces = self.pieces.saturating_add(1);
        let (first, whole) = match &mut self.phase {
            Phase::Ready | Phase::Resting => return None,
            Phase::Asked(first) if count == 1 => (*first, bytes),
            Phase::Asked(first) => {
                let (pieces, last_asked) = ([(index, bytes)].into(), FIRST_PIECES - 1);
                let assembly = Assembly { reply, count, pieces, last_asked };
                (self.phase, self.tries) = (Phase::Fetching(*first, assembly.into()), 0);
                return Some(index == last_asked);
            }
            Phase::Fetching(first, assembly)
                if (assembly.reply, assembly.count) == (reply, count) =>
            {
                assembly.pieces.insert(index, bytes).is_none().then_some(())?;
                (self.tries, self.fruitless) = (0, 0);
                if assembly.pieces.len() < count.into() {
                    return Some(index == assembly.last_asked);
                }
                (*first, assembly.pieces.values().flatten().copied().collect())
            }
            // The host is back, or no longer has the reply.
            Phase::Probed | Phase::Fetching(..) if count == 1 => {
                (self.phase, self.tries) = (Phase::Ready, 0);
                self.trip = Duration::from_millis(now_ms - echo_ms).min(LONGEST_TRIP);
                return Some(true);
            }
            Phase::Probed | Phase::Fetching(..) => return None,
        };
        let Reply { run, answers } = Reply::unpack(&whole).unwrap_or_default();
        // A reply to an earlier try, which had other asks, or nonsense. Either way the request is still open.
        if answers.first().is_none_or(|it| it.hunt != first) {
            self.phase = Phase::Asked(first);
            return None;
        }
        (self.phase, self.tries, self.fruitless) = (Phase::Ready, 0, 0);
        for answer in answers.into_iter().take(MAX_ASKS) {
            let hunt = answer.hunt;
            let has_spelled = self.unsettled.extract_if(.., |it| it.0 == hunt).count() > 0;
            self.unsettled.extend(match take(run, self.opened.unix_s, answer) {
                Taken::Done => None,
                Taken::Later => Some((hunt, Unsettled::Later)),
                // Its facts may change faster than it can be asked.
                Taken::Again(_) if has_spelled => Some((hunt, Unsettled::Spell(Spell::All))),
                Taken::Again(spell) => Some((hunt, Unsettled::Spell(spell))),
            });
        }
        Some(true)
    }
}
