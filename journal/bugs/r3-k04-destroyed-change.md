# Damage destroys the last copy of a revocation or a monitor

**State:** fixed.

**Found by.** It was a known issue.

**How it showed.** Once an operator had accepted the loss, the change had to be made again by hand.

**Cause.** Only a restore read the keepsakes.

**Fix.** The ledger lacks the moment in their [stamps](r3-003-empty-queriers-overwrite-keepsakes.md), so it recovers as after a restore.

**Test.** `a_destroyed_revocation_and_a_destroyed_monitor_come_back_from_a_keepsake` in `crates/tallyproof/tests/fleet/kept_stores.rs`.

**Cost.** Such damage now ends every session. `changes-to-make-by-hand` may list changes that are already back.

**Still open.** A change that no keepsake has either cannot come back.
