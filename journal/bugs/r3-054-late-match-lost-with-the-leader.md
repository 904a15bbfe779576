# A late match is lost with the leader

**State:** fixed

**Found by** a model following up a design review.

**How it showed.** A daily monitor stayed `ok` when its only match was 8 s late and the leader restarted.

**Cause.** Only the leader that asked hears late verdicts.

**Fix.** A leader repeats any last check that left hosts out, and whose late verdicts it did not follow or could not save.

**Test.** `a_late_match_fires_a_rare_monitor_although_the_leader_that_asked_has_died` in `crates/lab/tests/interface/monitor_health.rs`.

**Cost.** In a large fleet, one more check of each monitor at a change of leader.
