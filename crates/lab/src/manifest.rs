//! `lab.json`: what a script needs to know about a running fleet.

use std::{
    fs,
    io::Write,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tallyproof_api::client::ClientConfig;

use crate::Class;

pub(crate) const FILE: &str = "lab.json";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub token: String,
    pub ca_cert: PathBuf,
    /// The supervisor's process ID.
    pub pid: u32,
    /// Where the supervisor accepts faults, from any caller that has the token. Always a loopback
    /// address.
    pub control: SocketAddr,
    pub queriers: Vec<Querier>,
    pub relays: Vec<Relay>,
    pub stores: Vec<Store>,
    /// An inventory of the hosts that are down for good. It is empty unless the fleet is uneven.
    pub absent: PathBuf,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Querier {
    pub name: String,
    pub url: String,
    /// Its data centre. `None` without `--sites`.
    pub site: Option<String>,
    /// The ID of its latest process. `None` if it runs on another machine.
    pub pid: Option<u32>,
    pub state: State,
    pub data_dir: PathBuf,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Relay {
    pub name: String,
    /// The ID of its latest process. `None` if it runs on another machine.
    pub pid: Option<u32>,
    pub state: State,
    pub address: SocketAddr,
    /// `None` in a lab that an earlier release made.
    pub zone: Option<String>,
    /// Empty if it reports to the queriers.
    pub parents: Vec<String>,
    pub data_dir: PathBuf,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Store {
    pub name: String,
    pub agents: usize,
    pub relays: Vec<String>,
    /// `None` if all stores have the same links.
    pub uplink: Option<Class>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Running,
    Paused,
    Down,
    /// On another machine.
    Elsewhere,
}

impl Manifest {
    pub fn load(dir: &Path) -> Result<Self> {
        let path = dir.join(FILE);
        let json = fs::read(&path).with_context(|| {
            format!("cannot read {}: run `tallyproof-lab up`, and wait for it", path.display())
        })?;
        serde_json::from_slice(&json).with_context(|| format!("cannot read {}", path.display()))
    }

    pub fn client_config(&self) -> ClientConfig {
        ClientConfig {
            proxy: None,
            url: self.queriers.iter().map(|querier| querier.url.clone()).collect(),
            token: self.token.clone(),
            ca_cert: Some(self.ca_cert.clone()),
        }
    }

    pub(crate) fn save(&self, dir: &Path) -> Result<()> {
        replace(&dir.join(FILE), &serde_json::to_vec_pretty(self)?)
    }
}

/// Whoever reads `path` sees the old file or the new one, never a part.
pub(crate) fn replace(path: &Path, bytes: &[u8]) -> Result<()> {
    let write = || {
        let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(".".as_ref()))?;
        file.write_all(bytes)?;
        Ok::<_, anyhow::Error>(file.persist(path)?)
    };
    write().map(drop).with_context(|| format!("cannot write {}", path.display()))
}
