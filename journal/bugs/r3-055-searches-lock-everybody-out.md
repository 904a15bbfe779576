# One reader's searches lock everybody out

**State:** fixed

**Found by** a model testing the clients.

**How it showed.** With 100 searches of 7,000 words open at each querier, an admin's `ask` was refused.

**Cause.** Reads on the ledger's threads counted against no share, and held the turns that every read needs.

**Fix.** Each read of saved answers first takes one of its caller's eight threads, waits until the caller is within its processor time, and is charged for its own. A search has at most 128 different words.

**Test.** `a_search_of_saved_answers_needs_one_of_its_callers_threads` in `crates/serving/src/callers.rs`.

**Cost.** One token's searches get one core.
