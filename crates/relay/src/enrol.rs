//! Joining a fleet as a relay.

use std::path::{Path, PathBuf};

use anyhow::Result;
use tallyproof_api::client::ClientConfig;
use tallyproof_api::enrolment::{Readmission, RelayApplication, RelayIdentity};
use tallyproof_daemon::enrol::{any_address, join, own_key};
use tallyproof_files as files;

use crate::config::RelayConfig;
use crate::relay_view::CERTIFICATE_FILE;

/// Makes a key in `dir`, enrols it, and writes the relay's config beside it unless there is one.
/// Others reach the relay at `address`, which is `HOST:PORT`. Safe to repeat. Returns the config's
/// path.
pub fn enrol(
    dir: &Path,
    data_dir: &Path,
    fleet: &ClientConfig,
    name: String,
    address: String,
) -> Result<PathBuf> {
    let key = own_key(&dir.join("relay.key"))?;
    let application = RelayApplication { name, address, key: key.public() };
    let reply =
        join(dir, fleet, &key)?.until_done(|client| client.post("/v1/relays", &application))?;
    let RelayIdentity { view, certificate, address } = reply.json()?;
    files::write_secret(&dir.join("chart.bin"), &view.to_bytes())?;
    let readmission = serde_json::to_vec(&Readmission { application, certificate })?;
    files::write_secret(&dir.join(CERTIFICATE_FILE), &readmission)?;

    let config = RelayConfig {
        key_file: "relay.key".into(),
        chart_file: "chart.bin".into(),
        data_dir: std::path::absolute(data_dir)?,
        listen_udp: any_address(address.is_ipv6(), address.port()),
        udp_offload: tallyproof_net::DEFAULT_OFFLOAD,
        queriers: fleet.url.clone(),
        ca_cert: "ca.pem".into(),
    };
    let path = dir.join("relay.toml");
    if files::is_absent(&path) {
        config.save(&path)?;
    }
    Ok(path)
}
