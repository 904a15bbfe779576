//! The addresses of queriers that an operator has replaced. They override the config.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{NodeId, Revision, Row, Table};

/// The table that holds them: from a querier's number to `host:port`.
pub const ADDRESSES: Table = Table::named("ledger.addresses");

/// Queriers also swap address books when they connect, since one with an old disk must find the others
/// before it can read the table.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AddressBook(BTreeMap<NodeId, (Revision, String)>);

impl AddressBook {
    pub fn from_rows(rows: Vec<Row>) -> AddressBook {
        let entry = |row: Row| {
            Some((row.key.parse().ok()?, (row.revision, String::from_utf8(row.value.into()).ok()?)))
        };
        AddressBook(rows.into_iter().filter_map(entry).collect())
    }

    pub fn merge(&mut self, other: AddressBook) {
        for (id, entry) in other.0 {
            if self.0.get(&id).is_none_or(|known| *known < entry) {
                self.0.insert(id, entry);
            }
        }
    }

    /// The querier's replacement address, if one is recorded and differs from `from`.
    pub fn moved(&self, id: NodeId, from: &str) -> Option<String> {
        self.0.get(&id).map(|(_, address)| address).filter(|address| *address != from).cloned()
    }
}
