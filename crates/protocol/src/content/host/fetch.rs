//! One host's way to one item: follow a source on the segment, or become that source and pull from
//! the relays. Whatever either does, a time comes to ask the queriers.

use std::{net::SocketAddr, rc::Rc, time::Duration};

use rand::RngExt;
use tallyproof_registry::StoreConfig;

use super::{
    assembly::{Assembly, Goal},
    neighbourhood::Neighbourhood,
    pull::Pull,
    source::pass_time,
};
use crate::{
    Outbox, Time,
    content::piece::{Label, Piece, pieces_for, sealed_bytes},
    wire::{Call, Kind, Missing, Stock},
};

/// The sweep that brought the news goes first.
const AFTER_SWEEP: Duration = Duration::from_millis(200);
/// Hosts begin at random within this, so that on a segment one speaks and the others hear it.
const LISTEN_WITHIN: Duration = Duration::from_millis(400);
/// Hosts on no segment add this for each seat of their store, since they all call a relay.
const LISTEN_PER_SEAT: Duration = Duration::from_millis(2);
/// A host that has the item says so within this.
pub const OFFER_WITHIN: Duration = Duration::from_millis(100);
const OFFER_EVERY: Duration = Duration::from_millis(400);
/// A source that has been silent for this long has gone.
const SOURCE_TIMEOUT: Duration = Duration::from_millis(1800);
/// A follower says what it lacks once nothing new has come for about this long.
const NEED_AFTER: Duration = Duration::from_millis(400);
/// The same while its source has nothing yet, or has long brought nothing.
const NEED_OF_EMPTY_AFTER: Duration = Duration::from_secs(2);

/// A relay's or source's turn is this, and the time that the store's copies take on a slow uplink.
const LEAST_TURN: Duration = Duration::from_secs(4);
const SLOW_UPLINK_BYTES_PER_S: f64 = 200e3;
/// Each new source gets this many times as long as the last. One that is shunned goes on pulling, so
/// slow relays would otherwise get ever more hosts to serve.
const PATIENCE_GROWS: u32 = 4;
/// The copies that go first, one for each segment.
const SHARED_COPIES: u32 = 4;
/// Where LANs are on, at most one host in this many is expected to need a copy of its own.
const SEATS_PER_COPY: u32 = 5;
/// At 20% loss, this many passes bring a piece to all but 1 host in 3,000.
const LAN_PASSES: u32 = 5;

/// A fleet that can all call within this, for no more bytes to a store than this, calls at once.
const SMALL_FLEET: Duration = Duration::from_millis(100);
const SMALL_BYTES_PER_STORE: usize = 256 << 10;

/// Stores begin on this much over the whole of the spread, and on less over a part of it.
const BYTES_PER_SPREAD: usize = 32 << 10;
/// More takes longer, by the root of its size, up to this. That is two minutes among 400,000 hosts.
const MOST_SPREADS: f64 = 3.0;

pub struct Fetch {
    pub assembly: Rc<Assembly>,
    pub label: Label,
    has: Vec<bool>,
    held: usize,
    role: Role,
    /// Sources that have had their turn.
    shunned: Vec<u32>,
    /// Whether any neighbour has spoken of this item.
    pub has_company: bool,
    /// When the host came to lack it.
    pub since: Time,
    /// Its size, with that of all that the host fetches before it.
    pub bytes_ahead: usize,
    /// The time over which the fleet's stores begin on a large item.
    stagger: Duration,
    /// The store's turn for an item that was replaced before it came. This one waits no longer.
    begins_by: Time,
    /// Where in the queriers' spread this host calls, from 0 to 1.
    place: f32,
}

enum Role {
    /// Other items go first.
    Waiting,
    /// At this time it asks the segment.
    Listening(Time),
    /// It has asked, and becomes the source at this time.
    Seeking(Time),
    Following(Followed),
    Leading {
        pull: Pull,
        offer_at: Time,
    },
}

struct Followed {
    agent: u32,
    address: SocketAddr,
    stock: Stock,
    heard_at: Time,
    /// When the last new piece came.
    gained_at: Time,
    due: Time,
}

impl Fetch {
    pub fn new(
        assembly: Rc<Assembly>,
        (stagger, begins_by): (Duration, Time),
        around: &mut Neighbourhood<'_>,
    ) -> Self {
        Self {
            label: assembly.download.label(),
            has: vec![false; pieces_for(assembly.download.goal.bytes())],
            assembly,
            held: 0,
            role: Role::Waiting,
            shunned: Vec::new(),
            has_company: false,
            since: around.now,
            bytes_ahead: 0,
            stagger,
            begins_by,
            place: around.rng.random(),
        }
    }

    pub fn goal(&self) -> Goal {
        self.assembly.download.goal
    }

    pub fn has(&self) -> &[bool] {
        &self.has
    }

    pub fn stock(&self) -> Stock {
        match self.held {
            0 => Stock::Empty,
            held if held < self.has.len() => Stock::Partial,
            _ => Stock::Whole,
        }
    }

    pub fn set_active(&mut self, is_active: bool, around: &mut Neighbourhood<'_>) {
        match self.role {
            Role::Waiting if is_active => {
                let callers = if around.lan.is_some() { 0 } else { around.store.seats };
                let start = around.within(LISTEN_WITHIN + LISTEN_PER_SEAT * callers);
                let wait = AFTER_SWEEP.max(self.begins_at(around.store) - around.now);
                self.role = Role::Listening(start + wait);
            }
            _ if is_active => {}
            _ => self.role = Role::Waiting,
        }
    }

    pub fn due(&self) -> Time {
        match &self.role {
            Role::Waiting => Time::NEVER,
            Role::Listening(due) | Role::Seeking(due) => *due,
            Role::Following(followed) => followed.due,
            Role::Leading { pull, offer_at } => pull.due.min(*offer_at),
        }
    }

    /// When to ask a querier. Nothing that a relay does can put this off.
    pub fn download_at(&self, store: &StoreConfig, spread: Duration) -> Time {
        let store_bytes = sealed_bytes(self.bytes_ahead) * store.seats as usize;
        let is_small = spread <= SMALL_FLEET && store_bytes <= SMALL_BYTES_PER_STORE;
        let patience = match is_small || matches!(self.goal(), Goal::Doubted(_)) {
            true => Duration::ZERO,
            false => 2 * self.turn(store) + LAN_PASSES * pass_time(pieces_for(self.bytes_ahead)),
        };
        self.begins_at(store) + patience + spread.mul_f32(self.place)
    }

    /// When the store first turns to its relays. If all did at once, the machines that they share
    /// would have no time for questions.
    pub fn begins_at(&self, store: &StoreConfig) -> Time {
        let place = f64::from(store.store.0.reverse_bits()) / f64::from(u32::MAX);
        let size = self.bytes_ahead as f64 / BYTES_PER_SPREAD as f64;
        let share = size.min(size.sqrt()).min(MOST_SPREADS);
        (self.since + self.stagger.mul_f64(place * share)).min(self.begins_by.max(self.since))
    }

    fn turn(&self, store: &StoreConfig) -> Duration {
        let own_copies = match (self.has_company, store.lan) {
            (true, _) => 0,
            (false, true) => store.seats / SEATS_PER_COPY,
            (false, false) => store.seats,
        };
        let bytes = sealed_bytes(self.bytes_ahead) as f64 * f64::from(SHARED_COPIES + own_copies);
        LEAST_TURN + Duration::from_secs_f64(bytes / SLOW_UPLINK_BYTES_PER_S)
    }

    pub fn lacks(&self, piece: Piece<'_>) -> bool {
        piece.label == self.label && self.has.get(piece.index) != Some(&true)
    }

    /// Takes a piece that it lacks. Returns whether it was genuine.
    pub fn take(&mut self, now: Time, piece: Piece<'_>) -> bool {
        let is_genuine = self.assembly.admit(piece);
        if is_genuine {
            self.has.resize(piece.count, false);
            (self.has[piece.index], self.held) = (true, self.held + 1);
            if let Role::Following(followed) = &mut self.role {
                (followed.gained_at, followed.due) = (now, now + NEED_AFTER);
            }
        }
        is_genuine
    }

    pub fn hear_relay(&mut self, relay: u32, stamp: u32, rest: Duration, around: &Neighbourhood) {
        if let Role::Leading { pull, .. } = &mut self.role
            && pull.relay(around).is_some_and(|it| it.id == relay)
        {
            pull.hear(around.now, stamp, rest);
        }
    }

    pub fn hear_neighbour(
        &mut self,
        (agent, address): (u32, SocketAddr),
        offer: Option<Stock>,
        around: &mut Neighbourhood<'_>,
    ) {
        let now = around.now;
        self.has_company = true;
        let Some(stock) = offer else {
            match &mut self.role {
                // Whoever asked goes first, and this host need not ask again.
                Role::Listening(_) => {
                    self.role = Role::Seeking(around.within(LISTEN_WITHIN) + 3 * OFFER_WITHIN);
                }
                Role::Leading { offer_at, .. } => *offer_at = (now + OFFER_WITHIN).min(*offer_at),
                _ => {}
            }
            return;
        };
        let rival = match &mut self.role {
            Role::Waiting => return,
            Role::Following(it) if it.agent == agent => {
                if it.stock == Stock::Empty && stock != Stock::Empty {
                    it.due = it.due.min(now + NEED_AFTER);
                }
                (it.stock, it.heard_at) = (stock, now);
                return;
            }
            Role::Following(it) => Some((it.agent, it.stock)),
            Role::Leading { .. } => Some((around.agent.0, Stock::Partial)),
            Role::Listening(_) | Role::Seeking(_) => None,
        };
        let is_better = rival.is_none_or(|rival| self.rank((agent, stock)) > self.rank(rival));
        if is_better && !self.shunned.contains(&agent) {
            let due = around.within(need_after(stock));
            let followed = Followed { agent, address, stock, heard_at: now, gained_at: now, due };
            self.role = Role::Following(followed);
        }
    }

    /// Orders sources alike at every host, and differently for each item.
    fn rank(&self, (agent, stock): (u32, Stock)) -> (bool, u32) {
        (stock == Stock::Whole, agent ^ self.draw())
    }

    fn draw(&self) -> u32 {
        u64::from_be_bytes(self.label.0) as u32
    }

    pub fn wake(&mut self, around: &mut Neighbourhood<'_>, out: &mut Outbox) {
        let (now, turn, label, stock) =
            (around.now, self.turn(around.store), self.label, self.stock());
        let patience =
            turn.saturating_mul(PATIENCE_GROWS.saturating_pow(self.shunned.len() as u32));
        match &mut self.role {
            Role::Waiting => {}
            Role::Listening(_) if around.lan.is_some() => {
                around.broadcast(Call { label, offer: None }, &[], out);
                self.role = Role::Seeking(now + 2 * OFFER_WITHIN);
            }
            // A store's hosts all begin with one relay, so that one measure paces its uplink.
            Role::Listening(_) | Role::Seeking(_) => {
                let pull = Pull::new(now, around.store.store.index() + self.shunned.len());
                self.role =
                    Role::Leading { pull, offer_at: around.lan.map_or(Time::NEVER, |_| now) };
            }
            Role::Following(it)
                if now - it.heard_at > SOURCE_TIMEOUT || now - it.gained_at > patience =>
            {
                self.shunned.extend((now - it.gained_at > patience).then_some(it.agent));
                self.role = Role::Listening(around.within(LISTEN_WITHIN));
            }
            Role::Following(it) => {
                let backoff = ((now - it.gained_at) / 2).min(NEED_OF_EMPTY_AFTER);
                it.due = now + need_after(it.stock).max(backoff);
                if let Some((_, key)) = around.lan {
                    let missing = Missing::new(label, &self.has);
                    out.write(it.address, 1, |to| {
                        key.write(to, Kind::ToSource, it.agent, &missing, &[]);
                    });
                }
            }
            Role::Leading { pull, offer_at } => {
                if *offer_at <= now {
                    *offer_at = now + OFFER_EVERY;
                    around.broadcast(Call { label, offer: Some(stock) }, &[], out);
                }
                if pull.due <= now {
                    pull.move_on_if_due(now, turn);
                    pull.ask((Missing::new(label, &self.has), self.has_company), around, out);
                }
            }
        }
    }

    /// Tells any relay that it need send no more.
    pub fn end(mut self, around: &Neighbourhood<'_>, out: &mut Outbox) {
        if let Role::Leading { pull, .. } = &mut self.role {
            pull.ask((Missing::new(self.label, &[]), false), around, out);
        }
    }
}

fn need_after(stock: Stock) -> Duration {
    if stock == Stock::Empty { NEED_OF_EMPTY_AFTER } else { NEED_AFTER }
}
