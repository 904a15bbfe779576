//! The command-line options that `tallyproof` and `tallyproof-agent` share.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Mutex;

use anyhow::Result;
use clap::Args;
use tallyproof_api::client::{Client, ClientConfig};
use tallyproof_files::{config_root, data_root};

use crate::{closed_pipe, logging};

/// How a command finds the queriers.
#[derive(Args)]
pub struct Connection {
    /// A client.toml [default: ~/.config/tallyproof/client.toml]. TALLYPROOF_URL, TALLYPROOF_TOKEN
    /// and TALLYPROOF_CA_CERT override it
    #[arg(long, global = true, value_name = "FILE", env = "TALLYPROOF_CONFIG")]
    config: Option<PathBuf>,
}

#[derive(Args)]
pub struct Service {
    /// The service's config file [default: /etc/tallyproof/ROLE/ROLE.toml]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Log one JSON object a line. TALLYPROOF_LOG sets the level
    #[arg(long, env = "TALLYPROOF_LOG_JSON", value_parser = clap::builder::BoolishValueParser::new())]
    log_json: bool,
}

impl Connection {
    pub fn client(&self) -> Result<Client> {
        static WARNED: Mutex<BTreeSet<&str>> = Mutex::new(BTreeSet::new());
        let warn = |sentence| {
            if WARNED.lock().is_ok_and(|mut it| it.insert(sentence)) {
                eprintln!("warning: {sentence}");
            }
        };
        Ok(Client::new(&self.fleet()?)?.warning_with(warn).for_one_command())
    }

    pub fn fleet(&self) -> Result<ClientConfig> {
        ClientConfig::discover(self.config.as_deref())
    }
}

impl Service {
    /// Starts logging, and returns the path of the config.
    pub fn start(self, role: &str) -> PathBuf {
        logging::init(self.log_json);
        self.config.unwrap_or_else(|| default_config(role))
    }
}

/// Where a node that enrols keeps its files.
#[derive(Args)]
pub struct Enrolling {
    /// The directory for the key and config [default: /etc/tallyproof/ROLE]
    #[arg(long, global = true)]
    dir: Option<PathBuf>,
    /// The directory for the service's data [default: /var/lib/tallyproof/ROLE, or DIR/data with
    /// --dir]
    #[arg(long, global = true, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    #[command(flatten)]
    connection: Connection,
}

impl Enrolling {
    /// Calls `enrol` with the two directories and the fleet. It returns the path of the config, and
    /// this then tells the user to start the service, or `command` if the service would not find it.
    pub fn run(
        self,
        role: &str,
        command: &str,
        enrol: impl FnOnce(&Path, &Path, &ClientConfig) -> Result<PathBuf>,
    ) -> Result<()> {
        let config = self.call(role, enrol)?;
        if config == default_config(role) {
            println!("Enrolled. Start or restart the service tallyproof-{role} now.");
        } else {
            println!("Enrolled. Start or restart it now: {command} --config {}", config.display());
        }
        Ok(())
    }

    /// Like [`Self::run`], and prints nothing.
    pub fn call(
        self,
        role: &str,
        enrol: impl FnOnce(&Path, &Path, &ClientConfig) -> Result<PathBuf>,
    ) -> Result<PathBuf> {
        let fleet = self.connection.fleet()?;
        let data_dir = (self.data_dir.or_else(|| self.dir.as_ref().map(|dir| dir.join("data"))))
            .unwrap_or_else(|| data_root().join(role));
        enrol(&self.dir.unwrap_or_else(|| config_root().join(role)), &data_dir, &fleet)
    }
}

pub fn default_config(role: &str) -> PathBuf {
    config_root().join(role).join(format!("{role}.toml"))
}

/// Runs a program's command, prints its error if there is one, and lets the log finish.
pub fn exit_code(command: impl FnOnce() -> Result<ExitCode>) -> ExitCode {
    closed_pipe::catch_failed_prints();
    let outcome = match command() {
        Err(error) if closed_pipe::is_cause_of(&error) => Ok(closed_pipe::EXIT_CODE.into()),
        outcome => outcome,
    };
    let error = outcome.as_ref().err().map(|error| format!("error: {error:#}\n"));
    logging::finish(&error.unwrap_or_default());
    outcome.unwrap_or(ExitCode::FAILURE)
}
