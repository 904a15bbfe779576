# A hidden host takes a successor's requests for replays

**State:** fixed, before any release had it

**How it showed.** By reading, and then in a test: a `verified` 0 of 1, with no warning. Relays hide a host, the sweeper asks it by the path with no relay and is lost, and its successor resumes the sweep.

**Cause.** An agent answered no request that was stamped up to 6 s before the last one that it had answered. All queriers share that record, but each stamps by its own clock, which wraps every 65.5 s. So about one successor in 11 was ignored by the very hosts that it had to ask again. A neighbour that nobody had asked did answer, so the path seemed to work. The tests of takeovers could not show it, since their queriers share one clock.

**Fix.** Of a querier's requests, only a copy of the last is a replay. Whoever replays older ones only has the receipt sent to a querier, and no more often than before.

**Test.** `a_hidden_host_answers_a_successor_whose_clock_is_behind_the_last_sweepers` in `crates/protocol/tests/fleet/direct_faults.rs`.
