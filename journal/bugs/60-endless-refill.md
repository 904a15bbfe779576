# 60. An interrupted refill of a very large ledger never ends

**State:** fixed

**How it showed.** With its reads slowed, a querier that was nearly refilled started the same copy again every 10 s.

**Cause.** To find where to resume, it read the label of every answer that it had copied, which took longer than the leader waits.

**Fix.** Each piece records how far the copy has got. The check of the newest answers at a start no longer reads on into an unfinished copy.

**Test.** `a_copy_resumes_without_reading_the_answers_that_it_has` in `crates/ledger/src/store/tests.rs`.

**Cost.** None.

**Checked.** Only by reading, and by its test. The reproduction was still saving its 150,000 answers after 17 minutes on a busy machine, and was stopped.
