# After a rollback, a monitor can fire by an earlier question

**State:** open

**Found by** a model testing the mend of [the same fault after a restore](r4-restore-fires-by-an-earlier-question.md). 0.3.0 has it too.

**How it showed.** Every querier's disk was rolled back while the relays were paused for 15 s. The webhook got an alarm for a question that had been replaced, in 2 runs of 2.

**Cause.** Until a keeper replies, a rolled-back ledger is only locked, and monitors are still checked.

**What was tried.** Checking no monitor while the ledger is locked. That lost the events of an honest fleet whose keepers were down, which `a_locked_ledger_calls_no_webhook_since_that_may_have_been_removed_but_loses_no_event` forbids. Dropping such an alarm once the later definition is back is untried.

**Test.** None yet.
