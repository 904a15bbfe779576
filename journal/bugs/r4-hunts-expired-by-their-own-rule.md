# Hunts expired by a rule of their own

**State:** fixed

**Found by** a model testing the operator's tools.

**How it showed.** A restore deleted a closed hunt by the backup's retention period, before keepsakes had brought the longer one. And with one querier of five down, two fast clocks deleted closed hunts and ended open ones. Answers survived both.

**Cause.** The leader deleted hunts by the period and the middle clock. Answers wait for a majority of all the clocks, and for the end of a restore.

**Fix.** `expiry_clock_ms`, in the ledger's `retention.rs`, is the one time by which answers and hunts expire. A hunt's time is up only once a majority of clocks say so.

**Test.** `no_hunt_expires_during_a_restore_and_one_that_it_lost_can_be_started_again` in `crates/tallyproof/tests/fleet/hunts.rs`, and `a_minority_of_clocks_cannot_move_the_time_that_has_passed`.

**Cost.** None measured.
