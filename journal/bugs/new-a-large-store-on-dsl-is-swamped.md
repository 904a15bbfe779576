# A large store on DSL is swamped in about one run in five

**State:** fixed

**How it showed.** Once simulated queriers sent terms, the test of 3,000 hosts on one DSL line gave a `suspect` answer. It did so with 3 of the terms 1 to 16, and with 4 if relays ignore terms. No answer was wrong.

**Cause.** A term changes each sweep's ID, so the test had passed by chance. Four or five sweeps overlapped on a link that carries fewer, and the querier did not see that its own load had spoiled one.
A store's parts share its link, so the last of them can starve while most keep up, and the sweep then did not count as late. Or it did, but its load was exactly the 12,000 that counts as small.

**Fix.** A spoiled sweep is also overloaded if most of the fleet is in stores of several parts whose receipts have come very late, and those stores alone lack too many. A lone question is still answered, and the rule is off once one has been spoiled.
Applied to stores of any size, and after a lone question too, it let relays that made every store late and hid a third of each have 99 of 100 questions refused.
A large store that is a small share of its fleet is not covered: that is [bug 80](80-spells-under-long-load.md).

**Test.** `nor_is_it_in_any_term` in `crates/lab/src/simulator/load.rs`, with 32 terms. `hiding_that_looks_like_large_stores_on_full_links_is_flagged_too` in `crates/protocol/tests/fleet/modest_load.rs` guards the rule's limit.

**Cost.** In a small fleet of large stores, relays that make all of them late and hide hosts put off the first `suspect` answer: from the 49th question to the 85th at five a second, on 900 hosts. The others are refused, and so are more of those that follow.
