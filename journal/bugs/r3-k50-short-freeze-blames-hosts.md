# A leader's short freeze is blamed on the hosts, or on load

**State:** fixed

**Found by** a model auditing the promises. K49 has the same cause.

**How it showed.** A leader that was frozen for a second gave a false `suspect`, or refused questions with 429 under a light load.

**Cause.** A sweep's waits and measured delays ran on while its querier neither read replies nor repeated orders.

**Fix.** A gap of 0.4 s between two ticks stops the flows' clocks, and counts against the question's time. A second such gap in a row is taken for load, so that the pace still learns of a querier that has too much to do.

**Test.** `a_querier_that_is_frozen_at_any_point_of_a_sweep_still_hears_every_host` in `crates/protocol/tests/fleet/own_time.rs`. `and_says_so_after_a_freeze_of_one_second` and `a_querier_that_keeps_freezing_for_a_second_while_hosts_are_down_refuses_nothing_as_overload` in `batching.rs` beside it.

**Cost.** An answer that waits for dead hosts comes later by the length of the freeze.
