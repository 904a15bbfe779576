mod autostarts;
mod contained;
mod containers;
mod deleted_libraries;
mod host_paths;
mod local_users;
mod namespaces;
mod packages;
mod persistence;
mod pids;
mod process_name;
mod processes;
mod program;
mod sock_diag;
mod socket_owners;
mod socket_tables;
mod sockets;
mod strays;
mod system;
mod thread_files;

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use nix::time::ClockId;

pub use self::autostarts::Autostarts;
pub use self::deleted_libraries::deleted_libraries;
pub use self::local_users::local_users;
pub use self::packages::{PACKAGES_EVERY_S, Packages, containers};
pub use self::persistence::{Access, Loaded};
pub use self::process_name::Name as ProcessName;
pub use self::processes::Processes;
pub use self::program::may_hide_writes;
pub use self::socket_owners::SocketOwners;
pub use self::sockets::Sockets;
pub use self::system::describe_system;

pub const OSQUERY_LOGS: &str = "/var/log/osquery";
pub const SURICATA_LOG: &str = "/var/log/suricata/eve.json";

pub type FileVersion = (u64, u64, i64, i64);

pub fn file_version(path: &Path) -> io::Result<FileVersion> {
    fs::metadata(path).map(|file| (file.ino(), file.len(), file.ctime(), file.ctime_nsec()))
}

/// The time since boot. Unlike `Instant`, it includes time during which the host was suspended.
pub fn since_boot() -> Duration {
    ClockId::CLOCK_BOOTTIME.now().expect("Linux has had this clock since 2.6.39").into()
}
