//! Joining a fleet as an agent.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tallyproof_api::client::ClientConfig;
use tallyproof_api::enrolment::{AgentApplication, Parting, Voucher};
use tallyproof_api::identity::Identity;
use tallyproof_daemon::enrol::{any_address, join, own_key};
use tallyproof_files as files;

use crate::config::{AgentConfig, default_lan_port};
use crate::machine::Machine;
use crate::platform;

/// Where a disk image keeps its token, beside the config, until the host is enrolled.
pub const FIRST_BOOT_FILE: &str = "first-boot.json";

/// The host's name defaults to the machine's, and the queriers work out the others.
#[derive(Serialize, Deserialize)]
pub struct Labels {
    pub host: Option<String>,
    pub store: Option<String>,
    pub region: Option<String>,
}

/// What to do with a key that is already in the agent's directory.
#[derive(Clone, Copy, PartialEq)]
pub enum OldKey {
    /// Repeat its enrolment, and refuse anything else.
    Keep,
    /// This machine is the key's host, which may have new labels or new hardware.
    Move,
    /// This machine is a copy. It gets a key of its own, and the old key's host is left alone.
    Replace,
}

/// Makes a key in `dir`, enrols it, and writes the agent's config beside it unless there is one.
/// Safe to repeat. Returns the config's path, and what was enrolled.
pub fn enrol(
    dir: &Path,
    data_dir: &Path,
    fleet: &ClientConfig,
    labels: Labels,
    old_key: OldKey,
) -> Result<(PathBuf, Identity)> {
    let (path, key_file) = (dir.join("agent.toml"), dir.join("agent.key"));
    // The old key stays until the new one is enrolled, in case that is refused.
    let new_key_file = (old_key == OldKey::Replace).then(|| key_file.with_added_extension("new"));
    let key = own_key(new_key_file.as_ref().unwrap_or(&key_file))?;
    let old_config = AgentConfig::load(&path).ok();
    let machine = Machine::read(&old_config.clone().map(|it| it.facts).unwrap_or_default().root);
    let is_foreign = |it: &AgentConfig| machine.is_foreign_to(key.public(), it);
    ensure!(
        old_key == OldKey::Move || !old_config.as_ref().is_some_and(is_foreign),
        "the key in {} was first used on other hardware: add --new-identity if this machine is a \
         copy, or --move if it is the same host",
        dir.display()
    );
    let (Labels { host, store, region }, moves) = (labels, old_key == OldKey::Move);
    let client = join(dir, fleet, &key)?;
    let given_up = new_key_file.as_ref().and_then(|_| files::read_key(&key_file).ok());
    let application = AgentApplication {
        host_is_default: host.is_none(),
        host: host.unwrap_or_else(platform::host_name),
        store: store.unwrap_or_default(),
        region: region.unwrap_or_default(),
        key: key.public(),
        moves,
        addresses: client.own_addresses(),
        hardware: machine.fingerprint(),
        parting: given_up.map(|it| Parting::new(&it, &key.public())),
        voucher: None,
        warrants: Vec::new(),
    };
    let reply = client.until_done(|client| client.post("/v1/hosts", &application))?;
    let mut identity: Identity = reply.json()?;
    let Identity { host, store, region, .. } = &identity;
    let terms = AgentApplication::terms_for(&key.public(), host, store, region);
    identity.voucher = Some(Voucher::new(&fleet.token, &terms));
    let earlier = old_config.as_ref().and_then(|it| crate::identity::load(it, &key).ok());
    let owner = |it: &Identity| (it.key, it.credentials.fleet());
    if let Some(earlier) = earlier.filter(|it| owner(it) == owner(&identity)) {
        identity.follow(&earlier);
    }
    if let Some(new) = new_key_file {
        fs::rename(&new, &key_file).with_context(|| format!("cannot rename {}", new.display()))?;
    }
    old_config.iter().filter(|_| moves).for_each(Machine::forget);
    files::write_secret(&dir.join("credentials.json"), &serde_json::to_vec(&identity)?)?;
    if files::is_absent(&path) {
        first_config(data_dir, fleet, Some(&identity))?.save(&path)?;
    }
    let token_file = dir.join(FIRST_BOOT_FILE);
    if token_file.exists() {
        fs::remove_file(&token_file)
            .with_context(|| format!("cannot delete {}", token_file.display()))?;
    }
    Ok((path, identity))
}

pub fn first_config(
    data_dir: &Path,
    fleet: &ClientConfig,
    identity: Option<&Identity>,
) -> Result<AgentConfig> {
    Ok(AgentConfig {
        key_file: "agent.key".into(),
        credentials_file: "credentials.json".into(),
        data_dir: std::path::absolute(data_dir)?,
        listen_udp: listen_address(identity),
        udp_offload: tallyproof_net::DEFAULT_OFFLOAD,
        lan: true,
        lan_port: default_lan_port(),
        longest_write_ms: None,
        queriers: fleet.url.clone(),
        ca_cert: "ca.pem".into(),
        // This file is no place for a password.
        proxy: fleet.proxy.clone().filter(|it| !it.contains('@')),
        facts: Default::default(),
    })
}

/// Of the same family as the host's relays, or else its queriers, if they are known.
pub fn listen_address(identity: Option<&Identity>) -> SocketAddr {
    let config = identity.map(|it| &it.credentials.store_config);
    let relay = config.and_then(|it| Some(it.relays.first()?.address));
    let peer = relay.or_else(|| config?.direct.first().copied());
    any_address(peer.is_some_and(|it| it.is_ipv6()), 0)
}
