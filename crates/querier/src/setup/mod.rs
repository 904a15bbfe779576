//! Creating the files that a new fleet starts from.

mod certificates;

use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tallyproof_api::client::ClientConfig;
use tallyproof_api::token;
use tallyproof_files as files;
use tallyproof_registry::{Registry, SecretKey};
use tallyproof_serving::config::{self, Peer, QuerierConfig};

use self::certificates::Authority;

/// Where one querier will run.
#[derive(Clone, Debug)]
pub struct QuerierSite {
    pub name: String,
    /// The name or address by which clients and the other queriers reach it.
    pub host: String,
    pub listen_https: SocketAddr,
    pub listen_udp: SocketAddr,
    pub listen_ledger: SocketAddr,
    pub data_dir: PathBuf,
}

/// A fleet's files, as they were first made.
#[derive(Clone, Debug)]
pub struct Fleet {
    /// The token named `admin`.
    pub token: String,
    pub ca_cert: PathBuf,
    pub urls: Vec<String>,
    pub querier_configs: Vec<PathBuf>,
}

/// Writes a certificate authority, a `client.toml` with the first token, and a directory for each
/// querier with all that it needs.
pub fn create_fleet(
    dir: &Path,
    key: &SecretKey,
    registry: &Registry,
    sites: &[QuerierSite],
) -> Result<Fleet> {
    ensure!(
        !dir.join("client.toml").exists(),
        "{} already holds a fleet: choose another directory",
        dir.display()
    );
    let authority = Authority::generate()?;
    files::write_synced(&dir.join("ca.pem"), authority.pem.cert.as_bytes())?;
    files::write_secret(&dir.join("ca.key"), authority.pem.key.as_bytes())?;

    let token = token::generate();
    let peers: Vec<_> = sites.iter().map(QuerierSite::as_peer).collect();
    let registry = registry.to_bytes();
    for site in sites {
        let config = QuerierConfig {
            name: site.name.clone(),
            data_dir: std::path::absolute(&site.data_dir)?,
            listen_https: site.listen_https,
            listen_udp: site.listen_udp,
            udp_offload: tallyproof_net::DEFAULT_OFFLOAD,
            listen_ledger: site.listen_ledger,
            key_file: "fleet.key".into(),
            querier_key_file: None,
            registry_file: "registry.bin".into(),
            tls_cert: "tls.pem".into(),
            tls_key: "tls.key".into(),
            first_token_hash: token::hash(&token),
            sweep_threads: None,
            max_in_flight: config::default_max_in_flight(),
            store_networks: Vec::new(),
            off_lease_s: config::default_off_lease_s(),
            trust_cut_off_s: config::default_trust_cut_off_s(),
            console_url: None,
            outbound_ca_cert: None,
            sign_on: None,
            peers: peers.clone(),
            facts: Default::default(),
        };
        let dir = dir.join(&site.name);
        let tls = authority.certify(&site.name, &site.host)?;
        files::write_key(&dir.join(&config.key_file), key)?;
        files::write_secret(&dir.join(&config.registry_file), &registry)?;
        files::write_secret(&dir.join(&config.tls_cert), tls.cert.as_bytes())?;
        files::write_secret(&dir.join(&config.tls_key), tls.key.as_bytes())?;
        config.save(&dir.join("querier.toml"))?;
    }

    // Written last, so that its presence means that the fleet is whole.
    let url = peers.into_iter().map(|peer| peer.url).collect();
    ClientConfig { url, token, ca_cert: Some("ca.pem".into()), proxy: None }
        .save(&dir.join("client.toml"))?;
    open_fleet(dir)?.context("the new fleet has vanished")
}

/// Gives the querier `name` a new certificate and key, in its directory under `dir`.
pub fn renew_certificate(dir: &Path, name: &str, host: &str) -> Result<()> {
    let config = QuerierConfig::load(&dir.join(name).join("querier.toml"))?;
    let tls = Authority::open(&files::read(&dir.join("ca.key"))?)?.certify(name, host)?;
    files::write_secret(&config.tls_cert, tls.cert.as_bytes())?;
    files::write_secret(&config.tls_key, tls.key.as_bytes())
}

/// The fleet that [`create_fleet`] made in `dir`, if any.
pub fn open_fleet(dir: &Path) -> Result<Option<Fleet>> {
    let dir = std::path::absolute(dir)?;
    if !dir.join("client.toml").exists() {
        return Ok(None);
    }
    let ClientConfig { url: urls, token, .. } = ClientConfig::load(&dir.join("client.toml"))?;
    let config_of = |querier: &Path| dir.join(querier).join("querier.toml");
    let any = (dir.read_dir()?.flatten().map(|entry| config_of(&entry.path())))
        .find(|path| path.exists())
        .with_context(|| format!("{} holds no querier's directory", dir.display()))?;
    let peers = QuerierConfig::load(&any)?.peers;
    let querier_configs = peers.iter().map(|peer| config_of(peer.name.as_ref())).collect();
    Ok(Some(Fleet { token, ca_cert: dir.join("ca.pem"), urls, querier_configs }))
}

impl QuerierSite {
    fn as_peer(&self) -> Peer {
        let at = |listen: SocketAddr| match self.host.parse::<IpAddr>() {
            Ok(address) => SocketAddr::new(address, listen.port()).to_string(),
            Err(_) => format!("{}:{}", self.host, listen.port()),
        };
        let url = format!("https://{}", at(self.listen_https));
        Peer { name: self.name.clone(), ledger: at(self.listen_ledger), url }
    }
}
