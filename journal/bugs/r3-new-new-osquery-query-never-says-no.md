# A newly scheduled osquery query never said no

**State:** partly fixed

**Found by** a model testing monitors and logs.

**How it showed.** A differential query whose every run was in the log had a gap until the next epoch. It took another query's empty first run, a long snapshot in the other log, or an agent that came after osquery. `9816bd34` said no in all three.

**Cause.** [The fix for the weekly reset](r3-071-restart-denies-a-quiet-osquery-query.md) doubted each new query's run 0 whenever `osquery` had any gap.

**Fix.** It is doubted only if lines of its own log are known to be missing. Counter 1 at the start of a log that has no rotated files is taken to follow an empty run.

**Test.** `a_newly_scheduled_query_says_no_unless_its_own_log_has_lost_lines`, in `crates/facts/tests/log_faults.rs`.

**Cost.** K17 now takes in a log that starts at counter 1, as well as at 0, if no rotated file lies beside it.

**Still open.** Where osquery ran long before the agent, a new query still fails until the next epoch. Before osquery 5.19, an old, quiet query's next change logs the very same line, and believing it denies that query's older rows. No line gives osquery's version. `so_does_one_on_a_host_whose_osquery_ran_long_before_the_agent` is expected to fail.

**Checked.** Another model found counter 1 believed even where that line removes a row, which no empty run precedes. It no longer is: `a_log_whose_first_line_removes_a_row_lacks_its_start`.
