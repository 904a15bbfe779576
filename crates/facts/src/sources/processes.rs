//! The limits on the `processes` fact, on any platform.

pub const MAX_PROCESSES: usize = 32_768;
/// A longer command is left out, since a search of its start alone could wrongly say no.
pub const MAX_COMMAND_BYTES: usize = 64 << 10;
pub const MAX_BYTES_OF_ALL_COMMANDS: usize = 32 << 20;
