# A rollback that loses only the last minutes' answers is not noticed

**State:** partly fixed

**Found by.** It was [a known issue](r3-005-rollback-is-not-noticed.md).

**How it showed.** Every disk was rolled back past a saved answer, which then gave 404. Nothing was logged.

**Cause.** Relays learned of answers only from a whole new keepsake, which is made every 10 s, or every few minutes where it is large.

**Fix.** A keeper calls each querier every second anyway. The reply now has a *milestone*, a stamp of the moment after the last answer, and the keeper shows it in its next call. A ledger that lacks that moment is marked as rolled back, unless it has been since that term ended. So no relay can have it marked twice.

Putting the ledger's index in every sweep was weighed. It changes the datagrams, and a sweep comes before its own answer is saved.

**Test.** `a_rollback_that_loses_only_answers_which_no_keepsake_shows_is_noticed_once` in `crates/tallyproof/tests/fleet/rollbacks.rs`. On five real queriers that were killed 2.5 s after an answer, 4 rollbacks of 4 were noticed, and 0 of 4 before.

**Cost.** About 100 bytes each way, and one local read, in each call.

**Still open.** The answers are noticed to be lost, and do not come back. Those of the last second or two are not noticed, as the earlier entry's expected failure shows. If the keepers have all restarted, or are of 0.3.0, only their keepsakes count.
