//! All that this crate needs of the operating system. Each system's module exports the same names.

#[cfg(any(windows, test))]
mod cover;
#[cfg_attr(target_os = "linux", path = "linux.rs")]
#[cfg_attr(windows, path = "windows.rs")]
mod os;

pub use self::os::*;
