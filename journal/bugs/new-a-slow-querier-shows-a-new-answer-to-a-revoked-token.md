# A querier that is slow to catch up shows a new answer to a revoked token

**State:** fixed

**How it showed.** `a_revoked_token_reads_no_new_answer_through_a_querier_that_resumes` failed once, with 32 tests on six cores. A paused leader was resumed, and gave a revoked token an answer that had been saved after the revocation.

**Cause.** A querier that lacks an answer fetches it from the leader. It then tried for 300 ms to catch up, and went on even if that failed, so its old tables judged the token. This one needed 0.7 s to find the new leader. A querier that reaches the leader only through another never catches up, and did the same every time.

**Fix.** An answer, its evidence and its lists of hosts are shown only once the querier's tables are at least as new as the answer (`Ledger::answer_to_show`). Otherwise the reply is 503, and clients ask another querier.

**Test.** `no_answer_is_shown_by_a_querier_whose_tables_are_older` in `crates/ledger/tests/cluster/saving.rs`. The test that first showed it is unchanged.

**Cost.** A querier that is cut off from the leader alone, or is over 2 s behind, refuses after 2 s to read an answer that it does not hold yet. It used to pass on the leader's copy.

**Checked.** Somebody else ran the first case 170 times and the new test 121 times, on two overloaded cores, and neither failed. The new test fails if the sync's error is ignored. A revoked token had seven kinds of read and two questions waiting at a paused leader or follower, 14 times, and got only 401. At a querier that was cut from the leader alone it saw no new saved answer, though it could still get a count that is not saved, as the threat model says. With that querier first, `ask` took 1.2 s, `answer show` and `evidence` 2 s, and the console's link to an answer 2.6 s.
