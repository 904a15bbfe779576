//! Published lists: their rows in the ledger, and the versions that questions are asked with.

mod questions;
mod rows;

pub use self::questions::{Pinned, check};
pub use self::rows::{LAST_CHANGE, LISTS, all, entries, hold, named, publish, release, withdraw};
