//! The agent, relay and querier as state machines. They are handed datagrams and the time, and
//! they fill an [`Outbox`]. Sockets and clocks live elsewhere.
//!
//! A query goes down in [`Wave`]s, each asking a wider range of ranks, and witnesses come back up
//! several paths. Nothing is acknowledged: every datagram is sent a few times, and the querier alone
//! decides, from its secret roll call, when it has heard enough or must ask again.

mod agent;
mod allowance;
mod brief;
pub mod copies;
mod freshness;
mod intake;
mod node;
mod querier;
mod relay;
mod wave;
pub mod wire;

use std::time::Duration;

pub use agent::{Agent, Reader};
pub use brief::Brief;
pub use node::{Datagram, MAX_DATAGRAM_BYTES, Node, Outbox, Time};
pub use querier::{Climb, Droppers, Event, Health, Hearing, Overloaded, Querier};
pub use relay::Relay;
pub use wave::{Bulletin, Signable, Signed, Wave, first_parent};
pub use wire::addressee;

/// How long agents and relays remember a query. No querier waits longer.
const QUERY_LIFETIME: Duration = Duration::from_secs(6);

/// Queriers ask the whole fleet something at least this often.
const LONGEST_QUIET: Duration = Duration::from_secs(19);

/// How long a scout waits for the other paths. It must speak up before the next wave arrives.
const SCOUT_PATIENCE: Duration = Duration::from_millis(80);
