//! Conditions on every change that one piece of work makes, such as that its caller's token stands.
//!
//! They are checked where the change is committed, so it does not matter how old the copy was from
//! which they were read. They do not pass to a task that the work spawns.

use std::cell::RefCell;

use crate::{Change, Revision, Table, Unavailable};

tokio::task_local! {
    /// It has only expectations.
    static CONDITIONS: RefCell<Change>;
}

/// Runs `work`, which may call [`require`].
pub async fn with_conditions<F: Future>(work: F) -> F::Output {
    CONDITIONS.scope(RefCell::default(), work).await
}

/// Every later change of this work commits only if the row is still at this revision, or absent.
pub fn require(table: Table, key: &str, revision: Option<Revision>) -> Result<(), Unavailable> {
    let add = |all: &RefCell<Change>| _ = all.replace(all.take().expect(table, key, revision));
    CONDITIONS.try_with(add).map_err(|_| Unavailable::new("this work can have no conditions"))
}

pub fn current() -> Change {
    CONDITIONS.try_with(|all| all.borrow().clone()).unwrap_or_default()
}
