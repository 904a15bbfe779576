//! Published lists: their rows in the ledger, and the versions that questions are asked with.

mod questions;
mod rows;
mod scope;

pub use self::questions::{Pinned, check};
<<<<<<< HEAD
pub use self::rows::{Family, all, entries, named, publish, withdraw};
pub use self::scope::{for_scope, for_sweep};
||||||| 9816bd34
pub use self::rows::{LAST_CHANGE, LISTS, all, entries, named, publish, withdraw};
=======
pub use self::rows::{LAST_CHANGE, LISTS, all, entries, hold, named, publish, release, withdraw};
>>>>>>> draft
