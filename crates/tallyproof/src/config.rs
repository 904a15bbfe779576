//! Config files: TOML, with any top-level setting open to override from the environment.
//!
//! `listen_https` in a querier's file is overridden by `TALLYPROOF_QUERIER_LISTEN_HTTPS`, and so
//! on. Relative paths start from the file's directory, so a directory can be copied as a whole.

use std::collections::BTreeMap;
use std::env;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::files;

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
    /// How long a host counts as switched off once it has given notice here.
    #[serde(default = "default_off_lease_s")]
    pub off_lease_s: u32,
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

#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct RelayConfig {
    pub key_file: PathBuf,
    /// The relay view from enrolment. Newer views are saved in `data_dir`.
    pub chart_file: PathBuf,
    /// Holds only cached data, which makes a restart quicker.
    pub data_dir: PathBuf,
    pub listen_udp: SocketAddr,
    /// See [`QuerierConfig::udp_offload`].
    #[serde(default = "default_udp_offload")]
    pub udp_offload: bool,
    /// The queriers' URLs, used only when the registry changes.
    pub queriers: Vec<String>,
    pub ca_cert: PathBuf,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct AgentConfig {
    pub key_file: PathBuf,
    /// The credentials from enrolment. The file holds secrets.
    pub credentials_file: PathBuf,
    /// Holds the identity from the last check-in, the replay window and the indicators.
    pub data_dir: PathBuf,
    /// Any port will do, since the agent opens every link itself.
    pub listen_udp: SocketAddr,
    /// See [`QuerierConfig::udp_offload`].
    #[serde(default = "default_udp_offload")]
    pub udp_offload: bool,
    /// When false, the agent stays off its store's LAN whatever the fleet's settings say.
    #[serde(default = "default_lan")]
    pub lan: bool,
    /// The UDP port for polls and their replies. Hosts share a segment only if they use the same
    /// port.
    #[serde(default = "default_lan_port")]
    pub lan_port: u16,
    /// The queriers' URLs, for check-ins, notices and indicators.
    pub queriers: Vec<String>,
    pub ca_cert: PathBuf,
    #[serde(default)]
    pub facts: tallyproof_facts::Config,
}

#[derive(Clone, Default, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClientConfig {
    pub url: Vec<String>,
    pub token: String,
    /// Without it, the public certificate authorities are trusted.
    pub ca_cert: Option<PathBuf>,
}

impl QuerierConfig {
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
        Ok(config)
    }

    /// The console's URL, without a trailing slash.
    pub fn console_url(&self) -> &str {
        let own = self.peers.iter().find(|peer| peer.name == self.name).map(|peer| &*peer.url);
        self.console_url.as_deref().or(own).unwrap_or_default().trim_end_matches('/')
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        files::write(path, toml::to_string(self)?.as_bytes())
    }
}

impl RelayConfig {
    pub fn load(path: &Path) -> Result<Self> {
        let mut config: Self = load(path, "TALLYPROOF_RELAY_")?;
        let Self { key_file, chart_file, data_dir, ca_cert, .. } = &mut config;
        resolve(path, [key_file, chart_file, data_dir, ca_cert]);
        Ok(config)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        files::write(path, toml::to_string(self)?.as_bytes())
    }
}

impl AgentConfig {
    pub fn load(path: &Path) -> Result<Self> {
        let mut config: Self = load(path, "TALLYPROOF_AGENT_")?;
        let Self { key_file, credentials_file, data_dir, ca_cert, .. } = &mut config;
        resolve(path, [key_file, credentials_file, data_dir, ca_cert]);
        resolve(path, config.facts.paths_mut());
        ensure!(config.lan_port > 0, "{}: `lan_port` must not be 0", path.display());
        Ok(config)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        files::write(path, toml::to_string(self)?.as_bytes())
    }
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

fn default_lan() -> bool {
    true
}

pub fn default_lan_port() -> u16 {
    7443
}

fn default_udp_offload() -> bool {
    tallyproof_net::DEFAULT_OFFLOAD
}

pub(crate) fn default_max_in_flight() -> usize {
    96
}

/// Four days: from Friday evening to Tuesday morning, when Monday is a holiday.
pub(crate) fn default_off_lease_s() -> u32 {
    4 * 24 * 3600
}

/// Parses a file, and applies the environment variables that start with `prefix`.
pub(crate) fn load<T: Serialize + DeserializeOwned>(path: &Path, prefix: &str) -> Result<T> {
    let variables = env::vars_os()
        .filter_map(|(name, value)| Some((name.into_string().ok()?, value.into_string().ok()?)));
    overridden(parse(path)?, prefix, variables)
}

/// Makes relative `paths` start from the directory of `file`.
pub(crate) fn resolve<'a>(file: &Path, paths: impl IntoIterator<Item = &'a mut PathBuf>) {
    for path in paths {
        *path = file.parent().unwrap_or(Path::new("")).join(&path);
    }
}

fn parse<T: DeserializeOwned>(path: &Path) -> Result<T> {
    toml::from_slice(&files::read(path)?).with_context(|| format!("fix {}", path.display()))
}

fn overridden<T: Serialize + DeserializeOwned>(
    mut config: T,
    prefix: &str,
    variables: impl IntoIterator<Item = (String, String)>,
) -> Result<T> {
    for (name, text) in variables {
        let Some(setting) = name.strip_prefix(prefix).map(str::to_lowercase) else { continue };
        let mut table = toml::Table::try_from(&config)?;
        let value = match (table.get(&setting), text.parse()) {
            (Some(toml::Value::String(_)), _) | (_, Err(_)) => toml::Value::String(text),
            (_, Ok(value)) => value,
        };
        table.insert(setting, value);
        config = table.try_into().with_context(|| format!("fix or unset {name}"))?;
    }
    Ok(config)
}

#[cfg(test)]
mod tests {
    use super::*;

    const RELAY: &str = r#"
        key_file = "relay.key"
        chart_file = "chart.bin"
        data_dir = "/var/lib/tallyproof"
        listen_udp = "0.0.0.0:7443"
        queriers = []
        ca_cert = "ca.pem"
    "#;

    fn with(name: &str, value: &str) -> Result<RelayConfig> {
        overridden(toml::from_str(RELAY)?, "T_", [(name.to_owned(), value.to_owned())])
    }

    #[test]
    fn the_environment_overrides_strings_and_lists() {
        assert_eq!(with("T_LISTEN_UDP", "127.0.0.1:9").unwrap().listen_udp.port(), 9);
        assert_eq!(with("T_DATA_DIR", "123").unwrap().data_dir, Path::new("123"));
        assert_eq!(with("T_QUERIERS", r#"["https://a"]"#).unwrap().queriers, ["https://a"]);
    }

    #[test]
    fn the_sample_configs_load() {
        let samples = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../packaging/config");
        AgentConfig::load(&samples.join("agent.toml")).unwrap();
        ClientConfig::load(&samples.join("client.toml")).unwrap();
        QuerierConfig::load(&samples.join("querier.toml")).unwrap();
        RelayConfig::load(&samples.join("relay.toml")).unwrap();
    }

    #[test]
    fn offload_is_on_in_every_sample_and_when_a_config_does_not_say() {
        fn settings<T: DeserializeOwned>(sample: &str) -> [T; 2] {
            let silent = sample.lines().filter(|line| !line.starts_with("udp_offload"));
            [sample, &silent.collect::<Vec<_>>().join("\n")]
                .map(|text| toml::from_str(text).unwrap())
        }
        let agent = settings::<AgentConfig>(include_str!("../../../packaging/config/agent.toml"));
        let relay = settings::<RelayConfig>(include_str!("../../../packaging/config/relay.toml"));
        let querier =
            settings::<QuerierConfig>(include_str!("../../../packaging/config/querier.toml"));
        assert!(agent.iter().all(|config| config.udp_offload));
        assert!(relay.iter().all(|config| config.udp_offload));
        assert!(querier.iter().all(|config| config.udp_offload));
    }

    #[test]
    fn a_bad_override_is_named() {
        for (name, value) in [("T_LISTEN_UDP", "nowhere"), ("T_LISTEN", "0.0.0.0:1")] {
            assert!(with(name, value).unwrap_err().to_string().contains(name));
        }
    }

    #[test]
    fn relative_paths_start_at_the_file_and_mistakes_give_their_line() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("relay.toml");
        files::write(&path, RELAY.as_bytes()).unwrap();
        let config = RelayConfig::load(&path).unwrap();
        assert_eq!(config.key_file, dir.path().join("relay.key"));
        assert_eq!(config.data_dir, Path::new("/var/lib/tallyproof"));

        files::write(&path, RELAY.replace(":7443", "").as_bytes()).unwrap();
        let error = format!("{:#}", RelayConfig::load(&path).unwrap_err());
        assert!(error.contains("relay.toml") && error.contains("line 5"), "{error}");
    }
}
