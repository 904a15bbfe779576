# A restart denied osquery rows whose lines had been rotated away

**State:** fixed

**Found by** a model testing what one agent says about its host.

**How it shows.** `has(osquery.NAME) && ...` turned from yes to a verified 0 at a restart. Before osquery 5.19, the weekly reset of a counter then passed for a first run (K17).

**Cause.** The tables were only in memory, and a log without its start left no gap for queries that it did not name.

**Fix.** The tables are saved at each rotation. A log that starts above counter 0, or in which a query first shows above 1, gives `osquery` a gap until the next epoch. Meanwhile counter 0 is not taken for a first run. A new agent whose log starts with the reset itself still cannot tell: the bytes are those of a first run.

**Cost.** A new file, `osquery.json`, in `data_dir`. A restart no longer clears a gap.

**Test.** `a_quiet_querys_rows_outlast_their_lines_and_a_new_agent_does_not_deny_them`, in `crates/facts/tests/log_faults.rs`.
