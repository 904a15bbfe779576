# A complete late record lacks a host that woke in time

**State:** open

**Found by** a model trying suspected losses.

**How it showed.** Six matches were frozen through eight questions, and woke 5 s after the ninth. Its record was `complete`, and lacked four to six of them.

**Cause.** By reading `plan` in `crates/protocol/src/relay/receipts.rs`: a relay does not ask a host that is no longer expected and whose hello is overdue. That host never gets the question, and the querier is not told. A simulated freeze of ten minutes shows the fault, and one of a minute does not. Real agents showed it after ten seconds, even with the default keepalive, so there may be a second cause.

**Fix.** None. Asking every absent host would ask whole closed stores in each sweep. A relay could instead ask a host for the sweeps that still listen when its hello returns, but a store that comes back would then get a dozen sweeps at once, so that needs a place in the store's budget.

**Test.** `a_host_that_was_long_frozen_and_wakes_in_time_is_in_a_complete_record` in `crates/protocol/tests/fleet/late_records.rs`, which is expected to fail.

**Cost.** None.
