//! Which links hosts may have yet to open. They learn of a new relay, or of a relay's new address, at
//! their next check-in at the latest, and until then the relay is not to blame for their silence.

use serde::{Deserialize, Serialize};

use crate::{Registry, RelayId, StoreId};

/// Versions are Unix seconds. A relay chooses its own address, so a move excuses it only once in this
/// many, or a dropper could keep moving.
const REMEMBERED_FOR: u32 = 2 * 86_400;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NewLink {
    pub store: StoreId,
    pub relay: RelayId,
    /// The version that made it.
    pub since: u32,
}

impl Registry {
    /// Notes the links that differ from those of the previous version, and forgets old ones. A new
    /// store's hosts are told of its relays when they enrol.
    pub(crate) fn date_links(&mut self, old: &Self) {
        let mut dated = Vec::new();
        for store in (0..old.stores.len() as u32).map(StoreId) {
            let before = old.paths_of(store);
            for relay in self.paths_of(store) {
                let link = |since| NewLink { store, relay, since };
                let recent = link(self.version.saturating_sub(REMEMBERED_FOR))..link(self.version);
                let address = |it: &Self| it.relays[relay.index()].address;
                let fresh = Some(link(self.version));
                dated.extend(match old.new_links.range(recent).next() {
                    _ if !before.contains(&relay) => fresh,
                    None if address(old) != address(self) => fresh,
                    known => known.copied(),
                });
            }
        }
        self.new_links = dated.into_iter().collect();
    }
}
