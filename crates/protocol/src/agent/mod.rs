//! The agent: gives one verdict on each signed query, returns it as a receipt whenever it is
//! asked, and signs it as a witness when a querier requests that.

mod allowance;
mod cache;
mod content;
mod direct;
mod direct_greetings;
mod former_links;
mod keyring;
mod open;
mod paged;
mod run;
mod segment;
mod tunnels;
mod twins;
mod unabridged;
mod uplink;
mod values;

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};

use arrayvec::ArrayVec;
use constant_time_eq::constant_time_eq;
use rand::{SeedableRng, rngs::SmallRng};

use tallyproof_question::Host;
use tallyproof_registry::{Credentials, MAX_PATHS, PublicKey, RelayId, SecretKey};
use tallyproof_sketch::{Fingerprints, Opening, QueryMask, Receipt, Serial, Verdict, Witness};

pub use self::uplink::crowd_delay;
pub use self::{
    cache::{SweepCache, open_lists},
    keyring::MissingKeys,
    run::{Leave, Silent},
    segment::Subnet,
};
use self::{
    direct::DirectPaths,
    former_links::FormerLinks,
    keyring::{Held, Keyring},
    open::{OpenSweep, OpenSweeps},
    paged::Cue,
    run::Run,
    segment::{Collection, Segment, Share, Step},
    uplink::Uplink,
};
use crate::{
    Node, Outbox, Time,
    binder::Binder,
    content::Holdings,
    rate_limiter::SweepChecks,
    replay_window::ReplayWindow,
    tuning::TUNING,
    wire::{
        DIRECT, Definitions, Errand, Frame, FromAgent, Kind, LinkKey, Mac, More, MovedStore,
        PartId, Poll, Request, Seats, SignedSweep, Stamp, StandIn, SweepId, ToAgent, ToCollector,
        WITNESSES_PER_REPORT, WitnessRequest, split_to_fit,
    },
};

/// Exceeds the number of sweeps that five queriers can have open at once.
const MAX_OPEN_SWEEPS: usize = 64;

/// The most polls that a host answers for one relay in one sweep: enough for four collectors, since
/// a relay replaces one that is silent.
const MAX_POLLS: u32 = 4 * TUNING.poll_attempts as u32;

/// Each host of a segment loses a broadcast on its own, so one copy would leave many to poll again.
const POLL_COPIES: u8 = 2;

/// The most that a poll takes besides its sweep and its other parts.
const POLL_BYTES: usize = 64;

/// A relay can lie about a move, so it hurries the other hellos at most this often.
const MOVE_GAP: std::time::Duration = std::time::Duration::from_secs(10);

/// A poll can be replayed or made up, so it hurries the hellos at most this often.
const GREETING_GAP: Duration = Duration::from_secs(3);

pub struct Agent {
    /// The MACs of the last datagrams that the agent acted on, so that copies are dropped cheaply.
    recent: [Mac; 4],
    open: OpenSweeps,
    evaluated: ReplayWindow,
    binder: Binder<usize, Cue>,
    content: Box<Holdings>,
    /// Those that the facts about indicators come from. `None` on a host whose facts are made up.
    definitions: Option<Arc<Definitions>>,
    segment: Option<Segment>,
    collections: Vec<Collection>,
    uplinks: Vec<Uplink>,
    former: Option<Box<FormerLinks>>,
    /// What each poll needs of them: their relays, and whether any answers. This saves CPU cache misses.
    relays: ArrayVec<RelayId, MAX_PATHS>,
    has_a_link: bool,
    direct: DirectPaths,
    /// If no sweep has come by this time, the agent sends hellos, in case its relays have lost its
    /// address.
    idle_at: Time,
    is_idle: bool,
    /// Whether a sweep has said that the store has other relays than the agent knows.
    has_old_relays: bool,
    has_moved: bool,
    run: Run,
    may_move_at: Time,
    /// When a poll may next hurry the hellos.
    may_greet_at: Time,
    /// Whether new keys have come since a relay last answered.
    is_rekeyed: bool,
    /// The version of the registry in the latest sweep.
    swept_version: u32,
    /// The key that signed it.
    swept_by: Option<PublicKey>,
    wake_at: Time,
    cache: SweepCache,
    host: Arc<Host>,
    keyring: Keyring,
    credentials: Credentials,
    key: SecretKey,
    rng: SmallRng,
}

/// A slot for each relay, and a last one for the queriers, of which only one asks in any sweep.
const SLOTS: usize = MAX_PATHS + 1;

/// The way that a request came, and that its reply goes.
#[derive(Clone, Copy)]
enum Via {
    /// The relay's position in `Agent::uplinks`.
    Relay(usize),
    Querier(SocketAddr, LinkKey),
}

impl Via {
    fn slot(self) -> usize {
        match self {
            Self::Relay(uplink) => uplink,
            Self::Querier(..) => MAX_PATHS,
        }
    }
}

/// A relay or querier that is waiting for a reply.
#[derive(Clone, Copy)]
struct Asker {
    via: Via,
    stamp: Stamp,
    copies: u8,
    stand_in: Option<StandIn>,
}

/// A collector that is waiting for a receipt.
#[derive(Clone, Copy)]
struct Polled {
    collector: u32,
    address: SocketAddr,
    key: LinkKey,
    /// That of the relay or querier that it polls for.
    slot: usize,
    attempt: u8,
    takes_words: bool,
    is_of_other_part: bool,
}

impl Agent {
    pub fn new(
        key: SecretKey,
        credentials: Credentials,
        host: Arc<Host>,
        cache: SweepCache,
        seed: u64,
        now: Time,
    ) -> Self {
        let mut agent = Self {
            recent: Default::default(),
            open: OpenSweeps::default(),
            evaluated: ReplayWindow::default(),
            binder: Binder::for_host(),
            content: Box::default(),
            definitions: None,
            segment: None,
            collections: Vec::new(),
            uplinks: Vec::new(),
            former: None,
            relays: ArrayVec::new(),
            has_a_link: false,
            direct: DirectPaths::new(seed),
            idle_at: next_idle(now),
            is_idle: false,
            has_old_relays: false,
            has_moved: false,
            run: Run::default(),
            may_move_at: now,
            may_greet_at: now,
            is_rekeyed: false,
            swept_version: 0,
            swept_by: None,
            wake_at: now,
            cache,
            host,
            keyring: Keyring::new(&credentials),
            credentials,
            key,
            rng: SmallRng::seed_from_u64(seed),
        };
        agent.link(now);
        agent
    }

    /// Replaces the host's facts. Queries that were already answered keep their verdicts.
    pub fn set_host(&mut self, host: Arc<Host>) {
        self.host = host;
    }

    /// Takes a new store config and new keys. The agent's number and seat must be the same.
    pub fn update(&mut self, credentials: Credentials) {
        // Restored queriers may need a key that this agent has retired by itself.
        let is_news =
            credentials.store_config.version > self.swept_version || self.lacks_keys().is_some();
        let lacks_one = credentials.all_keys().any(|it| self.keyring.find(&it.fleet_key).is_none());
        if credentials.all_keys().ne(self.credentials.all_keys()) || is_news && lacks_one {
            (self.keyring, self.is_rekeyed) = (Keyring::new(&credentials), true);
        }
        (self.keyring.missing_keys, self.credentials) = (None, credentials);
        self.has_old_relays = false;
        self.link(Time::default());
    }

    /// The facts that the latest sweep was evaluated on, or newer ones.
    pub fn host(&self) -> &Arc<Host> {
        &self.host
    }

    pub fn credentials(&self) -> &Credentials {
        &self.credentials
    }

    /// The keys that have been reported missing since the last [`Self::update`].
    pub fn lacks_keys(&self) -> Option<MissingKeys> {
        self.keyring.missing_keys
    }

    /// Joins a segment, or with `None` leaves it, and tells the relays.
    pub fn set_subnet(&mut self, now: Time, subnet: Option<Subnet>) {
        if subnet != self.segment.as_ref().map(|segment| segment.subnet) {
            self.segment = subnet.map(|subnet| Segment { subnet, checks: SweepChecks::default() });
            self.direct.reopen_soon(now);
            self.hello_soon(now);
        }
    }

    /// Whether the time since the last sweep is longer than the queriers ever leave between sweeps,
    /// or sweeps come only through relays that the store has left.
    pub fn is_idle(&self) -> bool {
        self.is_idle || self.has_old_relays
    }

    /// Whether a relay has said, since the last call, that this key's hellos come from more than
    /// one address. That is a clone, or a NAT that has changed its mapping, or a lie. Or the
    /// sweeper may not know this run.
    pub fn take_moved(&mut self) -> bool {
        std::mem::take(&mut self.has_moved)
    }

    /// Whether any of its relays answers.
    pub fn has_a_link(&self) -> bool {
        self.has_a_link
    }

    /// Drops the keys that a rotation has replaced, if that is due. Returns whether they are gone.
    pub fn retire_keys(&mut self, now: Time) -> bool {
        self.keyring.retire_if_due(now);
        self.keyring.find(&self.credentials.keys.fleet_key).is_none()
    }

    /// The errands in the open sweeps whose questions this host matches.
    pub fn errands(&self) -> impl Iterator<Item = &Errand> {
        self.open.iter().flat_map(|open| {
            let texts = open.opened.texts.iter().enumerate();
            let matched = texts.filter(|&(at, _)| open.verdicts.get(at) == Verdict::Match);
            matched.filter_map(|(_, text)| text.prompt.errand.as_ref())
        })
    }

    pub fn set_definitions(&mut self, definitions: Arc<Definitions>) {
        self.definitions = Some(definitions);
    }

    /// Whether all its relays answer.
    pub fn is_linked(&self) -> bool {
        !self.uplinks.is_empty() && self.uplinks.iter().all(Uplink::is_up)
    }

    /// Whether the paths with no relay are open, or have had the time to open.
    pub fn has_knocked(&self) -> bool {
        self.direct.have_been_tried()
    }

    /// The sweep that this datagram would have the agent check and evaluate, if any, and the relay
    /// that has sent it. A poll has none.
    pub fn new_sweep_in(&self, datagram: &[u8]) -> Option<(Option<RelayId>, Serial)> {
        let frame = Frame::parse(datagram)?;
        let (relay, id) = match frame.kind {
            Kind::Poll => (None, frame.peek::<Poll>()?.sweep),
            Kind::ToAgent => match frame.peek()? {
                ToAgent::Ask { relay, sweep, .. } => (Some(relay), sweep),
                _ => return None,
            },
            _ => return None,
        };
        self.open.position(id).is_none().then_some(())?;
        let is_authentic = match relay {
            Some(DIRECT) => self.keyring.iter().any(|held| held.direct.verifies(frame)),
            Some(relay) => {
                self.uplinks.iter().any(|it| it.relay.relay == relay && it.key.verifies(frame))
            }
            None => self.keyring.iter().any(|held| held.lan.verifies(frame)),
        };
        let (serial, _) = is_authentic.then(|| self.cache.peek(id, frame.sweep))??;
        self.evaluated.is_new(serial).then_some((relay, serial))
    }

    /// Matches the uplinks to the relays in the store config. Links to unchanged relays are kept.
    fn link(&mut self, now: Time) {
        let relays = &self.credentials.store_config.relays;
        self.uplinks.retain(|uplink| relays.contains(&uplink.relay));
        self.uplinks.reserve_exact(relays.len().saturating_sub(self.uplinks.len()));
        for relay in relays.iter().take(MAX_PATHS) {
            if self.uplinks.iter().all(|uplink| uplink.relay != *relay) {
                self.uplinks.extend(Uplink::new(&self.key, *relay, now, &mut self.rng));
            }
        }
        self.direct.set(now, &self.credentials.store_config);
        self.set_timer();
    }

    fn take_from_querier(
        &mut self,
        now: Time,
        from: SocketAddr,
        frame: Frame<'_>,
        out: &mut Outbox,
    ) -> Option<()> {
        let key = self.keyring.iter().find(|held| held.direct.verifies(frame))?.direct;
        match frame.peek()? {
            ToAgent::Knocked { nonce, cookie } => {
                let knocked = self.direct.take_reply(now, from, nonce, cookie);
                self.follow_knock(now, (from, key), knocked, out);
                self.set_timer();
                Some(())
            }
            ToAgent::Greeting { greeting, .. } => {
                self.take_direct_greeting(now, (from, key), greeting, out);
                None
            }
            ToAgent::Queriers { registry_version, addresses } => {
                self.direct.follow(now, registry_version, &addresses);
                self.set_timer();
                // The same bytes come again if a lagging querier's store config undoes this.
                None
            }
            ToAgent::Ask { sweep, stamp, copies, request, .. } => {
                let asker = Asker { via: Via::Querier(from, key), stamp, copies, stand_in: None };
                self.take_request(now, (sweep, frame), asker, request, out)
            }
            ToAgent::Page { page, .. } => {
                self.take_page(now, MAX_PATHS, page);
                None
            }
            _ => None,
        }
    }

    fn take_from_relay(&mut self, now: Time, frame: Frame<'_>, out: &mut Outbox) -> Option<()> {
        let (message, was_cut_off) = (frame.peek()?, !self.has_a_link);
        let (ToAgent::Welcome { relay, .. }
        | ToAgent::Ask { relay, .. }
        | ToAgent::Challenge { relay, .. }
        | ToAgent::Piece { relay, .. }
        | ToAgent::Page { relay, .. }
        | ToAgent::Queued { relay, .. }
        | ToAgent::Greeting { relay, .. }) = message
        else {
            return None;
        };
        if let ToAgent::Greeting { greeting, .. } = message
            && self.take_former_greeting(now, frame, (relay, greeting), out).is_some()
        {
            return None;
        }
        let from = self.relays.iter().position(|&it| it == relay)?;
        let uplink = &mut self.uplinks[from];
        uplink.key.verifies(frame).then_some(())?;
        let (sweep, stamp, copies, request) = match message {
            ToAgent::Ask { sweep, stamp, copies, request, .. } => (sweep, stamp, copies, request),
            ToAgent::Knocked { .. } | ToAgent::Queriers { .. } => return None,
            ToAgent::Page { page, .. } => {
                self.take_page(now, from, page);
                return None;
            }
            ToAgent::Piece { .. } | ToAgent::Queued { .. } => {
                self.take_content_from_relay(now, (message, frame.sweep), out);
                return None;
            }
            ToAgent::Challenge { nonce, cookie, .. } => {
                uplink.take_challenge(now, nonce, cookie);
                self.set_timer();
                return None;
            }
            ToAgent::Greeting { greeting, .. } => {
                self.take_greeting(now, (from, greeting), out);
                // One that gets no reply is repeated byte for byte, and must not pass for a copy.
                return None;
            }
            ToAgent::Welcome { next_hello_ms, keys, moved, nonce, .. } => {
                // An agent that has just started is expected to have a new address.
                let has_moved = moved && uplink.was_welcomed();
                self.has_moved |= has_moved;
                self.keyring.compare(self.credentials.store_config.version, keys, was_cut_off);
                let keepalive_s = self.credentials.store_config.keepalive_s;
                let was_up = uplink.is_up();
                let is_answer = uplink.take_welcome(now, (nonce, next_hello_ms), keepalive_s);
                self.is_rekeyed &= !is_answer;
                if is_answer && has_moved && self.may_move_at <= now {
                    self.direct.reopen_soon(now);
                    // The other relays still have the old address, and would be blamed.
                    self.may_move_at = now + MOVE_GAP;
                    let others = self.uplinks.iter_mut().filter(|it| it.relay.relay != relay);
                    others.for_each(|uplink| uplink.hello_at = now);
                    self.greet_at_once(now);
                } else if is_answer && was_cut_off {
                    self.direct.reopen_soon(now);
                    // The network is back, so greet the other relays now. Waiting out the backoff
                    // would leave them without our address for seconds, and they would be blamed.
                    let others = self.uplinks.iter_mut().filter(|uplink| !uplink.is_up());
                    others.for_each(|uplink| uplink.hello_at = now);
                }
                if is_answer && !was_up {
                    self.greet_over_new_link(now, from, out);
                }
                self.set_timer();
                // So that the copies of a first welcome do not pass for later ones.
                return moved.then_some(());
            }
        };
        let asker = Asker { via: Via::Relay(from), stamp, copies, stand_in: None };
        self.take_request(now, (sweep, frame), asker, request, out)
    }

    fn take_request(
        &mut self,
        now: Time,
        (id, frame): (SweepId, Frame<'_>),
        asker: Asker,
        request: Request,
        out: &mut Outbox,
    ) -> Option<()> {
        let more = matches!(request, Request::Witness(_) | Request::Collect { .. })
            .then(|| frame.peek_with_more::<ToAgent>())
            .flatten()
            .map_or_else(More::default, |it| it.1);
        let held = more.get(ToAgent::ALREADY_HELD).unwrap_or_default();
        let asker = Asker { stand_in: more.get(ToAgent::STAND_IN), ..asker };
        let new = self.take_hashes(id, &more);
        self.take_cue(now, (id, frame.sweep), Cue::Ask(asker, request, held), out)
            .or_else(|| self.testify_to_news(id, asker, (request, new), out))
    }

    fn take_cue(
        &mut self,
        now: Time,
        (id, bytes): (SweepId, &[u8]),
        cue: Cue,
        out: &mut Outbox,
    ) -> Option<()> {
        let at = self.evaluate(now, id, (bytes, None), cue)?;
        self.respond(now, at, cue, out)
    }

    fn respond(&mut self, now: Time, at: usize, cue: Cue, out: &mut Outbox) -> Option<()> {
        match cue {
            Cue::Ask(asker, request, held) => self.answer(now, at, asker, (request, held), out),
            Cue::Poll(polled) => self.answer_poll(now, at, polled, out),
        }
    }

    fn answer(
        &mut self,
        now: Time,
        at: usize,
        asker: Asker,
        (request, held): (Request, QueryMask),
        out: &mut Outbox,
    ) -> Option<()> {
        let (Asker { stamp, copies, .. }, from) = (asker, asker.via.slot());
        let (sweep, open) = (self.open[at].id, &mut self.open[at]);
        // A host that has used up its polls takes it that its neighbours have too. Without
        // that, a relay could make every host in turn poll all the others.
        let may_poll = self.segment.is_some() && open.polls[from].count_ones() < MAX_POLLS;
        if asker.stand_in.is_some() {
            let Request::Collect { expected, absent } = request else { return None };
            let is_large = self.credentials.store_config.seats > StandIn::SEATS_WITHOUT;
            (may_poll && is_large).then_some(())?;
            return self.collect(now, at, asker, (expected, absent), out);
        }
        let allowance = match request {
            // No answer is waiting for these any more. A receipt may still reach its late record.
            Request::Witness(_) | Request::Text(_) if open.has_ended(now) => return None,
            Request::Witness(_) => &mut open.witnesses[from],
            Request::Text(_) => &mut open.texts[from],
            _ => &mut open.receipts[from],
        };
        let copies = match asker.via {
            Via::Relay(_) => allowance.take(now - open.opened_at, stamp, copies)?,
            Via::Querier(..) => allowance.take_for_querier(now - open.opened_at, stamp, copies)?,
        };
        let asker = Asker { copies, ..asker };
        match request {
            Request::Collect { expected, absent } if may_poll => {
                self.collect(now, at, asker, (expected, absent), out);
            }
            Request::Receipt | Request::Collect { .. } => {
                let receipt = self.receipt(now, at)?;
                self.reply(asker, &FromAgent::Receipt { sweep, receipt, echo: stamp }, out);
            }
            Request::NamedReceipt => {
                self.note_asked_for_name(now);
                let receipt = Receipt { run: Some(self.run.id), ..self.receipt(now, at)? };
                self.reply(asker, &FromAgent::Receipt { sweep, receipt, echo: stamp }, out);
            }
            Request::Witness(request) => self.testify(at, asker, (request, held), out),
            Request::Text(request) => _ = self.send_texts(at, asker, request, out),
        }
        Some(())
    }

    fn take_poll(
        &mut self,
        now: Time,
        from: SocketAddr,
        frame: Frame<'_>,
        out: &mut Outbox,
    ) -> Option<()> {
        let (part, seat) = self.place();
        let (poll, more) = frame.peek_with_more::<Poll>()?;
        let wanted = if poll.part == part {
            poll.wanted
        } else {
            (poll.part.store == part.store).then_some(())?;
            let others: Vec<(u32, &[u8])> = more.get(Poll::OTHER_PARTS)?;
            Seats::try_from(others.iter().find(|it| it.0 == part.number)?.1).ok()?
        };
        self.segment.as_ref().filter(|segment| segment.contains(from))?;
        if !self.has_a_link() && self.may_greet_at <= now {
            self.overhear(now, poll.sweep, frame);
        }
        wanted.contains(seat).then_some(())?;
        let key = self.keyring.iter().find(|held| held.lan.verifies(frame))?.lan;
        let uplink = self.relays.iter().position(|&it| it == poll.relay);
        let polled = Polled {
            collector: frame.id,
            address: from,
            key,
            slot: uplink.or((poll.relay == DIRECT).then_some(MAX_PATHS))?,
            attempt: poll.attempt,
            takes_words: more.get::<()>(Poll::TAKES_FINGERPRINTS).is_some(),
            is_of_other_part: poll.part != part,
        };
        self.take_cue(now, (poll.sweep, frame.sweep), Cue::Poll(polled), out)
    }

    fn answer_poll(&mut self, now: Time, at: usize, poll: Polled, out: &mut Outbox) -> Option<()> {
        // An older collector would misread this receipt, and spoil its neighbours' too.
        (poll.takes_words || self.open[at].opened.signed.sweep.receipt_words() == 0)
            .then_some(())?;
        let number =
            u64::from(poll.collector) * u64::from(TUNING.poll_attempts) + u64::from(poll.attempt);
        let (bit, polls) = (1 << (number % 64), &mut self.open[at].polls[poll.slot]);
        (*polls & bit == 0 && polls.count_ones() < MAX_POLLS).then_some(())?;
        *polls |= bit;
        let reply = ToCollector {
            sweep: self.open[at].id,
            seat: self.place().1,
            receipt: self.receipt(now, at)?,
        };
        // Polling again takes only milliseconds, so the reply to a collector's first poll is sent
        // once.
        let copies = if poll.attempt == 1 { 1 } else { TUNING.copies };
        let part = poll.is_of_other_part.then(|| self.place().0.number);
        let more = More::default().with_any(ToCollector::PART, part);
        out.write(poll.address, copies, |buffer| {
            poll.key.write_with(buffer, (Kind::ToCollector, poll.collector), (&reply, &more), &[]);
        });
        Some(())
    }

    /// Relays ask nothing of a host whose hellos have stopped, and a rotation renames the segment in
    /// which they would have it polled. So a poll for others may be its only sign that it is back.
    /// Anyone can make one up, so it only makes the host ask its relays.
    fn overhear(&mut self, now: Time, id: SweepId, poll: Frame<'_>) {
        let is_behind = self.cache.peek(id, poll.sweep).is_some_and(|it| self.is_newer(it.1));
        if is_behind || self.is_rekeyed && self.keyring.iter().any(|it| it.lan.verifies(poll)) {
            self.may_greet_at =
                now + GREETING_GAP + crowd_delay(self.credentials.store_config.seats);
            self.hello_soon(now);
        }
    }

    fn take_for_collection(&mut self, now: Time, frame: Frame<'_>, out: &mut Outbox) -> Option<()> {
        self.segment.as_ref()?;
        self.keyring.iter().find(|held| held.lan.verifies(frame))?;
        let (ToCollector { sweep, seat, receipt }, more) = frame.peek_with_more()?;
        let part = more.get(ToCollector::PART).unwrap_or(self.place().0.number);
        let at = self.collections.iter().position(|it| it.sweep == sweep)?;
        for share in self.collections[at].take(now, (part, seat), receipt) {
            let Share { receipts, askers, .. } = &self.collections[at].shares()[share];
            let late = FromAgent::Collected { sweep, receipts: receipts.clone(), echo: None };
            askers.iter().for_each(|&asker| self.reply(asker, &late, out));
        }
        self.wake_at = self.collections[at].due.map_or(self.wake_at, |it| it.min(self.wake_at));
        Some(())
    }

    /// The sweep's index in `open`. A new sweep is first verified and evaluated. A false one counts
    /// against the segment if it came in a poll, and otherwise against the path that brought it.
    ///
    /// `whole` is the same sweep with the pages that the cue has waited for.
    fn evaluate(
        &mut self,
        now: Time,
        id: SweepId,
        (bytes, whole): (&[u8], Option<&SignedSweep>),
        cue: Cue,
    ) -> Option<usize> {
        if let Some(at) = self.open.position(id) {
            return Some(at);
        }
        self.keyring.retire_if_due(now);
        let (serial, registry_version) = self.cache.peek(id, bytes)?;
        self.evaluated.is_new(serial).then_some(())?;
        let bound = match whole.is_none().then(|| self.cache.paged(id, bytes)).flatten() {
            Some(paged) => Some(self.bind(now, paged, cue)?),
            None => None,
        };
        let (slot, is_poll) = match cue {
            Cue::Ask(asker, ..) => (asker.via.slot(), false),
            Cue::Poll(polled) => (polled.slot, true),
        };
        let checks = match self.uplinks.get_mut(slot) {
            _ if is_poll => &mut self.segment.as_mut()?.checks,
            Some(uplink) => &mut uplink.checks,
            None => &mut self.direct.checks,
        };
        // Whether the sweep is too late for a retired key. A store config may be ahead of the sweeps.
        let has_same_key = self.keyring.iter().last().map(|it| it.keys.fleet_key) == self.swept_by;
        let is_current = registry_version >= self.swept_version
            && (has_same_key || registry_version >= self.credentials.store_config.version);
        checks.allows(now, is_current).then_some(())?;
        let Some(opened) = self.cache.open(id, (bytes, whole.or(bound.as_ref())), &self.keyring)
        else {
            checks.note_failure(now, is_current);
            if !is_poll && self.is_newer(registry_version) {
                self.keyring.missing_keys = self.keyring.missing_keys.max(Some(MissingKeys::Swept));
            }
            return None;
        };
        self.keyring.note_use(now, &opened.signed_by);
        self.evaluated.mark(serial);
        (self.swept_version, self.swept_by) = (registry_version, Some(opened.signed_by));
        // A sweep that came round the relays does not show that they work.
        if slot < MAX_PATHS {
            (self.idle_at, self.is_idle) = (next_idle(now), false);
        }
        self.follow_hint(now, opened.hint);
        let config = &self.credentials.store_config;
        if let Some(&news) = opened.signed.sweep.moved.iter().find(|it| it.store == config.store) {
            let known = MovedStore::new(config.store, config.relays.iter().map(|it| it.relay));
            self.has_old_relays |= registry_version > config.version && news != known;
        }

        while let Some(expired) = self.open.expire(now) {
            self.collections.retain(|collection| collection.sweep != expired);
        }
        let definitions = self.definitions.as_deref();
        let (verdicts, unabridged) = opened.evaluate(
            (&self.host, &self.content),
            &self.keyring,
            definitions,
            self.may_be_a_clone(),
        );
        let values = opened.values((&self.host, &self.content), definitions, verdicts);
        let (polls, signed, receipts, witnesses, texts) = Default::default();
        let opened_at = now;
        Some(self.open.push(OpenSweep {
            id,
            opened,
            opened_at,
            verdicts,
            values,
            polls,
            signed,
            unabridged,
            receipts,
            witnesses,
            texts,
        }))
    }

    /// Whether a sweep of this version may follow a rotation that the agent has missed.
    fn is_newer(&self, registry_version: u32) -> bool {
        registry_version > self.credentials.store_config.version.max(self.swept_version)
    }

    /// The keys of an open sweep, unless they have been retired since.
    fn keys(&self, open: &OpenSweep) -> Option<&Held> {
        self.keyring.find(&open.opened.signed_by)
    }

    fn receipt(&self, now: Time, at: usize) -> Option<Receipt> {
        let OpenSweep { opened, verdicts, values, .. } = &self.open[at];
        let (digest, queries) = (&opened.signed.digest, opened.texts.len());
        let key = self.keys(&self.open[at])?.receipt.of_run(self.run.id);
        let fingerprints = Fingerprints::from_iter(values.iter().map(|it| it.fingerprint));
        let receipt =
            key.seal_with(digest, self.credentials.agent, queries, *verdicts, &fingerprints);
        Some(Receipt { run: self.run.name_at(now), ..receipt })
    }

    fn testify(
        &mut self,
        at: usize,
        asker: Asker,
        (request, skipped): (WitnessRequest, QueryMask),
        out: &mut Outbox,
    ) {
        let (OpenSweep { id, opened, .. }, agent) = (&self.open[at], self.credentials.agent);
        let Some(held) = self.keys(&self.open[at]) else { return };
        let token =
            held.receipt.of_run(self.run.id).token(&opened.signed.digest, agent, request.queries);
        if !constant_time_eq(&token.0, &request.token.0) {
            return;
        }
        let (sweep, queries) = (*id, opened.signed.sweep.queries);
        let shares = matches!(asker.via, Via::Relay(_)) && opened.signed.imprint().is_some();
        let (mut all, echo) = (Vec::new(), asker.stamp);
        for query in (request.queries - skipped).iter().filter(|&it| it < queries) {
            let known = self.open[at].signed.iter().find(|it| it.0 == query).map(|it| it.1);
            let Some(witness) = known.or_else(|| self.sign(at, query)) else { continue };
            self.open[at].signed.extend(known.is_none().then_some((query, witness)));
            all.push((query, witness.seal, witness.signature));
        }
        for some in all.chunks(if shares { WITNESSES_PER_REPORT } else { 1 }) {
            let reply = match *some {
                [(query, seal, signature)] => {
                    FromAgent::Witness { sweep, query, seal, signature, echo }
                }
                _ => FromAgent::Witnesses { sweep, witnesses: some.into(), echo },
            };
            self.reply(asker, &reply, out);
        }
    }

    fn sign(&self, at: usize, query: u8) -> Option<Witness> {
        let open @ OpenSweep { opened, verdicts, values, .. } = &self.open[at];
        let (digest, verdict) = (opened.signed.query(query)?.digest(), verdicts.get(query.into()));
        let fingerprint =
            values.iter().find(|it| it.query == query).map(|it| it.fingerprint).unwrap_or_default();
        let opening = Opening::new(&self.keys(open)?.keys.agent_secret, &digest, verdict);
        let seal = Opening { fingerprint, ..opening }.seal(open.wording(query)?);
        Some(Witness::sign(&self.key, &digest, self.credentials.agent, seal))
    }

    /// Starts collecting the segment's receipts, or sends them if that is done.
    fn collect(
        &mut self,
        now: Time,
        at: usize,
        asker: Asker,
        seats: (Seats, Seats),
        out: &mut Outbox,
    ) -> Option<()> {
        let (sweep, receipt, (part, seat)) =
            (self.open[at].id, self.receipt(now, at)?, self.place());
        let known = self.collections.iter().position(|it| it.sweep == sweep);
        let known = known.unwrap_or_else(|| {
            let own = ((part.number, seat), receipt);
            self.collections.push(Collection::new(sweep, own, asker.via));
            self.collections.len() - 1
        });
        let ready = self.collections[known].ask((now, self.open[at].opened_at), asker, seats);
        if let Some((reply, asker)) = ready.map(|(it, asker)| (collected(sweep, it, asker), asker))
        {
            self.reply(asker, &reply, out);
        }
        self.set_timer();
        Some(())
    }

    fn poll(
        &self,
        collection: &Collection,
        attempt: u8,
        mut wanted: BTreeMap<u32, Seats>,
        out: &mut Outbox,
    ) -> Option<()> {
        let relay = match collection.polls_for {
            Via::Relay(uplink) => self.uplinks.get(uplink)?.relay.relay,
            Via::Querier(..) => DIRECT,
        };
        let (sweep, part) = (collection.sweep, self.place().0);
        let (segment, open) = (self.segment.as_ref()?, &self.open[self.open.position(sweep)?]);
        let (agent, key) = (self.credentials.agent, self.keys(open)?.lan);
        let (signed, to) = (&open.opened.signed, segment.subnet.broadcast);
        let is_unread = attempt == 1 || collection.lacks_most();
        self.broadcast_pages((signed, key), (attempt, is_unread), to, out);
        let mut own = wanted.remove(&part.number).unwrap_or_default();
        let others = Vec::from_iter(wanted);
        let runs = split_to_fit(&others, signed.bytes.len() + POLL_BYTES).map(Some);
        for others in runs.chain(others.is_empty().then_some(None)) {
            let poll = Poll { sweep, part, relay, attempt, wanted: std::mem::take(&mut own) };
            let takes_words = (signed.sweep.receipt_words() > 0).then_some(());
            let more = More::default().with_any(Poll::TAKES_FINGERPRINTS, takes_words);
            let more = more.with_any(Poll::OTHER_PARTS, others);
            out.write(to, POLL_COPIES, |buffer| {
                key.write_with(buffer, (Kind::Poll, agent.0), (&poll, &more), &signed.bytes);
            });
        }
        Some(())
    }

    fn reply(&self, asker: Asker, message: &FromAgent, out: &mut Outbox) {
        let agent = self.credentials.agent;
        let in_place_of = asker.stand_in.map(|it| it.seat);
        let message = (message, &More::default().with_any(FromAgent::IN_PLACE_OF, in_place_of));
        match asker.via {
            Via::Relay(at) => self
                .uplinks
                .get(at)
                .into_iter()
                .for_each(|it| it.send_with(agent, message, asker.copies, out)),
            Via::Querier(address, key) => {
                out.write(address, asker.copies, |to| {
                    key.write_with(to, (Kind::FromAgent, agent.0), message, &[])
                });
            }
        }
    }

    fn place(&self) -> (PartId, u8) {
        PartId::of(self.credentials.store_config.store, self.credentials.seat)
    }

    pub fn hello_soon(&mut self, now: Time) {
        self.uplinks.iter_mut().for_each(|uplink| uplink.hello_soon(now, &mut self.rng));
        self.set_timer();
    }

    /// Call it whenever an uplink or a timer may have changed.
    fn set_timer(&mut self) {
        self.relays = self.uplinks.iter().map(|it| it.relay.relay).collect();
        self.has_a_link = self.uplinks.iter().any(Uplink::is_up);
        let hellos = self.uplinks.iter().map(|uplink| uplink.hello_at);
        let collections = self.collections.iter().filter_map(|collection| collection.due);
        self.wake_at = hellos
            .chain(collections)
            .chain(self.greet_at())
            .chain(self.direct.wake_at())
            .chain([self.content.wake_at()])
            .chain(self.binder.wake_at())
            .fold(self.idle_at, Time::min);
    }
}

fn collected(sweep: SweepId, share: &Share, asker: Asker) -> FromAgent {
    FromAgent::Collected { sweep, receipts: share.receipts.clone(), echo: Some(asker.stamp) }
}

/// Queriers sweep even an idle fleet, so a silence this long means that something is wrong.
fn next_idle(now: Time) -> Time {
    now + TUNING.idle_sweep_every.mul_f64(1.6)
}

impl Node for Agent {
    fn receive(&mut self, now: Time, from: SocketAddr, datagram: &[u8], out: &mut Outbox) {
        let Some(frame) = Frame::parse(datagram).filter(|frame| !self.recent.contains(&frame.mac))
        else {
            return;
        };
        let acted = match frame.kind {
            Kind::ToAgent if self.direct.leads_to(from) => {
                self.take_from_querier(now, from, frame, out)
            }
            Kind::ToAgent => self.take_from_relay(now, frame, out),
            Kind::Poll => self.take_poll(now, from, frame, out),
            Kind::PageOnLan => self.take_page_from_lan(now, from, frame),
            Kind::ToCollector => self.take_for_collection(now, frame, out),
            Kind::Call | Kind::ToSource => {
                self.take_content_from_lan(now, from, frame, out).and(None)
            }
            _ => None,
        };
        if acted.is_some() {
            self.recent.rotate_right(1);
            self.recent[0] = frame.mac;
        }
    }

    fn wake(&mut self, now: Time, out: &mut Outbox) {
        self.wake_paged(now, out);
        for at in 0..self.collections.len() {
            if self.collections[at].due.is_some_and(|due| due <= now) {
                match self.collections[at].step(now) {
                    Step::Poll { attempt, wanted } => {
                        self.poll(&self.collections[at], attempt, wanted, out);
                    }
                    Step::Report => {
                        let collection = &self.collections[at];
                        for share in collection.shares() {
                            for &asker in &share.askers {
                                self.reply(asker, &collected(collection.sweep, share, asker), out);
                            }
                        }
                    }
                }
            }
        }
        if self.idle_at <= now {
            (self.idle_at, self.is_idle) = (next_idle(now), true);
            self.hello_soon(now);
        }
        let Credentials { agent, store_config, .. } = &self.credentials;
        let segment = self.segment.as_ref().map(|segment| segment.subnet.id);
        for uplink in self.uplinks.iter_mut().filter(|uplink| uplink.hello_at <= now) {
            let about = (store_config.keepalive_s, segment, store_config.seats);
            uplink.say_hello(now, *agent, about, &mut self.rng, out);
        }
        self.knock(now, segment, out);
        self.greet(now, out);
        self.wake_content(now, out);
        self.set_timer();
    }

    fn wake_at(&self) -> Option<Time> {
        Some(self.wake_at)
    }
}
