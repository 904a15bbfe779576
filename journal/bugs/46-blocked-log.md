# 46. A blocked log hangs a querier

**State:** fixed

**How it showed.** With standard error in a full pipe, a querier replied to none of six questions, nor to `/healthz`. The same happened when its disk hung on reads.

**Cause.** Each line was written by the thread that logged it, and each table was read by the thread that asked.

**Fix.** Lines go through a queue of 1 MB to a thread of their own. Beyond that they are dropped and counted. Panics and last errors take the same way, and an ending process waits 2 s at most. Reads of the ledger's tables run on threads of their own too. A caller gives up after 2 s without progress, and until that read returns the querier refuses at once, is not ready and does not lead. Nor does it lead once applying an entry has taken 8 s. Reads of answers hold 128 threads at most.

**Test.** `a_querier_whose_log_is_blocked_still_answers_and_stops` in `crates/tallyproof/tests/fleet/bad_disks.rs`. `a_read_of_a_table_gives_up_on_a_disk_that_hangs` and `a_leader_that_hangs_while_it_applies_an_entry_is_replaced` in `crates/ledger/tests/cluster/disks.rs`.

**Cost.** One more thread in each service. A process that is killed may lose its last lines. Each look-up in a table takes two thread switches, which was not measured at full size.

**Checked.** With every `pread` of a querier held up by `strace`, `/healthz` got no reply under the first fix, which covered only the log. Now it replies in 10 ms, reads get 503 within 3 s, and the others save answers, whether the querier led or not. Each of the three tests fails with its part of the fix undone.
