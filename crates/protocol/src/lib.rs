//! The agent, relay and querier as state machines. They are handed datagrams and the time, and
//! they fill an [`Outbox`]. Sockets and clocks live elsewhere.

mod node;

pub use node::{Datagram, MAX_DATAGRAM_BYTES, Node, Outbox, Time};
