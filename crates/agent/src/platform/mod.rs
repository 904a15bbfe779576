//! All that this crate needs of the operating system. Each system's module exports the same names.

mod attachment;
#[cfg_attr(target_os = "linux", path = "linux/mod.rs")]
#[cfg_attr(windows, path = "windows/mod.rs")]
mod os;

pub use self::attachment::{Attachment, NoLan};
pub use self::os::*;
