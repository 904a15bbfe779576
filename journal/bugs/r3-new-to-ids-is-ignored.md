# Rows that MISP marks as not for detection were taken

**State:** fixed

**Found by** a model testing clients and connectors.

**How it shows.** Clean hosts matched after `--column` or `indicator publish --hashes`.

**Cause.** Only one of three readers of tables looked at `to_ids`.

**Fix.** The other two ask that one.

**Cost.** Such a table is read twice.

**Test.** `a_row_that_is_not_for_detection_is_left_out_by_every_reader`, in `crates/indicators/tests/feed_misreadings.rs`.
