# osquery's weekly reset left an idle host with a gap

**State:** fixed

**Found by** a model trying to break the fixes to facts and scans.

**How it shows.** Before osquery 5.19, a query whose counter was reset lost its earlier rows until another query counted on, which on an idle host may be never. A test had been loosened to accept that.

**Cause.** [An earlier fix](r3-new-osquery-database.md) doubted every reset.

**Fix.** Now that [one query's new database is known to all](r3-new-row-outlives-its-database.md), a reset is believed again. It is doubted only if another query shows a new database, or if it has enough rows to have replaced all the earlier ones. The test demands the old rows again.

**Cost.** If no query repeats a row in a new database, and a week-old one has fewer rows there, it keeps its old ones too. That log is byte for byte a reset's. It can give a false yes, and denies no row.

**Test.** `a_run_whose_counter_is_back_at_0_denies_no_row_that_may_still_be_there`, in `crates/facts/tests/logs.rs`.
