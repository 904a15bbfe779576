//! What an agent knows about its host.
//!
//! Each source of facts is read on its own thread and at its own pace, so a question never waits
//! for a scan. When a source fails, or its facts reach their bound in `age.rs`, those facts are
//! left out. A question about them is then an error on this host, and is not mistaken for "no".

mod age;
mod config;
pub mod hasher;
mod libraries;
mod merge;
mod patient;
mod platform;
mod program_hashes;
pub mod releases;
mod scans;
mod seen;
mod sources;
mod stamp;
mod tail;
mod watch;

use std::collections::BTreeMap;

use tallyproof_question::Fact;

pub use age::max_age_s;
pub use config::{Config, OsqueryConfig, SuricataConfig, YaraConfig};
pub use libraries::{LIBRARY_SCAN, Libraries};
#[cfg(target_os = "linux")]
pub use platform::ProcessName;
pub use scans::Scans;
pub use seen::record;
pub use watch::{Watcher, watch};

/// Facts by name.
pub type Facts = BTreeMap<String, Fact>;

/// The facts that an agent gathers by itself, and what each holds.
pub const KNOWN: [(&str, &str); 36] = [
    ("os", "the operating system: os.id, os.version, os.name"),
    ("kernel", "the running kernel's release"),
    ("kernel_upstream", "the upstream release that it was built from, such as 6.1.76"),
    ("kernel_revision", "the revision of Debian's package of it, such as 1 in 6.1.76-1"),
    ("arch", "the processor's architecture"),
    ("hostname", "what the host calls itself"),
    ("booted_at", "when it started, for timestamp(booted_at)"),
    ("packages", "installed packages, from name to version"),
    ("newer_packages", "packages installed in several versions, from name to the newer ones"),
    ("source_packages", "their sources, as advisories name them, from name to version"),
    ("newer_source_packages", "sources installed in several versions, from name to the newer ones"),
    ("package_manager", "what installed most packages: dpkg, rpm, apk, opkg, snap or windows"),
    ("other_packages", "the packages of any other manager, each with name, version and manager"),
    (
        "system_packages",
        "packages and sources, each with name, version and its release as ecosystem",
    ),
    ("libraries", "Maven, npm, PyPI and Go libraries, each with ecosystem, name, version and path"),
    (
        "library_scan",
        "the scan for libraries: its state, the reason for any gap, and what it covers",
    ),
    ("processes", "running processes, each with pid, parent, uid, name, command, path and sha256"),
    ("ports", "TCP ports that are listening"),
    ("listeners", "listening sockets, each with protocol, address and port"),
    ("connections", "established TCP, each with local_ and remote_address and _port"),
    ("seen", "what it did in a period: seen.processes, seen.connections and seen.domains"),
    (
        "sockets",
        "network sockets, each with protocol, state, its ends, and a process's pid, name and path",
    ),
    ("local_sockets", "who holds Unix and netlink sockets, each with protocol, pid, name and path"),
    ("local_users", "local accounts, each with name, uid, gid, home, shell and groups"),
    (
        "autostarts",
        "units, cron jobs, services and Run keys, each with kind, name, source and command",
    ),
    ("ssh_keys", "authorized keys, each with user, fingerprint and path"),
    ("sudoers", "the rules of sudo, each as one line"),
    ("preloads", "the paths of the libraries in /etc/ld.so.preload"),
    ("kernel_modules", "the names of the loaded modules"),
    ("osquery", "scheduled osquery queries, from name to rows"),
    ("signatures", "YARA rules that match, and recent Suricata alerts"),
    ("signature_files", "the files that the host's own YARA rules match, each with rule and path"),
    ("signature_sources", "what the signatures come from: suricata, yara or both"),
    ("fact_gaps", "the lists that the host knows only in part, from name to the reason"),
    ("indicators", "published indicators: indicators[\"NAME\"] is whether the host has it"),
    ("indicator_scans", "each published indicator's scan, with its state, rule and path"),
];

/// Reads every source once, and waits for all of them. Those that fail are logged and left out.
pub fn collect(config: &Config) -> serde_json::Map<String, serde_json::Value> {
    let read = |mut source: sources::Source| {
        let facts = source.reader.read_once();
        if let Err(error) = &facts {
            tracing::warn!("no facts from {}: {error:#}", source.name);
        }
        merge::Part { owns: source.owns, facts: facts.ok() }
    };
    to_json(merge::merge(&sources::configured(config).into_iter().map(read).collect::<Vec<_>>()))
}

fn to_json(facts: Facts) -> serde_json::Map<String, serde_json::Value> {
    facts.into_iter().map(|(name, fact)| (name, fact.to_json())).collect()
}
