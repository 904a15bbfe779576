# Old versions of a list fill the log

**State:** fixed.

**Found by** a model testing the ledger under stress.

**How it showed.** 80 versions of a list of 6.7 MB left 598 MB on each disk.

**Cause.** The log was limited in entries alone, and purged entries waited for a compaction.

**Fix.** The log keeps at most 64 MiB, and is compacted once 96 MiB of its files are purged entries. A follower that is 1 GiB behind gets a copy, so that it cannot hold the log for ever.

**Test.** `old_versions_of_a_large_row_leave_the_disk` in `crates/ledger/tests/cluster/slow_links.rs`.

**Cost.** A querier that missed over 64 MiB needs a copy, and a damaged store has less log to take changes back from.
