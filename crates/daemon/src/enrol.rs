//! The steps of joining a fleet that are the same for an agent and a relay.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::Path;

use anyhow::{Context, Result};
use tallyproof_api::client::{Client, ClientConfig};
use tallyproof_files as files;
use tallyproof_registry::SecretKey;

pub fn any_address(ipv6: bool, port: u16) -> SocketAddr {
    if ipv6 { (Ipv6Addr::UNSPECIFIED, port).into() } else { (Ipv4Addr::UNSPECIFIED, port).into() }
}

/// Reads or creates the node's key. It is saved before it is enrolled, so that an interrupted
/// enrolment can be repeated.
pub fn own_key(path: &Path) -> Result<SecretKey> {
    if !path.exists() {
        files::write_key(path, &SecretKey::generate())?;
    }
    files::read_key(path)
}

/// A client that signs with `key`. This also copies the fleet's `ca.pem` into `dir`.
pub fn join(dir: &Path, fleet: &ClientConfig, key: &SecretKey) -> Result<Client> {
    let client = Client::new(fleet)?.signing(key);
    client.prefer(rand::random::<u8>().into());
    copy_ca_cert(dir, fleet)?;
    Ok(client)
}

pub fn copy_ca_cert(dir: &Path, fleet: &ClientConfig) -> Result<()> {
    let ca_cert = fleet.ca_cert.as_ref().context("set TALLYPROOF_CA_CERT to the fleet's ca.pem")?;
    files::write_synced(&dir.join("ca.pem"), &files::read(ca_cert)?)
}
