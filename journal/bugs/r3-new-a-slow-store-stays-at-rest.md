# A slow store stays at rest after a short outage

**State:** fixed

**Found by** a model testing counts.

**How it showed.** A store that was 1.6 s late missed three sweeps, and came back just as late. For about 35 s, a question about its 8 matches was a `verified` 0.

**Cause.** A resting store is hardly waited for, so its receipts reached a closed sweep. That learned only from stores with a few stragglers.

**Fix.** Any receipt that comes within a question's time ends its host's rest.

**Test.** `a_slow_store_that_missed_a_few_sweeps_is_waited_for_again_once_it_has_replied` in `crates/protocol/tests/fleet/returning.rs`.

**Cost.** Answers wait for that store again.
