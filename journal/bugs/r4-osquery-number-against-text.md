# A number that osquery logs as a number is denied as text

**State:** open

**Found by** a model that was mending false no's.

**How it showed.** `row.port == "4444"` matches a host whose osquery logs text, and is a no on one that runs it with `--logger_numerics`.

**Cause.** A column's text is also read as a number, but its number is not also read as text.

**Fix.** Not made. `row.port == 4444` is right on both hosts.

**Test.** `a_number_that_osquery_logs_as_a_number_is_not_denied_as_text`, which is expected to fail.
