//! Positions in the registry's lists. Within one history of the registry none is reused, so an
//! agent's ID names one key, one store and one seat.
//!
//! A restore from a backup forgets the newest entries, and their IDs and seats are given out again.
//! Until its view is replaced, an honest relay may hold another key under such an ID. So whatever
//! convicts a relay must show which key the relay checked, and not only which ID.

use serde::{Deserialize, Serialize};

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($int:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $int);

        impl $name {
            #[inline]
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
