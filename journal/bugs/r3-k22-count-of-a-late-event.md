# An event for late matches has a count that its answer lacks

**State:** fixed

**Found by** a model auditing monitors.

**How it showed.** The event said 2, and its linked answer 0.

**Cause.** The count was the last check's, and the link an earlier one's.

**Fix.** Count, status and link all come from the check whose late record caused the event.

**Test.** `an_event_for_a_late_match_has_the_count_of_the_answer_that_it_links` in `crates/lab/tests/interface/monitor_health.rs`.

**Cost.** None.
