//! A querier's config file.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tallyproof_files as files;
use tallyproof_files::config::{load, resolve};

#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct QuerierConfig {
    /// Which of the registry's queriers this is.
    pub name: String,
    /// Holds this querier's copy of the ledger. If it is lost, the other queriers refill it.
    pub data_dir: PathBuf,
    pub listen_https: SocketAddr,
    pub listen_udp: SocketAddr,
    /// Sends all copies of a datagram as one packet for the network card to split, which saves
    /// CPU. Turn it off if something drops packets before they are split: see `docs/operations.md`.
    #[serde(default = "default_udp_offload")]
    pub udp_offload: bool,
    pub listen_ledger: SocketAddr,
    /// The fleet's first key.
    pub key_file: PathBuf,
    /// The key by which queriers know each other, and from which later fleet keys are derived. Keys
    /// on further lines of the file are accepted too. Without this file, the key in `key_file` is
    /// used.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub querier_key_file: Option<PathBuf>,
    /// The fleet's first registry. Every later version is in the ledger.
    pub registry_file: PathBuf,
    pub tls_cert: PathBuf,
    pub tls_key: PathBuf,
    /// The hash of the token named `admin`, which works until it is revoked.
    pub first_token_hash: String,
    /// The most questions in flight at this querier. One token can take at most half.
    #[serde(default = "default_max_in_flight")]
    pub max_in_flight: usize,
    /// How many threads check receipts and witnesses. Defaults to half of the cores, and at most 16.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sweep_threads: Option<NonZeroUsize>,
    /// How long a host counts as switched off once it has given notice here.
    #[serde(default = "default_off_lease_s")]
    pub off_lease_s: u32,
    /// How long this querier calls webhooks once it is out of touch with the others, which may have
    /// removed them.
    #[serde(default = "default_trust_cut_off_s")]
    pub trust_cut_off_s: u32,
    /// The networks from which hosts reach this querier while they are in a store, backup links
    /// included. A silent host that checks in from elsewhere is away, and not cut off. Without any,
    /// every address is a store's.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub store_networks: Vec<ipnet::IpNet>,
    /// Where people open the console, if that is not at a querier's own `url`.
    pub console_url: Option<String>,
    /// The certificate authorities to trust for webhooks and sign-on. Defaults to the public ones.
    pub outbound_ca_cert: Option<PathBuf>,
    /// Single sign-on for the console. Without it, people sign in with tokens.
    pub sign_on: Option<SignOnConfig>,
    /// Every querier, this one included.
    pub peers: Vec<Peer>,
    /// The facts that this fleet's hosts have, from name to description, to offer to analysts.
    /// Without it, they are offered those that agents gather by themselves.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub facts: BTreeMap<String, String>,
}

/// The OpenID Connect provider with which people sign on to the console.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct SignOnConfig {
    /// The provider's issuer URL, exactly as the provider writes it.
    pub issuer: String,
    pub client_id: String,
    /// Without it, the queriers are a public client.
    pub client_secret_file: Option<PathBuf>,
    /// The scopes to request in addition to `openid`.
    #[serde(default = "default_scopes")]
    pub scopes: Vec<String>,
    #[serde(default = "default_name_claim")]
    pub name_claim: String,
    #[serde(default = "default_groups_claim")]
    pub groups_claim: String,
    #[serde(default)]
    pub admin_groups: Vec<String>,
    #[serde(default)]
    pub analyst_groups: Vec<String>,
    #[serde(default)]
    pub reader_groups: Vec<String>,
    /// Their members have the right to see sensitive facts, besides their role.
    #[serde(default)]
    pub sensitive_groups: Vec<String>,
    #[serde(default = "default_session_s")]
    pub session_s: u32,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Peer {
    pub name: String,
    /// `host:port`, where its `listen_ledger` can be reached.
    pub ledger: String,
    pub url: String,
}

impl QuerierConfig {
    pub fn sweep_threads(&self) -> NonZeroUsize {
        let half = std::thread::available_parallelism().map_or(1, |cores| cores.get() / 2);
        self.sweep_threads.or(NonZeroUsize::new(half.min(16))).unwrap_or(NonZeroUsize::MIN)
    }

    pub fn load(path: &Path) -> Result<Self> {
        let mut config: Self = load(path, "TALLYPROOF_QUERIER_")?;
        let Self { data_dir, key_file, registry_file, tls_cert, tls_key, .. } = &mut config;
        resolve(path, [data_dir, key_file, registry_file, tls_cert, tls_key]);
        resolve(path, &mut config.querier_key_file);
        resolve(path, &mut config.outbound_ca_cert);
        if let Some(sign_on) = &mut config.sign_on {
            resolve(path, &mut sign_on.client_secret_file);
            ensure!(sign_on.session_s > 0, "{}: `session_s` must be at least 1", path.display());
        }
        ensure!(
            config.peers.iter().any(|peer| peer.name == config.name),
            "{}: `peers` must list every querier, and {} is missing",
            path.display(),
            config.name
        );
        ensure!(config.off_lease_s > 0, "{}: `off_lease_s` must be at least 1", path.display());
        ensure!(
            config.trust_cut_off_s >= 60,
            "{}: `trust_cut_off_s` must be at least 60, so that webhooks can be told of an outage",
            path.display()
        );
        Ok(config)
    }

    /// The console's URL, without a trailing slash.
    pub fn console_url(&self) -> &str {
        let own = self.peers.iter().find(|peer| peer.name == self.name).map(|peer| &*peer.url);
        self.console_url.as_deref().or(own).unwrap_or_default().trim_end_matches('/')
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        files::write_synced(path, toml::to_string(self)?.as_bytes())
    }
}

fn default_scopes() -> Vec<String> {
    vec![default_name_claim(), default_groups_claim()]
}

fn default_name_claim() -> String {
    "email".into()
}

fn default_groups_claim() -> String {
    "groups".into()
}

/// A working day.
fn default_session_s() -> u32 {
    8 * 3600
}

pub fn default_max_in_flight() -> usize {
    512
}

/// Four days: from Friday evening to Tuesday morning, when Monday is a holiday.
pub fn default_off_lease_s() -> u32 {
    4 * 24 * 3600
}

/// Five minutes, which outlast a reboot of the other queriers.
pub fn default_trust_cut_off_s() -> u32 {
    300
}

fn default_udp_offload() -> bool {
    tallyproof_net::DEFAULT_OFFLOAD
}
