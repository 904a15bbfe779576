# A host that ran all through a restore is taken for an older disk

**State:** fixed

**Found by** a model testing the operator's tools.

**How it showed.** The queriers ran on empty disks for a minute, and were then restored. Hosts that had never stopped were listed as `older_disk` for ten minutes.

**Cause.** The empty ledger began each host's serials again, so the backup's older notice looked like another machine's. The agent then asked for leave as if it had just started, and after a restore such a disk is of unknown age.

**Fix.** It says that its process had leave, as it already did after a change of ID.

**Test.** `a_run_that_is_displaced_says_that_it_had_leave` in `crates/api/src/notice.rs`.

**Cost.** None.
