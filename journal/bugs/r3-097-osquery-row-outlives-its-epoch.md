# An osquery row outlived its epoch

**State:** fixed

**Found by** a model testing what one agent says about its host.

**How it shows.** A query whose first run in a new epoch was empty kept its old rows for ever.

**Cause.** Such a run logs nothing, and an epoch was seen only in the query's own lines.

**Fix.** A differential query that is not in the latest run's epoch has a gap and no rows.

**Cost.** Such a query fails until it logs a run 0.

**Test.** `a_row_does_not_outlive_its_epoch`, in `crates/facts/tests/log_faults.rs`.
