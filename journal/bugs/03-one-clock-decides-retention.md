# 3. One wrong clock makes retention delete a new answer, or stops retention

**State:** fixed

**How it showed.** With the leader's clock two days behind for one question, its answer was deleted within seconds. With the clock a year ahead, no later answer expired.

**Cause.** A majority said what time it was, but an answer's date came from one clock, and expiry stopped at the first young answer. Monitors' events were dated and pruned by one clock too.

**Fix.** Every querier reads the others' clocks each second. The date that retention goes by is held to within 10 s before the middle clock's time, and events are dated and pruned by that clock, which also says which sessions to delete. An answer that is already dated in the future goes with the next old one. Marks of the form "by this time, the serials had reached N" were not used, since they would leave earlier answers without a date.

**Test.** `a_querier_whose_clock_is_wrong_dates_answers_by_the_others` and `an_answer_that_is_dated_in_the_future_does_not_stop_retention` in `crates/ledger/tests/cluster/operating.rs`. `an_event_does_not_expire_by_its_own_clock` in `crates/monitors/src/event_log.rs`.

**Cost.** Each querier makes one small call a second to each other, where it made one in ten seconds. Events' rows have a new field. An answer that the earlier release dated too early keeps that date, since nothing shows that it is wrong.

**Checked.** The reproduction was run again, and the dating and expiry were read for a way in which one clock could still decide. None was found. Each of the three tests fails with its part of the fix undone. The pruning of sessions has no test.
