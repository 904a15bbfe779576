//! Where a client finds the queriers, and its token.

use std::env;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tallyproof_files as files;
use tallyproof_files::config::{parse, resolve};

#[derive(Clone, Default, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClientConfig {
    pub url: Vec<String>,
    pub token: String,
    /// Without it, the public certificate authorities are trusted.
    pub ca_cert: Option<PathBuf>,
    /// An HTTP proxy's URL. Without it, `HTTPS_PROXY` and `NO_PROXY` apply.
    pub proxy: Option<String>,
}

impl ClientConfig {
    /// Reads `file`, or else `~/.config/tallyproof/client.toml` if there is one, and lets
    /// `TALLYPROOF_URL`, `TALLYPROOF_TOKEN` and `TALLYPROOF_CA_CERT` override it.
    pub fn discover(file: Option<&Path>) -> Result<Self> {
        let usual = env::var_os("XDG_CONFIG_HOME")
            .map(PathBuf::from)
            .or_else(|| env::home_dir().map(|home| home.join(".config")))
            .map(|dir| dir.join("tallyproof/client.toml"))
            .filter(|path| path.exists());
        let mut config = file.or(usual.as_deref()).map_or(Ok(Self::default()), Self::load)?;
        let var = |name| env::var(name).ok().filter(|value| !value.is_empty());
        if let Some(urls) = var("TALLYPROOF_URL") {
            config.url = urls
                .split(',')
                .map(str::trim)
                .filter(|url| !url.is_empty())
                .map(Into::into)
                .collect();
        }
        config.token = var("TALLYPROOF_TOKEN").unwrap_or(config.token);
        config.ca_cert = var("TALLYPROOF_CA_CERT").map(PathBuf::from).or(config.ca_cert);
        if config.url.is_empty() {
            bail!("no querier to talk to: set TALLYPROOF_URL, or give --config a client.toml");
        }
        ensure!(!config.token.is_empty(), "no token: set TALLYPROOF_TOKEN");
        Ok(config)
    }

    pub fn load(path: &Path) -> Result<Self> {
        let mut config: Self = parse(path)?;
        resolve(path, &mut config.ca_cert);
        Ok(config)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        files::write_secret(path, toml::to_string(self)?.as_bytes())
    }
}
