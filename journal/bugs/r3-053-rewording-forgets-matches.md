# Rewording forgets matches below the threshold

**State:** fixed

**Found by** a model testing the clients.

**How it showed.** Four matches switched off, a space was added, four more matched, and a monitor with a threshold of 5 stayed `ok`.

**Cause.** `monitor set` deleted the matches unless an alarm was open.

**Fix.** They always stay until they say no.

**Test.** `a_silent_match_outlasts_a_rewording_unless_that_rules_it_out` in `crates/lab/tests/interface/rewording.rs`.

**Cost.** It brought [a false alarm](r3-new-unrelated-question-fires.md), which is fixed.
