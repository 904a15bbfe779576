//! The configs that packages install as examples.

use std::path::Path;

use serde::de::DeserializeOwned;
use tallyproof_agent::AgentConfig;
use tallyproof_api::client::ClientConfig;
use tallyproof_querier::config::QuerierConfig;
use tallyproof_relay::RelayConfig;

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
        [sample, &silent.collect::<Vec<_>>().join("\n")].map(|text| toml::from_str(text).unwrap())
    }
    let agent = settings::<AgentConfig>(include_str!("../../../packaging/config/agent.toml"));
    let relay = settings::<RelayConfig>(include_str!("../../../packaging/config/relay.toml"));
    let querier = settings::<QuerierConfig>(include_str!("../../../packaging/config/querier.toml"));
    assert!(agent.iter().all(|config| config.udp_offload));
    assert!(relay.iter().all(|config| config.udp_offload));
    assert!(querier.iter().all(|config| config.udp_offload));
}

#[test]
fn the_agents_unit_hides_none_of_the_hosts_files_from_it() {
    let unit = include_str!("../../../packaging/systemd/tallyproof-agent.service");
    let hiding = ["PrivateDevices", "PrivateTmp", "ProtectKernelModules", "TemporaryFileSystem"];
    let settings = Vec::from_iter(unit.lines().filter_map(|line| line.split_once('=')));
    assert!(settings.iter().all(|(name, _)| !hiding.contains(name)));
    assert!(settings.contains(&("ProtectHome", "read-only")));
    assert!(settings.contains(&("DevicePolicy", "closed")));
}
