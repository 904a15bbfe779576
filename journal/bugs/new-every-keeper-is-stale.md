# A restore passes for whole when every keeper is stale

**State:** partly fixed.

**How it showed.** A fleet's three relays were stopped, a matching host enrolled, and every querier's disk was lost. After the restore the relays returned [their keepsakes](../keepsakes.md), the restore was finished, and that host was unknown, and outside the interval. A revocation made in that time is lost in the same way.

**Cause.** An enrolment or a revocation succeeds whether or not a keeper has it, and a keepsake does not show that it is the last.

**Fix.** A keepsake that is older than the backup's registry counts for nothing. That covers keepers that had long been unable to write or to call.
For those that fell silent after the backup, each keeper says how long ago a querier last called its keepsake current, and up to 32 other relays say when they last reached one.
The restore waits for an admin if no keeper knows, since all have restarted, or if most of the others were in touch over 5 s later.
Making each change wait for a keeper would stop enrolments and revocations while 16 relays are down. Comparing registry versions would miss tokens, and let any one node hold up every restore.

**Test.** `a_keepsake_that_is_older_than_the_backup_finishes_no_restore` in `crates/tallyproof/tests/fleet/recovery.rs`. The two tests after it have keepers that were killed, and frozen.

**Cost.** If the queriers are lost just after a backup, and before any keeper has its registry's version, an admin must confirm the restore. So they must if every keeper restarted.

**Still open.** Keepers that all run on, but are cut off or frozen, pass for current if the fleet has no other relay in touch, if none of those calls within 15 s of the restore, or if the gap is under about 20 s.

Two narrower gaps were found by reading, and have no test:

- Only 1,000 hosts that are turned away are listed, and only those are inside the interval. Its upper end is then too low, though never 0.
- A keepsake takes every ended key for revoked. So restoring a backup from before an earlier release expired a host revokes that host, where it should be listed as `expired`.
