//! A tunnel is a WebSocket from a host to one querier that it cannot reach by UDP. Each binary message is one
//! datagram of the path with no relay.

use std::time::Duration;

pub const PATH: &str = "/v1/tunnel";
/// In the querier's reply: its position in the registry, which a host's list of URLs need not follow.
pub const QUERIER_HEADER: &str = "tallyproof-querier";
/// A host with no other way opens this many to each querier, and each carries every datagram. A few losses in a row hold
/// one up for seconds, but seldom both. See `journal/tunnels.md`.
pub const PER_QUERIER: usize = 2;
/// Proxies close a connection that is idle, some after only 30 s.
pub const PING_EVERY: Duration = Duration::from_secs(20);
/// Either end closes a tunnel on which nothing has come for this long.
pub const LONGEST_SILENCE: Duration = Duration::from_secs(45);
/// Each end's buffer for reading. A querier has one for every tunnel.
pub const READ_BUFFER_BYTES: usize = 2048;
/// A querier sends this to all the tunnels of a key, when that opens one beside another. The host then
/// checks in, since a copy of its memory may have done so.
pub const BESIDE_ANOTHER: &[u8] = b"";
