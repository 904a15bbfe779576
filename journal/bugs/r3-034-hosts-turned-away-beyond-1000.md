# Hosts beyond the first 1,000 that are turned away are ruled out

**State:** fixed

**Found by** a model following up a review of the design.

**How it showed.** After a restore with no keepsakes, 1,030 matching hosts called, and `verified` intervals ended at 1,000.

**Cause.** Their list is bounded, since a thief can make up any number. One that found no room left no trace.

**Fix.** It leaves a mark, and while that stands no answer is `verified`. `restore confirm` ends it, and is refused while the list is still full.

**Test.** `nothing_is_verified_once_more_machines_have_called_than_can_be_listed` in `crates/tallyproof/tests/fleet/population.rs`.

**Cost.** After a restore, whoever has a retired fleet key or a forgotten token can make answers `incomplete` until an admin acts.
