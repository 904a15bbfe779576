//! Signatures from the host's own YARA rules.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use serde_json::json;
use tallyproof_indicators::scanner::{self, MAX_MATCHES, Signatures};
use tallyproof_indicators::{Finding, Match};
use tallyproof_question::SIGNATURE_SOURCES;
use tallyproof_question::spelling::{cves_in, cves_in_field};

use super::{Reader, facts};
use crate::age::SIGNATURES_S;
use crate::{Facts, YaraConfig};

pub const NAMES: &[&str] = &["signatures", SIGNATURE_SOURCES, FILES];
const FILES: &str = "signature_files";

pub struct Yara(pub YaraConfig);

impl Reader for Yara {
    fn read(&mut self) -> Result<Facts> {
        let YaraConfig { rules, paths, max_file_bytes, .. } = self.0.clone();
        // A scan that takes any longer is too old to use by the time that it ends.
        let within = Duration::from_secs(SIGNATURES_S.into());
        let found = scanner::signatures(Signatures { rules, paths, max_file_bytes }, within)?;
        let mut names = BTreeSet::from_iter(found.names.iter().cloned());
        names.extend(found.names.iter().flat_map(|it| cves_in(it)));
        let fields = found.mentions.iter().filter_map(|it| it.split_once('='));
        names.extend(fields.flat_map(|(key, value)| cves_in_field(key, value)));
        let mut all = facts([("signatures", json!(names)), (SIGNATURE_SOURCES, json!(["yara"]))]);
        all.extend(found.matches.map(|matches| (FILES.into(), json!(matches).into())));
        Ok(all)
    }
}

/// `reading` is `None` if it failed or is stale, and `age` is `None` until the first has ended.
pub fn finding(reading: Option<&Facts>, age: Option<Duration>) -> Finding {
    let matches: Option<Vec<Match>> =
        reading.and_then(|facts| serde_json::from_value(facts.get(FILES)?.to_json()).ok());
    let state = match &matches {
        Some(matches) if matches.is_empty() => "clean",
        _ if reading.is_some() => "found",
        _ if age.is_some() => "failed",
        _ => "pending",
    };
    let age_s = age.map(|it| it.as_secs() as u32);
    Finding {
        state: state.into(),
        age_s,
        matches_age_s: age_s,
        has_every_match: matches.as_ref().is_some_and(|it| it.len() <= MAX_MATCHES),
        matches: shortened(matches.unwrap_or_default()),
        ..Finding::default()
    }
}

/// The first [`MAX_MATCHES`], and then the first of each other rule.
fn shortened(matches: Vec<Match>) -> Vec<Match> {
    let mut rules = BTreeSet::new();
    let is_kept = |(at, it): &(usize, Match)| rules.insert(it.rule.clone()) || *at < MAX_MATCHES;
    matches.into_iter().enumerate().filter(is_kept).map(|(_, it)| it).collect()
}
