# 51. A relay's enrolment token stops all the queriers answering

**State:** fixed

**How it showed.** After 3,000 enrolments with names whose server never replied, no querier answered for 31 s.

**Cause.** Each look-up kept one of the 512 threads that also write answers, long after its request had ended. Those that were queued still ran.

**Fix.** A caller may hold 8 such threads, on any route, and the thread itself holds the permit. A request that ends while it waits starts nothing. All look-ups together may hold 64, and more get a 429.

**Test.** `names_that_never_resolve_keep_no_other_token_from_a_thread` in `crates/membership/src/relay_addresses.rs`.

**Cost.** Relays that share a token with names that hang are slow to enrol.

**Checked.** The reproduction was run again, and all the queriers answered. The permits were reviewed for work that outlives its request, and no gap was found.
