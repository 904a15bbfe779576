# A question with little time blames a healthy fleet

**State:** fixed

**Found by** a model testing the core. K51 is the same for a new leader.

**How it showed.** With links of 70 ms and a `timeout_ms` of 1000, answers were saved as `suspect`, with advice to move stores.

**Cause.** Waits ended at 70% of a question's time, however short. And an answer that lacks many receipts is `suspect` even if its time ran out, which was refused only after a leader had used up half of that time.

**Fix.** A query with under 3.4 s is not complete while it would be `suspect` only for receipts or witnesses that a query with all its time would still wait for. A `suspect` answer that is not complete, is refused if the queriers left it under that time, or its caller under 2.2 s. One that is complete stands, however late its sweep began.

**Test.** `no_short_timeout_makes_a_healthy_fleet_suspect` in `crates/protocol/tests/fleet/own_time.rs`, `a_new_leader_with_just_over_half_of_the_time_blames_no_host_of_a_far_fleet` in `batching.rs` beside it, and `a_short_timeout_saves_no_suspect_answer` in `crates/lab/tests/interface/own_trouble.rs`.

**Cost.** A caller who allows less than a round trip and 1.33 s gets 503 during a real outage too, since the two look alike.

**A first fix** held callers to 3.4 s too. Another tester found that relays which trickle receipts then got `tallyproof ask` refused, once it had left a frozen querier. So a fleet whose sweeps take over 2.2 s can still be `suspect` for a caller who allows less than they take. `relays_that_keep_a_sweep_waiting_get_no_caller_refused_who_allows_half_of_the_time` guards this.
