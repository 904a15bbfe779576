mod discover;
mod file;
mod machine;
mod sockets;
mod waiting;

use anyhow::Result;
use clap::Subcommand;

pub use self::discover::discover;
pub use self::file::{open_private, overwrite};
pub use self::machine::{host_name, machine_id, network_cards};
pub use self::sockets::Sockets;
pub use self::waiting::{NetworkChanges, wait};

// systemd and the package's scripts need no commands of their own.
#[derive(Subcommand)]
pub enum Command {}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {}
    }
}
