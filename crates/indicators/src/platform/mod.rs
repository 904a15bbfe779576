//! All that this crate needs of the operating system. Each system's module exports the same names.

#[cfg(windows)]
mod change_journal;
#[cfg(any(windows, test))]
mod cover;
#[cfg_attr(target_os = "linux", path = "linux.rs")]
#[cfg_attr(windows, path = "windows.rs")]
mod os;
#[cfg(any(windows, test))]
mod system_files;

pub use self::os::*;
