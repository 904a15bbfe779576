//! systemd's unit files, as they were read.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

/// What one group of directories holds.
pub struct Units {
    pub files: Vec<UnitFile>,
    /// The units that are linked in `.wants` and the like.
    pub wanted: BTreeSet<String>,
    /// The unit to which each link with another name leads.
    pub aliases: BTreeMap<String, String>,
}

pub struct UnitFile {
    pub unit: String,
    pub path: PathBuf,
    pub is_drop_in: bool,
    pub settings: Vec<(String, String)>,
}

impl UnitFile {
    pub fn last(&self, key: &str) -> Option<&str> {
        self.settings.iter().rfind(|it| it.0 == key).map(|it| &*it.1)
    }

    pub fn values(&self, is_key: fn(&str) -> bool) -> impl Iterator<Item = &str> {
        self.settings.iter().filter(move |it| is_key(&it.0) && !it.1.is_empty()).map(|it| &*it.1)
    }
}
