# A complete late record lacks a host that woke in time

**State:** fixed

**Found by** a model trying suspected losses.

**How it showed.** Six matches were frozen through eight questions, and woke 5 s after the ninth. Its record was `complete`, and lacked four to six of them.

**Cause.** A relay does not ask a host that is no longer expected and whose hello is overdue. That host never got the question, and the querier was not told.

**Fix.** When an overdue hello comes, the relay asks that host once for each sweep that passed it over and still listens. Those requests get only what the store's budget leaves for repeats. Asking every absent host instead would ask whole closed stores in each sweep.

**Test.** `a_host_that_was_long_frozen_and_wakes_in_time_is_in_a_complete_record` in `crates/protocol/tests/fleet/late_records.rs`.

**Cost.** A host that comes back evaluates the sweeps of the last 12 s too.
