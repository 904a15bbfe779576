# Compressing an old dated log hid the live one

**State:** fixed

**Found by** a model testing clients and connectors.

**How it shows.** After `gzip -c OLD > OLD.gz && rm OLD`, alerts in today's file were a verified 0.

**Cause.** The old file's new time made it pass for the next one, and the live file was left for good.

**Fix.** As in [bug 72](r3-072-alert-in-a-dated-thread-log.md): no file is ever left for good.

**Cost.** Nothing.

**Test.** `every_dated_file_that_grows_is_read_whichever_was_written_last`, in `crates/facts/tests/log_faults.rs`.
