# After a rollback, a monitor can fire by an earlier question

**State:** open

**Found by** a model testing the mend of [the same fault after a restore](r4-restore-fires-by-an-earlier-question.md). 0.3.0 has it too.

**How it showed.** Every querier's disk was rolled back while the relays were paused for 15 s. The webhook got an alarm for a question that had been replaced, in 2 runs of 2.

**Cause.** Until a keeper replies, a rolled-back ledger is only locked, and monitors are still checked.

**What was tried.** Checking no monitor while the ledger is locked. That lost the events of an honest fleet whose keepers were down, which `a_locked_ledger_calls_no_webhook_since_that_may_have_been_removed_but_loses_no_event` forbids. Dropping such an alarm once the later definition is back was worked through and not built. Its calls could be deleted from the outbox, but its event is already in the stream. And an event does not record that the ledger was locked, so a call that was owed before the rollback could be dropped with it.

**Test.** `no_monitor_fires_by_a_question_that_a_rollback_brought_back` in `crates/tallyproof/tests/fleet/restored_monitors.rs` is expected to fail.
