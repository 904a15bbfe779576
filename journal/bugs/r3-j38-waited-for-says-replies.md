# `waited_for` says `replies` although silent hosts held the answer up

**State:** fixed

**Found by** a model auditing the promises.

**How it showed.** With hosts paused, answers took 1.46 s in place of 0.1 s, and said `replies`.

**Cause.** The last witnesses are requested once the missing hosts are given up. They then came, and that short wait was the last.

**Fix.** If the witnesses took less time than a wait that was given up had added, the answer names that wait.

**Test.** `witnesses_that_follow_a_long_wait_for_silent_stores_do_not_hide_it` in `crates/protocol/tests/fleet/waited_for.rs`.

**Cost.** None.
