//! Joining a fleet as an agent.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tallyproof_api::client::ClientConfig;
use tallyproof_api::enrolment::AgentApplication;
use tallyproof_api::identity::Identity;
use tallyproof_daemon::enrol::{any_address, join, own_key};
use tallyproof_files as files;

use crate::config::{AgentConfig, default_lan_port};
use crate::machine::Machine;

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
/// `labels` are the host's name, store and region, which may be empty. Safe to repeat. Returns the
/// config's path, and what was enrolled.
pub fn enrol(
    dir: &Path,
    data_dir: &Path,
    fleet: &ClientConfig,
    labels: [String; 3],
    old_key: OldKey,
) -> Result<(PathBuf, Identity)> {
    let (path, key_file) = (dir.join("agent.toml"), dir.join("agent.key"));
    // The old key stays until the new one is enrolled, in case that is refused.
    let new_key_file = (old_key == OldKey::Replace).then(|| key_file.with_added_extension("new"));
    let key = own_key(new_key_file.as_ref().unwrap_or(&key_file))?;
    let old_config = AgentConfig::load(&path).ok();
    let is_foreign =
        |it: &AgentConfig| Machine::read(&it.facts.root).is_foreign_to(key.public(), it);
    ensure!(
        old_key == OldKey::Move || !old_config.as_ref().is_some_and(is_foreign),
        "the key in {} was first used on other hardware: add --new-identity if this machine is a \
         copy, or --move if it is the same host",
        dir.display()
    );
    let [host, store, region] = labels;
    let moves = old_key == OldKey::Move;
    let application =
        AgentApplication { moves, ..AgentApplication::new(&key, host, store, region) };
    let reply =
        join(dir, fleet, &key)?.until_done(|client| client.post("/v1/hosts", &application))?;
    let identity: Identity = reply.json()?;
    if let Some(new) = new_key_file {
        fs::rename(&new, &key_file).with_context(|| format!("cannot rename {}", new.display()))?;
    }
    old_config.iter().filter(|_| moves).for_each(Machine::forget);
    files::write_secret(&dir.join("credentials.json"), &reply.body)?;

    let relay = identity.credentials.store_config.relays.first().map(|relay| relay.address);
    let config = AgentConfig {
        key_file: "agent.key".into(),
        credentials_file: "credentials.json".into(),
        data_dir: std::path::absolute(data_dir)?,
        listen_udp: any_address(relay.is_some_and(|relay| relay.is_ipv6()), 0),
        udp_offload: tallyproof_net::DEFAULT_OFFLOAD,
        lan: true,
        lan_port: default_lan_port(),
        queriers: fleet.url.clone(),
        ca_cert: "ca.pem".into(),
        facts: Default::default(),
    };
    if !path.exists() {
        config.save(&path)?;
    }
    Ok((path, identity))
}
