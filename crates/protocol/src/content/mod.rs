//! The one way to hand content, such as a list or an indicator, to every host.
//!
//! An *item* is any bytes, named by their hash. The *catalogue* lists the items in force, and every
//! sweep names the catalogue. Queriers cut both into encrypted *pieces* and sign each, so anyone may
//! carry them. A host gets what it lacks from a neighbour on its LAN, or else from a relay, or in
//! the end from a querier over HTTPS. `docs/content.md` has the rules.

mod catalogue;
mod host;
mod piece;
mod relay;

pub use catalogue::{Catalogue, ContentId, Entry, Purpose, id_of};
pub use host::{Assemblies, Download, Downloaded, Holdings, Parcel};
pub(crate) use host::{Neighbourhood, RelayLink};
pub use piece::{Cover, Label, sealed_bytes};
pub(crate) use relay::Client;
pub use relay::Supply;

pub const MAX_ITEM_BYTES: usize = 10 << 20;
/// What queriers accept in all. Every host keeps it in memory.
pub const MAX_TOTAL_BYTES: usize = 32 << 20;
pub const MAX_ITEMS: usize = 512;
/// What a host or relay keeps at most, with what has lately been withdrawn.
const MAX_KEPT_BYTES: usize = 2 * MAX_TOTAL_BYTES;
/// How many items a host fetches at a time.
const MAX_FETCHES: usize = 4;
