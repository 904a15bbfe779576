//! Published lists: their rows in the ledger, and the versions that questions are asked with.

mod questions;
mod rows;
mod scope;

pub use self::questions::{Pinned, check};
pub use self::rows::{Family, all, entries, hold, named, publish, release, withdraw};
pub use self::scope::{for_scope, for_sweep};
