# A querier that is cut off serves live metrics to a revoked token

**State:** fixed

**Found by** a model reading the documents.

**How it showed.** After five minutes every other route gave 503, but `/metrics` went on reporting the querier's traffic and sweeps for the whole cut.

**Cause.** It was exempt as a whole, since Prometheus would end a firing alert without its gauge.

**Fix.** From then on it has only `tallyproof_ready` and the gauges of the querier's copy of the ledger. That copy is older than any revocation which it lacks, so a revoked token reads only what it could have read before.

**Test.** `a_querier_that_is_cut_off_soon_has_nothing_new_in_its_metrics` in `crates/tallyproof/tests/fleet/revocation.rs`. It replaces an expected failure that wanted no 200 at all, which would have broken the promise that alerts keep firing.

**Cost.** Operators lack that querier's counters too, until the cut heals or they say that the others are down.
