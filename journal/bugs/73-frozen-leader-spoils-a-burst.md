# 73. A frozen leader spoils a whole burst

**State:** fixed

**How it showed.** With 40 questions open at a leader that froze, 9 were refused and 31 were saved as `suspect`, although a successor was elected within a second.

**Cause.** Each call waited 100 ms for every other open call before it looked at who leads. The question was then swept with no time left.

**Fix.** The wait ends as soon as another leader is known, and after 1.5 s at most. A question that a lost leader has left with under a second, and under half of its time, is refused with 503.

**Test.** `many_open_calls_end_once_a_silent_leader_has_a_successor` in `crates/ledger/tests/cluster/calls.rs`.

**Cost.** None.

**Checked.** The reproduction was run again, and all 40 answers were verified. The refusal had no test, and now has `a_question_whose_time_a_frozen_leader_has_used_up_is_refused` in `crates/tallyproof/tests/fleet/failover.rs`. Both tests fail with the fix undone.

Two refusals with 429 were once seen just after a freeze, with 3 s left and a fifth of the fleet hidden. Before the fix, a freeze with a fifth of the stores silent gave 10 such refusals of 96 questions, 1.8 to 2.6 s after they were asked. Silent stores alone gave none, and since the fix both together gave none. By reading, the cause is the queue: a sweep needs 2.3 s, so a question that reaches the new leader late must start almost at once, and is refused if silent stores keep two sweeps busy. That can still happen. It is an early refusal, and never a wrong answer.
