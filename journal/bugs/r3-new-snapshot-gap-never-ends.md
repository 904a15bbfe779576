# With only snapshot queries, one torn line left a gap for good

**State:** fixed

**Found by** a model trying to break the fixes to facts and scans.

**How it shows.** `has(osquery.NAME)` failed for a query that was not scheduled, through new epochs, rotations and restarts.

**Cause.** The gap is saved, and only a differential run of a new epoch ended it.

**Fix.** Each log has its own time of loss. In a log of snapshots it is forgotten after `max_age_s`, by when every query should have run again, or in a new epoch. A line that was too long is missed until a new epoch, since its query's next will be too long as well.

**Cost.** A query that runs less often than `max_age_s`, and whose only line was torn, then passes for unscheduled until its next run.

**Test.** `a_torn_snapshot_is_missed_only_until_every_query_has_had_the_time_to_run_again`, in `crates/facts/tests/log_faults.rs`.
