# A half-logged osquery run denied the rest of its rows

**State:** fixed

**Found by** a model testing clients and connectors.

**How it shows.** With one row a line, a row of every run was a verified 0 for 5 s.

**Cause.** A run counted as whole from its first line.

**Fix.** A reading that ends on such a line waits until the log has been still for a second. After two waits the query has a gap instead. Nothing marks a run's end, so an osquery that stalls for longer within a run still passes for finished.

**Cost.** Such a reading takes up to 2 s more.

**Test.** `a_run_that_is_still_being_logged_denies_none_of_its_rows`, and with a live writer `a_run_that_grows_while_it_is_read_denies_none_of_its_rows`, in `crates/facts/tests/log_faults.rs`.
