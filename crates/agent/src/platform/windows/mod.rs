mod lan;
mod machine;
mod until_reboot;

use std::fs::File;
use std::io::{self, Seek, Write};
use std::path::Path;

pub use self::lan::{NetworkChanges, Sockets, discover, wait};
pub use self::machine::{
    firmware_names, host_name, machine_id, network_cards, reports_a_hypervisor,
};
pub use self::until_reboot::UntilReboot;

/// Opens or creates a file, which is as private as its directory.
pub fn open_private(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).open(path)
}

/// Writes over the start of the file.
pub fn overwrite(mut file: &File, bytes: &[u8]) -> io::Result<()> {
    file.rewind()?;
    file.write_all(bytes)
}

/// Windows has no way to keep TCP from doubling its pause at each loss.
pub fn retry_steadily(_: &std::net::TcpStream) {}
