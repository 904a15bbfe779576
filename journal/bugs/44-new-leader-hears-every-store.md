# 44. A new leader says that every store is heard while some are dark

**State:** fixed

**How it showed.** For about 3 s after the leader died, `store outages` said "Every store is heard", with two stores dark.

**Cause.** The unheard stores were those of the querier's own last sweep, and a new leader had made none, or one long ago.

**Fix.** Until a sweep has ended since it began to lead, and at a querier that cannot reach the leader, they are worked out from the hosts' saved states. Those can be 15 s old, so the reply is marked as out of date, and is never put as "Every store is heard".

**Test.** `a_new_leader_never_says_that_dark_stores_are_heard` in `crates/lab/tests/interface/staleness.rs`.

**Cost.** The leader's report to the others has one more field. While the leader runs an earlier release, upgraded queriers mark their lists of stores and relays.

**Checked.** The list of hosts had the same mistake. Any new leader called hosts `on`, unmarked, that had fallen silent since the last saved answer, and `store confirm-outage` went by the same old sweep. Now the list is marked, and both go by the saved states until the leader has swept. `a_new_leader_never_says_that_hosts_are_on_which_fell_silent_after_the_last_answer` failed before.
