# A new osquery database kept the old rows

**State:** fixed

**Found by** a model testing clients and connectors.

**How it shows.** A host that had been patched matched its old version for good.

**Cause.** A run 0 that repeated no row, a week after the last, was taken for the weekly reset of the counter.

**Fix.** The earlier rows are set aside, with a gap. They come back once osquery shows that it kept its database, by removing one of them or by counting on in another query.

**Cost.** Before osquery 5.19, a query has a gap from its reset until such evidence comes. [A later fix](r3-new-weekly-reset-leaves-a-gap.md) ends most of that.

**Test.** `rows_outlast_a_reset_once_osquery_shows_that_it_kept_its_database`, in `crates/facts/tests/log_faults.rs`.
