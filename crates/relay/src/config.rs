//! A relay's config file.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tallyproof_files as files;
use tallyproof_files::config::{load, resolve};

#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct RelayConfig {
    pub key_file: PathBuf,
    /// The relay view from enrolment. Newer views are saved in `data_dir`.
    pub chart_file: PathBuf,
    /// Holds cached data, which makes a restart quicker, and perhaps a keepsake for the queriers.
    pub data_dir: PathBuf,
    pub listen_udp: SocketAddr,
    /// Sends all copies of a datagram as one packet: see `docs/operations.md`.
    #[serde(default = "default_udp_offload")]
    pub udp_offload: bool,
    /// The queriers' URLs, used only when the registry changes.
    pub queriers: Vec<String>,
    pub ca_cert: PathBuf,
}

impl RelayConfig {
    pub fn load(path: &Path) -> Result<Self> {
        let mut config: Self = load(path, "TALLYPROOF_RELAY_")?;
        let Self { key_file, chart_file, data_dir, ca_cert, .. } = &mut config;
        resolve(path, [key_file, chart_file, data_dir, ca_cert]);
        Ok(config)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        files::write_synced(path, toml::to_string(self)?.as_bytes())
    }
}

fn default_udp_offload() -> bool {
    tallyproof_net::DEFAULT_OFFLOAD
}
