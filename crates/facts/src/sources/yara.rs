//! Signatures from the host's own YARA rules.

use std::time::Duration;

use anyhow::Result;
use serde_json::Value;
use tallyproof_indicators::scanner::{self, Signatures};

use super::Reader;
use crate::age::SIGNATURES_S;
use crate::{Facts, YaraConfig};

pub struct Yara(pub YaraConfig);

impl Reader for Yara {
    fn read(&mut self) -> Result<Facts> {
        let YaraConfig { rules, paths, max_file_bytes, .. } = self.0.clone();
        // A scan that takes any longer is too old to use by the time that it ends.
        let within = Duration::from_secs(SIGNATURES_S.into());
        let names = scanner::signatures(Signatures { rules, paths, max_file_bytes }, within)?;
        Ok(Facts::from([("signatures".into(), names.into_iter().map(Value::from).collect())]))
    }
}
