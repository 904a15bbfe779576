# Damage to another change emptied later hunts

**State:** fixed

**Found by** a model testing the operator's tools.

**How it showed.** After every copy of one change was destroyed, a later hunt came back closed with no rows, and nothing named the loss.

**Cause.** Its start and its closing were repeated from the kept store, and its batches were declared as dropped.

**Fix.** Batches are repeated. Each expects the one before it, and a hunt's closing and final counts expect its last. So if one is destroyed, a hunt that had closed by itself is open again and asks those hosts again, and `changes-to-make-by-hand` names each later batch.

**Test.** `a_hunt_that_follows_a_destroyed_change_keeps_its_rows`, in `crates/tallyproof/tests/fleet/kept_stores.rs`. No test destroys a batch itself.

**Cost.** One more read for each batch.
