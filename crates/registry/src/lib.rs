//! Who is in a fleet, their keys, and the paths between them.
//!
//! Queriers hold the whole [`Registry`]. A relay holds only its [`RelayView`], and an agent only its
//! [`Credentials`]. Nothing here does I/O.

mod amendment;
mod bytes;
mod credentials;
mod delta;
mod encoding;
mod encryption;
mod extra_paths;
mod ids;
mod keys;
mod layout;
#[cfg(feature = "test-hooks")]
pub mod meter;
mod registry;
mod relay_view;
mod rotation;
mod settings;
mod zones;

pub use amendment::{Amendment, Edit};
pub use bytes::Bytes;
pub use credentials::{AgentKeys, Credentials, StoreConfig, direct_address};
pub use delta::{DeltaError, RelayViewDelta};
pub use extra_paths::{ExtraPath, Pulse};
pub use ids::{AgentId, QuerierId, RelayId, StoreId};
pub use keys::{PublicKey, Secret, SecretKey, Signature, verify_all, verify_each};
pub use registry::{
    AgentEntry, MAX_PATHS, QuerierEntry, Registry, RegistryError, RelayEntry, StoreEntry,
};
pub use relay_view::{Neighbour, RelayView, RelayViews, ServedStore, TopologyIndex};
pub use rotation::{FleetKey, FleetKeys, Rotation, RotationStep};
pub use settings::{MAX_TOLERATED_OFFLINE, Settings, SettingsError};
pub use zones::MAX_ZONES;
