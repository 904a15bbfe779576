# A host's own disk is taken for an older one

**State:** fixed

**Found by** a model checking recorded histories.

**How it showed.** An agent restarted, could not give notice for 70 s, and matched a question meanwhile. After a change of leader it was listed as `older_disk` for good.

**Cause.** Followers dated hosts from saved answers, which do not say whether a match came from a run with leave. A run without leave does not date its disk.

**Fix.** Only the querier that swept dates hosts, [in the ledger](r3-025-restarted-queriers-believe-an-older-disk.md).

**Test.** `a_match_without_leave_does_not_age_its_hosts_disk_under_the_next_leader` in `crates/tallyproof/tests/fleet/forgetting.rs`.

**Cost.** None.
