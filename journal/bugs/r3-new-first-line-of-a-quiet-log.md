# The first line of a quiet log was denied

**State:** fixed, but for one race

**Found by** a model testing clients and connectors.

**How it shows.** An empty log got an alert, and was moved to another directory before the next reading.

**Cause.** A file is known by its first line, so an empty one was not held open.

**Fix.** It is held until the next reading, and followed if it has moved with a line in it.

**Cost.** One open file for each empty log.

**Test.** `the_first_line_of_a_log_is_read_though_the_log_is_moved_at_once`, in `crates/facts/src/tail/tests.rs`.

**Checked.** Another model found the line still denied under `copytruncate` with `olddir`, and if the log was moved while the agent was stopped. The log looked unchanged, and nothing was saved of an empty one.
Its inode and times are now kept and saved as a position. If they change, no file has turned up beside it, and it was not held open, lines count as lost: `the_first_line_of_an_empty_log_is_read_or_reported_as_lost`, and `an_empty_logs_first_alert_is_not_denied_once_it_is_in_another_directory` in `crates/facts/tests/rotation.rs`.

That costs a gap where an empty log is touched, or is rotated in those ways although it is empty. logrotate's `notifempty` avoids the second. For a log that no osquery query uses, the gap ends with the epoch.

**Still open.** An empty log that gets a line, is cut, and gets another before the next reading has the inode and times of one that got only the second. `so_is_one_that_is_cut_off_and_followed_by_another_before_the_next_reading` is expected to fail.
