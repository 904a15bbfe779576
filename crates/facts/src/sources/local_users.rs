//! The accounts that the host itself keeps, without those of any directory service.

use std::path::PathBuf;

use anyhow::Result;

use super::Reader;
use crate::{Facts, platform};

pub const NAMES: &[&str] = &["local_users"];

/// Holds the root of the host's file system.
pub struct LocalUsers(pub PathBuf);

impl Reader for LocalUsers {
    fn read(&mut self) -> Result<Facts> {
        let users = platform::local_users(&self.0)?.into_iter().map(serde_json::to_value);
        Ok(Facts::from([(NAMES[0].into(), users.collect::<Result<_, _>>()?)]))
    }
}
