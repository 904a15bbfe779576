# One slow store got most questions refused

**State:** fixed

**Found by** a model testing the core.

**How it showed.** With one store of 59 that was 3.2 s slow, two thirds of 50 questions a minute were refused as `overloaded`, on idle cores.

**Cause.** The lateness of the last 2% of the hosts passed for the fleet's, and sweeps were held for them until their questions had too little time.

**Fix.** [Only the first half of a sweep shows load](../half-time.md).

A tester then found the same with 3% of the hosts slow, scattered over the stores. Such hosts are asked for their witnesses ahead, so most parts owed overdue ones. Those no longer count.

**Test.** `stores_that_stay_slow_have_no_question_refused` and `nor_have_slow_hosts_in_most_stores` in `crates/protocol/tests/fleet/local_trouble.rs`. `a_stall_of_three_seconds_costs_no_question_that_is_asked_once_it_is_over` was an expected failure, and now passes unchanged.

**Cost.** If such stores have over 2% of the hosts, the answers are `suspect`, and list them. Two such answers to lone questions can move the sweeper's role once.
