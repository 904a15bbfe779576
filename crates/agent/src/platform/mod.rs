//! All that this crate needs of the operating system. Each system's module exports the same names.

mod attachment;
#[cfg(target_os = "linux")]
mod linux;

pub use self::attachment::{Attachment, NoLan};
#[cfg(target_os = "linux")]
pub use self::linux::*;
