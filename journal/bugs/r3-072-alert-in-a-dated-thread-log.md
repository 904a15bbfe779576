# An alert in a dated log of one of Suricata's threads was denied

**State:** fixed

**Found by** a model testing what one agent says about its host.

**How it shows.** With `threaded: on` and a date in `filename`, an alert in any file but the last to be written was a verified 0.

**Cause.** A log had one position, in one file, and all files before it counted as read. Threads had code of their own, which knew only undated names.

**Fix.** Every file has its own position, and any that changes is read on. The separate code for threads is gone.

**Cost.** Each reading lists the directory twice, and looks up each of the log's files. `suricata.json` has `positions`, and the earlier form is still read.

**Test.** `every_dated_file_that_grows_is_read_whichever_was_written_last`, and the property test `nothing_that_was_logged_is_denied_and_without_damage_nothing_fails`, in `crates/facts/tests/log_faults.rs`.
