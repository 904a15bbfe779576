# 46. A blocked log hangs a querier

**State:** fixed

**How it showed.** With standard error in a full pipe, a querier replied to none of six questions, nor to `/healthz`.

**Cause.** Each line was written by the thread that logged it.

**Fix.** Lines go through a queue of 1 MB to a thread of their own. Beyond that they are dropped and counted. Panics and last errors take the same way, and an ending process waits 2 s at most.

**Test.** `a_querier_whose_log_is_blocked_still_answers_and_stops` in `crates/tallyproof/tests/fleet/bad_disks.rs`.

**Cost.** One more thread in each service. A process that is killed may lose its last lines.
