use clap::ValueEnum;
use serde_json::Value;

use super::{PATCHES, Profile, REGIONS, ROLES, store_name};

/// Something to break matches down by. Like a condition, it is evaluated here without CEL.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
#[value(rename_all = "snake_case")]
pub enum Grouping {
    Patch,
    Role,
    Encrypted,
    DiskFreePct,
    Region,
    Store,
}

impl Grouping {
    pub fn expression(self) -> String {
        self.to_possible_value().expect("none is hidden").get_name().into()
    }

    pub fn of(self, host: &Profile) -> Value {
        match self {
            Self::Patch => PATCHES[usize::from(host.patch)].0.into(),
            Self::Role => ROLES[usize::from(host.role)].0.into(),
            Self::Encrypted => host.encrypted.into(),
            Self::DiskFreePct => host.disk_free_pct.into(),
            Self::Region => REGIONS[usize::from(host.region)].into(),
            Self::Store => store_name(host.store).into(),
        }
    }
}
