# An answer that had waited two seconds for a missing host said that it had waited for nothing

**State:** fixed

**Found by** CI, where the console's test of progress failed once, and a model tracing that.

**How it showed.** `waited_for` was `replies`, and the console said "It was answered as soon as the last reply came". On four busy cores, a lab of 1,200 hosts said so for 7 of 20 small counts that had waited for a host that was just unplugged. The counts were right.

**Cause.** To name the wait that has just ended, the sweeper asks what it would have waited for one tick earlier, which it took to be 8 ms ago. A sweeper that wakes late has had no tick for longer. If the wait ended in between, it found none.

**Fix.** It looks back to when the last tick really was. The same lab then named the wait 20 times of 20.

**Test.** `a_sweeper_that_wakes_late_names_the_wait_that_ended_meanwhile` in `crates/protocol/tests/fleet/waited_for.rs`. The console's test is unchanged.

**Cost.** None.
