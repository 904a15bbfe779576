//! Disk images whose copies enrol themselves.
//!
//! The image holds a token and no key. Each copy makes its own key, enrols, and deletes the token.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tallyproof_api::client::{Client, ClientConfig};
use tallyproof_daemon::enrol::copy_ca_cert;
use tallyproof_files as files;

use crate::config::AgentConfig;
use crate::enrol::{FIRST_BOOT_FILE, Labels, OldKey, enrol, first_config, listen_address};
use crate::machine::Machine;

const FIRST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(120);

#[derive(Serialize, Deserialize)]
struct Orders {
    token: String,
    labels: Labels,
    /// If this machine enrolled, every copy made from it afterwards would be a clone.
    prepared_on: Machine,
}

/// Returns the path of the config.
pub fn prepare(
    dir: &Path,
    data_dir: &Path,
    fleet: &ClientConfig,
    labels: Labels,
) -> Result<PathBuf> {
    ensure!(labels.host.is_none(), "every copy would have that name: leave the host out");
    ensure!(
        !dir.join("agent.key").exists(),
        "every copy would share the key in {}: revoke this host if it is enrolled, and delete \
         agent.key and credentials.json there",
        dir.display()
    );
    // A valid token that may not even ask who it is can only enrol.
    match Client::new(fleet)?.get("/v1/whoami")? {
        reply if reply.status == 403 => {}
        reply => {
            reply.success()?;
            bail!("anyone with the image can read its token: use one with the agent role");
        }
    }
    copy_ca_cert(dir, fleet)?;
    let path = dir.join("agent.toml");
    if files::is_absent(&path) {
        first_config(data_dir, fleet, None)?.save(&path)?;
    }
    let prepared_on = Machine::read(&AgentConfig::load(&path)?.facts.root);
    let orders = Orders { token: fleet.token.clone(), labels, prepared_on };
    files::write_secret(&dir.join(FIRST_BOOT_FILE), &serde_json::to_vec(&orders)?)?;
    Ok(path)
}

/// Keeps trying until the agent with this config is enrolled, which any agent that is not from an
/// image already is. `pause` waits between attempts, or returns false to give up, as this then does.
pub fn enrol_if_due(config: &Path, mut pause: impl FnMut(Duration) -> bool) -> bool {
    let mut wait = FIRST_PAUSE;
    while let Err(error) = attempt(config) {
        tracing::warn!("not enrolled yet: {error:#}");
        if !pause(wait.mul_f64(rand::random_range(0.5..1.5))) {
            return false;
        }
        wait = LONGEST_PAUSE.min(wait * 2);
    }
    true
}

/// Like [`enrol_if_due`], and never gives up.
pub fn await_enrolment(config: &Path) {
    enrol_if_due(config, |pause| {
        std::thread::sleep(pause);
        true
    });
}

/// Whether this is the machine on which the image was prepared.
pub fn is_original(config: &Path) -> Result<bool> {
    let Some(orders) = orders(config)? else { return Ok(false) };
    Ok(orders.prepared_on.is_surely(&Machine::read(&AgentConfig::load(config)?.facts.root)))
}

fn attempt(path: &Path) -> Result<()> {
    let Some(Orders { token, labels, .. }) = orders(path)? else { return Ok(()) };
    ensure!(
        !is_original(path)?,
        "this is the machine on which the image was prepared, and only its copies enrol by \
         themselves. To enrol this one, run `tallyproof-agent enrol`"
    );
    let (mut config, dir) = (AgentConfig::load(path)?, path.parent().context("no directory")?);
    let (url, ca_cert) = (config.queriers.clone(), Some(config.ca_cert.clone()));
    let fleet = ClientConfig { url, token, ca_cert, proxy: None };
    let (_, identity) = enrol(dir, &config.data_dir, &fleet, labels, OldKey::Keep)?;
    tracing::info!(identity.host, identity.store, "enrolled");
    // The image was made before the relays' addresses were known.
    if config.listen_udp == listen_address(None) && listen_address(Some(&identity)).is_ipv6() {
        config.listen_udp = listen_address(Some(&identity));
        config.save(path)?;
    }
    Ok(())
}

fn orders(config: &Path) -> Result<Option<Orders>> {
    let path = config.with_file_name(FIRST_BOOT_FILE);
    if !fs::exists(&path).unwrap_or(false) {
        return Ok(None);
    }
    let orders = serde_json::from_slice(&files::read(&path)?);
    orders.with_context(|| format!("{} is damaged: prepare the image again", path.display()))
}
