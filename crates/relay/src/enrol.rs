//! Joining a fleet as a relay.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::Result;
use tallyproof_api::client::ClientConfig;
use tallyproof_api::enrolment::{Readmission, RelayApplication, RelayIdentity};
use tallyproof_daemon::enrol::{any_address, join, own_key};
use tallyproof_files as files;

use crate::config::RelayConfig;
use crate::relay_view::CERTIFICATE_FILE;

/// Makes a key in `dir`, enrols it, and writes the relay's config beside it unless there is one.
/// A relay that listened on its registered port goes on doing so.
/// Others reach the relay at `address`, which is `HOST:PORT`. Safe to repeat. Returns the config's
/// path.
pub fn enrol(
    dir: &Path,
    data_dir: &Path,
    fleet: &ClientConfig,
    name: String,
    address: String,
    zone: Option<String>,
) -> Result<PathBuf> {
    let key = own_key(&dir.join("relay.key"))?;
    let application = RelayApplication { name, address, key: key.public(), zone };
    let reply =
        join(dir, fleet, &key)?.until_done(|client| client.post("/v1/relays", &application))?;
    let RelayIdentity { view, certificate, address } = reply.json()?;
    files::write_secret(&dir.join("chart.bin"), &view.to_bytes())?;
    let readmission = serde_json::to_vec(&Readmission { application, certificate })?;
    let (path, certificate_path) = (dir.join("relay.toml"), dir.join(CERTIFICATE_FILE));
    if !files::is_absent(&path) {
        follow_port(&path, &certificate_path, address.port())?;
    }
    files::write_secret(&certificate_path, &readmission)?;

    let config = RelayConfig {
        key_file: "relay.key".into(),
        chart_file: "chart.bin".into(),
        data_dir: std::path::absolute(data_dir)?,
        listen_udp: any_address(address.is_ipv6(), address.port()),
        udp_offload: tallyproof_net::DEFAULT_OFFLOAD,
        queriers: fleet.url.clone(),
        ca_cert: "ca.pem".into(),
    };
    if files::is_absent(&path) {
        config.save(&path)?;
    }
    Ok(path)
}

/// Changes the port of `listen_udp`, and nothing else in the file. One that was not the registered
/// port is left, since the registered one is then forwarded to it.
fn follow_port(config: &Path, old_certificate: &Path, port: u16) -> Result<()> {
    let old_port = files::read(old_certificate).ok().and_then(|json| {
        let old: Readmission<RelayApplication> = serde_json::from_slice(&json).ok()?;
        old.application.address.rsplit_once(':')?.1.parse::<u16>().ok()
    });
    let listen = RelayConfig::load(config)?.listen_udp;
    if listen.port() == port || old_port == Some(port) {
        return Ok(());
    }
    let text = String::from_utf8(files::read(config)?)?;
    let moved = |line: &str| match line.trim_start().starts_with("listen_udp") {
        true => line.replace(&listen.to_string(), &SocketAddr::new(listen.ip(), port).to_string()),
        false => line.into(),
    };
    let new: String = text.split_inclusive('\n').map(moved).collect();
    if old_port == Some(listen.port()) && new != text {
        return files::write_synced(config, new.as_bytes());
    }
    eprintln!(
        "The relay listens on {listen}. Change `listen_udp` unless port {port} is forwarded to that."
    );
    Ok(())
}
