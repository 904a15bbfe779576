# A leftover copy of osquery's log denied later rows

**State:** fixed, but for a leftover with a date

**Found by** a model testing monitors and logs.

**How it showed.** An old `results.log.bak` had a quiet query's run 0. Its next run had been rotated away, and a new agent said a certain no to that run's row. `9816bd34` did not read the copy, and failed. An orphaned `results.log.9` did the same on both.

**Cause.** At the first reading, each file was taken to follow on from the one before.

**Fix.** A new agent takes no rows from a file with no number or date. If that names a query which the log lacks, `osquery` has a gap.
After a file whose next number is missing, a query that has not logged since has a gap, and so has `osquery` itself. One that has logged shows by its counter whether it lacks a run.
A jump in another query's counter is not used: as we understand osquery, a query with `"removed": false` counts runs that it does not log.

**Test.** `a_new_agent_denies_no_row_that_may_have_come_after_a_leftover_log`, in `crates/facts/tests/log_faults.rs`.

**Cost.** If the log was merely renamed to `.old` before the agent came, the queries that began in it have a gap until the next epoch, as at `9816bd34`.

**Still open.** Dates do not show that a file is missing between two, so a dated leftover is believed, as at `9816bd34`: `nor_does_one_whose_leftover_has_a_date` is expected to fail.
An empty leftover also hides a gap in the files' numbers. And an old copy that names a retired snapshot query makes `has(osquery.NAME)` fail for a query that never ran. Neither has a test.

**Checked.** Another model found those two, and that a query's rows in `results.log.old` were denied if the log began with its weekly reset. A query now has a gap if such a file has an older run of its epoch: `nor_are_its_rows_once_its_counter_has_been_reset_in_the_new_log`.
