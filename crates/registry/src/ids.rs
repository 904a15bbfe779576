//! Positions in the registry's lists. None is ever reused, so an ID names one key for good.

use serde::{Deserialize, Serialize};

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($int:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $int);

        impl $name {
            pub fn index(self) -> usize {
                self.0 as usize
            }
        }
    };
}

id!(
    /// An agent's position in [`Registry::agents`](crate::Registry::agents).
    AgentId(u32)
);
id!(
    /// A store's position in [`Registry::stores`](crate::Registry::stores).
    StoreId(u32)
);
id!(
    /// A relay's position in [`Registry::relays`](crate::Registry::relays).
    RelayId(u32)
);
id!(
    /// A querier's position in [`Registry::queriers`](crate::Registry::queriers).
    QuerierId(u8)
);
