//! How many times each datagram is sent. Copies to one address leave in one system call, so they
//! cost far less than acknowledgements, and they add no round trips to the slowest witness.

/// To an agent, over all its paths. At 20% loss six copies miss one agent in 15,000, which keeps a count of 100 exact
/// 99 times in 100, and they fit in 2 KB.
pub const TO_AGENT: u8 = 6;

/// From an agent, over all its paths: at once, and then in each of two echoes. Any one of three
/// paths carries enough by itself.
pub const FROM_AGENT: u8 = 9;
pub const IN_ECHO: u8 = 3;

/// Between relays, over all the child's paths. One datagram speaks for hundreds of agents.
pub const BETWEEN_RELAYS: u8 = 12;

/// From a querier to each top relay, which has no other way to hear of the query.
pub const FROM_QUERIER: u8 = 8;

/// Between queriers. One that misses a note sweeps the fleet for nothing, or refuses a question.
pub const BETWEEN_QUERIERS: u8 = 5;

/// For a datagram that no other path stands in for, but whose loss does little harm.
pub const ON_ONE_PATH: u8 = 3;

pub fn per_path(total: u8, paths: usize) -> u8 {
    usize::from(total).div_ceil(paths.max(1)) as u8
}
