# Removed relays leave a restore unfinished

**State:** fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** The status said that 3 of 3 keepsakes were too few.

**Cause.** They were counted once, against the backup's keepers.

**Fix.** They are counted after the removals.

**Test.** `a_restore_finishes_though_half_of_the_backups_keepers_were_removed` in `crates/tallyproof/tests/fleet/restored_access.rs`.

**Cost.** Tokens get 503 for a few seconds longer.
