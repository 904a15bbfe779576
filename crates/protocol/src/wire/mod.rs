//! The datagrams, and the messages in them. `docs/protocol.md` describes both.

mod aggregate;
mod content;
mod definitions;
mod direct;
mod fill;
mod frame;
mod messages;
mod moved;
mod pages;
mod prompt;
mod questions;
mod rounds;
mod seats;
mod sweep;
mod tunnel;

pub use aggregate::{Aggregate, Packed};
pub use content::{Call, Echo, Edition, Hint, Missing, Stock, Want};
pub use definitions::Definitions;
pub use direct::{DIRECT, Knock, QueriersHash, knock_every};
pub use fill::{Fill, Form};
pub use frame::{
    AGENT_VERSION, Frame, Kind, LinkKey, Mac, VERSION, addressee, fits, is_on_uplink, split_to_fit,
};
pub use messages::{
    Announcement, Content, Down, Freshness, FromAgent, Greeting, KeyVersions, MAX_COPIES, Method,
    Occupant, Order, Poll, Pong, Readings, Reply, Request, Route, Stamp, StandIn, Task, ToAgent,
    ToCollector, Turn, Up, WITNESSES_PER_REPORT, WitnessRequest, Work, split_requests,
    witnesses_per_report,
};
pub use moved::MovedStore;
pub use pages::{BriefImprint, Hashes, Imprint, Page, Pages, Text, Unbound};
pub use prompt::{Errand, Prompt};
pub use questions::{Contents, MAX_PACKED_BYTES, QuestionText};
pub use rounds::MAX_TAKEOVERS;
pub use seats::{PartId, Seats};
pub use sweep::{Extent, Paged, SignedSweep, Sweep, SweepId};
pub use tallyproof_sketch::More;
pub use tunnel::{Need, tunnel_address, tunnel_owner};
