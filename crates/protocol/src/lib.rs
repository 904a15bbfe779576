//! The agent, relay and querier as state machines. They are handed datagrams and the time, and
//! they fill an [`Outbox`]. Sockets and clocks live elsewhere.
//!
//! A querier puts the questions that are waiting into one *sweep*, and orders the relays to ask
//! every agent. Each agent returns a receipt, so the querier learns who matches and who was not
//! heard. As the receipts come, it requests signed witnesses from a sample. Each store has a *flow*
//! of its own, which repeats its orders over several routes until it lacks nothing.

mod agent;
mod binder;
pub mod content;
pub mod farewell;
pub mod forwarding;
mod node;
mod querier;
mod rate_limiter;
mod relay;
mod replay_window;
pub mod succession;
pub mod timing;
mod tuning;
pub mod wire;

pub use agent::{Agent, Leave, MissingKeys, Silent, Subnet, SweepCache, crowd_delay, open_lists};
pub use node::{Datagram, Dated, MAX_DATAGRAM_BYTES, Node, Outbox, Time};
pub use querier::{
    Asked, Capacity, Claim, Collected, Copies, Cores, EarlierMatches, Event, FlowHealth, Health,
    LATE_WITHIN, LastHeard, Late, Load, Overloaded, Pace, PathChanges, PathState, Progress,
    Querier, Reach, Scope, Scoping, Terms, Ticket, Timeline, TooCostly, Topology,
};
pub use relay::{Contact, Relay};
pub use replay_window::is_same_run;
pub use wire::{Errand, Prompt, addressee};
