//! The `[facts]` table of an agent's config.

use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tallyproof_indicators::Limits;

use crate::age::{INDICATORS_S, OSQUERY_S, SIGNATURES_S};
use crate::platform::{OSQUERY_LOGS, SURICATA_LOG};

/// Leaves a minute for reading the log.
const MAX_OSQUERY_AGE_S: u32 = OSQUERY_S - 60;
/// Half of the age bound, which leaves the other half for two scans.
const MAX_PAUSE_S: u32 = SIGNATURES_S / 2;
const MAX_SCAN_S: u32 = INDICATORS_S / 4;

#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// Where the host's file system is, for an agent that runs in a container.
    pub root: PathBuf,
    /// Each `*.json` file here is an object whose members become facts.
    pub directory: PathBuf,
    /// Where `tallyproof-recorder` keeps its record.
    #[serde(skip_serializing_if = "is_usual_history")]
    pub history: PathBuf,
    /// Where a running agent keeps what its sources must remember across a restart.
    #[serde(skip)]
    pub data_dir: Option<PathBuf>,
    /// Has no effect. Enrolment used to write it, and those configs must still load.
    #[serde(skip_serializing)]
    pub process_interval_s: Option<u32>,
    /// Left out of a new config while it has the defaults, so that a release can improve them.
    #[serde(skip_serializing_if = "is_default")]
    pub indicators: Limits,
    pub osquery: Option<OsqueryConfig>,
    pub suricata: Option<SuricataConfig>,
    pub yara: Option<YaraConfig>,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct OsqueryConfig {
    pub logs: Vec<PathBuf>,
    /// Results older than this are stale.
    pub max_age_s: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct SuricataConfig {
    pub log: PathBuf,
    /// How long an alert stays among the signatures.
    pub window_s: u32,
    /// Suricata logs its statistics every few seconds, so a log this quiet means it has stopped.
    pub max_silence_s: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct YaraConfig {
    /// Rule files, or directories of `*.yar` and `*.yara` files.
    pub rules: Vec<PathBuf>,
    /// Files and directories to scan.
    pub paths: Vec<PathBuf>,
    /// The pause between one scan and the next.
    #[serde(default = "default_scan_interval_s")]
    pub interval_s: NonZeroU32,
    /// Larger files are read in pieces.
    #[serde(default = "default_max_file_bytes")]
    pub max_file_bytes: u64,
    /// Has no effect. The scanner used to be a program of its own.
    #[serde(default, skip_serializing)]
    pub program: Option<PathBuf>,
}

impl Config {
    /// Refuses settings under which a fact could be older than the age that answers state.
    pub fn check(&self) -> Result<()> {
        let (osquery, suricata, yara) = (&self.osquery, &self.suricata, &self.yara);
        self.indicators.check().context("fix `facts.indicators`")?;
        for (setting, seconds, most) in [
            ("osquery.max_age_s", osquery.as_ref().map(|it| it.max_age_s), MAX_OSQUERY_AGE_S),
            ("suricata.max_silence_s", suricata.as_ref().map(|it| it.max_silence_s), MAX_PAUSE_S),
            ("yara.interval_s", yara.as_ref().map(|it| it.interval_s.get()), MAX_PAUSE_S),
            ("indicators.interval_s", Some(self.indicators.interval_s), MAX_PAUSE_S),
            ("indicators.time_limit_s", Some(self.indicators.time_limit_s), MAX_SCAN_S),
        ] {
            ensure!(
                seconds <= Some(most),
                "set `facts.{setting}` to {most} or less, since answers say how old facts can be"
            );
        }
        Ok(())
    }

    /// Every path to a file or directory, so that relative ones can be resolved.
    pub fn paths_mut(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        let osquery = self.osquery.iter_mut().flat_map(|osquery| &mut osquery.logs);
        let suricata = self.suricata.iter_mut().map(|suricata| &mut suricata.log);
        let yara =
            self.yara.iter_mut().flat_map(|yara| yara.rules.iter_mut().chain(&mut yara.paths));
        let Limits { paths, hash_paths, name_paths, .. } = &mut self.indicators;
        let scanned = paths.iter_mut().chain(hash_paths.iter_mut().flatten()).chain(name_paths);
        [&mut self.root, &mut self.directory, &mut self.history]
            .into_iter()
            .chain(osquery)
            .chain(suricata)
            .chain(yara)
            .chain(scanned)
    }
}

impl Default for Config {
    fn default() -> Self {
        Self {
            root: "/".into(),
            directory: tallyproof_files::config_root().join("facts.d"),
            history: tallyproof_files::data_root().join("history"),
            data_dir: None,
            process_interval_s: None,
            indicators: Limits::default(),
            osquery: None,
            suricata: None,
            yara: None,
        }
    }
}

impl Default for OsqueryConfig {
    fn default() -> Self {
        let log = |kind| Path::new(OSQUERY_LOGS).join(format!("osqueryd.{kind}.log"));
        Self { logs: vec![log("results"), log("snapshots")], max_age_s: MAX_OSQUERY_AGE_S }
    }
}

impl Default for SuricataConfig {
    fn default() -> Self {
        Self { log: SURICATA_LOG.into(), window_s: 24 * 3600, max_silence_s: 600 }
    }
}

fn is_usual_history(path: &PathBuf) -> bool {
    *path == Config::default().history
}

fn is_default(limits: &Limits) -> bool {
    *limits == Limits::default()
}

fn default_scan_interval_s() -> NonZeroU32 {
    const { NonZeroU32::new(600).unwrap() }
}

fn default_max_file_bytes() -> u64 {
    64 << 20
}
