# A write that hangs and then fails keeps a querier out for good

**State:** fixed.

**Found by** a model testing the ledger under stress.

**How it showed.** A sync took 8 s and gave an I/O error. The querier never rejoined, and SIGTERM did not end it.

**Cause.** A memtable was sealed each second meanwhile. At four, `fjall` holds writers in a loop that does not notice that its worker has died.

**Fix.** Writers wait in our own loop, short of `fjall`'s limits, and learn of the failure there. Journals are not retired during a flush. A querier that is told to stop waits 15 s for its store, and then exits with an error.

**Test.** `writers_that_wait_for_a_slow_flush_learn_that_it_has_failed` in `crates/ledger/src/store/writes.rs`.

**Cost.** None beyond [that of waiting for flushes](r3-010-one-slow-write-stops-flushing.md).
