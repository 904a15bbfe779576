# A quiet osquery log lost its rows at a pause

**State:** fixed

**Found by** a model testing monitors and logs.

**How it showed.** logrotate went on rotating an empty log, and deleted the last file that had a line. At the agent's next restart or pause, all that log's queries lost their rows until a new epoch.

**Cause.** A file counted as finished only once a newer one had a line. So this one was reported as lost, though it had been read whole.

**Fix.** A file that goes is no loss if the log was already empty, and newer, at the last reading.

**Test.** `rows_outlast_the_last_file_of_a_log_that_has_gone_quiet`, in `crates/facts/tests/log_faults.rs`.

**Cost.** A writer that is silent until then, and goes on in the old file while the agent is stopped, loses those lines unnoticed if that file is deleted too. That was already so once a newer file had a line.

**Checked.** Another model got a false no in just that way from Suricata's log, which stays open. The rule now holds only for osquery, which as we understand it opens its log for each write: `a_late_line_in_the_rotated_file_of_an_empty_log_is_reported_as_lost_with_that_file`.
