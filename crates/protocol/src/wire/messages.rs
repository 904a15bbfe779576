//! The messages, from the querier down to the agents and back.

use std::{borrow::Cow, ops::Range};

use arrayvec::ArrayVec;
use constant_time_eq::constant_time_eq;
use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, Bytes, FleetKeys, PublicKey, RelayId, SecretKey, Signature};
use tallyproof_sketch::{Digest, PerWitness, QueryMask, Receipt, Report, Seal, Token, Witness};

use super::{
    Aggregate, Knock, LinkKey, Mac, More, Page, PartId, Seats, SignedSweep, SweepId, Want,
    split_to_fit,
};

/// The most witnesses that fit in one datagram.
pub const WITNESSES_PER_REPORT: usize = 12;

/// No relay sends more copies of an order or reply than this, whatever it says.
pub const MAX_COPIES: u8 = 4;

/// How many of these fit one report. A stolen agent can sign a seal of an earlier form, which is almost
/// twice the size.
pub fn witnesses_per_report<'a>(mut witnesses: impl Iterator<Item = &'a Witness>) -> usize {
    WITNESSES_PER_REPORT / if witnesses.any(|it| it.seal.value.is_some()) { 2 } else { 1 }
}

/// The relays between a querier and a store, from the top. Replies come back the same way.
pub type Route = ArrayVec<RelayId, 3>;

/// From a querier or a relay to a relay below it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Down<'a> {
    Orders {
        sweep: SweepId,
        orders: Cow<'a, [Order]>,
    },
    Announcement(Announcement),
    /// The relay sends this number back.
    Ping(u64),
    /// Pages go ahead of a paged sweep's orders.
    Page(Page),
}

/// The most that an order takes besides its witness requests.
const ORDER_BYTES: usize = 52;

const REQUESTS_PER_ORDER: usize = 16;

/// Splits witness requests into runs whose orders each fit a datagram beside the sweep.
pub fn split_requests<'a>(
    requests: &'a [(u8, WitnessRequest)],
    sweep: &SignedSweep,
) -> impl Iterator<Item = &'a [(u8, WitnessRequest)]> + use<'a> {
    let beside = sweep.bytes.len() + ORDER_BYTES;
    requests.chunks(REQUESTS_PER_ORDER).flat_map(move |some| split_to_fit(some, beside))
}

/// What a querier wants the last relay of a route to do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    pub route: Route,
    pub task: Task,
    /// A MAC under the key that the queriers share with the last relay, so that the relays above it
    /// cannot invent work.
    pub mac: Mac,
    /// The same for the middle relay of three, which would otherwise amplify whatever its parent
    /// invented.
    pub pass: Option<Mac>,
    /// Relays pass it on unread, and both MACs cover it.
    pub more: More,
}

/// All that a part still lacks of one kind. It replaces the tasks of earlier rounds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Task {
    /// Counts from zero, for each part and kind of work.
    pub round: u8,
    pub part: PartId,
    pub turn: Turn,
    /// How many times each link is to carry the order and its replies.
    pub copies: u8,
    /// The same for the replies' last link, to the querier.
    pub last_copies: u8,
    pub work: Work,
}

/// Relays that work on one part share the asking. Each asks one host in every `of`, and then moves on by one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Turn {
    pub own: u8,
    pub of: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Work {
    /// Get these seats' receipts.
    Receipts {
        expected: Seats,
        /// Seats that are probably down. They are asked once in a round, and not waited for.
        absent: Seats,
        method: Method,
    },
    /// A long list comes in several orders of one round.
    Witnesses(Vec<(u8, WitnessRequest)>),
    /// The same for the texts of their values.
    Texts(Vec<(u8, WitnessRequest)>),
}

/// How a relay gathers receipts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Method {
    /// Ask each host, and fold the receipts into one aggregate.
    #[default]
    Folded,
    /// Like `Folded`, but let a collector gather each segment's receipts.
    OverLan,
    /// A tag was wrong. Fold nothing, and ask each host for a receipt that names its run, even if a
    /// collector has spoken for it.
    Singly,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessRequest {
    /// The queries in which the agent is to testify, or to send its text.
    pub queries: QueryMask,
    pub token: Token,
}

/// Tells relays to fetch a version of the registry that sweeps are about to use.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Announcement {
    pub registry_version: u32,
    pub signature: Signature,
}

/// From a relay to an agent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToAgent {
    /// The reply to a hello. A relay has all its agents send their next hello at the same moment,
    /// so that it wakes once for them all. `moved` says that the key's last two hellos came from
    /// different addresses, and goes to both.
    Welcome {
        relay: RelayId,
        next_hello_ms: u32,
        keys: KeyVersions,
        moved: bool,
        /// The nonce of the hello that this answers.
        nonce: u64,
    },
    Ask {
        relay: RelayId,
        sweep: SweepId,
        stamp: Stamp,
        /// How many times to send the reply.
        copies: u8,
        request: Request,
    },
    /// The reply to a hello that would change the link. The agent repeats it with this cookie,
    /// which a recording cannot do.
    Challenge { relay: RelayId, nonce: u64, cookie: Mac },
    /// From a querier, in reply to a knock. With a cookie, it wants that knock again.
    Knocked { nonce: u32, cookie: Option<Mac> },
    /// It came with this agent's key, from another address.
    Greeting { relay: RelayId, greeting: Greeting },
    /// A piece of content follows. The stamp is the relay's clock, for the agent to echo.
    Piece { relay: RelayId, stamp: u32 },
    /// No piece of this item is coming yet. The agent is to ask again after this long.
    Queued { relay: RelayId, stamp: u32, label: Bytes<8>, rest_ms: u32 },
    /// From a querier, if a knock shows that the agent has other addresses for the queriers.
    Queriers { registry_version: u32, addresses: Vec<std::net::SocketAddr> },
    /// Pages go ahead of a paged sweep's request.
    Page { relay: RelayId, page: Page },
}

/// From one run of an agent to any other with its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Greeting {
    #[serde(with = "postcard::fixint::be")]
    pub run: u32,
    /// For the other run to echo.
    pub challenge: Option<Mac>,
    pub echo: Option<Mac>,
    /// Under a key that no relay has.
    pub mac: Mac,
}

/// What tells a hello from a recording of one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Freshness {
    /// The agent takes a new one after each welcome.
    pub nonce: u64,
    /// From the relay's challenge to this nonce.
    pub cookie: Option<Mac>,
}

/// From a relay to a querier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pong {
    /// That of the ping.
    pub number: u64,
}

/// An agent echoes this to the relay that asked, which so measures the store's uplink.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// The relay's clock, modulo 65.536 s.
    pub sent_ms: u16,
    /// Whether the request counts towards the measure of loss.
    pub is_counted: bool,
}

impl Stamp {
    pub fn at(now: crate::Time) -> Self {
        Self { sent_ms: (now.micros / 1000) as u16, is_counted: false }
    }
}

/// The registry versions that staged the key in force and the newest key. An agent whose store
/// config is older than either checks in to fetch keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyVersions {
    pub in_force: u32,
    pub newest: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    Receipt,
    /// Be the collector for these seats, which are on your segment and in your part.
    Collect {
        expected: Seats,
        absent: Seats,
    },
    Witness(WitnessRequest),
    /// A receipt that names its run.
    NamedReceipt,
    Text(WitnessRequest),
}

/// Makes a host the collector for a part that need not be its own.
///
/// Every host of a segment receives every poll. So in a large store a few parts form a *team*, and one
/// host polls for them all as soon as any of them is asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandIn {
    /// The store's seat in whose place it collects. Its replies name that.
    pub seat: u32,
    /// The number of the team's first part, and how many it has.
    pub first_part: u32,
    pub parts: u8,
}

impl StandIn {
    /// A store with up to this many seats has so few parts that each may poll for itself.
    pub const SEATS_WITHOUT: u32 = 1024;

    pub const MAX_PARTS: u8 = 32;

    pub fn team(self) -> Range<u32> {
        self.first_part..self.first_part.saturating_add(self.parts.min(Self::MAX_PARTS).into())
    }
}

/// From a collector to its segment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Poll {
    pub sweep: SweepId,
    pub part: PartId,
    /// The relay that the collector is polling for.
    pub relay: RelayId,
    pub attempt: u8,
    pub wanted: Seats,
}

impl Poll {
    /// The extension by which a collector says that it can fold receipts with fingerprints.
    pub const TAKES_FINGERPRINTS: u8 = 1;

    /// The extension of a [`StandIn`]'s poll, with the numbers of other parts and their wanted seats.
    pub const OTHER_PARTS: u8 = 2;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ToCollector {
    pub sweep: SweepId,
    pub seat: u8,
    pub receipt: Receipt,
}

impl ToCollector {
    /// The extension that has the number of the host's part, if that is not the collector's.
    pub const PART: u8 = 1;
}

/// From an agent to a relay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromAgent {
    /// Opens or refreshes the mapping in the store's NAT, and says which segment the agent is on.
    Hello {
        keepalive_s: u16,
        segment: Option<u32>,
        freshness: Freshness,
    },
    Receipt {
        sweep: SweepId,
        receipt: Receipt,
        echo: Stamp,
    },
    Collected {
        sweep: SweepId,
        receipts: Aggregate,
        /// `None` if a late receipt, and no request, made the collector send it again.
        echo: Option<Stamp>,
    },
    Witness {
        sweep: SweepId,
        query: u8,
        seal: Seal,
        signature: Signature,
        echo: Stamp,
    },
    Greeting(Greeting),
    /// Only to a querier.
    Knock(Knock),
    Want(Want),
    /// The text of its value, encrypted for the querier.
    Text {
        sweep: SweepId,
        query: u8,
        text: Vec<u8>,
        echo: Stamp,
    },
    /// It cannot read the sweep without this many more pages.
    Short {
        sweep: SweepId,
        pages: u8,
        echo: Stamp,
    },
    /// Several, each with its query. Only to a relay, and in a paged sweep.
    Witnesses {
        sweep: SweepId,
        witnesses: Vec<(u8, Seal, Signature)>,
        echo: Stamp,
    },
}

/// From a relay to the relay or querier above it. A querier reads its aggregates as `Packed`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Up<'a, A: Clone = Aggregate> {
    pub sweep: SweepId,
    pub replies: Cow<'a, [Reply<A>]>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reply<A = Aggregate> {
    /// From the top down to the relay that made the reply.
    pub route: Route,
    /// The latest round that the relay had been sent.
    pub round: u8,
    pub copies: u8,
    pub last_copies: u8,
    pub content: Content<A>,
    /// Relays pass it on unread.
    pub more: More,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content<A = Aggregate> {
    Receipts {
        part: PartId,
        receipts: A,
        readings: Readings,
    },
    /// The route's last relay has verified these witnesses, and signed that it did.
    Witnesses {
        query: PerWitness<u8>,
        report: Report,
    },
    /// A report that the route's last relay sent, and whose signature its parent found false or had
    /// not the keys to check. It serves only to blame.
    Rejected {
        query: PerWitness<u8>,
        report: Report,
    },
    Text {
        part: PartId,
        seat: u8,
        query: u8,
        text: Vec<u8>,
    },
}

/// What a relay says of a store. Nobody can check it, so only operators see it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Readings {
    /// How many of the part's hosts it heard over a LAN.
    pub over_lan: u16,
    /// How many datagrams in a hundred the uplink loses each way.
    pub loss_percent: u8,
    /// The rate at which the relay lets itself ask.
    pub budget_kbit_s: u16,
}

impl ToAgent {
    /// The extension of a request for witnesses that has the queries whose witnesses have come.
    pub const ALREADY_HELD: u8 = 1;
    /// The one that has those queries' [`Hashes`](super::Hashes), if the sweep has a brief.
    pub const HASHES: u8 = 3;

    /// The extension of a request to collect that has a [`StandIn`].
    pub const STAND_IN: u8 = 2;
}

impl FromAgent {
    /// The extension of a hello by which a host says that it can be a [`StandIn`], and answers their polls.
    pub const JOINS_TEAMS: u8 = 1;

    /// The extension of a [`StandIn`]'s reply, with the seat in whose place it was asked.
    pub const IN_PLACE_OF: u8 = 2;

    /// The sweep that it answers, and the stamp that it echoes.
    pub fn answers(&self) -> Option<(SweepId, Option<Stamp>)> {
        match *self {
            Self::Receipt { sweep, echo, .. }
            | Self::Witness { sweep, echo, .. }
            | Self::Witnesses { sweep, echo, .. }
            | Self::Short { sweep, echo, .. }
            | Self::Text { sweep, echo, .. } => Some((sweep, Some(echo))),
            Self::Collected { sweep, echo, .. } => Some((sweep, echo)),
            _ => None,
        }
    }
}

impl Turn {
    /// The relay asks every host each time.
    pub const ALONE: Self = Self { own: 0, of: 1 };

    /// Whether the relay asks this seat in its pass of this number.
    pub fn has(self, seat: u8, pass: u8) -> bool {
        (u32::from(seat) + u32::from(pass) + u32::from(self.own)) % u32::from(self.of.max(1)) == 0
    }
}

impl KeyVersions {
    pub fn of(keys: FleetKeys<'_>) -> Self {
        Self { in_force: keys.in_force().staged, newest: keys.newest().staged }
    }
}

/// Says which host the querier has in a seat. A restore can give the seat to another, and a relay that
/// has yet to hear of that would sign for the wrong one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Occupant([u8; 2]);

impl Occupant {
    pub fn new(agent: AgentId, key: &PublicKey) -> Self {
        let [first, second, ..] = agent.0.to_le_bytes();
        Self([key.0.0[0] ^ first, key.0.0[1] ^ second])
    }
}

impl Order {
    /// The extension with the [`Occupant`] of each seat that is to testify.
    pub const OCCUPANTS: u8 = 1;

    pub fn new(key: &LinkKey, sweep: &Digest, route: Route, task: Task) -> Self {
        let unsigned = Self { route, task, mac: Mac::default(), pass: None, more: More::default() };
        Self { mac: unsigned.mac_under(key, sweep), ..unsigned }
    }

    /// The relay that needs a pass. The top one has the order straight from the querier.
    pub fn middle(&self) -> Option<RelayId> {
        self.route.is_full().then(|| self.route[1])
    }

    /// `key` is the one that the queriers share with the middle relay.
    pub fn pass_under(&self, key: &LinkKey, sweep: &Digest) -> Mac {
        let text =
            postcard::to_stdvec(&(b'p', sweep, &self.route, &self.task, &self.more, self.mac));
        key.mac(&text.expect("messages always encode"))
    }

    /// Takes the pass out, since the next relay has no use for it, and says whether it was right.
    pub fn take_pass(&mut self, key: &LinkKey, sweep: &Digest) -> bool {
        self.pass.take().is_some_and(|it| constant_time_eq(&it, &self.pass_under(key, sweep)))
    }

    pub fn is_authentic(&self, key: &LinkKey, sweep: &Digest) -> bool {
        constant_time_eq(&self.mac, &self.mac_under(key, sweep))
    }

    /// `key` is the one that the queriers share with the last relay.
    pub fn mac_under(&self, key: &LinkKey, sweep: &Digest) -> Mac {
        let fields = (b'o', sweep, &self.route, &self.task, &self.more);
        key.mac(
            &postcard::to_extend(&fields, Vec::with_capacity(128)).expect("messages always encode"),
        )
    }
}

impl Announcement {
    pub fn new(fleet: &SecretKey, registry_version: u32) -> Self {
        Self { registry_version, signature: fleet.sign(&Self::signed_bytes(registry_version)) }
    }

    pub fn is_by(&self, fleet: &PublicKey) -> bool {
        fleet.verify(&Self::signed_bytes(self.registry_version), &self.signature)
    }

    fn signed_bytes(registry_version: u32) -> Vec<u8> {
        [b"tallyproof announcement v2".as_slice(), &registry_version.to_be_bytes()].concat()
    }
}
