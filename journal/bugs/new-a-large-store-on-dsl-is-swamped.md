# A large store on DSL is swamped in about one run in five

**State:** open

**How it showed.** Once simulated queriers sent terms, the test of 3,000 hosts on one DSL line gave a `suspect` answer. It did so with 3 of the terms 1 to 16, and with 4 if relays ignore terms. No answer was wrong.

**Cause.** Not found. A term changes each sweep's ID, so the test had passed by chance.

**Fix.** None was tried.

**Test.** `nor_is_it_in_any_term` in `crates/lab/src/simulator/load.rs` is expected to fail.

**Cost.** None.

**Still open.** At 50 questions a minute, a store of 3,000 hosts on one DSL line sometimes gets a `suspect` answer, where the question should have waited or been refused.
