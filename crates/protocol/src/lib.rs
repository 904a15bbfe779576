//! The agent, relay and querier as state machines. They are handed datagrams and the time, and
//! they fill an [`Outbox`]. Sockets and clocks live elsewhere.

mod agent;
mod canvass;
mod gather;
mod node;
mod querier;
mod reader;
mod relay;
mod retry;
mod upload;
pub mod wire;

pub use agent::Agent;
pub use node::{Datagram, MAX_DATAGRAM_BYTES, Node, Outbox, Time};
pub use querier::{Event, Health, Overloaded, Querier};
pub use reader::Reader;
pub use relay::Relay;
pub use wire::addressee;
