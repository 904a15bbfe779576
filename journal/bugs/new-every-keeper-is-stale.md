# A restore passes for whole when every keeper is stale

**State:** partly fixed.

**How it showed.** A fleet's three relays were stopped, a matching host enrolled, and every querier's disk was lost. After the restore the relays returned [their keepsakes](../keepsakes.md), the restore was finished, and that host was unknown, and outside the interval. A revocation made in that time is lost in the same way.

**Cause.** An enrolment or a revocation succeeds whether or not a keeper has it, and a keepsake does not show that it is the last.

**Fix.** A keepsake that is older than the backup's registry counts for nothing. That covers keepers that had long been unable to write or to call.

**Test.** `a_keepsake_that_is_older_than_the_backup_finishes_no_restore` in `crates/tallyproof/tests/fleet/recovery.rs`. `a_host_that_enrolled_while_every_keeper_was_down_outlasts_a_restore` beside it is expected to fail.

**Cost.** If the queriers are lost just after a backup, and before any keeper has its registry's version, an admin must confirm the restore.

**Still open.** Keepers that all went out of reach after the backup. To mend it, a change must wait until a keeper has it, which stops enrolments while the 16 oldest relays are down. Or an admin must confirm each restore, once told when the keepers were last in touch.

Two narrower gaps were found by reading, and have no test:

- Only 1,000 hosts that are turned away are listed, and only those are inside the interval. Its upper end is then too low, though never 0.
- A keepsake takes every ended key for revoked. So restoring a backup from before an earlier release expired a host revokes that host, where it should be listed as `expired`.
