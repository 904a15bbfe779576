# 46. A blocked log hangs a querier

**State:** partly fixed

**How it showed.** With standard error in a full pipe, a querier replied to none of six questions, nor to `/healthz`.

**Cause.** Each line was written by the thread that logged it.

**Fix.** Lines go through a queue of 1 MB to a thread of their own. Beyond that they are dropped and counted. Panics and last errors take the same way, and an ending process waits 2 s at most. Reads of the ledger's tables still run on the threads that serve the API. Moving them would add two thread switches to every look-up, and was not tried.

**Test.** `a_querier_whose_log_is_blocked_still_answers_and_stops` in `crates/tallyproof/tests/fleet/bad_disks.rs`. `a_read_of_a_table_gives_up_on_a_disk_that_hangs` in `crates/ledger/tests/cluster/disks.rs` shows what is left.

**Cost.** One more thread in each service. A process that is killed may lose its last lines.

**Still open.** If a querier's disk hangs on reads, that querier may stop replying altogether, `/healthz` included, until the disk returns. Clients must then ask another querier, as `tallyproof` does.
