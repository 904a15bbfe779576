//! Who is in a fleet, their keys, and the paths between them.
//!
//! Queriers hold the whole [`Registry`]. A relay holds only its [`Chart`], and an agent only its
//! [`Credentials`]. Nothing here does I/O.

mod bytes;
mod chart;
mod credentials;
mod ids;
mod keys;
mod layout;
mod registry;

pub use bytes::Bytes;
pub use chart::{Chart, Charts, Neighbour, ServedStore};
pub use credentials::{Card, Credentials};
pub use ids::{AgentId, QuerierId, RelayId, StoreId};
pub use keys::{PublicKey, Secret, SecretKey, Signature, verify_all};
pub use registry::{
    AgentEntry, MAX_PATHS, QuerierEntry, Registry, RegistryError, RelayEntry, Settings, StoreEntry,
};
