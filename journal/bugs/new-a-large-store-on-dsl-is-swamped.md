# A large store on DSL is swamped in about one run in five

**State:** fixed

**How it showed.** Once simulated queriers sent terms, the test of 3,000 hosts on one DSL line gave a `suspect` answer. It did so with 3 of the terms 1 to 16, and with 4 if relays ignore terms. No answer was wrong.

**Cause.** A term changes each sweep's ID, so the test had passed by chance. Four or five sweeps overlapped on a link that carries fewer, and the querier did not see that its own load had spoiled one.
A store's parts share its link, so the last of them can starve while most keep up, and the sweep then did not count as late. Or it did, but its load was exactly the 12,000 that counts as small.

**Fix.** One was made, and undone. It refused a spoiled question if most of the fleet was in large stores that had sent some receipts very late, and lacked too many. That passed in 32 terms, but only traded `suspect` for a refusal.

**Checked.** A real outage looks the same. In two stores of 450 hosts, with one host in twelve dead and twelve hosts 0.9 s slow, that rule refused all of 80 questions, even at one a second. Without it, each was answered. Counting only the hosts that had lately been heard still refused all questions for the first 3 to 5 s of the outage. An outage that is never reported is worse than a false alarm, so the rule is gone.

**Test.** With the new timing core, `a_store_of_thousands_on_dsl_is_swamped_in_no_term` in `crates/lab/src/simulator/load.rs` passes in all 32 terms. It blocks the direct path. `a_store_of_thousands_on_dsl_is_not_swamped_with_the_direct_path_open` passes too. `an_outage_in_large_stores_that_have_a_few_slow_hosts_has_no_question_refused` and `hiding_that_looks_like_large_stores_on_full_links_is_flagged_too` in `crates/protocol/tests/fleet/modest_load.rs` guard against such a rule.

**Cost.** None.
