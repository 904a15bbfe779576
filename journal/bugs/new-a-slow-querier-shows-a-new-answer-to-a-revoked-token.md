# A querier that is slow to catch up shows a new answer to a revoked token

**State:** fixed

**How it showed.** `a_revoked_token_reads_no_new_answer_through_a_querier_that_resumes` failed once, with 32 tests on six cores. A paused leader was resumed, and gave a revoked token an answer that had been saved after the revocation.

**Cause.** A querier that lacks an answer fetches it from the leader. It then tried for 300 ms to catch up, and went on even if that failed, so its old tables judged the token. This one needed 0.7 s to find the new leader. A querier that reaches the leader only through another never catches up, and did the same every time.

**Fix.** An answer, its evidence and its lists of hosts are shown only once the querier's tables are at least as new as the answer (`Ledger::answer_to_show`). Otherwise the reply is 503, and clients ask another querier.

**Test.** `no_answer_is_shown_by_a_querier_whose_tables_are_older` in `crates/ledger/tests/cluster/saving.rs`. The test that first showed it is unchanged.

**Cost.** A querier that is cut off from the leader alone, or is over 2 s behind, refuses after 2 s to read an answer that it does not hold yet. It used to pass on the leader's copy.
