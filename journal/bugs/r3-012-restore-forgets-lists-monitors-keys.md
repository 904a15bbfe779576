# A finished restore has lost lists, monitors and a rotation

**State:** fixed.

**Found by.** A model following up a design review.

**How it showed.** The restore called itself finished. An old list gave a certain 0, a monitor was gone, and a retired key was in force.

**Cause.** A table was lost unless a list in another file named it.

**Fix.** Every table declares its fate in `tables/catalog.rs`. The ledger takes no plain text for a table's name, and a lint keeps the querier from making one elsewhere. Monitors are kept, and a lost rotation starts a new one. Lists and indicators are too large, so a keepsake has only their names and revisions. The restore names each that changed, and is unfinished until it is published again or an admin confirms.

**Test.** `a_later_list_is_named_as_lost_and_monitors_and_a_rotation_are_made_again` in `crates/tallyproof/tests/fleet/regaining.rs`.

**Cost.** Keepsakes are larger, and change more often. A restore that loses a list or an indicator verifies nothing until somebody acts.
