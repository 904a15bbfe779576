//! For the simulator. Packages are built without it.

use std::cell::Cell;

thread_local! {
    static CHECKED: Cell<u64> = const { Cell::new(0) };
}

/// How many signatures this thread has checked, which is most of what a relay costs.
pub fn signatures_checked() -> u64 {
    CHECKED.get()
}

pub(crate) fn count(signatures: usize) {
    CHECKED.set(CHECKED.get() + signatures as u64);
}
