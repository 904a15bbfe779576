# 9. The interval rules out hosts that were not heard

**State:** fixed

**How it showed.** Forty matches that relays hid, and that went on checking in, were a `verified` 0 with the interval [0, 0]. So was a match that was late, or hidden after a rewording. With 30% of the stores kept switched off, 100 matches gave [0, 1], and 1,200 matches that switched off gave [0, 512].

**Cause.** The interval took an unheard host for a random one, but relays or the infection choose who is unheard. Each earlier patch guessed at that choice.

**Fix.** The upper end allows for every host in scope that was not heard, even if it is recorded as away or switched off. At first those were estimated wherever a neighbour was heard. But a host that is back, and whose relays all hide it, sends the same nothing as one that is off. `coverage.in_unheard_stores` carries that number, so the evidence keeps its fields and its formula, and old evidence gives the interval that it gave. The old figure is now `likely_interval`, which `watch` and the console's trends use, and say to assume chance. `coverage.possibly_missed` carries it, and now also has the weight of the sampled matches that switched off. `attack grid` fails on one `verified` answer whose interval lacks the truth.

**Test.** `honest_intervals.rs` and `switched_off_matches.rs` in `crates/protocol/tests/fleet/`. `old_evidence_gives_the_answer_that_it_gave_then` in `crates/sketch/tests/old_evidence.rs` now reads evidence of 0.2.0 too.

**Cost.** Width. With the lab's churn about 0.7% of the hosts are unheard, so at 400,000 a count of 9 should read 9 to about 2,800, and every host that is away or off adds one. In the simulated `attack grid` at 3,000 agents (seed 77, 208 answers on each profile) no interval lacked the truth. The median width of a `verified` one was 17 on the uniform fleet and 148 on the uneven, where the likely interval had 4 and 22. Groups' intervals widen alike, and at night the interval holds every closed store. Answers have one more field, and `watch` one more column.

**Checked.** Somebody else read every use of the upper end. Monitors have their own bound, and exit codes go by the status, so neither changed. A question about one host that is off still says that it may match. The tests of old evidence, the querier, the console and the Python verifier passed. Nothing was found.
