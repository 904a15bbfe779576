//! There are no containers to look out of here, so every source ignores `root`.

mod autostarts;
mod local_users;
mod packages;
mod processes;
mod registry;
mod socket_owners;
mod sockets;
mod system;

use std::fs::File;
use std::hash::{DefaultHasher, Hasher};
use std::io::{self, Read};
use std::path::Path;
use std::time::Duration;

pub use self::autostarts::Autostarts;
pub use self::local_users::local_users;
pub use self::packages::{PACKAGES_EVERY_S, Packages};
pub use self::processes::Processes;
pub use self::socket_owners::SocketOwners;
pub use self::sockets::Sockets;
pub use self::system::describe_system;

pub const OSQUERY_LOGS: &str = r"C:\Program Files\osquery\log";
pub const SURICATA_LOG: &str = r"C:\Program Files\Suricata\log\eve.json";
/// More than any dropped file may hold.
const MAX_HASHED_BYTES: u64 = 2 << 20;

pub type FileVersion = u64;

/// A hash of the contents, since a file that is copied over another can keep all its times.
pub fn file_version(path: &Path) -> io::Result<FileVersion> {
    let (mut bytes, mut hasher) = (Vec::new(), DefaultHasher::new());
    File::open(path)?.take(MAX_HASHED_BYTES).read_to_end(&mut bytes)?;
    hasher.write(&bytes);
    Ok(hasher.finish())
}

/// The time since boot, with the time during which the host slept.
pub fn since_boot() -> Duration {
    Duration::from_millis(winsafe::GetTickCount64())
}

/// They are not read here.
pub fn deleted_libraries(_root: &Path, _pid: u64) -> Option<std::collections::BTreeSet<String>> {
    None
}

pub fn containers(_root: &Path) -> std::io::Result<Vec<tallyproof_question::Container>> {
    Ok(Vec::new())
}

/// Whoever may write a file may set its times.
pub fn may_hide_writes(_file: &std::fs::File) -> bool {
    true
}
