//! Files that people and other programs write.

use std::{fs, path::PathBuf, time::SystemTime};

use serde_json::json;
use tallyproof_agent::AgentConfig;
use tallyproof_api::client::ClientConfig;
use tallyproof_facts::{Config, OsqueryConfig, SuricataConfig};
use tallyproof_lab::inventory;
use tallyproof_querier::config::QuerierConfig;
use tallyproof_question::Host;
use tallyproof_relay::RelayConfig;
use tempfile::TempDir;

use crate::Target;

/// Each file that an agent reads, with valid contents. `NOW` stands for the Unix time.
const HOST_FILES: [(&str, &str); 11] = [
    ("facts.d/a.json", r#"{"a": [1, 2.5, {"b": null}], "expires_at": "2999-01-01T00:00:00Z"}"#),
    (
        "osquery.log",
        r#"{"name": "q", "unixTime": NOW, "epoch": 0, "counter": 0, "action": "added", "columns": {"a": "1"}}
{"name": "q", "unixTime": "NOW", "epoch": 0, "counter": 1, "diffResults": {"added": [], "removed": [{"a": "1"}]}}
{"name": "r", "unixTime": NOW, "epoch": 0, "counter": 0, "action": "snapshot", "snapshot": [{"a": "1"}]}
"#,
    ),
    (
        "eve.json",
        r#"{"timestamp": "2999-01-01T00:00:00.000+0000", "alert": {"signature": "ET", "signature_id": 1, "metadata": {"cve": ["CVE_2026_1"]}}}
"#,
    ),
    ("var/lib/dpkg/status", "Package: a\nStatus: install ok installed\nVersion: 1:2.0-3\n\n"),
    ("etc/os-release", "ID=debian\nVERSION_ID=\"12\"\nPRETTY_NAME='Debian 12'\n"),
    ("proc/stat", "btime 1798000000\n"),
    ("proc/sys/kernel/osrelease", "6.1.0\n"),
    ("proc/sys/kernel/hostname", "h\n"),
    ("proc/1/status", "Name:\tinit\nPPid:\t0\nUid:\t0\t0\t0\t0\n"),
    ("proc/1/cmdline", "init\0-v\0"),
    ("proc/net/tcp", "  sl  local rem st\n 0: 0100007F:0016 00000000:0000 0A\n"),
];

pub const INVENTORY: Target = Target {
    name: "inventory",
    run: |input| {
        let entries = inventory::read(&write("inventory", input)).unwrap_or_default();
        entries.iter().for_each(|entry| drop(entry.to_host()));
    },
    seeds: || {
        let facts = json!({"patch": "7.2", "signatures": [], "n": {"m": [-1, 2.5, null, true]}});
        let line = |host| json!({"host": host, "store": "s", "region": "west", "facts": facts});
        vec![format!("{}\n\n{}\n", line("a"), line("b")).into()]
    },
};

pub const CONFIG: Target = Target {
    name: "config",
    run: |input| {
        let path = write("config.toml", input);
        let _ = (AgentConfig::load(&path), RelayConfig::load(&path), QuerierConfig::load(&path));
        let _ = ClientConfig::load(&path);
    },
    seeds: || {
        let samples = [
            include_str!("../../packaging/config/agent.toml"),
            include_str!("../../packaging/config/client.toml"),
            include_str!("../../packaging/config/querier.toml"),
            include_str!("../../packaging/config/relay.toml"),
        ];
        samples.map(Into::into).into()
    },
};

/// The first byte picks one of the host's files, and the rest of the input is its contents.
pub const FACTS: Target = Target {
    name: "facts",
    run: |input| {
        let Some((which, input)) = input.split_first() else { return };
        let (name, sound) = HOST_FILES[usize::from(*which) % HOST_FILES.len()];
        write(name, input);
        let root = DIR.with(|dir| dir.path().to_owned());
        let config = Config {
            directory: root.join("facts.d"),
            osquery: Some(OsqueryConfig {
                logs: vec![root.join("osquery.log")],
                max_age_s: u32::MAX,
            }),
            suricata: Some(SuricataConfig {
                log: root.join("eve.json"),
                max_silence_s: u32::MAX,
                ..SuricataConfig::default()
            }),
            root,
            ..Config::default()
        };
        Host::new("h", "s", "west", tallyproof_facts::collect(&config));
        write(name, sound.as_bytes());
    },
    seeds: || {
        let now_s = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs().to_string();
        let seed = |(which, (_, sound)): (u8, (_, &str))| {
            [&[which], sound.replace("NOW", &now_s).as_bytes()].concat()
        };
        (0..).zip(HOST_FILES).map(seed).collect()
    },
};

thread_local! {
    static DIR: TempDir = {
        let dir = TempDir::with_prefix("tallyproof-fuzz-").expect("there is a temporary directory");
        for (name, sound) in HOST_FILES.into_iter().chain([("proc/net/udp", "")]) {
            let path = dir.path().join(name);
            fs::create_dir_all(path.parent().expect("it is in a directory")).expect("it is ours");
            fs::write(path, sound).expect("it is ours");
        }
        dir
    };
}

fn write(name: &str, bytes: &[u8]) -> PathBuf {
    let path = DIR.with(|dir| dir.path().join(name));
    fs::write(&path, bytes).expect("the directory is ours");
    path
}
