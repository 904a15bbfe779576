# 77. A question waits so long that its sweep cannot finish

**State:** fixed

**How it showed.** Under load, with loss in bursts, some answers were `incomplete` after queueing for 1.5 s. The simulator never showed it.

**Cause.** The schedule kept 2.33 s for a sweep, and left out the spread of up to 0.9 s over which its flows start. The simulator and the tests allowed a question 4.3 s, where the service allows 3.9.

**Fix.** A question starts, or is refused, while its last flow still has its round trip and the longest outage. Parts that are further away than most start first. The simulator and the tests allow 3.9 s, and the simulator pings as the service does.
Keeping 0.3 s more, for witnesses, made sweeps so frequent that they overloaded the full fleet.

**Test.** `a_question_that_has_queued_still_has_time_for_its_whole_sweep` in `crates/protocol/tests/fleet/overload.rs`.

**Cost.** At the slowest pace a question may queue for about 1.4 s, and not 1.6 s, before it is refused.

**Checked.** The test fails with the fix undone. The first case, `simulate --agents 100000 --burst-ms 300 --rate 300 --questions 200 --seed 2`, gave 2 `incomplete`. It now gives 200 of 200 verified, with a p99 of 3.7 s.
