//! The commands that only Windows needs.

mod install;
mod service;

use std::fs;

use anyhow::Result;
use clap::Subcommand;
use tallyproof_daemon::logging;
use tallyproof_files as files;
use tracing_appender::rolling::{RollingFileAppender, Rotation};

const DAYS_OF_LOGS: usize = 7;

// What the service manager and the MSI run.
#[derive(Subcommand)]
pub enum Command {
    #[command(hide = true)]
    Service,
    #[command(hide = true)]
    Install(install::Install),
    #[command(hide = true)]
    Uninstall,
}

impl Command {
    /// Nobody sees these commands' output, so they log to a file.
    pub fn run(self) -> Result<()> {
        let directory = files::data_root().join("logs");
        files::private_directory(&files::data_root())?;
        fs::create_dir_all(&directory)?;
        let log = RollingFileAppender::builder().rotation(Rotation::DAILY);
        let log = log.max_log_files(DAYS_OF_LOGS).filename_prefix("agent").filename_suffix("log");
        logging::init_to(log.build(directory)?, false, false);
        let outcome = match self {
            Self::Service => service::run(),
            Self::Install(install) => install.run(),
            Self::Uninstall => install::close_firewall(),
        };
        outcome.inspect_err(|error| tracing::error!("{error:#}"))
    }
}
