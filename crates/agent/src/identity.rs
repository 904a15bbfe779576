//! The agent's identity on its disk.

use std::path::PathBuf;

use anyhow::{Context, Result};
use tallyproof_api::enrolment::{AgentApplication, Readmission};
use tallyproof_api::identity::Identity;
use tallyproof_files as files;
use tallyproof_registry::SecretKey;

use crate::config::AgentConfig;

/// Loads the identity from enrolment, or a newer one from `data_dir` if that is for the same
/// key and fleet.
pub fn load(config: &AgentConfig, key: &SecretKey) -> Result<Identity> {
    let mut enrolled: Identity = serde_json::from_slice(&files::read(&config.credentials_file)?)
        .with_context(|| {
            format!("{} is damaged: enrol this host again", config.credentials_file.display())
        })?;
    let saved = files::read(&saved_in(config)).ok();
    let saved =
        saved.and_then(|json| serde_json::from_slice(&json).ok()).filter(|it: &Identity| {
            let fleet = enrolled.credentials.fleet();
            let is_certified = |Readmission::<AgentApplication> { application, certificate }| {
                certificate.covers(&application.terms(), &fleet)
            };
            match it.key {
                Some(own) => own == key.public() && it.credentials.fleet() == fleet,
                None => it.readmission(key).is_some_and(is_certified),
            }
        });
    match saved {
        Some(mut newer) if newer.version() >= enrolled.version() => {
            newer.follow(&enrolled);
            Ok(Identity { voucher: enrolled.voucher, warrants: enrolled.warrants, ..newer })
        }
        older => {
            older.iter().for_each(|it| enrolled.follow(it));
            Ok(enrolled)
        }
    }
}

pub fn saved_in(config: &AgentConfig) -> PathBuf {
    config.data_dir.join("identity.json")
}
