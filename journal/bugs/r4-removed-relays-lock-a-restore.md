# Removed relays that still run keep a restore locked

**State:** fixed.

**Found by** a model testing the operator's tools.

**How it showed.** All of the backup's keepers had been replaced, and still ran. Each present keeper returned its keepsake, and the restore said that 3 of 6 were too few.

**Cause.** A removed relay discards its keepsake. The backup took it for a keeper, and its empty reply went on counting after its removal had come back.

**Fix.** The empty reply of a relay that the registry shows as removed does not count.

**Test.** `a_relay_that_was_removed_since_the_backup_and_still_runs_holds_up_no_restore` in `crates/tallyproof/tests/fleet/regaining.rs`.

**Cost.** None.
