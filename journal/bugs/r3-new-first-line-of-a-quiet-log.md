# The first line of a quiet log was denied

**State:** fixed

**Found by** a model testing clients and connectors.

**How it shows.** An empty log got an alert, and was moved to another directory before the next reading.

**Cause.** A file is known by its first line, so an empty one was not held open.

**Fix.** It is held until the next reading, and followed if it has moved with a line in it.

**Cost.** One open file for each empty log.

**Test.** `the_first_line_of_a_log_is_read_though_the_log_is_moved_at_once`, in `crates/facts/src/tail/tests.rs`.
