//! What the agent's and the relay's services share: options, logs, signals, enrolment, and the writes
//! and requests to the queriers that do not stall their one thread.

pub mod background_fetch;
pub mod cli;
mod closed_pipe;
pub mod content;
pub mod enrol;
pub mod hunts;
mod log_queue;
pub mod logging;
mod platform;
pub mod saver;
pub mod stop;
