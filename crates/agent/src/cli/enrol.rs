//! The command that enrols this host.

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::Args;
use tallyproof_api::client::ClientConfig;
use tallyproof_daemon::cli::Enrolling;

use crate::enrol::{OldKey, enrol};
use crate::platform;

#[derive(Args)]
pub struct EnrolAgent {
    /// The host's name in the fleet [default: this machine's host name]
    #[arg(long)]
    host: Option<String>,
    /// The site that the host is in. Hosts of one store share their relays
    #[arg(long)]
    store: String,
    /// Needed only for the first host of a store [default: the store's, or else "default"]
    #[arg(long)]
    region: Option<String>,
    /// This host is already enrolled, and has a new name, store or hardware
    #[arg(long = "move")]
    moves: bool,
    /// This machine is a copy of an enrolled host. Give it a key of its own
    #[arg(long, conflicts_with = "moves")]
    new_identity: bool,
}

impl EnrolAgent {
    /// `command` is how this program runs the agent.
    pub fn run(self, enrolling: Enrolling, command: &str) -> Result<()> {
        enrolling.run("agent", command, |dir, data_dir, fleet| self.enrol(dir, data_dir, fleet))
    }

    /// Returns the path of the config.
    pub(crate) fn enrol(
        self,
        dir: &Path,
        data_dir: &Path,
        fleet: &ClientConfig,
    ) -> Result<PathBuf> {
        let Self { host, store, region, moves, new_identity } = self;
        let host = host.filter(|host| !host.is_empty()).unwrap_or_else(platform::host_name);
        let labels = [host, store, region.unwrap_or_default()];
        let old_key = match (moves, new_identity) {
            (true, _) => OldKey::Move,
            (_, true) => OldKey::Replace,
            _ => OldKey::Keep,
        };
        let (config, it) = enrol(dir, data_dir, fleet, labels, old_key)?;
        println!("This host is {}, in store {}, region {}.", it.host, it.store, it.region);
        Ok(config)
    }
}
