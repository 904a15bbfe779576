//! Who is in a fleet, their keys, and the paths between them.
//!
//! Queriers hold the whole [`Registry`]. A relay holds only its [`Chart`], and an agent only its
//! [`Credentials`]. Nothing here does I/O.

mod amendment;
mod bytes;
mod chart;
mod credentials;
mod delta;
mod encoding;
mod ids;
mod keys;
mod layout;
#[cfg(feature = "meter")]
pub mod meter;
mod registry;
mod rotation;
mod settings;

pub use amendment::{Amendment, Edit};
pub use bytes::Bytes;
pub use chart::{Atlas, Chart, Charts, Neighbour, ServedStore};
pub use credentials::{AgentKeys, Card, Credentials};
pub use delta::{ChartDelta, DeltaError};
pub use ids::{AgentId, QuerierId, RelayId, StoreId};
pub use keys::{PublicKey, Secret, SecretKey, Signature, verify_all};
pub use registry::{
    AgentEntry, MAX_PATHS, QuerierEntry, Registry, RegistryError, RelayEntry, StoreEntry,
};
pub use rotation::{FleetKey, FleetKeys, Rotation, RotationStep};
pub use settings::{MAX_TOLERATED_OFFLINE, Settings, SettingsError};
