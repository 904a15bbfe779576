//! The command that enrols this host.

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::Args;
use tallyproof_api::client::ClientConfig;
use tallyproof_daemon::cli::Enrolling;

use crate::enrol::{Labels, OldKey, enrol};
use crate::first_boot;

#[derive(Args)]
pub struct EnrolAgent {
    /// The host's name in the fleet [default: this machine's host name]
    #[arg(long)]
    host: Option<String>,
    /// The site that the host is in. Hosts of one store share their relays [default: from the
    /// fleet's list of stores and subnets]
    #[arg(long)]
    store: Option<String>,
    /// Needed only for the first host of a store that is not listed with one [default: the store's,
    /// or else "default"]
    #[arg(long)]
    region: Option<String>,
    /// This host is already enrolled, and has a new name, store or hardware
    #[arg(long = "move")]
    moves: bool,
    /// This machine is a copy of an enrolled host. Give it a key of its own
    #[arg(long, conflicts_with = "moves")]
    new_identity: bool,
    /// This machine is a disk image. Keep the token, and have each copy enrol when it first starts
    #[arg(long, conflicts_with_all = ["moves", "new_identity"])]
    pub(crate) at_first_boot: bool,
    /// Then run the agent, in the foreground
    #[cfg(unix)]
    #[arg(long, conflicts_with_all = ["at_first_boot", "new_identity"])]
    run: bool,
}

impl EnrolAgent {
    /// `command` is how this program runs the agent.
    pub fn run(self, enrolling: Enrolling, command: &str) -> Result<()> {
        if self.at_first_boot {
            enrolling.call("agent", |dir, data_dir, fleet| self.enrol(dir, data_dir, fleet))?;
            println!(
                "Prepared. Enable the agent's service, and each copy will enrol as it starts."
            );
            return Ok(());
        }
        #[cfg(unix)]
        if self.run {
            let enrol = |dir: &_, data_dir: &_, fleet: &_| self.enrol(dir, data_dir, fleet);
            return Err(become_agent(&enrolling.call("agent", enrol)?).into());
        }
        enrolling.run("agent", command, |dir, data_dir, fleet| self.enrol(dir, data_dir, fleet))
    }

    /// Returns the path of the config.
    pub(crate) fn enrol(
        self,
        dir: &Path,
        data_dir: &Path,
        fleet: &ClientConfig,
    ) -> Result<PathBuf> {
        let Self { host, store, region, moves, new_identity, at_first_boot, .. } = self;
        // The MSI gives an empty value for a property that was left out.
        let [host, store, region] = [host, store, region].map(|it| it.filter(|it| !it.is_empty()));
        let labels = Labels { host, store, region };
        if at_first_boot {
            return first_boot::prepare(dir, data_dir, fleet, labels);
        }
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

/// Starts this program afresh as the agent, which then has no token in its memory or its environment.
#[cfg(unix)]
fn become_agent(config: &Path) -> std::io::Error {
    use std::os::unix::process::CommandExt;

    std::env::current_exe().map_or_else(std::convert::identity, |program| {
        let mut agent = std::process::Command::new(program);
        agent.args(["agent", "--config"]).arg(config).env_remove("TALLYPROOF_TOKEN").exec()
    })
}
