mod install;
mod lan;
mod machine;
mod service;

use std::fs::{self, File};
use std::io::{self, Seek, Write};
use std::path::Path;

use anyhow::Result;
use clap::Subcommand;
use tallyproof_daemon::logging;
use tallyproof_files as files;
use tracing_appender::rolling::{RollingFileAppender, Rotation};

pub use self::lan::{NetworkChanges, Sockets, discover, wait};
pub use self::machine::{host_name, machine_id, network_cards};

/// The service's name, as in `packaging/windows/agent.wxs`.
const SERVICE: &str = "tallyproof-agent";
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

/// Opens or creates a file, which is as private as its directory.
pub fn open_private(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).open(path)
}

/// Writes over the start of the file.
pub fn overwrite(mut file: &File, bytes: &[u8]) -> io::Result<()> {
    file.rewind()?;
    file.write_all(bytes)
}
