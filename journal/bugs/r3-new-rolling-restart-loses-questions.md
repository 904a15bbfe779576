# A rolling restart loses the questions that were forwarded to the leader

**State:** fixed

**Found by** a model measuring at full size.

**How it showed.** With 100,000 agents, 11 of 59 questions were not verified, and one was saved as `suspect` with under half of the matches.

**Cause.** On SIGTERM the leader finished only its own callers' questions. The others' went to a cold leader with little time, which [blamed the hosts](r3-108-short-timeout-is-saved-as-suspect.md).

**Fix.** A leader that is stopping hands over to the fittest querier, and finishes every call that it has taken.

**Test.** `a_leader_that_retires_finishes_the_calls_that_it_has_taken` in `crates/ledger/tests/cluster/succession.rs`. It was not measured again at that size.

**Cost.** Stopping a busy leader takes up to 4.6 s longer.
