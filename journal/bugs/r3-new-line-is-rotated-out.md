# A quiet log's only line was rotated out, and denied

**State:** fixed, but for a log's first copy

**Found by** a model testing the fixes to facts.

**How it showed.** An empty log got a line while the agent was stopped, and was rotated twice under `rotate 1`. The host said a certain no.

**Cause.** Any new file beside the log was taken for what the log had become.

**Fix.** Rotation drops the oldest file first. So after a time in which the log was not watched, the kept files must reach back to the last reading: one has the empty log's identity or time, or the time of the file that was rotated before it. That time is now saved with the position. Otherwise lines count as lost.

**Test.** `a_line_that_is_rotated_out_of_the_kept_files_while_nobody_watches_is_reported_as_lost`, in `crates/facts/src/tail/tests.rs`. `a_quiet_log_loses_nothing_while_its_rotated_files_reach_back_to_the_last_reading` has the healthy cases.

**Cost.** A log that stayed empty leaves the very same files, so it is a gap too once it has been rotated out. So is one that is copied, or gets a line and is compressed, if its older files are not kept. logrotate's `notifempty` avoids the first.

**Still open.** If a log had never been rotated, one copy beside it is believed, although `copytruncate` with `rotate 1` may have made it twice. So is one compressed file with a line in it. Doubting it would give a lasting gap to each healthy host whose first rotation comes at boot, before the agent starts. `so_is_one_that_goes_with_the_first_copy_that_was_ever_made` is expected to fail.
