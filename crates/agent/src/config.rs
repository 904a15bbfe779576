//! An agent's config file.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tallyproof_files as files;
use tallyproof_files::config::{load, resolve};

#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct AgentConfig {
    pub key_file: PathBuf,
    /// The credentials from enrolment. The file holds secrets.
    pub credentials_file: PathBuf,
    /// Holds the identity from the last check-in, the replay window and the indicators.
    pub data_dir: PathBuf,
    /// Any port will do, since the agent opens every link itself.
    pub listen_udp: SocketAddr,
    /// Sends all copies of a datagram as one packet: see `docs/operations.md`.
    #[serde(default = "default_udp_offload")]
    pub udp_offload: bool,
    /// When false, the agent stays off its store's LAN whatever the fleet's settings say.
    #[serde(default = "default_lan")]
    pub lan: bool,
    /// The UDP port for polls and their replies. Hosts share a segment only if they use the same
    /// port.
    #[serde(default = "default_lan_port")]
    pub lan_port: u16,
    /// How long a reply waits for its sweep to be written, before it leaves unrecorded.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub longest_write_ms: Option<u32>,
    /// The queriers' URLs, for check-ins, notices and indicators.
    pub queriers: Vec<String>,
    pub ca_cert: PathBuf,
    /// An HTTP proxy's URL, for all that goes to those. Without it, `HTTPS_PROXY` and `NO_PROXY` apply.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proxy: Option<String>,
    #[serde(default)]
    pub facts: tallyproof_facts::Config,
}

impl AgentConfig {
    pub fn load(path: &Path) -> Result<Self> {
        let mut config: Self = load(path, "TALLYPROOF_AGENT_")?;
        let Self { key_file, credentials_file, data_dir, ca_cert, .. } = &mut config;
        resolve(path, [key_file, credentials_file, data_dir, ca_cert]);
        resolve(path, config.facts.paths_mut());
        ensure!(config.lan_port > 0, "{}: `lan_port` must not be 0", path.display());
        Ok(config)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        files::write_synced(path, toml::to_string(self)?.as_bytes())
    }
}

fn default_lan() -> bool {
    true
}

pub fn default_lan_port() -> u16 {
    7443
}

fn default_udp_offload() -> bool {
    tallyproof_net::DEFAULT_OFFLOAD
}
