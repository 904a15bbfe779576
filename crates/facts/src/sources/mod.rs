//! Where facts come from, and how often each place is read.

pub mod autostarts;
mod connections;
mod directory;
mod listeners;
mod local_users;
mod osquery;
pub mod packages;
pub mod process_names;
pub mod processes;
pub mod saved;
pub mod sockets;
mod suricata;
pub mod system;
pub mod yara;

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use serde_json::Value;
use tallyproof_question::{FACT_GAPS, Fact};

use crate::platform::{Autostarts, PACKAGES_EVERY_S, Packages, Processes};
use crate::{Config, Facts, age, tail};

/// A time that is further ahead than this was written while the clock was wrong.
const CLOCK_SLACK_S: i64 = 60;

pub struct Source {
    /// For logs.
    pub name: &'static str,
    /// The facts that it gives, if they are known beforehand.
    pub owns: &'static [&'static str],
    /// The pause between one reading and the next.
    pub interval: Duration,
    /// How long a reading may be used at most, counted from when it began.
    pub lifetime: Duration,
    pub reader: Box<dyn Reader>,
}

pub trait Reader: Send {
    /// The facts as they are now.
    fn read(&mut self) -> Result<Facts>;

    /// Like [`Self::read`], but it may take longer, since it can leave nothing to a later reading.
    fn read_once(&mut self) -> Result<Facts> {
        self.read()
    }
}

pub fn configured(config: &Config) -> Vec<Source> {
    let (root, data_dir) = (|| config.root.clone(), config.data_dir.as_deref());
    let mut sources = vec![
        source("the system", system::NAMES, 60, system::System(root())),
        source("packages", packages::NAMES, PACKAGES_EVERY_S, Packages::new(root())),
        source("processes", &["processes"], 3, Processes::new(root())),
        source("sockets", listeners::NAMES, 3, listeners::Listeners::new(config)),
        // The kernel walks its whole table of connections, which takes 2 ms on a large host.
        source("connections", connections::NAMES, 30, connections::Connections::new(config)),
        source("local users", local_users::NAMES, 60, local_users::LocalUsers(root())),
        source("autostarts", autostarts::NAMES, 60, Autostarts::new(root())),
        source("dropped files", &[], 2, directory::Directory::new(config.directory.clone())),
    ];
    #[cfg(target_os = "linux")]
    {
        use crate::platform::{Access, Loaded};
        sources.push(source("keys and sudoers", Access::NAMES, 60, Access(root())));
        sources.push(source("preloads and modules", Loaded::NAMES, 60, Loaded(root())));
    }
    if let Some(config) = &config.osquery {
        let osquery =
            source("osquery", &["osquery"], tail::EVERY_S, osquery::Osquery::new(config, data_dir));
        sources.push(osquery.lagging(config.max_age_s));
    }
    if let Some(config) = &config.suricata {
        let suricata = source(
            "Suricata",
            suricata::NAMES,
            tail::EVERY_S,
            suricata::Suricata::new(config, data_dir),
        );
        sources.push(suricata.lagging(config.max_silence_s));
    }
    if let Some(config) = &config.yara {
        let interval_s = config.interval_s.get();
        sources.push(source("YARA", yara::NAMES, interval_s, yara::Yara(config.clone())));
    }
    sources
}

impl Source {
    /// Shortens the lifetime for a log whose newest line may already be `lag_s` old when it is
    /// read.
    fn lagging(self, lag_s: u32) -> Self {
        // The readers compare whole seconds, so the real lag can be up to a second more.
        let lag = Duration::from_secs(u64::from(lag_s) + 1);
        Self { lifetime: self.lifetime.saturating_sub(lag), ..self }
    }
}

pub fn facts<const N: usize>(named: [(&str, Value); N]) -> Facts {
    named.into_iter().map(|(name, fact)| (name.into(), fact.into())).collect()
}

/// The fact that names a source's incomplete lists and says why they are, if it has any.
pub fn gaps(lists: impl IntoIterator<Item = (String, &'static str)>) -> Option<(String, Fact)> {
    let lists = serde_json::Map::from_iter(lists.into_iter().map(|(name, why)| (name, why.into())));
    (!lists.is_empty()).then(|| (FACT_GAPS.into(), Value::Object(lists).into()))
}

fn source(
    name: &'static str,
    owns: &'static [&'static str],
    interval_s: u32,
    reader: impl Reader + 'static,
) -> Source {
    let interval = Duration::from_secs(interval_s.into());
    let max_age_s = owns.iter().map(|name| age::bound_s(name)).min().unwrap_or(age::DROPPED_S);
    let lifetime = Duration::from_secs(max_age_s.into()) - age::MARGIN;
    Source { name, owns, interval, lifetime, reader: Box::new(reader) }
}

pub fn cannot_read(path: &Path) -> impl FnOnce() -> String {
    move || format!("cannot read {}", path.display())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn at_the_slowest_settings_allowed_every_source_is_read_again_well_within_its_bound() {
        let mut config: Config = serde_json::from_value(serde_json::json!({
            "process_interval_s": 60,
            "osquery": {},
            "suricata": {"max_silence_s": 1800},
            "yara": {"rules": [], "paths": [], "interval_s": 1800},
        }))
        .unwrap();
        config.check().unwrap();
        for Source { name, owns, interval, lifetime, .. } in configured(&config) {
            assert!(interval * 3 / 2 < lifetime, "{name}");
            // Where its source is not set up, a dropped file may give the fact instead.
            let is_optional = ["osquery", "Suricata", "YARA"].contains(&name);
            assert!(!is_optional || age::bound_s(owns[0]) >= age::DROPPED_S, "{name}");
        }
        config.osquery.as_mut().unwrap().max_age_s += 1;
        assert!(config.check().unwrap_err().to_string().contains("osquery.max_age_s"));
    }
}
